package io.tidemark.consensus.role;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.api.Check;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.contact.Health;
import io.tidemark.consensus.contact.LagTimer;
import io.tidemark.consensus.contact.Roster;
import io.tidemark.consensus.history.HashCheck;
import io.tidemark.consensus.history.Stop;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.message.Message.Ack;
import io.tidemark.consensus.message.Message.Append;
import io.tidemark.consensus.message.Message.Gap;
import io.tidemark.consensus.message.Message.GapRequest;
import io.tidemark.consensus.message.Message.Grant;
import io.tidemark.consensus.message.Message.Heartbeat;
import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.replication.CheckpointNeed;
import io.tidemark.consensus.replication.EarlyEntries;
import io.tidemark.consensus.replication.LongReplay;
import io.tidemark.consensus.replication.PeerRepair;
import io.tidemark.consensus.state.HardState;
import io.tidemark.consensus.state.ReplicatedLog;
import io.tidemark.log.Floor;
import io.tidemark.log.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Follows the leader of one term.
 *
 * <p>It first <em>aligns</em>: cuts its log back to a prefix of the leader's. From then on any
 * entry from that leader with the next sequence number is the next entry, so appends need no check
 * against their predecessor and are the same for every follower. Until then it appends nothing,
 * commits nothing and holds no lease.
 */
public final class Follower implements RaftRole {
  private final ConsensusSettings settings;
  private final Timing timing;
  private final HardState state;
  private final ReplicatedLog log;
  private final Roster roster;
  private final Health health;

  private final Host host;
  private final Transitions next;
  private final String leader;
  private final long termHash;
  private final EarlyEntries early;
  private final PeerRepair peerRepair;
  private final CheckpointNeed checkpoint;
  private final LongReplay longReplay;
  private final LagTimer commitLag;

  private boolean aligned;
  private boolean backlogged;
  private boolean givenUp;
  private long round = NEVER;
  private long heardAt;
  private int rank;
  private long leaderCommitted;
  private long watermarkRoseAt = NEVER;
  private long bootEntry;
  private long leaseSince = NEVER;
  private long leaseUntil = NEVER;
  private boolean ackDue;
  private boolean decisive = true;
  private long ackedDurable;
  private long ackedLast;
  private long nothingNewAt;
  private long ackedAt = NEVER;

  Follower(
      ConsensusSettings settings,
      HardState state,
      ReplicatedLog log,
      Roster roster,
      Health health,
      Host host,
      Transitions next,
      Origin leader,
      long now) {
    this.settings = settings;
    timing = settings.timing();
    this.state = state;
    this.log = log;
    this.roster = roster;
    this.health = health;

    this.host = host;
    this.next = next;
    this.leader = leader.member();
    termHash = leader.termHash();
    early = new EarlyEntries(settings.inFlightBytes());
    peerRepair = new PeerRepair(settings, state, log, early, roster, host, now);
    checkpoint = new CheckpointNeed(settings, log, host);
    longReplay = new LongReplay(settings, state, log, host);
    commitLag = new LagTimer(timing.heartbeat());
    aligned =
        log.last().term() == state.term() && !log.terms().isOtherElection(state.term(), termHash);
    heardAt = now;
  }

  void onAppend(Append append, long now) {
    peerRepair.onAppend(append, now);
    hearWatermark(append.committed(), now);
    for (LogEntry entry : append.entries()) {
      Check.that(
          entry.term() <= append.term(), "no entry is ahead of its term", entry, append.term());
      if (!aligned || entry.firstSeqno() > log.last().seqno()) {
        early.add(entry);
      }
    }
    appendWhatFollows();
  }

  private void hearWatermark(long seqno, long now) {
    if (seqno > leaderCommitted) {
      leaderCommitted = seqno;
      watermarkRoseAt = now;
    }
  }

  void onGapRequest(GapRequest request, long now) {
    if (aligned) {
      peerRepair.lend(request, leaderCommitted, now);
    }
  }

  /** The hash of its leader's term, or 0. */
  long termHash() {
    return termHash;
  }

  public long leaderCommitted() {
    return leaderCommitted;
  }

  void onHeartbeat(Heartbeat heartbeat, long now) {
    if (heartbeat.round() <= round) {
      return;
    }
    round = heartbeat.round();
    heardAt = now;
    state.promise(now);
    ackDue = true;
    rank = heartbeat.rank();

    hearWatermark(heartbeat.committed(), now);

    if (!aligned) {
      aligned = log.alignTo(heartbeat.anchor());
      if (!aligned && log.conflictsWith(heartbeat.anchor(), heartbeat.committed())) {
        onConflict(heartbeat, now);
      } else if (!aligned && state.floors().isOnLosingSideOf(heartbeat.anchor())) {
        givenUp = true;
      }
    }
    if (aligned) {
      givenUp = false;
      longReplay.check(leader, heartbeat.committed(), now);
      appendWhatFollows();
      commitLag.update(log.committed().seqno(), log.last().seqno(), now);
      long lag = commitLag.behindFor(now);
      boolean hasStopped = Math.min(lag, now - watermarkRoseAt) > timing.patience();
      backlogged = hasStopped || lag > timing.backlog() - timing.patience();
      checkpoint.check(leader, heartbeat.base(), now);
      Grant grant = heartbeat.grant();
      if (grant != null && grant.boot() == state.origin().boot()) {
        accept(grant, now);
      }
    }
  }

