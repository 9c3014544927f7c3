package io.tidemark.consensus;

/**
 * How much of the committed log one follower may be sent. It earns every byte that is newly written
 * and a margin on top, so it always gains on the leader and never floods its links. A leader that
 * writes little has more to spare, so there is also a least rate.
 */
final class Ration {
  private static final int LEAST_RATE_IN_MARGINS = 3;

  private final double marginPerNano;
  private final double maxBytes;
  private double bytesAtMargin;
  private double bytesAtLeastRate;
  private long writtenBytes;
  private long earnedAt;

  Ration(Settings settings, Timing timing, long now) {
    marginPerNano = (double) settings.inFlightBytes() / timing.patience();
    maxBytes = settings.messageBytes();
    earnedAt = now;
  }

  /** Whether a message may go now, given the bytes written in this term so far. */
  boolean allows(long written, long now) {
    double margin = (now - earnedAt) * marginPerNano;
    bytesAtMargin = Math.min(maxBytes, bytesAtMargin + (written - writtenBytes) + margin);
    bytesAtLeastRate = Math.min(maxBytes, bytesAtLeastRate + LEAST_RATE_IN_MARGINS * margin);
    writtenBytes = written;
    earnedAt = now;
    return bytesAtMargin > 0 || bytesAtLeastRate > 0;
  }

  /** Debts are capped, since messages also go unrationed. */
  void spend(long weight) {
    bytesAtMargin = Math.max(bytesAtMargin, 0) - weight;
    bytesAtLeastRate = Math.max(bytesAtLeastRate, 0) - weight;
  }
}
