package io.tidemark.lab.bench;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** The processor time of one process on this machine, by group of threads, as Linux counts it. */
final class ThreadTimes {
  private record Seen(String group, long nanos) {}

  private final Path tasks;
  private final Map<String, Long> groupNanos = new HashMap<>();
  private Map<Path, Seen> threads = Map.of();

  ThreadTimes(long pid) {
    tasks = Path.of("/proc", Long.toString(pid), "task");
  }

  /** Each group's nanoseconds so far. A thread that has ended counts as it was last read. */
  Map<String, Long> read() {
    var alive = new HashMap<Path, Seen>();
    try (DirectoryStream<Path> all = Files.newDirectoryStream(tasks)) {
      all.forEach(thread -> read(thread, alive));
    } catch (IOException | DirectoryIteratorException _) {
      // The process has ended, or this is not Linux.
    }
    threads = alive;
    return Map.copyOf(groupNanos);
  }

  /** Each group's nanoseconds since the reading before. */
  Map<String, Long> readGrowth() {
    Map<String, Long> before = Map.copyOf(groupNanos);
    var growth = new HashMap<>(read());
    before.forEach((group, nanos) -> growth.merge(group, -nanos, Long::sum));
    return growth;
  }

  private void read(Path thread, Map<Path, Seen> alive) {
    try {
      Seen before = threads.get(thread);
      if (before == null) {
        before = new Seen(group(Files.readString(thread.resolve("comm")).strip()), 0);
      }
      String counters = Files.readString(thread.resolve("schedstat"));
      long nanos = Long.parseLong(counters, 0, counters.indexOf(' '), 10);
      groupNanos.merge(before.group(), nanos - before.nanos(), Long::sum);
      alive.put(thread, new Seen(before.group(), nanos));
    } catch (IOException _) {
      // The thread has just ended.
    }
  }

  /** A thread's name without its numbers: {@code front-2-1} is in the group {@code front}. */
  static String group(String thread) {
    if (thread.matches("C[12] Compiler.*")) {
      return "compiler";
    }
    if (thread.matches("(Z[A-Z]|G1 |GC Thread).*")) {
      return "collector";
    }
    return thread.replaceAll("[-#]?\\d+|-$", "");
  }
}
