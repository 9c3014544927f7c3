package io.tidemark.consensus.role;

import io.tidemark.consensus.contact.Roster;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.message.Message.Poll;
import io.tidemark.consensus.state.HardState;
import io.tidemark.consensus.state.ReplicatedLog;

/** Knows no leader, and waits for one or for its own turn to stand. */
final class Unattached implements RaftRole {
  private final Timing timing;
  private final HardState state;
  private final ReplicatedLog log;
  private final Roster roster;
  private final Transitions next;
  private long standAt;
  private boolean gaveWay;

  Unattached(
      ConsensusSettings settings,
      HardState state,
      ReplicatedLog log,
      Roster roster,
      Transitions next,
      long standAt) {
    timing = settings.timing();
    this.state = state;
    this.log = log;
    this.roster = roster;
    this.next = next;
    this.standAt = standAt;
  }

  /**
   * Gives the candidate that it has just backed time to win. It does so once only, or a member that
   * keeps asking and can never win would keep this one from state.
   */
  void giveWay(long now) {
    if (!gaveWay) {
      gaveWay = true;
      standAt =
          Math.max(standAt, now + timing.poll() / 2 + roster.allowance(now) + roster.turn(now));
    }
  }

  @Override
  public RaftRole advance(long now) {
    if (!state.confirmed() || state.floors().needsRollCall(now)) {
      return next.rollCall(now);
    }
    if (state.awaitsClients(now)) {
      standAt = now + timing.heartbeat() + roster.turn(now);
      return this;
    }
    if (!state.mayVote(now) || roster.standsAside(now) || state.floors().lacksAny()) {
      // Keep the turn: members whose promises end together must not all stand at that moment.
      if (now >= standAt) {
        standAt = now + timing.heartbeat() + roster.turn(now);
      }
      return this;
    }
    if (!log.mayBeLed()) {
      return this;
    }
    // A member whose disk is stalled would make a useless leader.
    boolean able = state.allIsDurable() && log.membership().isVoter(state.origin().node());
    return now >= standAt && able ? next.candidate(Poll.PRE_VOTE, false, now) : this;
  }

  @Override
  public String name() {
    return "waiting";
  }

  @Override
  public String waitingFor(long now) {
    return roster.obstacle(now);
  }
}
