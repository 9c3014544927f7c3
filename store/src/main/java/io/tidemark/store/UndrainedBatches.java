package io.tidemark.store;

import com.google.common.collect.Lists;
import io.tidemark.api.Check;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.AppendFinder;
import io.tidemark.store.engine.Engine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The batches that are applied and not yet in the engine. The writer thread owns those above the
 * watermark, and passes them to the drain thread as they commit. The window's limits bound it.
 */
final class UndrainedBatches {
  /** The engine's upkeep runs between slices, so even catching up takes no longer ones. */
  private static final int SLICE_BYTES = 64 << 20;

  private static final int BATCH_OVERHEAD_BYTES = 100;

  private record Pending(TxBatch batch, long bytesBefore) {}

  private final List<Pending> pending = new ArrayList<>();
  private final Queue<TxBatch> committed = new ConcurrentLinkedQueue<>();
  private final AtomicLong bytes = new AtomicLong();
  private long addedBytes;
  private volatile boolean abandoned;

  long bytes() {
    return bytes.get();
  }

  List<TxBatch> committed() {
    return List.copyOf(committed);
  }

  void add(TxBatch batch) {
    pending.add(new Pending(batch, addedBytes));
    addedBytes += ownBytesOf(batch);
    bytes.addAndGet(ownBytesOf(batch));
  }

  void commit(long seqno, List<CommitQueue> followers) {
    List<Pending> settled = pending.subList(0, countUpTo(seqno));
    for (Pending each : settled) {
      committed.add(each.batch);
      followers.forEach(queue -> queue.add(each.batch));
    }
    settled.clear();
  }

  /** Visits none of the batches that it drops, so a deep rollback costs what a shallow one does. */
  void rollbackTo(long seqno) {
    List<Pending> undone = pending.subList(countUpTo(seqno), pending.size());
    if (!undone.isEmpty()) {
      bytes.addAndGet(undone.getFirst().bytesBefore - addedBytes);
      addedBytes = undone.getFirst().bytesBefore;
      undone.clear();
    }
  }

  void abandon() {
    abandoned = true;
  }

  /** Applies one slice, and says whether it had to leave some for the next. */
  boolean drainTo(Engine engine) {
    if (abandoned || committed.isEmpty()) {
      return false;
    }
    List<TxBatch> slice = new ArrayList<>();
    long sliceBytes = 0;
    for (TxBatch batch : committed) {
      slice.add(batch);
      sliceBytes += sizeOf(batch);
      if (sliceBytes >= SLICE_BYTES) {
        break;
      }
    }
    engine.apply(slice);
    long freedBytes = 0;
    for (int i = 0; i < slice.size(); i++) {
      freedBytes += ownBytesOf(committed.remove());
    }
    bytes.addAndGet(-freedBytes);
    return sliceBytes >= SLICE_BYTES && !committed.isEmpty();
  }

  /** How many pending batches end at or below a position, which must lie between two of them. */
  private int countUpTo(long seqno) {
    List<Long> starts = Lists.transform(pending, each -> each.batch.firstSeqno());
    int found = Collections.binarySearch(starts, seqno + 1);
    Check.that(
        found >= 0 || pending.isEmpty() || pending.getLast().batch.lastSeqno() == seqno,
        "a position is at the end of a batch",
        seqno,
        pending.size());
    return found >= 0 ? found : pending.size();
  }

  /** The window counts the payloads in which its appended rows lie. */
  private static long ownBytesOf(TxBatch batch) {
    return AppendFinder.rowsOf(batch).holdsPayload() ? BATCH_OVERHEAD_BYTES : sizeOf(batch);
  }

  static long sizeOf(TxBatch batch) {
    return (long) batch.payload().length + BATCH_OVERHEAD_BYTES;
  }
}