  /** A leader has every commit, unless a recovery gave it up or the history has forked. */
  private void onConflict(Heartbeat heartbeat, long now) {
    Epoch theirs = heartbeat.proofs().epoch();
    givenUp = theirs != null && theirs.firstTerm() > log.terms().breakTerm();
    Head own = log.headAt(log.committed().seqno());
    if (givenUp) {
      state.withdraw();
    } else if (own != null) {
      Floor fork = Floor.of(own, settings.self().name(), "").withForked(true);
      state.floors().add(fork, HashCheck.UNKNOWN, now);
    }
  }

  private void accept(Grant grant, long now) {
    bootEntry = grant.bootEntry();
    decisive = grant.decisive();
    // A boot that resumed from the witness may be echoed a stamp of its previous process.
    if (grant.leaseNanos() > 0 && grant.stamp() >= state.startedAt() && grant.stamp() <= now) {
      long until = grant.stamp() + Timing.discount(grant.leaseNanos());
      if (until > leaseUntil) {
        leaseSince = grant.stamp();
        leaseUntil = until;
      }
    }
    long hash = log.hashAt(grant.hashSeqno()).orElse(grant.hash());
    if (grant.hashSeqno() > 0) {
      Check.that(
          hash == grant.hash(), "the log's hash equals the leader's", leader, grant.hashSeqno());
    }
  }

  private void appendWhatFollows() {
    if (!aligned) {
      return;
    }
    // One leader's flow control keeps below this; a series of leaders and a stalled disk would not.
    while (!longReplay.isPutOff() && log.unsyncedBytes() < 2L * settings.inFlightBytes()) {
      LogEntry next = early.takeAfter(log.last().seqno());
      if (next == null) {
        break;
      }
      state.boots().hear(next);
      log.append(next);
      longReplay.onAppended(next);
    }
    log.commit(Math.min(leaderCommitted, log.last().seqno()));
  }

  @Override
  public RaftRole advance(long now) {
    if (now - heardAt >= timing.promise() + health.silenceAllowance(now)) {
      host.note("has lost the leader " + leader);
      if (backlogged) {
        roster.standAside(timing.aside(), now);
      }
      // If the leader's whole region is lost, nobody waits for the turns of its neighbours.
      // All were greeted at the first suspicion, or up to a heartbeat before it.
      int lost =
          roster.silentRivals(leader, heardAt + timing.suspicion() - timing.heartbeat(), now);
      return next.unattached(now + Math.max(0, rank - lost) * timing.stagger());
    }
    appendWhatFollows();
    if (aligned) {
      peerRepair.askIfDue(now);
      peerRepair.levelIfSilent(heardAt, now);
    }
    long durable = state.durable().seqno();
    if (!state.confirmed() && bootEntry > 0 && Math.min(leaderCommitted, durable) >= bootEntry) {
      state.abstain();
      if (state.voteIsDurable()) {
        state.confirm("its boot entry");
        ackDue = true;
      }
    }
    // Each acknowledgement wakes the leader, so only those that a commit waits for go at once.
    ackDue |= durable != ackedDurable && (decisive || now - ackedAt >= timing.lazyAck());
    // A slow disk must not make the leader think that the entries were lost.
    if (log.last().seqno() == ackedLast) {
      nothingNewAt = now;
    }
    ackDue |= now - nothingNewAt >= timing.ackSlack();
    if (ackDue && round != NEVER && state.termIsDurable()) {
      acknowledge(durable, now);
    }
    return this;
  }

  private void acknowledge(long durable, long now) {
    ackDue = false;
    ackedDurable = durable;
    ackedLast = log.last().seqno();
    nothingNewAt = now;
    ackedAt = now;
    // The leader repeats nothing to a follower that is not aligned, and soon sends it no more.
    boolean takesEntries = aligned && !longReplay.isPutOff();
    List<Gap> gaps = takesEntries ? early.gapsAfter(log.last().seqno()) : List.of();
    host.send(
        leader,
        new Ack(
            state.origin(),
            state.term(),
            round,
            now,
            state.confirmed(),
            takesEntries,
            log.last(),
            durable,
            health.applied(),
            health.stalled(),
            health.stopping(),
            state.justStarted(now),
            health.isOftenSlow(),
            health.proposalsQueue(),
            gaps));
  }

  @Override
  public @Nullable Stop stop() {
    return givenUp || state.floors().contradicted() ? Stop.givenUp(log.committed()) : null;
  }

  @Override
  public long leaseUntilNanos() {
    return state.confirmed() && !state.floors().provesTermAfter(state.term()) ? leaseUntil : NEVER;
  }

  @Override
  public long leaseSinceNanos() {
    return leaseSince;
  }

  @Override
  public boolean isSyncUrgent() {
    return decisive;
  }

  @Override
  public String leader() {
    return leader;
  }

  @Override
  public String name() {
    return "follower";
  }

  @Override
  public @Nullable String waitingFor(long now) {
    if (!aligned) {
      return "the point where its log forks from the leader's";
    }

    if (checkpoint.needed()) {
      return "a checkpoint, because the leader has trimmed the entries that it lacks";
    }
    if (longReplay.isPutOff()) {
      return "a checkpoint, which is quicker than the leader's long log";
    }
    return state.confirmed() ? null : "its boot entry to be committed and to reach its disk";
  }
}
