package io.tidemark.consensus.role;

import io.tidemark.api.Check;
import io.tidemark.consensus.contact.Health;
import io.tidemark.consensus.contact.Roster;
import io.tidemark.consensus.election.Ballots;
import io.tidemark.consensus.history.HashCheck;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.Host.LogRead;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.message.Message.Ack;
import io.tidemark.consensus.message.Message.Append;
import io.tidemark.consensus.message.Message.CopyReply;
import io.tidemark.consensus.message.Message.CopyRequest;
import io.tidemark.consensus.message.Message.GapRequest;
import io.tidemark.consensus.message.Message.Gossip;
import io.tidemark.consensus.message.Message.Handover;
import io.tidemark.consensus.message.Message.Heartbeat;
import io.tidemark.consensus.message.Message.Hello;
import io.tidemark.consensus.message.Message.LaterTerm;
import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.message.Message.Poll;
import io.tidemark.consensus.message.Message.Report;
import io.tidemark.consensus.message.Message.Stamped;
import io.tidemark.consensus.message.Message.VoteGranted;
import io.tidemark.consensus.message.Message.VoteRequest;
import io.tidemark.consensus.rejoin.Standstill;
import io.tidemark.consensus.replication.CopySource;
import io.tidemark.consensus.replication.DiskReads;
import io.tidemark.consensus.state.Floors;
import io.tidemark.consensus.state.HardState;
import io.tidemark.consensus.state.ReplicatedLog;
import io.tidemark.log.Floor;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the current role, hands each message to its owner, and applies the rules about terms.
 *
 * <pre>
 * Unattached -> RollCall    it is unconfirmed, or has lacked a proved commit for a while
 * RollCall   -> Unattached  it is confirmed, and lacks none
 * Unattached -> Candidate   it is a voter, and its turn has come
 * Candidate  -> Leader      a majority voted for it
 * Candidate  -> Unattached  the poll timed out
 * Unattached -> Leader      the last votes of that poll came late
 * Leader     -> Unattached  it hears no majority, commits nothing, or has handed over
 * Follower   -> Unattached  the leader is silent
 * Follower   -> Candidate   the leader has handed over to it
 * any        -> Follower    a leader of this term or a later one speaks
 * any        -> Unattached  a later term has begun, a checkpoint replaced the log, or this boot is outdated
 * Leader     -> Unattached  it lacks a proved commit; a candidate likewise
 * any        -> RollCall    the history has forked, or a successor has taken over
 * </pre>
 */
public final class RaftRoles implements Transitions {
  private final ConsensusSettings settings;
  private final Timing timing;
  private final HardState state;
  private final ReplicatedLog log;
  private final Roster roster;
  private final Health health;
  private final DiskReads reads;
  private final Host host;
  private final LongSupplier clock;
  private final Ballots ballots;
  private final CopySource copySource;
  private final Floors floors;
  private final Standstill standstill;
  private RaftRole current;
  private long lastFollowedTerm;

  /** The election in which this boot has stood, while it can still be won. */
  private @Nullable Candidate election;

  public RaftRoles(
      ConsensusSettings settings,
      HardState state,
      ReplicatedLog log,
      Roster roster,
      Health health,
      DiskReads reads,
      Host host,
      LongSupplier clock) {
    this.settings = settings;
    timing = settings.timing();
    this.state = state;
    this.log = log;
    this.roster = roster;
    this.health = health;
    this.reads = reads;
    this.host = host;
    this.clock = clock;
    floors = state.floors();
    standstill = new Standstill(timing, host::pulses, clock);
    ballots = new Ballots(state, log, host);
    copySource = new CopySource(state, log, reads, host);
    current = unattachedAfter(timing.promise());
  }

  public RaftRole current() {
    return current;
  }

  @Override
  public RaftRole unattached(long standAt) {
    return new Unattached(settings, state, log, roster, this, standAt);
  }

  @Override
  public RaftRole rollCall(long now) {
    return new RollCall(settings, state, log, roster, host, this, now);
  }

  @Override
  public RaftRole candidate(Poll poll, boolean pinned, long now) {
    var candidate = new Candidate(settings, state, log, roster, host, this, poll, pinned, now);
    if (poll != Poll.PRE_VOTE) {
      election = candidate;
    }
    return candidate;
  }

  @Override
  public RaftRole leader(boolean pinned, long now) {
    election = null;
    floors.dropRefutedEntries();
    return new Leader(settings, state, log, roster, health, reads, host, this, pinned, now);
  }

  @Override
  public void voteForSuccessor(Origin successor) {
    long term = state.term() + 1;
    state.enter(term);
    long now = clock.getAsLong();
    var _ =
        ballots.grant(
            new VoteRequest(
                successor, term, Poll.HANDOVER, log.last(), now, List.of(), floors.proofs()),
            now);
  }

