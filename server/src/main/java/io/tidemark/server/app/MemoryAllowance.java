package io.tidemark.server.app;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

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
}
