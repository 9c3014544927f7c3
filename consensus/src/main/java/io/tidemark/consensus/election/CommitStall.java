package io.tidemark.consensus.election;

import io.tidemark.consensus.contact.LagTimer;
import io.tidemark.consensus.contact.Roster;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.replication.Followers;
import io.tidemark.consensus.state.ReplicatedLog;

/**
 * Tells when a leader that a majority answers can neither commit nor hand over, and so must step
 * down. That turns its backlog Invalid, so it is soon done only if a majority could go on without
 * this leader, and waits for nothing but its entries.
 */
public final class CommitStall {
  private final Timing timing;
  private final ReplicatedLog log;
  private final Roster roster;
  private final Followers followers;
  private final LagTimer lag;

  private long held;
  private long progressedAt;
  private long flowedAt;
  private long leasedAt;
  private long updatedAt;

  /** How many versions have lately reached a majority in a nanosecond. */
  private double rate;

  public CommitStall(
      Timing timing, ReplicatedLog log, Roster roster, Followers followers, long now) {
    this.timing = timing;
    this.log = log;
    this.roster = roster;
    this.followers = followers;
    lag = new LagTimer(timing.heartbeat());
    progressedAt = now;
    flowedAt = now;
    leasedAt = now;
    updatedAt = now;
  }

  /**
   * Takes note of a step.
   *
   * @param heldByMajority how much of the log is on a majority's disks. Working off a predecessor's
   *     backlog is progress too, though nothing commits until its end
   * @param lacksLease whether it would take a write now, if only its rounds came back in time
   */
  public void update(long heldByMajority, boolean lacksLease, long now) {
    lag.update(log.committed().seqno(), log.last().seqno(), now);
    if (heldByMajority > held || log.committed().equals(log.last())) {
      progressedAt = now;
    }
    if (heldByMajority > held) {
      double span = timing.poll();
      long gained = held == 0 ? 0 : heldByMajority - held;
      rate = rate * Math.exp((updatedAt - now) / span) + gained / span;
      held = heldByMajority;
      updatedAt = now;
    }
    flowedAt = takesLongerThan(timing.commitLag()) ? flowedAt : now;
    leasedAt = lacksLease ? leasedAt : now;
  }

  /** For how long the oldest entry that is not committed has waited. */
  public long lagNanos(long now) {
    return lag.behindFor(now);
  }

  /** {@code drains} says that writes are paused until the backlog has left by a narrow link. */
  public boolean isHopeless(boolean drains, long now) {
    long limit = timing.commitGap() + roster.allowance(now);
    if (now - leasedAt > limit
        || now - progressedAt > timing.commitStall()
        || lagNanos(now) > timing.commitLag()) {
      return true;
    }
    return lagNanos(now) > limit
        && followers.areAwaitingEntries(limit, now)
        && (now - progressedAt > limit || onlyTrickles(drains, now));
  }

  /**
   * Whether the backlog would take too long at the present rate. While a neighbour keeps up, the
   * links between regions may only be full, and would be so for any leader.
   */
  private boolean onlyTrickles(boolean drains, long now) {
    boolean isOwnLink = followers.all().stream().noneMatch(f -> f.getsEntriesPromptly(now));
    return (isOwnLink || lagNanos(now) > timing.backlog())
        && (drains ? takesLongerThan(timing.commitGap()) : now - flowedAt > timing.patience());
  }

  private boolean takesLongerThan(long nanos) {
    return log.last().seqno() - held > rate * nanos;
  }
}
