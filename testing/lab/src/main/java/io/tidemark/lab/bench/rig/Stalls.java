package io.tidemark.lab.bench.rig;

import io.tidemark.lab.cluster.Cores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Stops cores for milliseconds, as the busy host of a virtual machine does. A stopped core spins in
 * the kernel, below the scheduler, which so takes it for a working one and leaves its threads where
 * they are. The stalls end with this process at the latest. See {@code journal/noisy-rig.md}.
 */
public final class Stalls implements AutoCloseable {
  /** A stall of this length comes with this chance. */
  public record Stall(double chance, int micros) {}

  /**
   * What a host does to each core.
   *
   * @param onWaking drawn whenever the core wakes from idle
   * @param whileBusy drawn once in each {@link #TURN} of work
   */
  public record Host(List<Stall> onWaking, List<Stall> whileBusy) {}

  /** No multiple of the kernel's tick, or of any timer of a node. */
  private static final Duration TURN = Duration.ofNanos(9_700_000);

  // The operations of BPF that are used here. Each takes a constant, unless its name says
  // otherwise.
  private static final int SET = 0xb7;
  private static final int LOAD_FROM_MEMORY = 0x79;
  private static final int ADD_REGISTER = 0x0f;
  private static final int SHIFT_RIGHT = 0x74;
  private static final int CALL = 0x85;
  private static final int EXIT = 0x95;
  private static final int SKIP_IF_EQUAL = 0x16;
  private static final int SKIP_IF_OTHER = 0x56;
  private static final int SKIP_IF_AT_LEAST = 0x36;
  private static final int SKIP_IF_BELOW_REGISTER = 0xad;
  private static final int SKIP_IF_LOOP_IS_TOO_LONG = 0xe5;

  // The kernel's functions, which return into RESULT.
  private static final int NANO_TIME = 5;
  private static final int RANDOM = 7;
  private static final int THIS_CORE = 8;

  private static final int RESULT = 0;
  private static final int ARGUMENTS = 1;
  private static final int KEPT = 6;

  private static final int LEAVES_IDLE = -1;
  private static final int CHANCE_BITS = 24;

  private final Bpf kernel = new Bpf();

  /** Starts the stalls, or says why this machine does not allow them. */
  public Stalls(Map<Cores, Host> hosts) {
    try {
      for (var machine : hosts.entrySet()) {
        Cores cores = machine.getKey();
        Host host = machine.getValue();
        kernel.runAtTracepoint("cpu_idle", stall(onlyOnWaking(cores), host.onWaking()));
        kernel.runWhileBusy(cores, TURN, stall(new Program(), host.whileBusy()));
      }
    } catch (IOException e) {
      close();
      throw new IllegalArgumentException(
          "stalling cores needs root, and Linux 6.9 or later with BPF: " + e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    kernel.close();
  }

  private static Program onlyOnWaking(Cores cores) {
    var program = new Program();
    program.add(LOAD_FROM_MEMORY, RESULT, ARGUMENTS, 0, 0);
    program.exitUnless(RESULT, LEAVES_IDLE);
    program.call(THIS_CORE);
    program.set(KEPT, 0);
    for (int core : cores.numbers()) {
      program.add(SKIP_IF_OTHER, RESULT, 0, 1, core);
      program.set(KEPT, 1);
    }
    program.exitUnless(KEPT, 1);
    return program;
  }

  /** Ends the program with drawing a length, and spinning for that long. */
  private static byte[] stall(Program program, List<Stall> stalls) {
    program.call(RANDOM);
    program.add(SHIFT_RIGHT, RESULT, 0, 0, Integer.SIZE - CHANCE_BITS);
    program.set(KEPT, 0);
    double below = stalls.stream().mapToDouble(Stall::chance).sum();
    for (Stall stall : stalls) {
      program.add(SKIP_IF_AT_LEAST, RESULT, 0, 1, (int) (below * (1 << CHANCE_BITS)));
      program.set(KEPT, 1000 * stall.micros());
      below -= stall.chance();
    }
    program.call(NANO_TIME);
    program.add(ADD_REGISTER, KEPT, RESULT, 0, 0);
    program.add(SKIP_IF_LOOP_IS_TOO_LONG, 0, 0, 2, 0);
    program.call(NANO_TIME);
    program.add(SKIP_IF_BELOW_REGISTER, RESULT, KEPT, -3, 0);
    program.exit();
    return program.bytes();
  }

  private static final class Program {
    /** The most instructions that any kernel takes. */
    private final ByteBuffer code = ByteBuffer.allocate(8 * 4096).order(ByteOrder.LITTLE_ENDIAN);

    void add(int operation, int target, int source, int skip, int constant) {
      code.put((byte) operation).put((byte) (source << 4 | target));
      code.putShort((short) skip).putInt(constant);
    }

    void set(int register, int constant) {
      add(SET, register, 0, 0, constant);
    }

    void call(int function) {
      add(CALL, 0, 0, 0, function);
    }

    void exitUnless(int register, int constant) {
      add(SKIP_IF_EQUAL, register, 0, 2, constant);
      exit();
    }

    void exit() {
      set(RESULT, 0);
      add(EXIT, 0, 0, 0, 0);
    }

    byte[] bytes() {
      byte[] bytes = new byte[code.position()];
      code.get(0, bytes);
      return bytes;
    }
  }
}
