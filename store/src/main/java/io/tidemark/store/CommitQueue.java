package io.tidemark.store;

import io.tidemark.store.data.TxBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Passes the batches that a {@link Store} commits to one other thread, which so need not read them
 * back from disk. The writer never waits. It leaves batches out while the queue is full, so the
 * reader must notice gaps, and fill them from elsewhere.
 */
public final class CommitQueue {
  private static final long MOST_BYTES = 32 << 20;

  private final Queue<TxBatch> arrived = new ConcurrentLinkedQueue<>();
  private final Deque<TxBatch> seen = new ArrayDeque<>();
  private final AtomicLong bytes = new AtomicLong();
  private volatile long committedSeqno;
  private volatile boolean stale;

  CommitQueue(long committedSeqno) {
    this.committedSeqno = committedSeqno;
  }

  /** The store's watermark. What {@link #after} then lacks up to here has been left out. */
  public long committedSeqno() {
    return committedSeqno;
  }

  /** Whether the state has been replaced, perhaps by another history's, since {@link #clear}. */
  public boolean isStale() {
    return stale;
  }

  /** Reader: drops the batches that end at or before a sequence number, and lists the others. */
  public List<TxBatch> after(long seqno) {
    for (TxBatch batch = arrived.poll(); batch != null; batch = arrived.poll()) {
      seen.add(batch);
    }
    while (!seen.isEmpty() && seen.getFirst().lastSeqno() <= seqno) {
      bytes.addAndGet(-UndrainedBatches.sizeOf(seen.removeFirst()));
    }
    return List.copyOf(seen);
  }

  /** Reader: drops all batches. */
  public void clear() {
    stale = false;
    var _ = after(Long.MAX_VALUE);
  }

  void add(TxBatch batch) {
    if (bytes.get() < MOST_BYTES) {
      bytes.addAndGet(UndrainedBatches.sizeOf(batch));
      arrived.add(batch);
    }
    committedSeqno = batch.lastSeqno();
  }

  void stateReplaced(long seqno) {
    committedSeqno = seqno;
    stale = true;
  }
}
