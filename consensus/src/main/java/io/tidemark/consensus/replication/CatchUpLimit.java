package io.tidemark.consensus.replication;

import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.pace.Pacer;
import java.time.Duration;

/**
 * How much of the committed log one follower may be sent. It earns every byte that is newly written
 * and a margin on top, so it always gains on the leader and never floods its links. A leader that
 * writes little has more to spare, so there is also a least rate.
 */
final class CatchUpLimit {
  private static final int LEAST_RATE_IN_MARGINS = 3;

  private final Pacer atMargin;
  private final Pacer atLeastRate;
  private long writtenBytes;

  CatchUpLimit(ConsensusSettings settings, Timing timing) {
    double margin = settings.inFlightBytes() * 1e9 / timing.patience();
    // Debts are capped, since messages also go out on the other pacer's word, or on neither's.
    var mostDebt = Duration.ofNanos(timing.heartbeat());
    atMargin = new Pacer(margin, settings.messageBytes(), mostDebt);
    atLeastRate = new Pacer(LEAST_RATE_IN_MARGINS * margin, settings.messageBytes(), mostDebt);
  }

  /** Whether a message may go now, given the bytes written in this term so far. */
  boolean allows(long written, long now) {
    long earned = written - writtenBytes;
    writtenBytes = written;
    return atMargin.delayNanos(-earned, now) == 0 || atLeastRate.delayNanos(0, now) == 0;
  }

  void spend(long weight, long now) {
    var _ = atMargin.delayNanos(weight, now);
    var _ = atLeastRate.delayNanos(weight, now);
  }
}
