package io.tidemark.consensus.replication;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.api.TxId;
import io.tidemark.consensus.history.Stop;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.message.Message.CopyReply;
import io.tidemark.consensus.message.Message.CopyRequest;
import io.tidemark.consensus.state.HardState;
import io.tidemark.consensus.state.ReplicatedLog;

/** Copies the most advanced log that a roll call found, one message at a time. */
public final class LogCopy {
  private final ConsensusSettings settings;
  private final Timing timing;
  private final HardState state;
  private final ReplicatedLog log;
  private final Host host;
  private final String source;
  private final TxId target;
  private final CheckpointNeed checkpoint;
  private long askedAt = NEVER;
  private long progressedAt;
  private boolean isOnLosingSide;

  public LogCopy(
      ConsensusSettings settings,
      HardState state,
      ReplicatedLog log,
      Host host,
      String source,
      TxId target,
      long now) {
    this.settings = settings;
    timing = settings.timing();
    this.state = state;
    this.log = log;
    this.host = host;
    this.source = source;
    this.target = target;
    checkpoint = new CheckpointNeed(settings, log, host);
    progressedAt = now;
  }

  public boolean complete() {
    return log.contains(target);
  }

  /** Asks for more if that is due. Returns false once the source has stopped helping. */
  public boolean advance(long now) {
    if (now - askedAt >= timing.poll() && log.unsyncedBytes() < settings.inFlightBytes()) {
      askedAt = now;
      host.send(source, new CopyRequest(state.origin(), target, log.last()));
    }
    return now - progressedAt < 2 * timing.patience();
  }

  public void onReply(CopyReply reply, long now) {
    TxId before = log.last();
    if (!reply.target().equals(target) || !reply.last().equals(before) || complete()) {
      return;
    }
    isOnLosingSide = state.floors().isOnLosingSideOf(reply.anchor());
    if (log.alignTo(reply.anchor()) && log.last().equals(before)) {
      reply.entries().forEach(log::append);
      // Or else all of it would stay in memory, as entries that may yet be undone.
      log.commit(Math.min(reply.committed(), log.last().seqno()));
      checkpoint.check(source, reply.base(), now);
    }
    if (!log.last().equals(before)) {
      progressedAt = now;
      askedAt = NEVER;
    } else if (checkpoint.needed() || isOnLosingSide) {
      progressedAt = now;
    }
  }

  /** Whether a recovery has chosen the other side of a fork, so that this log can never copy it. */
  public boolean isOnLosingSide() {
    return isOnLosingSide;
  }

  public String waitingFor() {
    if (isOnLosingSide) {
      return "an operator: " + Stop.givenUp(log.committed()).reason();
    }
    if (complete()) {
      return "its own disk";
    }
    return (checkpoint.needed() ? "a checkpoint, then " : "")
        + "the log of %s through %s".formatted(source, target);
  }
}
