package io.tidemark.lab.bench.rig;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.lab.cluster.Cores;
import io.tidemark.store.os.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Has Linux on x86-64 run BPF programs, until this is closed or the process ends. */
final class Bpf implements AutoCloseable {
  private static final MethodHandle SYSCALL =
      Libc.function(
          "syscall",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1),
          Linker.Option.captureCallState("errno"));

  private static final MethodHandle CLOSE =
      Libc.function("close", FunctionDescriptor.ofVoid(JAVA_INT));

  private static final long SYS_BPF = 321;
  private static final long SYS_PERF_EVENT_OPEN = 298;

  private static final int BPF_PROG_LOAD = 5;
  private static final int BPF_RAW_TRACEPOINT_OPEN = 17;
  private static final int BPF_LINK_CREATE = 28;
  private static final int BPF_PROG_TYPE_PERF_EVENT = 7;
  private static final int BPF_PROG_TYPE_RAW_TRACEPOINT = 17;
  private static final int BPF_PERF_EVENT = 41;

  private static final int PERF_TYPE_SOFTWARE = 1;
  private static final int PERF_COUNT_SW_CPU_CLOCK = 0;
  private static final int PERF_ATTR_SIZE_VER0 = 64;
  private static final int PERF_EXCLUDE_IDLE = 1 << 7;
  private static final int PERF_FLAG_FD_CLOEXEC = 8;
  private static final int NONE = -1;

  private final Arena arena = Arena.ofAuto();
  private final List<Integer> descriptors = new ArrayList<>();

  /** Runs a program on whichever core passes this tracepoint. */
  void runAtTracepoint(String name, byte[] code) throws IOException {
    int program = load(BPF_PROG_TYPE_RAW_TRACEPOINT, code);
    bpf(BPF_RAW_TRACEPOINT_OPEN, arena.allocateFrom(name).address(), program);
  }

  /** Runs a program on each of these cores once in a period, unless the core is then idle. */
  void runWhileBusy(Cores cores, Duration period, byte[] code) throws IOException {
    int program = load(BPF_PROG_TYPE_PERF_EVENT, code);
    long kind = pair(PERF_TYPE_SOFTWARE, PERF_ATTR_SIZE_VER0);
    long timer =
        struct(kind, PERF_COUNT_SW_CPU_CLOCK, period.toNanos(), 0, 0, PERF_EXCLUDE_IDLE, 0, 0);
    for (int core : cores.numbers()) {
      int event = open(SYS_PERF_EVENT_OPEN, timer, NONE, core, NONE, PERF_FLAG_FD_CLOEXEC);
      bpf(BPF_LINK_CREATE, pair(program, event), BPF_PERF_EVENT);
    }
  }

  @Override
  public void close() {
    try {
      while (!descriptors.isEmpty()) {
        CLOSE.invokeExact((int) descriptors.removeLast());
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call close", e);
    }
  }

  private int load(int type, byte[] code) throws IOException {
    long instructions = arena.allocateFrom(JAVA_BYTE, code).address();
    long noLicence = arena.allocateFrom("").address();
    return bpf(BPF_PROG_LOAD, pair(type, code.length / Long.BYTES), instructions, noLicence);
  }

  @CanIgnoreReturnValue
  private int bpf(int command, long... fields) throws IOException {
    return open(SYS_BPF, command, struct(fields), (long) fields.length * Long.BYTES, 0, 0);
  }

  private long struct(long... fields) {
    return arena.allocateFrom(JAVA_LONG, fields).address();
  }

  /** Two fields of 32 bits. */
  private static long pair(int first, int second) {
    return (long) second << Integer.SIZE | first;
  }

  /** Makes a system call that returns a file descriptor. */
  private int open(long call, long a, long b, long c, long d, long e) throws IOException {
    if (!System.getProperty("os.arch").equals("amd64")) {
      throw new IOException("this processor is not x86-64");
    }
    MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
    int descriptor;
    try {
      descriptor = (int) (long) SYSCALL.invokeExact(errno, call, a, b, c, d, e);
    } catch (Throwable thrown) {
      throw new IllegalStateException("cannot make a system call", thrown);
    }
    if (descriptor < 0) {
      throw new IOException(Libc.describe(errno.get(JAVA_INT, 0)));
    }
    descriptors.add(descriptor);
    return descriptor;
  }
}
