package io.tidemark.consensus;

import static io.tidemark.consensus.Timing.NEVER;

/**
 * Notices that the member being copied from has trimmed what this one lacks, and tells the host.
 */
final class CheckpointNeed {
  private final Timing timing;
  private final ReplicatedLog log;
  private final Host host;
  private long sourceBase;
  private long toldAt = NEVER;

  CheckpointNeed(Settings settings, ReplicatedLog log, Host host) {
    timing = settings.timing();
    this.log = log;
    this.host = host;
  }

  /** Takes note that {@code source} can only send entries after {@code base}. */
  void check(String source, long base, long now) {
    sourceBase = base;
    if (needed() && now - toldAt >= timing.patience()) {
      toldAt = now;
      host.checkpointNeeded(source, base);
    }
  }

  boolean needed() {
    return log.last().seqno() < sourceBase;
  }
}
