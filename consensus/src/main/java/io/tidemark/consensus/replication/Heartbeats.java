package io.tidemark.consensus.replication;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.consensus.contact.Roster;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.message.Message.Heartbeat;
import io.tidemark.consensus.message.Message.Sighting;
import io.tidemark.consensus.message.Proofs;
import io.tidemark.consensus.state.HardState;
import io.tidemark.consensus.state.ReplicatedLog;
import java.util.List;

/**
 * A leader's heartbeats. A round is named by the time at which it was sent. Once a majority has
 * acknowledged it, no later leader existed at that time, which confirms the reads that came before;
 * and none can be elected for one lease from then, because that majority has promised not to vote.
 */
public final class Heartbeats {
  private final Timing timing;
  private final HardState state;
  private final ReplicatedLog log;
  private final Roster roster;

  private final DiskReads reads;
  private final Host host;
  private final Followers followers;
  private final long firstSeqno;
  private final long electedAt;

  private long sent = NEVER;
  private long acknowledged = NEVER;
  private long backedUntil = NEVER;
  private long announcedSeqno;
  private long announcedAt;
  private boolean urgent;

  public Heartbeats(
      ConsensusSettings settings,
      HardState state,
      ReplicatedLog log,
      Roster roster,
      DiskReads reads,
      Host host,
      Followers followers,
      long now) {
    timing = settings.timing();
    this.state = state;
    this.log = log;
    this.roster = roster;

    this.reads = reads;
    this.host = host;
    this.followers = followers;
    firstSeqno = log.last().seqno() + 1;
    electedAt = now;
  }

  /** Takes in the acknowledgements received. */
  public void count() {
    acknowledged = Math.max(acknowledged, followers.majority(sent, Progress::round));
    backedUntil = Math.max(backedUntil, presentBacking());
  }

  private long presentBacking() {
    return followers.majority(sent + timing.lease(), Progress::backsUntil);
  }

  public long unansweredFor(long now) {
    return now - Math.max(acknowledged, electedAt);
  }

  public long leaseUntil() {
    return established() ? backedUntil : NEVER;
  }

  /** When the last round was sent that a majority has acknowledged. */
  public long leaseSince() {
    return acknowledged;
  }

  /** Whether the lease would be no shorter if only the present voters had ever been counted. */
  public boolean leaseRestsOnPresentVoters() {
    return followers.majority(sent, Progress::round) >= acknowledged
        && presentBacking() >= backedUntil;
  }

  /** Until its first entry is committed, a leader does not know the watermark. */
  private boolean established() {
    return log.committed().seqno() >= firstSeqno && acknowledged != NEVER;
  }

  /** Returns a ticket that only a round not yet sent will reach. */
  public long beginRead() {
    hurry();
    return sent - electedAt + 1;
  }

  public long confirmedRead() {
    return established() ? acknowledged - electedAt : 0;
  }

  public void hurry() {
    urgent = true;
  }

  /** Takes note that entries have just carried the watermark, which then needs no round. */
  public void onAnnounced(long now) {
    announcedSeqno = log.committed().seqno();
    announcedAt = now;
  }

  public void sendIfDue(long now) {
    boolean news =
        log.committed().seqno() > announcedSeqno && now - announcedAt >= timing.watermarkRound();
    if (news || now - sent >= (urgent ? timing.urgentRound() : timing.heartbeat())) {
      send(now);
    }
  }

  /** Ends a hand-over. Followers would otherwise hear of that commit only from the successor. */
  public void announceLastCommit(long now) {
    if (log.committed().seqno() > announcedSeqno) {
      send(now);
    }
  }

  private void send(long now) {
    sent = now;
    urgent = false;
    // A routine round just before a commit must not make that commit's announcement wait.
    if (log.committed().seqno() > announcedSeqno) {
      onAnnounced(now);
    }
    state.promise(now); // The leader is one of its own majority.
    count();
    followers.findDecisive(now);
    // Whoever hears of a commit so hears who holds it, and can tell one that is set back.
    for (Progress follower : followers.all()) {
      if (follower.confirmed()) {
        long held = Math.min(follower.durable(), announcedSeqno);
        state.boots().hear(new Sighting(follower.node(), follower.boot(), held));
      }
    }
    List<Sighting> sightings = state.sightings();
    Proofs proofs = state.floors().proofs();
    for (Progress follower : followers.all()) {
      var heartbeat =
          new Heartbeat(
              state.origin(),
              state.term(),
              now,
              announcedSeqno,
              log.anchorFor(follower.anchorTerm()),
              reads.baseFor(follower.name()),
              roster.rank(follower.name(), follower.contact().distance(now), now),
              follower.grant(leaseUntil()),
              sightings,
              proofs);
      host.send(follower.name(), heartbeat);
    }
  }
}
