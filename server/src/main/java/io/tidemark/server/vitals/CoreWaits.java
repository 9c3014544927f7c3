package io.tidemark.server.vitals;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** How long the threads of the write path have stood ready without a core, by Linux's account. */
final class CoreWaits {
  private static final Path THREADS = Path.of("/proc/self/task");

  /** Finding the threads takes a hundred reads, so it is done once in this many looks. */
  private static final int LOOKS_PER_SEARCH = 10;

  private Map<Path, Long> waited = Map.of();
  private int looks;

  /** The most that one of them has waited since the last call. Zero outside Linux. */
  long takeLongestNanos() {
    Map<Path, Long> now = new HashMap<>();
    long longest = 0;
    for (Path thread : looks++ % LOOKS_PER_SEARCH == 0 ? search() : waited.keySet()) {
      var figures = Splitter.on(' ').splitToList(read(thread.resolve("schedstat")));
      if (figures.size() > 1) {
        long nanos = Long.parseLong(figures.get(1));
        longest = Math.max(longest, nanos - waited.getOrDefault(thread, nanos));
        now.put(thread, nanos);
      }
    }
    waited = now;
    return longest;
  }

  private static Iterable<Path> search() {
    try {
      return MoreFiles.listFiles(THREADS).stream().filter(CoreWaits::isOnTheWritePath).toList();
    } catch (IOException _) {
      return List.of();
    }
  }

  private static boolean isOnTheWritePath(Path thread) {
    String name = read(thread.resolve("comm"));
    return Stream.of("core", "front", "log-writer").anyMatch(name::startsWith);
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException _) {
      return ""; // The thread has ended.
    }
  }
}
