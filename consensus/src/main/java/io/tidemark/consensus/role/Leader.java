package io.tidemark.consensus.role;

import io.tidemark.api.TxId;
import io.tidemark.consensus.contact.Health;
import io.tidemark.consensus.contact.Roster;
import io.tidemark.consensus.election.CommitStall;
import io.tidemark.consensus.election.LeaderTransfer;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Founding;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.Host.LogRead;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.membership.MemberChange;
import io.tidemark.consensus.membership.Reconfiguration;
import io.tidemark.consensus.message.Message.Ack;
import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.rejoin.Boots;
import io.tidemark.consensus.replication.DiskReads;
import io.tidemark.consensus.replication.Followers;
import io.tidemark.consensus.replication.Heartbeats;
import io.tidemark.consensus.replication.Progress;
import io.tidemark.consensus.replication.Replicator;
import io.tidemark.consensus.state.Floors;
import io.tidemark.consensus.state.HardState;
import io.tidemark.consensus.state.ReplicatedLog;
import io.tidemark.log.BreakEntry;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Leads one term: appends its own entries, moves the watermark, and knows when to give way. */
public final class Leader implements RaftRole {
  private final ConsensusSettings settings;
  private final Timing timing;
  private final HardState state;
  private final ReplicatedLog log;
  private final Roster roster;
  private final Health health;
  private final Host host;
  private final Transitions next;
  private final long term;
  private final long firstSeqno;
  private final Followers followers;
  private final Heartbeats heartbeats;
  private final Replicator replicator;

  private final LeaderTransfer transfer;
  private final Reconfiguration reconfiguration;
  private final CommitStall stall;

  Leader(
      ConsensusSettings settings,
      HardState state,
      ReplicatedLog log,
      Roster roster,
      Health health,
      DiskReads reads,
      Host host,
      Transitions next,
      boolean pinned,
      long now) {
    this.settings = settings;
    timing = settings.timing();
    this.state = state;
    this.log = log;
    this.roster = roster;
    this.health = health;

    this.host = host;
    this.next = next;
    term = state.term();
    firstSeqno = log.last().seqno() + 1;
    followers = new Followers(settings, term, log, roster, now);
    heartbeats = new Heartbeats(settings, state, log, roster, reads, host, followers, now);
    replicator = new Replicator(settings, state, log, reads, host, followers);

    transfer =
        new LeaderTransfer(settings, state, log, roster, health, host, followers, pinned, now);
    reconfiguration = new Reconfiguration(settings, term, log, roster, followers, heartbeats, host);
    stall = new CommitStall(timing, log, roster, followers, now);
    appendFirstEntries(now);
    host.note("leads term " + term + " from " + new TxId(term, firstSeqno));
  }

  /** Committing these settles every ID of an earlier term, even if no more writes arrive. */
  private void appendFirstEntries(long now) {
    Founding founding = log.dueFounding();
    if (founding != null) {
      var founders = new Membership(log.membership().members(), founding.protocol());
      byte[] payload =
          LogPosition.foundingPayload(founders, founding.history(), state.origin().boot() ^ now);
      log.appendOwn(term, LogEntry.Kind.MEMBERS, payload);
      return;
    }
    // A cluster that has gone back may elect a leader of this term again. Its hash must differ.
    byte[] nonce = ByteBuffer.allocate(Long.BYTES).putLong(state.origin().boot() ^ now).array();
    boolean recovered = state.isBreakDue();
    if (recovered) {
      Floors floors = state.floors();
      byte[] payload = BreakEntry.payload(floors.lastSharedTerm(), nonce, floors.isBlind());
      log.appendOwn(term, LogEntry.Kind.RECOVERY, payload);
    }
    if (log.members().changedAt() == 0) {
      log.appendOwn(term, LogEntry.Kind.MEMBERS, log.membership().encode());
    } else if (!recovered) {
      log.appendOwn(term, LogEntry.Kind.LEADER, nonce);
    }
  }

  void onAck(Ack ack, long now) {
    Progress follower = followers.get(ack.from().node());
    if (follower == null
        || (ack.aligned()
            && log.terms().isOtherElection(ack.last().term(), ack.from().termHash()))) {
      return;
    }
    long anchorTerm = follower.anchorTerm();
    if (follower.accept(ack, now)) {

      if (follower.anchorTerm() != anchorTerm) {
        heartbeats.hurry();
      }
      if (ack.aligned()) {
        replicator.onAck(follower, ack, now);
      }
    }
  }

  void onRead(LogRead read, List<LogEntry> entries, long now) {
    Progress follower = followers.named(read.member());
    if (follower != null) {
      replicator.onRead(follower, entries, now);
    }
  }