  private RaftRole unattachedAfter(long nanos) {
    long now = clock.getAsLong();
    return unattached(now + nanos + roster.turn(now));
  }

  public void advance() {
    state.observeDisk();
    long now = clock.getAsLong();
    state.observeClock(now);
    restartIfOutdated(now);
    state.observeClients(now);
    floors.advance(now);
    obeyFloors();
    health.update(state.durable().seqno(), log.last().seqno(), host.pausedNanos(), now);
    roster.advance(now);
    ballots.advance(now);
    if (election != null && election.term() == state.term() && election.hasWon()) {
      current = election.win(now);
    }
    RaftRole before;
    do {
      before = current;
      current = before.advance(clock.getAsLong());
      obeyFloors();
    } while (current != before);
    if (now < current.leaseUntilNanos()) {
      state.warm();
    }
    // A node that is killed just after it has told of a commit must not take it for Pending.
    state.observeDisk();
  }

  /** Takes a head from outside the cluster, which its members may be the last to hear of. */
  public void show(Floor floor, HashCheck onDisk) {
    long now = clock.getAsLong();
    floors.add(floor, onDisk, now);
    obeyFloors();
    if (floors.lacksAny()) {
      roster.greetSoon(now);
      if (current.leader() == null) {
        floors.saveSoon();
      }
    }
  }

  /** Ends a role that the proved commits rule out. */
  private void obeyFloors() {
    floors.review();
    if (current instanceof RollCall) {
      state.enter(floors.breakTerm());
    } else if (floors.halts()) {
      current = rollCall(clock.getAsLong());
    } else {
      enter(floors.breakTerm());
    }
    if (floors.lacksAny() || floors.halts()) {
      election = null;
      if (current instanceof Leader) {
        host.note("steps down: it lacks the commit " + floors.lacking().getLast().id());
      }
      if (current instanceof Leader || current instanceof Candidate) {
        current = unattachedAfter(timing.promise());
      }
    }
  }

  public void receive(Message message) {
    Origin from = message.from();
    if (from.member().equals(settings.self().name())) {
      return;
    }
    if (!from.sharesHistoryWith(state.origin())) {
      roster.onStranger(from);
      return;
    }
    // Read after the message arrived: promises and stamps must never be dated before their cause.
    long now = clock.getAsLong();
    state.boots().hear(from);
    state.observeClock(now);
    state.hearOfRecovery(from.recoveryTerm());
    if (message instanceof Gossip gossip) {
      gossip.sightings().forEach(state.boots()::hear);
      hearProofs(from, gossip, now);
    }
    restartIfOutdated(now);
    if (floors.halts() && !belongsToRollCall(message)) {
      return;
    }
    if (message instanceof Stamped stamped && state.isBehindClockOf(from, stamped.stamp(), now)) {
      return;
    }
    // The answer to its hello tells a superseded boot that it is one.
    if (!state.boots().isSuperseded(from) || message instanceof Hello) {
      dispatch(message, now);
    }
  }

  private void hearProofs(Origin from, Gossip gossip, long now) {
    boolean wasBarred = floors.breakTerm() == 0 && (floors.lacksAny() || floors.halts());
    floors.hear(from.member(), gossip.proofs(), now);
    if (wasBarred && floors.breakTerm() > 0) {
      // A recovery lifts all floors, so only a roll call keeps this log from beating the chosen
      // one.
      state.unconfirm();
    }
    obeyFloors();
  }

  private static boolean belongsToRollCall(Message message) {
    return message instanceof Hello
        || message instanceof Report
        || message instanceof CopyRequest
        || message instanceof CopyReply;
  }

  private void restartIfOutdated(long now) {
    boolean stoodStill = standstill.hasHappened(now);
    if (stoodStill) {
      state.restartAfterLostTime("its machine has stood still", now);
    }
    if (state.restartIfOutdated(now) || stoodStill) {
      election = null;
      current = unattachedAfter(timing.promise());
    }
  }

  private void dispatch(Message message, long now) {
    switch (message) {
      case Append append -> onAppend(append, now);
      case Heartbeat heartbeat -> onHeartbeat(heartbeat, now);
      case Ack ack -> {
        if (current instanceof Leader leader && ack.term() == state.term()) {
          leader.onAck(ack, now);
        }
      }
      case GapRequest request -> {
        if (current instanceof Follower follower && request.term() == state.term()) {
          follower.onGapRequest(request, now);
        }
      }
      case LaterTerm later -> enter(later.term());
      case VoteRequest request -> onVoteRequest(request, now);
      case VoteGranted vote -> onVote(vote);
      case Handover handover -> onHandover(handover, now);
      case Hello hello -> {
        roster.answer(hello, now);
        if (current instanceof RollCall rollCall) {
          rollCall.onHello(hello);
        }
      }
      case Report report -> onReport(report, now);
      case CopyRequest request -> copySource.onRequest(request, now);
      case CopyReply reply -> {
        if (current instanceof RollCall rollCall && isThisBoot(reply.toBoot())) {
          rollCall.onCopy(reply, now);
        }
      }
    }
  }

