package io.tidemark.lab.size;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * What this process has used so far, as Linux counts it.
 *
 * @param cpuNanos by thread name, for the threads that are alive
 */
record Usage(Map<String, Long> cpuNanos, long writtenBytes, long readBytes) {
  private static final Path SELF = Path.of("/proc/self");

  static Usage now() throws IOException {
    Map<String, Long> cpu = new HashMap<>();
    for (Path thread : MoreFiles.listFiles(SELF.resolve("task"))) {
      try {
        String nanos = Files.readString(thread.resolve("schedstat")).split(" ", 2)[0];
        cpu.merge(Files.readString(thread.resolve("comm")).strip(), Long.valueOf(nanos), Long::sum);
      } catch (IOException _) {
        // The thread ended meanwhile.
      }
    }
    return new Usage(cpu, field("io", "write_bytes:"), field("io", "read_bytes:"));
  }

  /** Resident memory that is neither files nor the Java heap, which ZGC maps as shared memory. */
  static long offHeapBytes() throws IOException {
    return field("status", "RssAnon:") << 10;
  }

  static long liveHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  long cpuNanosSince(Usage before, String namePrefix) {
    return cpuNanos(namePrefix) - before.cpuNanos(namePrefix);
  }

  private long cpuNanos(String namePrefix) {
    return cpuNanos.entrySet().stream()
        .filter(thread -> thread.getKey().startsWith(namePrefix))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private static long field(String file, String name) throws IOException {
    return Files.readAllLines(SELF.resolve(file)).stream()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")))
        .sum();
  }
}
