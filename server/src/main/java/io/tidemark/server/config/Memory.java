package io.tidemark.server.config;

import com.sun.management.OperatingSystemMXBean;
import io.tidemark.store.engine.EngineOptions;
import java.lang.management.ManagementFactory;

/**
 * The memory that a node is given, and how much of it the storage engine may take.
 *
 * @param allowedBytes the machine's memory or, if lower, the limit of the process's control group,
 *     which also counts the page cache
 * @param heapBytes the part that the JVM took for its heap
 */
public record Memory(long allowedBytes, long heapBytes) {
  /** Compiled code, the collector's tables, stacks and network buffers. */
  private static final long RUNTIME_BYTES = 512L << 20;

  /** What this process is given. */
  public static Memory given() {
    return new Memory(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        Runtime.getRuntime().maxMemory());
  }

  /**
   * The budget, or less if that would not fit. The engine gets half of what is spare at most: the
   * rest absorbs its overshoot while the disk is behind, and is page cache otherwise.
   */
  public long engineBytes(NodeConfig.Budget budget) {
    long spareBytes = allowedBytes - heapBytes - RUNTIME_BYTES;
    long fittingBytes = Math.min(budget.memoryBytes(), spareBytes / 2);
    return Math.max(fittingBytes, EngineOptions.LEAST_MEMORY_BYTES);
  }
}
