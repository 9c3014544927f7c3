package io.tidemark.server.app;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.Objects;

/**
 * What a page of a query may allocate, garbage included, so that it ends well before it would
 * become a {@linkplain CallQuarantine suspect}. Make it on the query's thread.
 */
public final class MemoryAllowance {
  /**
   * A run that has allocated this much is a suspect. That is early enough that there is memory left
   * to tell the peers, with many such calls at once.
   */
  public static final long SUSPECT_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final long threadId = Thread.currentThread().threadId();
  private final long startBytes = THREADS.getThreadAllocatedBytes(threadId);

  public boolean isSpent() {
    return THREADS.getThreadAllocatedBytes(threadId) - startBytes > SUSPECT_BYTES / 3;
  }

  /** Whether the latest collections have left over half of the heap in use. */
  public static boolean isHeapShort() {
    long keptBytes =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .map(MemoryPoolMXBean::getCollectionUsage)
            .filter(Objects::nonNull)
            .mapToLong(MemoryUsage::getUsed)
            .sum();
    return keptBytes > Runtime.getRuntime().maxMemory() / 2;
  }
}
