package io.tidemark.store.period;

import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Horizon;
import java.util.Optional;

/** Retires periods ahead of their time, for a restored state that lacks some of their rows. */
public final class EarlyRetirement {
  private EarlyRetirement() {}

  /**
   * The state's horizon, with every period retired that has a transaction up to a sequence number.
   * Empty if one of those is still open, or has no summary.
   */
  public static Optional<Horizon> through(long seqno, Snapshot state) {
    Horizon horizon = Horizon.decode(state.get(Horizon.TABLE, Horizon.KEY));
    while (horizon.retiredThrough().seqno() < seqno) {
      if (state.get(Summary.TABLE, Period.key(horizon.retiredPeriods())) == null) {
        return Optional.empty();
      }
      Period next = Period.read(state, horizon.retiredPeriods());
      horizon =
          new Horizon(
              horizon.period(),
              horizon.openedMs(),
              horizon.forgottenBeforeMs(),
              next.number() + 1,
              next.last(),
              next.sealedMs(),
              horizon.generation(),
              horizon.generationOpenedMs(),
              horizon.forgotten());
    }
    return Optional.of(horizon);
  }
}
