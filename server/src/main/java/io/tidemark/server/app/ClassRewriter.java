package io.tidemark.server.app;

import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CD_MethodHandles_Lookup;
import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import io.tidemark.store.os.Brake;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.StackMapFrameInfo;
import java.lang.classfile.attribute.StackMapFrameInfo.ObjectVerificationTypeInfo;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Rewrites a jar's class, one method at a time, so that it obeys a {@link Brake} and meets {@link
 * Exits} where it would end the process.
 *
 * <p>Nothing that is added changes a frame, so the compiler's stack maps are kept. Computing them
 * anew would need every class that the code mentions, and libraries often lack optional ones.
 */
final class ClassRewriter implements CodeTransform {
  private static final ClassDesc BRAKE = ClassDesc.of(Brake.class.getName());
  private static final ClassDesc EXITS = ClassDesc.of(Exits.class.getName());
  private static final ClassDesc METHOD = ClassDesc.of(Method.class.getName());

  private static final ClassDesc RUNNABLE = ClassDesc.of(Runnable.class.getName());

  /** No method up to this length outgrows its jumps. */
  private static final int SAFE_BYTES = 24_000;

  private final CodeAttribute original;
  private final boolean mayGrow;
  private final boolean isInitialiser;
  private final List<CodeElement> seen = new ArrayList<>();

  /** Each label's place among those. */
  private final Map<Label, Integer> passed = new HashMap<>();

  private ClassRewriter(CodeAttribute original, int longestGrowingBytes) {
    this.original = original;
    mayGrow = original.codeLength() <= longestGrowingBytes;
    isInitialiser =
        mayGrow && original.parent().orElseThrow().methodName().equalsString(CLASS_INIT_NAME);
  }

  static byte[] rewrite(byte[] classFile) {
    try {
      return rewrite(classFile, Integer.MAX_VALUE);
    } catch (IllegalArgumentException outgrown) {
      return rewrite(classFile, SAFE_BYTES);
    }
  }

  /** In a longer method, only the direct exits are replaced. */
  private static byte[] rewrite(byte[] classFile, int longestGrowingBytes) {
    var files =
        ClassFile.of(
            ClassFile.StackMapsOption.DROP_STACK_MAPS,
            ClassFile.ShortJumpsOption.FAIL_ON_SHORT_JUMPS);
    return files.transformClass(
        files.parse(classFile),
        ClassTransform.transformingMethods(
            (method, element) -> {
              if (element instanceof CodeAttribute code) {
                method.transformCode(code, new ClassRewriter(code, longestGrowingBytes));
              } else {
                method.with(element);
              }
            }));
  }

  @Override
  public void atStart(CodeBuilder code) {
    if (mayGrow) {
      code.invokestatic(BRAKE, isInitialiser ? "enterInitialiser" : "obey", MTD_void);
    }
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    switch (element) {
      case LabelTarget target -> {
        passed.put(target.label(), seen.size());
        code.with(target);
      }
      case BranchInstruction jump when mayGrow && needsBrake(jump) ->
          code.invokestatic(BRAKE, "obey", MTD_void).with(jump);
      case ReturnInstruction end when isInitialiser ->
          code.invokestatic(BRAKE, "leaveInitialiser", MTD_void).with(end);
      case InvokeInstruction call -> rewriteCall(code, call);
      case InvokeDynamicInstruction site -> rewriteSite(code, site);
      default -> code.with(element);
    }
    seen.add(element);
  }

  private boolean needsBrake(BranchInstruction jump) {
    Integer start = passed.get(jump.target());
    return start != null && !CountedLoop.isOne(seen.subList(start, seen.size()));
  }

  @Override
  public void atEnd(CodeBuilder code) {
    List<StackMapFrameInfo> frames = new ArrayList<>();
    original
        .findAttribute(Attributes.stackMapTable())
        .ifPresent(map -> frames.addAll(map.entries()));
    if (isInitialiser) {
      Label failed = code.newBoundLabel();
      code.invokestatic(BRAKE, "leaveInitialiser", MTD_void).athrow();
      code.exceptionCatchAll(code.startLabel(), failed, failed);
      frames.add(
          StackMapFrameInfo.of(
              failed, List.of(), List.of(ObjectVerificationTypeInfo.of(CD_Throwable))));
    }
    if (!frames.isEmpty()) {
      code.with(StackMapTableAttribute.of(frames));
    }
  }

  private void rewriteCall(CodeBuilder code, InvokeInstruction call) {
    ClassDesc owner = call.owner().asSymbol();
    MethodTypeDesc type = call.typeSymbol();
    if (Exits.isExit(owner.descriptorString(), call.name().stringValue())) {
      code.invokestatic(
          EXITS,
          "refuse",
          call.opcode() == Opcode.INVOKESTATIC ? type : type.insertParameterTypes(0, owner));
    } else if (mayGrow && owner.equals(METHOD) && call.name().equalsString("invoke")) {
      code.dup2_x1().pop2().dup_x2(); // Copies the method from under its two arguments.
      code.invokestatic(EXITS, "refuseIfExit", MethodTypeDesc.of(CD_void, METHOD)).with(call);
    } else if (mayGrow
        && owner.equals(CD_MethodHandles_Lookup)
        && type.returnType().equals(CD_MethodHandle)) {
      code.with(call)
          .dup()
          .invokestatic(EXITS, "refuseIfExit", MethodTypeDesc.of(CD_void, CD_MethodHandle));
    } else {
      code.with(call);
    }
  }

  /** A thread whose whole task is a reference to another's method must still show as the jar's. */
  private void rewriteSite(CodeBuilder code, InvokeDynamicInstruction site) {
    if (site.bootstrapArgs().stream().anyMatch(Exits::isExit)) {
      code.invokedynamic(
          site.invokedynamic()
              .asSymbol()
              .withArgs(
                  site.bootstrapArgs().stream()
                      .map(ClassRewriter::withoutExit)
                      .toArray(ConstantDesc[]::new)));
    } else {
      code.with(site);
    }
    if (mayGrow
        && site.typeSymbol().returnType().equals(RUNNABLE)
        && site.bootstrapMethod().methodName().equals("metafactory")) {
      code.invokestatic(BRAKE, "obeying", MethodTypeDesc.of(RUNNABLE, RUNNABLE));
    }
  }

  private static ConstantDesc withoutExit(ConstantDesc argument) {
    return argument instanceof MethodHandleDesc handle && Exits.isExit(handle)
        ? MethodHandleDesc.ofMethod(
            DirectMethodHandleDesc.Kind.STATIC, EXITS, "refuse", handle.invocationType())
        : argument;
  }
}
