package io.tidemark.store.txn.contention;

import io.tidemark.store.Snapshot;
import io.tidemark.store.txn.execute.Attempt;
import io.tidemark.store.txn.execute.LockRequest;
import io.tidemark.store.window.RememberedReads;
import io.tidemark.store.window.StoredKey;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Has other threads fetch the keys that a rerun's later calls are expected to read. The calls must
 * run in a row for the sake of a few busy keys, but most of their time goes on reading the quiet
 * ones from the engine, which needs no order.
 *
 * <p>It owns the rerun's snapshot. The last thread to finish closes that, so the rerun never waits
 * for a helper.
 */
final class ReadAhead implements AutoCloseable {
  private static final int MOST_HELPERS = 3;

  /** A short row is over before a helper wakes, and is a sign that no backlog needs one. */
  private static final int KEYS_PER_HELPER = 64;

  private final Snapshot snapshot;
  private final AtomicInteger users = new AtomicInteger(1);

  /** The first call that has not begun, and whose keys no helper has taken. */
  private final AtomicInteger next = new AtomicInteger(1);

  private volatile boolean closed;

  ReadAhead(Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  Snapshot snapshot() {
    return snapshot;
  }

  /** Starts as many helpers as are worth it. Call it before the first read. */
  <T> void start(Reservation<T> reservation, Executor helpers) {
    int wanted = Math.min(MOST_HELPERS, reservation.keysRead() / KEYS_PER_HELPER);
    if (wanted == 0 || reservation.calls.size() == 1) {
      return;
    }
    RememberedReads remembered = snapshot.rememberReads();
    List<LockRequest> calls = reservation.calls.stream().map(Attempt::lockRequest).toList();
    for (int i = 0; i < wanted; i++) {
      helpers.execute(() -> help(calls, remembered));
    }
  }

  /** Keeps the helpers ahead of the call with this number, which now reads for itself. */
  void begin(int call) {
    next.accumulateAndGet(call + 1, Math::max);
  }

  @Override
  public void close() {
    closed = true;
    release();
  }

  private void help(List<LockRequest> calls, RememberedReads remembered) {
    if (users.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
      return;
    }
    try {
      for (int call = next.getAndIncrement(); call < calls.size(); call = next.getAndIncrement()) {
        StoredKey requestRow = calls.get(call).requestRow();
        if (requestRow != null) {
          var _ = snapshot.read(requestRow);
        }
        for (StoredKey key : calls.get(call).reads()) {
          if (closed || remembered.isFull()) {
            return;
          }
          var _ = snapshot.read(key);
        }
      }
    } catch (RuntimeException _) {
      // If the call still reads that key, it meets the same error and is answered with it.
    } finally {
      release();
    }
  }

  private void release() {
    if (users.decrementAndGet() == 0) {
      snapshot.close();
    }
  }
}
