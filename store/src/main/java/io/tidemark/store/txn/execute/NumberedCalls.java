package io.tidemark.store.txn.execute;

import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.window.StoredKey;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Keeps track of {@link Transaction#beginCall}. A bound is checked only by the sequencer, when the
 * run is long over, so the bound itself must carry the number of the call that gave it.
 */
final class NumberedCalls {
  private record Use(StoredKey key, Bound bound) {}

  private final SequencedMap<Use, Bound> numbered = new LinkedHashMap<>();
  int current = Decline.NO_CALL;

  /**
   * The bound, with declines that name the first call which gave it for this key. So a thousand
   * debits of one account leave it one bound, and not a thousand.
   */
  Bound number(StoredKey key, Bound bound) {
    return bound.equals(Bound.NONE)
        ? bound
        : numbered.computeIfAbsent(new Use(key, bound), _ -> inCurrentCall(bound));
  }

  /** How many bounds have been given a number. */
  int count() {
    return numbered.size();
  }

  /** Forgets the bounds that were first given since there were so many. */
  void undoTo(int count) {
    while (numbered.size() > count) {
      numbered.pollLastEntry();
    }
  }

  private Bound inCurrentCall(Bound bound) {
    Decline outside = bound.outside();
    Decline absent = bound.absent();
    return new Bound(
        bound.min(),
        bound.max(),
        outside.equals(Bound.OVERFLOW) ? outside : outside.inCall(current),
        absent == null ? null : absent.inCall(current),
        bound.named());
  }
}
