package io.tidemark.server.app;

import com.sun.management.ThreadMXBean;
import io.tidemark.store.os.Brake;
import io.tidemark.store.os.HeapShortage;
import java.lang.management.ManagementFactory;

/**
 * Keeps one run of an application's code from filling the heap. Only a collection tells what a run
 * keeps from its garbage. So one that allocates much in a heap that looks full must wait for a
 * collection, and fails if the heap is still full. It is blamed only if it can have filled the
 * heap. One thread at a time may look.
 */
public final class HeapShare {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private static final int MOST_COLLECTIONS = 5;

  private final Brake brake;
  private final long startBytes;

  /** What the run had allocated when it was last told to look at the heap. */
  private long askedAtBytes;

  private volatile boolean awaitsAcquittal;
  private volatile boolean isStopped;

  /** Counts from now on. */
  public HeapShare(Brake brake) {
    this.brake = brake;
    startBytes = THREADS.getThreadAllocatedBytes(brake.threadId());
  }

  /** Call it about a hundred times a second. */
  public void look() {
    long bytes = allocatedBytes();
    if (!awaitsAcquittal && bytes - askedAtBytes > MemoryAllowance.SUSPECT_BYTES) {
      askedAtBytes = bytes;
      awaitsAcquittal = true;
      brake.order(this::requireRoom);
    }
  }

  public boolean isLarge() {
    return allocatedBytes() > MemoryAllowance.SUSPECT_BYTES;
  }

  /** Whether the run has filled the heap, or allocates on and on in code that obeys no brake. */
  public boolean isThreat() {
    long unheededBytes = awaitsAcquittal ? allocatedBytes() - askedAtBytes : 0;
    return isStopped
        || unheededBytes > 2 * MemoryAllowance.SUSPECT_BYTES
        || (unheededBytes > MemoryAllowance.SUSPECT_BYTES / 2 && isHeapFull(0));
  }

  private void requireRoom() {
    isStopped = isStopped || staysFull();
    if (isStopped) {
      throw refusal(allocatedBytes());
    }
    brake.withdrawOrder();
    awaitsAcquittal = false;
  }

  /**
   * One concurrent collection can leave much of what an earlier run has dropped, and it leaves all
   * garbage that is made meanwhile. So others who ask must wait, and that garbage is counted out.
   */
  static synchronized boolean staysFull() {
    for (int collections = 1; isHeapFull(0); collections++) {
      long beforeBytes = THREADS.getTotalThreadAllocatedBytes();
      System.gc();
      long newBytes = THREADS.getTotalThreadAllocatedBytes() - beforeBytes;
      if (collections > 1 && isHeapFull(collections < MOST_COLLECTIONS ? newBytes : 0)) {
        return true;
      }
    }
    return false;
  }

  /** Code holds no more than it has allocated. If that is little, half of the heap is not its. */
  static OutOfMemoryError refusal(long allocatedBytes) {
    return allocatedBytes < Runtime.getRuntime().maxMemory() / 4
        ? new HeapShortage()
        : new OutOfMemoryError("this run has left less than a quarter of the node's heap");
  }

  private long allocatedBytes() {
    return THREADS.getThreadAllocatedBytes(brake.threadId()) - startBytes;
  }

  private static boolean isHeapFull(long exceptBytes) {
    Runtime heap = Runtime.getRuntime();
    return heap.totalMemory() - heap.freeMemory() - exceptBytes > heap.maxMemory() / 4 * 3;
  }
}
