package io.tidemark.consensus.replication;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.state.HardState;
import io.tidemark.consensus.state.ReplicatedLog;
import io.tidemark.log.LogEntry;

/**
 * Notices that a follower is being sent nearly all of a long log, and tells the host, since a
 * checkpoint would be quicker (journal/an-empty-replica.md). The entries go on coming until one
 * really does. Only an unconfirmed follower does this, as no commit can be waiting for it.
 */
public final class LongReplay {
  /** A log is long from this many times the bytes in flight, which is 1 GiB. */
  private static final int LEAST_FLIGHTS = 32;

  private static final int LEAST_LACKED_FOR_EACH_HELD = 4;

  private final ConsensusSettings settings;
  private final HardState state;
  private final ReplicatedLog log;
  private final Host host;
  private long sampledBytes;
  private long sampledVersions;
  private long toldAt = NEVER;
  private boolean isPutOff;

  public LongReplay(ConsensusSettings settings, HardState state, ReplicatedLog log, Host host) {
    this.settings = settings;
    this.state = state;
    this.log = log;
    this.host = host;
  }

  /** A heartbeat tells only how many transactions are missing, so these show their size. */
  public void onAppended(LogEntry entry) {
    sampledBytes += Inflights.weight(entry);
    sampledVersions += entry.count();
  }

  /** Takes note of how far the leader has committed. */
  public void check(String leader, long committed, long now) {
    isPutOff = !state.confirmed() && host.isPreferredCheckpointComing();
    if (state.confirmed()
        || sampledBytes < settings.inFlightBytes()
        || now - toldAt < settings.timing().patience()) {
      return;
    }
    long held = log.last().seqno();
    long lacked = committed - held;
    long lackedBytes = (long) ((double) sampledBytes / sampledVersions * lacked);
    if (lacked / LEAST_LACKED_FOR_EACH_HELD >= held
        && lackedBytes / LEAST_FLIGHTS >= settings.inFlightBytes()) {
      toldAt = now;
      // The peers' states trail the watermark a little.
      host.checkpointPreferred(leader, committed - lacked / 8, lackedBytes);
    }
  }

  /** Whether to take no entries for now, as they would only compete with the checkpoint. */
  public boolean isPutOff() {
    return isPutOff;
  }
}
