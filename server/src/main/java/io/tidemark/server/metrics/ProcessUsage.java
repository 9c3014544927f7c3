package io.tidemark.server.metrics;

import io.tidemark.server.config.Memory;
import io.tidemark.wire.v1.Counters;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What this process has cost so far. */
public final class ProcessUsage {
  private static final long ALLOWED_BYTES = Memory.given().allowedBytes();

  private ProcessUsage() {}

  public static long cpuNanos() {
    return ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class)
        .getProcessCpuTime();
  }

  /** Counters with the process's own fields set. Resident sizes are zero outside Linux. */
  public static Counters.Builder counters() {
    List<String> kernel = kernelStatus();
    return Counters.newBuilder()
        .setCpuMicros(cpuNanos() / 1000)
        .setHeapUsedBytes(ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed())
        .setMemoryAllowedBytes(ALLOWED_BYTES)
        .setRssBytes(bytes(kernel, "VmRSS:"))
        .setPeakRssBytes(bytes(kernel, "VmHWM:"));
  }

  private static List<String> kernelStatus() {
    try {
      return Files.readAllLines(Path.of("/proc/self/status"));
    } catch (IOException _) {
      return List.of();
    }
  }

  private static long bytes(List<String> kernel, String field) {
    return kernel.stream()
        .filter(line -> line.startsWith(field))
        .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")) * 1024)
        .sum();
  }
}
