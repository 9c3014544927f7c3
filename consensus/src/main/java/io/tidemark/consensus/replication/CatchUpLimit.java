package io.tidemark.consensus.replication;

import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.pace.Pacer;
import java.time.Duration;

/**
 * How much of the committed log one follower may be sent. It earns every byte that is newly written
 * and a margin on top, so it always gains on the leader. While commits are on time, the links have
 * room, and it earns several times as much. A leader that writes little has more to spare, so there
 * is also a least rate.
 */
final class CatchUpLimit {
  private static final int LEAST_RATE_IN_MARGINS = 3;

  /** So a follower needs at most a quarter of the time that it was away. */
  private static final int EARNED_FOR_A_TIMELY_BYTE = 5;

  private final Pacer atMargin;
  private final Pacer atLeastRate;
  private long earnedBytes;

  CatchUpLimit(ConsensusSettings settings, Timing timing) {
    double margin = settings.inFlightBytes() * 1e9 / timing.patience();
    // Debts are capped, since messages also go out on the other pacer's word, or on neither's.
    var mostDebt = Duration.ofNanos(timing.heartbeat());
    atMargin = new Pacer(margin, settings.messageBytes(), mostDebt);
    atLeastRate = new Pacer(LEAST_RATE_IN_MARGINS * margin, settings.messageBytes(), mostDebt);
  }

  /** What every follower earns when so much is newly written. */
  static long earnedBy(long writtenBytes, boolean areCommitsOnTime) {
    return areCommitsOnTime ? EARNED_FOR_A_TIMELY_BYTE * writtenBytes : writtenBytes;
  }

  /** Whether a message may go now, given the bytes earned in this term so far. */
  boolean allows(long earnedInAll, long now) {
    long earned = earnedInAll - earnedBytes;
    earnedBytes = earnedInAll;
    return atMargin.delayNanos(-earned, now) == 0 || atLeastRate.delayNanos(0, now) == 0;
  }

  void spend(long weight, long now) {
    var _ = atMargin.delayNanos(weight, now);
    var _ = atLeastRate.delayNanos(weight, now);
  }
}
