package io.tidemark.consensus;

/**
 * How much of the committed log one follower may be sent. It earns every byte that is newly
 * written, and a fixed rate on top, so it always gains on the leader and never floods its links.
 */
final class Ration {
  private final double bytesPerNano;
  private final double maxBytes;
  private double bytes;
  private long writtenBytes;
  private long earnedAt;

  Ration(Settings settings, Timing timing, long now) {
    bytesPerNano = (double) settings.inFlightBytes() / timing.patience();
    maxBytes = settings.messageBytes();
    earnedAt = now;
  }

  /** Whether a message may go now, given the bytes written in this term so far. */
  boolean allows(long written, long now) {
    bytes = Math.min(maxBytes, bytes + (written - writtenBytes) + (now - earnedAt) * bytesPerNano);
    writtenBytes = written;
    earnedAt = now;
    return bytes > 0;
  }

  /** Debts are capped, since messages also go unrationed. */
  void spend(long weight) {
    bytes = Math.max(bytes, 0) - weight;
  }
}