  @Override
  public RaftRole advance(long now) {
    long held = commit();
    heartbeats.count();
    if (heartbeats.unansweredFor(now) > timing.quorumTimeout() + roster.allowance(now)) {
      return stepDown("no majority answers", now);
    }
    boolean established = log.committed().seqno() >= firstSeqno;
    stall.update(held, established && now >= leaseUntilNanos() && !health.isStarved(now), now);
    if (stall.isHopeless(transfer.isLeavingAsSlow(), now)) {
      // For longer than its followers do: the rest may be unable to win without one of those.
      roster.standAside(2 * timing.aside(), now);
      return stepDown("a majority answers, but its entries do not commit", now);
    }

    Progress successor = transfer.advance(stall.lagNanos(now), now);
    if (successor != null) {
      heartbeats.announceLastCommit(now);
      next.voteForSuccessor(new Origin(successor.node(), successor.boot(), null));
      return stepDown("it has handed over to " + successor.name(), now);
    }
    if (!transfer.handingOver()) {
      admitBoots();
      reconfiguration.advance(now);
    }
    if (health.isStarved(now)) {
      // The later its last round before a pause, the likelier its lease outlasts the pause.
      heartbeats.hurry();
    }
    heartbeats.sendIfDue(now);
    if (transfer.suspectsOwnLink()) {
      replicator.onOwnLinkFull(now);
    }
    if (replicator.send(now)) {
      heartbeats.onAnnounced(now);
    }
    return this;
  }

  /** Only an entry of its own term is committed by counting copies (Raft 5.4.2). */
  private long commit() {
    long held = followers.majority(state.durable().seqno(), Progress::durable);
    if (held >= firstSeqno) {
      log.commit(held);
    }
    return held;
  }

  /** Appends an entry for each unconfirmed boot. Committing it shows that this term is current. */
  private void admitBoots() {
    for (Progress follower : followers.all()) {
      if (follower.awaitsBootEntry()) {
        log.appendOwn(term, LogEntry.Kind.BOOT, Boots.entryFor(follower.node(), follower.boot()));
        follower.admitAt(log.last().seqno());
      }
    }
  }

  private RaftRole stepDown(String reason, long now) {
    host.note("steps down: " + reason);
    // Whatever went wrong may go wrong again, so let every other member try first.
    long lastTurn = log.membership().voters().size() * timing.stagger();
    return next.unattached(now + timing.promise() + lastTurn);
  }

  public boolean canPropose(long now) {
    return now < leaseUntilNanos() && takesEntries(now);
  }

  /** A starved leader's lease often runs out while it waits for a processor. */
  public boolean canProposeWithoutLease(long now) {
    return health.isStarved(now) && log.committed().seqno() >= firstSeqno && takesEntries(now);
  }

  /** In the log of an old release, the entry that shuts that release out precedes any new data. */
  private boolean takesEntries(long now) {
    return log.membership().protocol() >= settings.oldestProtocol()
        && !transfer.pausesWrites(now)
        && !isBacklogged(now);
  }

  /** More entries would only wait longer, and a successor would have to work them all off. */
  private boolean isBacklogged(long now) {
    return stall.lagNanos(now) > timing.backlog();
  }

  public long beginRead() {
    return heartbeats.beginRead();
  }

  public long confirmedRead() {
    return heartbeats.confirmedRead();
  }

  public boolean transferTo(String name, long now) {
    return transfer.request(name, now);
  }

  public boolean change(MemberChange change, long now) {
    if (transfer.handingOver() || !reconfiguration.request(change, now)) {
      return false;
    }
    transfer.cancelRequest();
    return true;
  }

  public @Nullable Progress progressOf(NodeId node) {
    return followers.get(node);
  }

  @Override
  public long leaseUntilNanos() {
    return heartbeats.leaseUntil();
  }

  @Override
  public long leaseSinceNanos() {
    return heartbeats.leaseSince();
  }

  @Override
  public boolean isSyncUrgent() {
    return followers.commitTrip() < timing.ackSlack();
  }

  public long entrySpacingNanos() {
    return replicator.entrySpacingNanos();
  }

  @Override
  public String leader() {
    return settings.self().name();
  }

  @Override
  public String name() {
    return "leader";
  }

  @Override
  public @Nullable String waitingFor(long now) {
    if (log.committed().seqno() < firstSeqno) {
      return "a majority to hold its first entry";
    }
    if (now >= leaseUntilNanos()) {
      return "a majority to renew its lease";
    }

    if (isBacklogged(now)) {
      return "a majority to take its backlog";
    }
    if (transfer.handingOver()) {
      return "its successor to catch up, since " + transfer.reason();
    }
    String slow = transfer.slowPart();
    return slow == null ? null : "its own " + slow;
  }
}
