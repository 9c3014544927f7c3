package io.tidemark.consensus.replication;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.state.ReplicatedLog;

/**
 * Notices that the member being copied from has trimmed what this one lacks, and tells the host.
 */
public final class CheckpointNeed {
  private final Timing timing;
  private final ReplicatedLog log;
  private final Host host;
  private long sourceBase;
  private long toldAt = NEVER;

  public CheckpointNeed(ConsensusSettings settings, ReplicatedLog log, Host host) {
    timing = settings.timing();
    this.log = log;
    this.host = host;
  }

  /** Takes note that {@code source} can only send entries after {@code base}. */
  public void check(String source, long base, long now) {
    sourceBase = base;
    if (needed() && now - toldAt >= timing.patience()) {
      toldAt = now;
      host.checkpointNeeded(source, base);
    }
  }

  public boolean needed() {
    return log.last().seqno() < sourceBase;
  }
}
