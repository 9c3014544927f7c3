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

  /** Sharing a machine takes an engine no lower. Its write buffers would shrink below this. */
  private static final long LEAST_SHARE_BYTES = 1L << 30;

  /** What this process is given. */
  public static Memory given() {
    return new Memory(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        Runtime.getRuntime().maxMemory());
  }

  /** What this node's engine takes. */
  public long engineBytes(NodeConfig config) {
    return engineBytes(config.budget(), config.nodesOnThisMachine());
  }

  /**
   * The budget, or less if that would not fit. With no budget, the nodes of one machine each count
   * on an equal part of its memory.
   */
  long engineBytes(NodeConfig.Budget budget, long nodesOnThisMachine) {
    long wantedBytes =
        budget.limitsMemory()
            ? budget.memoryBytes()
            : Math.max(fittingIn(allowedBytes / nodesOnThisMachine), LEAST_SHARE_BYTES);
    return Math.max(
        Math.min(wantedBytes, fittingIn(allowedBytes)), EngineOptions.LEAST_MEMORY_BYTES);
  }

  /**
   * Half of what is spare. The rest absorbs the engine's overshoot while the disk is behind, and is
   * page cache otherwise.
   */
  private long fittingIn(long bytes) {
    return (bytes - heapBytes - RUNTIME_BYTES) / 2;
  }
}