  public void logRead(LogRead read, List<LogEntry> entries) {
    copySource.onRead(read, entries);
    if (current instanceof Leader leader) {
      leader.onRead(read, entries, clock.getAsLong());
    }
  }

  public void install(LogPosition checkpoint) {
    state.enter(checkpoint.id().term());
    log.reset(checkpoint);
    election = null;
    state.observeDisk();
    host.note("installed the checkpoint at " + checkpoint.id());
    current = unattachedAfter(timing.promise());
  }

  private void onAppend(Append append, long now) {
    if (append.term() < state.term() || isRivalLeader(append.from(), append.term())) {
      return;
    }
    // Entries may overtake a new leader's first heartbeat. But those that trickle in from a leader
    // already given up for lost must not call off the election.
    if (append.term() > lastFollowedTerm) {
      follow(append.from(), append.term(), now);
    }
    if (current instanceof Follower follower) {
      follower.onAppend(append, now);
    }
  }

  private void onHeartbeat(Heartbeat heartbeat, long now) {
    if (heartbeat.term() < state.term()) {
      tellTerm(heartbeat.from());
    } else if (!isRivalLeader(heartbeat.from(), heartbeat.term())) {
      follow(heartbeat.from(), heartbeat.term(), now).onHeartbeat(heartbeat, now);
    }
  }

  /** Whether it won this term in another election than the leader that this member has, or is. */
  private boolean isRivalLeader(Origin other, long term) {
    return term == state.term()
        && current.leader() != null
        && other.termHash()
            != (current instanceof Follower follower
                ? follower.termHash()
                : log.terms().hashOf(term));
  }

  private Follower follow(Origin leader, long term, long now) {
    String known = current.leader();
    if (term == state.term() && known != null) {
      Check.that(known.equals(leader.member()), "a term has one leader", known, leader);
      if (current instanceof Follower follower) {
        return follower;
      }
    }
    state.enter(term);
    lastFollowedTerm = term;
    election = null;
    host.note("follows " + leader.member() + " in term " + term);
    var follower = new Follower(settings, state, log, roster, health, host, this, leader, now);
    current = follower;
    return follower;
  }

  private void onVoteRequest(VoteRequest request, long now) {
    long theirTerm = request.poll() == Poll.PRE_VOTE ? request.term() - 1 : request.term();
    if (theirTerm < state.term()) {
      tellTerm(request.from());
    } else if (ballots.listensTo(request, now)) {
      if (request.poll() != Poll.PRE_VOTE) {
        enter(request.term());
      }
      if (ballots.grant(request, now) && current instanceof Unattached unattached) {
        unattached.giveWay(now);
      }
    }
  }

  private void onVote(VoteGranted vote) {
    RaftRole poll = vote.poll() == Poll.PRE_VOTE ? current : election;
    if (poll instanceof Candidate candidate && isThisBoot(vote.toBoot())) {
      candidate.onVote(vote);
    }
  }

  private void onHandover(Handover handover, long now) {
    if (handover.term() == state.term()
        && isThisBoot(handover.toBoot())
        && state.confirmed()
        && !floors.lacksAny()
        && log.membership().isVoter(settings.self())
        && !state.justStarted(now)) {
      current = candidate(Poll.HANDOVER, handover.pinned(), now);
    }
  }

  private void onReport(Report report, long now) {
    if (report.hasDropped(settings.self(), log.last())) {
      // Its log lists it for ever, and would pass for the latest if the others lost their disks.
      floors.saveSoon();
    }
    if (isThisBoot(report.toBoot())) {
      state.compareClocks(report, now);
      roster.onReport(report, now);
      if (current instanceof RollCall rollCall) {
        rollCall.onReport(report);
      }
    }
  }

  private void enter(long term) {
    if (term > state.term()) {
      if (current instanceof Leader) {
        host.note("steps down: term " + term + " has begun");
      }
      state.enter(term);
      current = unattachedAfter(timing.stagger());
    }
  }

  private void tellTerm(Origin behind) {
    host.send(behind.member(), new LaterTerm(state.origin(), state.term()));
  }

  private boolean isThisBoot(long boot) {
    return boot == state.origin().boot();
  }
}
