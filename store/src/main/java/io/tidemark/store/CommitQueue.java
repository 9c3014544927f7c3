package io.tidemark.store;

import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.AppendFinder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;

/**
 * Passes the batches that a {@link Store} commits to one other thread, which so need not read them
 * back from disk. The writer never waits. It leaves batches out while the queue is full, so the
 * reader must notice gaps, and fill them {@linkplain #fromLog from the log} or elsewhere.
 */
public final class CommitQueue {
  private static final long MOST_BYTES = Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 32);

  private final LongFunction<List<TxBatch>> log;
  private final boolean hasOnlyAppends;
  private final Queue<TxBatch> arrived = new ConcurrentLinkedQueue<>();
  private final Deque<TxBatch> seen = new ArrayDeque<>();
  private final AtomicLong bytes = new AtomicLong();
  private volatile long committedSeqno;
  private volatile boolean stale;

  /** The store has committed each later batch, and did not get it as part of a whole state. */
  private volatile long followsAfterSeqno;

  /**
   * Begins empty.
   *
   * @param hasOnlyAppends whether a batch keeps only its list of appended rows. Large values would
   *     otherwise fill the queue within a moment, and send its reader to the disk for them
   */
  CommitQueue(long committedSeqno, LongFunction<List<TxBatch>> log, boolean hasOnlyAppends) {
    this.hasOnlyAppends = hasOnlyAppends;
    this.log = log;
    this.followsAfterSeqno = committedSeqno;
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
      bytes.addAndGet(-sizeOf(seen.removeFirst()));
    }
    return List.copyOf(seen);
  }

  /**
   * Reader: the next few committed batches after a sequence number, or none if the log cannot vouch
   * for them. Around a state that came whole, the log may hold entries that never committed.
   */
  public List<TxBatch> fromLog(long seqno) {
    long committed = committedSeqno;
    if (seqno < followsAfterSeqno) {
      return List.of();
    }
    List<TxBatch> read = log.apply(seqno);
    return stale ? List.of() : read.stream().filter(each -> each.lastSeqno() <= committed).toList();
  }

  /** Reader: drops all batches. */
  public void clear() {
    stale = false;
    var _ = after(Long.MAX_VALUE);
  }

  void add(TxBatch batch) {
    if (bytes.get() < MOST_BYTES) {
      bytes.addAndGet(sizeOf(batch));
      arrived.add(hasOnlyAppends ? batch.withoutPayload() : batch);
    }
    committedSeqno = batch.lastSeqno();
  }

  private long sizeOf(TxBatch batch) {
    return hasOnlyAppends ? AppendFinder.rowsOf(batch).heldBytes() : UndrainedBatches.sizeOf(batch);
  }

  void stateReplaced(long seqno) {
    followsAfterSeqno = seqno;
    committedSeqno = seqno;
    stale = true;
  }
}
