package io.tidemark.lab.drill;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * What the machine has done to a drill since this was made. It takes no word of the nodes: one that
 * blocks or computes for too long is not starved.
 */
final class Starvation {
  private final Stage stage;
  private final Map<Path, Long> nanosAtStart;

  Starvation(Stage stage) {
    this.stage = stage;
    nanosAtStart = nanosWaitedByThread();
    var _ = stage.network.takeLongestStall();
  }

  /**
   * The most that one thread of a node has waited for a processor, or the longest that links stood
   * still, which this process carries. Ask once.
   */
  Duration worst() {
    long nanos = stage.network.takeLongestStall().toNanos();
    for (var thread : nanosWaitedByThread().entrySet()) {
      nanos = Math.max(nanos, thread.getValue() - nanosAtStart.getOrDefault(thread.getKey(), 0L));
    }
    return Duration.ofNanos(nanos);
  }

  private Map<Path, Long> nanosWaitedByThread() {
    var waited = new HashMap<Path, Long>();
    for (String node : stage.all) {
      stage.cluster.process(node).pid().ifPresent(pid -> addThreadsOf(pid, waited));
    }
    return waited;
  }

  private static void addThreadsOf(long pid, Map<Path, Long> waited) {
    try {
      MoreFiles.listFiles(Path.of("/proc/" + pid + "/task")).forEach(each -> add(each, waited));
    } catch (IOException _) {
      // The process has ended.
    }
  }

  private static void add(Path thread, Map<Path, Long> waited) {
    try {
      String ranAndWaited = Files.readString(thread.resolve("schedstat"));
      waited.put(thread, Long.parseLong(Splitter.on(' ').splitToList(ranAndWaited).get(1)));
    } catch (IOException _) {
      // The thread has ended, or this kernel keeps no account, and so excuses nothing.
    }
  }
}
