package io.tidemark.lab.drill;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.lab.history.Event;
import io.tidemark.lab.history.History;
import io.tidemark.lab.load.drive.Settled;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Puts what the banks are told into the record. Their commits are too many to keep, and need not
 * be: the highest of each term vouches for the rest, so that one is kept, as it stands every 2 ms.
 */
final class CommitSampler implements Consumer<Settled> {
  private static final long INTERVAL_NANOS = 2_000_000;

  private final History history;
  private final Map<Long, TxId> highest = new HashMap<>();
  private long dueNanos;

  CommitSampler(History history) {
    this.history = history;
  }

  @Override
  public synchronized void accept(Settled settled) {
    TxId id = settled.answer().id();
    if (highest
            .merge(id.term(), id, (old, fresh) -> fresh.compareTo(old) > 0 ? fresh : old)
            .equals(id)
        && history.now() >= dueNanos) {
      dueNanos = history.now() + INTERVAL_NANOS;
      record(id);
    }
  }

  /** Records each term's very last commit, which is the one most likely to be lost. */
  synchronized void flush() {
    highest.values().forEach(this::record);
  }

  private void record(TxId id) {
    history.add(new Event.Told(history.instant("banks"), id, TxStatus.COMMITTED));
  }
}
