package io.tidemark.store.txn.oracle;

import io.tidemark.api.Principal;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Rations the reservations that may outlast {@link
 * io.tidemark.store.txn.oracle.OldRerunLimits#LAPSE_NANOS}. A slow call can only finish on busy
 * keys if their writers wait for it, so it gets that wait, but seldom: a tenth of the time for one
 * identity, and half for all together.
 */
final class OldLongHolds {
  /** A hold may begin while less than this much is owed, so that a few in a row all get one. */
  private static final long BURST_NANOS = Duration.ofSeconds(2).toNanos();

  private static final class Ration {
    private final int oneIn;
    private long repaidAtNanos = Long.MIN_VALUE;

    Ration(int oneIn) {
      this.oneIn = oneIn;
    }

    boolean allows(long nowNanos) {
      return repaidAtNanos < nowNanos + oneIn * BURST_NANOS;
    }

    void charge(long nanos, long nowNanos) {
      repaidAtNanos = Math.max(repaidAtNanos, nowNanos) + oneIn * nanos;
    }
  }

  private final Ration all = new Ration(2);

  /** Bounded by the identities that the cluster's authority has issued. */
  private final Map<Principal, Ration> each = new HashMap<>();

  /** Grants a hold, if there is room, and charges what it is expected to take. */
  boolean tryBegin(Principal identity, long expectedNanos, long nowNanos) {
    boolean granted = all.allows(nowNanos) && rationOf(identity).allows(nowNanos);
    if (granted) {
      charge(identity, expectedNanos, nowNanos);
    }
    return granted;
  }

  /** Charges what a hold took beyond that, or gives back what it did not need. */
  void charge(Principal identity, long nanos, long nowNanos) {
    all.charge(nanos, nowNanos);
    rationOf(identity).charge(nanos, nowNanos);
  }

  private Ration rationOf(Principal identity) {
    return each.computeIfAbsent(identity, _ -> new Ration(10));
  }
}
