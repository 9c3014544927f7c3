package io.tidemark.server.app;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Recognises {@code for (…; i < n; i++)} around plain arithmetic, with no loop inside. It ends by
 * itself and takes no memory, and a brake in it would keep the compiler from vectorising it.
 */
final class CountedLoop {
  private CountedLoop() {}

  /** Takes the code from a backward jump's target up to that jump. */
  static boolean isOne(List<CodeElement> loop) {
    List<Instruction> body =
        loop.stream().filter(Instruction.class::isInstance).map(Instruction.class::cast).toList();
    return !body.isEmpty()
        && body.getFirst() instanceof LoadInstruction counter
        && body.getLast() instanceof IncrementInstruction step
        && step.slot() == counter.slot()
        && step.constant() == 1
        // No turn may jump past the step, as the default of a switch can.
        && loop.reversed().stream()
            .takeWhile(each -> !(each instanceof Instruction))
            .noneMatch(LabelTarget.class::isInstance)
        && body.stream().filter(each -> writes(each, step.slot())).count() == 1
        && body.stream().filter(BranchInstruction.class::isInstance).findFirst().orElse(step)
            instanceof BranchInstruction exit
        && exit.opcode() == Opcode.IF_ICMPGE
        && loop.stream()
            .noneMatch(each -> each instanceof LabelTarget at && at.label().equals(exit.target()))
        && isOneValue(body.subList(1, body.indexOf(exit)))
        && !jumpsBack(loop)
        && body.stream().noneMatch(CountedLoop::mayAllocate);
  }

  /** Whether the code adds a value to the stack, and leaves the counter under it as it is. */
  private static boolean isOneValue(List<Instruction> bound) {
    int depth = 0;
    for (Instruction each : bound) {
      int operands = operandsOf(each);
      if (operands > depth) {
        return false;
      }
      depth += 1 - operands;
    }
    return depth == 1;
  }

  /** Only the instructions that are usual in a bound are known. Each of them has one result. */
  private static int operandsOf(Instruction instruction) {
    return switch (instruction.opcode()) {
      case GETSTATIC -> 0;
      case GETFIELD, ARRAYLENGTH -> 1;
      case IADD, ISUB, IMUL, IDIV, ISHL, ISHR, AALOAD, IALOAD -> 2;
      default ->
          switch (instruction.opcode().kind()) {
            case LOAD, CONSTANT -> 0;
            default -> Integer.MAX_VALUE;
          };
    };
  }

  private static boolean jumpsBack(List<CodeElement> loop) {
    Set<Label> passed = new HashSet<>();
    for (CodeElement each : loop) {
      if (each instanceof LabelTarget at) {
        passed.add(at.label());
      } else if (each instanceof BranchInstruction jump && passed.contains(jump.target())) {
        return true;
      }
    }
    return false;
  }

  private static boolean writes(Instruction instruction, int slot) {
    return (instruction instanceof StoreInstruction store && store.slot() == slot)
        || (instruction instanceof IncrementInstruction step && step.slot() == slot);
  }

  private static boolean mayAllocate(Instruction instruction) {
    return switch (instruction.opcode().kind()) {
      case INVOKE_DYNAMIC, NEW_OBJECT, NEW_PRIMITIVE_ARRAY, NEW_REF_ARRAY, NEW_MULTI_ARRAY -> true;
      default ->
          instruction instanceof InvokeInstruction call
              && !call.owner().name().equalsString("java/lang/Math");
    };
  }
}
