package io.tidemark.server.thread;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;

/**
 * Processor time, in nanoseconds, on all the cores that this process may run on. The other cores of
 * a large machine say nothing of a node that is confined to a few.
 *
 * @param own this process's part of {@code busy}
 * @param yielding the part of {@code busy} that any threads of lowered priority took
 */
public record CoreUsage(long own, long busy, long idle, long yielding) {
  private static final long TICK_NANOS = 10_000_000;
  private static final String ALLOWED = "Cpus_allowed_list:";

  /** The time so far. It fails where there is no Linux. */
  public static CoreUsage read(long ownNanos) throws IOException {
    return of(
        ownNanos,
        Files.readAllLines(Path.of("/proc/self/status")),
        Files.readAllLines(Path.of("/proc/stat")));
  }

  /** Takes the lines of the process's {@code status}, and of the kernel's {@code stat}. */
  static CoreUsage of(long ownNanos, List<String> status, List<String> stat) {
    BitSet allowed = allowedCores(status);
    List<String> cores = stat.stream().filter(line -> line.startsWith("cpu")).toList();
    List<String> own = cores.stream().skip(1).filter(line -> allowed.get(coreOf(line))).toList();
    long busy = 0;
    long idle = 0;
    long yielding = 0;
    // A container may show only its own cores, under other numbers. The first line is their sum.
    for (String line :
        own.isEmpty() || own.size() < allowed.cardinality() ? cores.subList(0, 1) : own) {
      // The columns are user, nice, system, idle, waiting for the disk, and two of interrupts.
      long[] ticks =
          Splitter.on(' ')
              .omitEmptyStrings()
              .splitToStream(line)
              .skip(1)
              .mapToLong(Long::parseLong)
              .toArray();
      busy += ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6];
      idle += ticks[3] + ticks[4];
      yielding += ticks[1];
    }
    return new CoreUsage(ownNanos, busy * TICK_NANOS, idle * TICK_NANOS, yielding * TICK_NANOS);
  }

  public CoreUsage since(CoreUsage before) {
    return new CoreUsage(
        own - before.own, busy - before.busy, idle - before.idle, yielding - before.yielding);
  }

  /** The time that the cores were there for, which leaves out what a host withheld. */
  public long all() {
    return busy + idle;
  }

  private static int coreOf(String line) {
    return Integer.parseInt(line, "cpu".length(), line.indexOf(' '), 10);
  }

  /** Reads a list such as {@code 0-3,8}. */
  private static BitSet allowedCores(List<String> status) {
    var cores = new BitSet();
    for (String line : status) {
      if (line.startsWith(ALLOWED)) {
        for (String range : Splitter.on(',').split(line.substring(ALLOWED.length()).strip())) {
          List<String> ends = Splitter.on('-').splitToList(range);
          cores.set(Integer.parseInt(ends.getFirst()), Integer.parseInt(ends.getLast()) + 1);
        }
      }
    }
    return cores;
  }
}
