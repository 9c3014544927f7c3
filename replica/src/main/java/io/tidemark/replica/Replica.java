package io.tidemark.replica;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.Consensus;
import io.tidemark.consensus.history.ArchiveEvidence;
import io.tidemark.consensus.history.Stop;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.LeadPreference;
import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.message.Route;
import io.tidemark.log.Floor;
import io.tidemark.log.Log;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import io.tidemark.log.Vote;
import io.tidemark.log.WitnessState;
import io.tidemark.replica.flow.Lag;
import io.tidemark.replica.host.Environment;
import io.tidemark.replica.lead.Proposal;
import io.tidemark.replica.lead.WritePath;
import io.tidemark.replica.message.HashInquiry;
import io.tidemark.replica.message.ReadIndex;
import io.tidemark.replica.read.ReadIndexClient;
import io.tidemark.replica.read.ReadIndexServer;
import io.tidemark.replica.start.Readiness;
import io.tidemark.replica.start.ReadyCheck;
import io.tidemark.replica.status.Recency;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.replica.status.Report;
import io.tidemark.replica.status.Utilization;
import io.tidemark.replica.status.WallLease;
import io.tidemark.replica.status.Watches;
import io.tidemark.store.Store;
import io.tidemark.store.txn.execute.Preparer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The core thread's duty cycle. The owner passes in whatever has arrived and then calls {@link
 * #step}, after every input and at least every five milliseconds. Only {@link #replicaStatus} may
 * be called from another thread.
 */
public final class Replica {
  private final Log log;
  private final Store store;
  private final Environment environment;
  private final LongSupplier clock;
  private final List<Runnable> outbox = new ArrayList<>();
  private final Applier applier;
  private final Consensus consensus;
  private final WritePath writes;
  private final ReadIndexClient readIndexes;
  private final ReadIndexServer readIndexServer;
  private final Watches watches = new Watches();
  private final HeadChecks headChecks;
  private final Lag lag = new Lag();
  private final Recency recency = new Recency();
  private final Reporter reporter;
  private final Utilization utilization;
  private final WallLease wallLease;

  private long catchUpSeqno = Long.MAX_VALUE;
  private Readiness readiness = Readiness.READY;
  private volatile ReplicaStatus replicaStatus;
  private volatile boolean writersWait;
  private volatile boolean starved;

  /**
   * Starts on a recovered log that continues from the store's position.
   *
   * @param clock monotonic nanoseconds that count suspended time
   */
  public Replica(
      ConsensusSettings settings,
      Log log,
      Store store,
      Preparer preparer,
      @Nullable WitnessState witness,
      Environment environment,
      LongSupplier clock,
      RandomGenerator random) {
    this.log = log;
    this.store = store;
    this.environment = environment;
    this.clock = clock;
    applier = new Applier(log, store, environment, clock);
    if (!environment.hasState()) {
      applier.suspend();
    }
    TxId known = environment.hasState() ? store.head() : log.base();
    consensus = new Consensus(settings, log, known, witness, new Outlet(), clock, random);
    writes = new WritePath(consensus, log, store, preparer, environment, settings.inFlightBytes());
    readIndexes = new ReadIndexClient(random.nextLong() >>> 2, this::sendLater);
    readIndexServer = new ReadIndexServer(consensus, this::sendLater);
    headChecks = new HeadChecks(settings.self().name(), consensus, log, environment, clock);
    reporter = new Reporter(consensus, store, applier, writes, environment);
    utilization = new Utilization(clock.getAsLong());
    wallLease = new WallLease(environment.wallClock(), settings.lease(), clock.getAsLong());
    replicaStatus = currentStatus();
  }

  public ReplicaStatus replicaStatus() {
    return replicaStatus;
  }

  public void receive(Message message) {
    consensus.receive(message);
  }

  public void receive(String from, ReadIndex message) {
    switch (message) {
      case ReadIndex.Ask ask -> readIndexServer.add(from, ask);
      case ReadIndex.Vouch vouch -> readIndexes.answer(vouch);
    }
  }

  public void receive(String from, HashInquiry message) {
    headChecks.receive(from, message);
  }

  /** Takes a proposal, this node's own or another's. */
  public void receive(String from, Proposal proposal) {
    writes.receive(from, proposal);
  }

  /**
   * Takes a head that is known to be true, as {@link
   * io.tidemark.replica.service.ReplicaService#show} does.
   */
  public void show(Head head, String holder, String serial) {
    var _ = headChecks.submit(head, Floor.of(head, holder, serial), clock.getAsLong());
    headChecks.takeArrivals();
  }

  /** Answers {@link Environment#readLog}. */
  public void logRead(Host.LogRead read, List<LogEntry> entries) {
    if (read.member().equals(Applier.READER)) {
      applier.logRead(read, entries);
    } else {
      consensus.logRead(read, entries);
    }
  }

  /**
   * Does all that is due, publishes the replica status, and then sends and answers.
   *
   * @return how long the owner may wait for input before the next step, in nanoseconds
   */
  public long step() {
    long startNanos = clock.getAsLong();
    headChecks.takeArrivals();
    consensus.advance();
    boolean behind = applier.follow(consensus.committed());
    if (writes.sequence(clock.getAsLong())) {
      consensus.advance();
      behind = applier.follow(consensus.committed());
    }
    boolean unfit = environment.needsRepair() || !environment.canReadLog();
    consensus.applied(applier.applied().seqno(), applier.stuck(clock.getAsLong()) || unfit);
    consensus.drained(store.drained().seqno(), applier.isEngineBehind());
    starved = consensus.isStarved();
    readIndexServer.beginRounds();

    ReplicaStatus now = currentStatus();
    recency.applied(now.committed().seqno());
    replicaStatus = now;

    long nowNanos = clock.getAsLong();
    lag.update(
        now,
        consensus.announcedSeqno(),
        applier.lacksRoom(),
        consensus.recentPauseNanos(),
        nowNanos);
    // A node that serves puts nothing off, or an overload would stop its receipts.
    store.catchUpTo(now.serving() && !lag.hasLasted() ? 0 : knownCommittedSeqno());
    readIndexServer.answer(now, nowNanos);
    readIndexes.ask(now.leader(), nowNanos);
    outbox.forEach(Runnable::run);
    outbox.clear();
    writes.answer(now, writersWait ? 100 : utilization.percent(), nowNanos);
    watches.answer(now, nowNanos);
    headChecks.answer(now, nowNanos);
    applier.answered();
    reporter.observe(now);
    utilization.add(startNanos, clock.getAsLong());
    return behind ? 0 : writes.idleNanos(nowNanos);
  }

  /** How long the next step may still wait, if only proposals have come since the last. */
  public long idleNanos() {
    return writes.idleNanos(clock.getAsLong());
  }

  /**
   * Whether a checkpoint is known to be of the history that this node follows. A member that a
   * recovery gave up has one that it takes for committed, and that is not.
   *
   * @param isVouchedFor whether it is from the member whose log this node copies
   */
  public boolean mayTake(LogPosition checkpoint, boolean isVouchedFor) {
    long last = log.last().seqno();
    long common = Math.min(checkpoint.seqno(), last);
    long term = checkpoint.terms().termAt(common);
    return term == log.terms().termAt(common)
        && !log.terms().isOtherElection(term, checkpoint.terms().hashOf(term))
        && !consensus.isHalted()
        && (checkpoint.seqno() <= last
            || isVouchedFor
            || checkpoint.id().term() >= consensus.term());
  }

  /**
   * Stops using the store so that its engine can be replaced by a fetched checkpoint, unless the
   * log has reached that position meanwhile.
   *
   * @return whether to go on: call {@link Store#beginReset}, replace the engine, then call {@link
   *     #finishInstall}
   */
  boolean beginInstall(TxId checkpoint) {
    if (applier.suspended() || consensus.isHalted() || !consensus.wants(checkpoint)) {
      return false;
    }
    applier.suspend();
    catchUpSeqno = Long.MAX_VALUE;
    replicaStatus = currentStatus();
    return true;
  }

  /** Goes on from the checkpoint that the engine now holds. */
  void finishInstall(LogPosition checkpoint) {
    if (consensus.wants(checkpoint.id())) {
      consensus.install(checkpoint);
    }
    applier.restart();
  }

  /** Members that are catching up need the log after this sequence number. */
  public long logNeededAfter() {
    return consensus.neededAfter();
  }

  /** The members that this node counts now. */
  public Membership membership() {
    return consensus.membership();
  }

  public Report report() {
    return reporter.report(replicaStatus, readiness, lag.hasLasted(), clock.getAsLong());
  }

  public Lag lag() {
    return lag;
  }

  /** For how much of the last moments the core thread was stepping. Any thread may ask. */
  public int busyPercent() {
    return utilization.percent();
  }

  /** While a leader's own writers wait for it, it calls itself full. Any thread may say so. */
  public void setWritersWait(boolean wait) {
    writersWait = wait;
  }

  /** Whether the process was short of a processor at the last step. Any thread may ask. */
  public boolean isStarved() {
    return starved;
  }

  public Recency recency() {
    return recency;
  }

  public Consensus consensus() {
    return consensus;
  }

  public ReadIndexClient readIndexes() {
    return readIndexes;
  }

  public HeadChecks headChecks() {
    return headChecks;
  }

  public Watches watches() {
    return watches;
  }

  /** How far the cluster is known to have committed. This node's own log may end far short. */
  private long knownCommittedSeqno() {
    return Math.max(consensus.committed().seqno(), consensus.announcedSeqno());
  }

  private ReplicaStatus currentStatus() {
    long leaseEndNanos = consensus.leaseUntilNanos();
    // A restart may lose an unsynced tail that it knew to be committed, or follow a run elsewhere.
    // Serving waits until it is back at what a leader in office has announced, so it never falls.
    long nowNanos = clock.getAsLong();
    if (!consensus.confirmed()) {
      catchUpSeqno = Long.MAX_VALUE;
    } else if (nowNanos < leaseEndNanos) {
      long announced = knownCommittedSeqno();
      recency.announced(announced, nowNanos);
      if (catchUpSeqno == Long.MAX_VALUE && !applier.suspended()) {
        catchUpSeqno = announced;
      }
    }
    TxId applied = applier.applied();
    // A leader's window speaks for the cluster only if it holds the whole log.
    boolean partial = consensus.isLeader() && !applied.equals(log.last());
    Stop stop = consensus.stop();
    readiness = currentReadiness(stop);
    return new ReplicaStatus(
        consensus.term(),
        consensus.leader(),
        readiness.mayLead() && consensus.isLeader(),
        readiness.isMet(),
        readiness.isTrusted(),
        applied,
        applier.committed(),
        log.terms(),
        applier.newest(),
        partial ? Long.MIN_VALUE : leaseEndNanos,
        wallLease.endOf(consensus.leaseSinceNanos(), leaseEndNanos, nowNanos),
        consensus.ancestry(),
        consensus.head(),
        consensus.headAt(applier.committed()),
        stop);
  }

  private Readiness currentReadiness(@Nullable Stop stop) {
    Vote vote = log.vote();
    boolean hasCaughtUp = applier.committed().seqno() >= catchUpSeqno;
    return Readiness.READY
        .require(ReadyCheck.HISTORY, stop == null, stop == null ? "" : stop.reason())
        .require(
            ReadyCheck.REJOINED,
            consensus.confirmed(),
            vote.intact() ? "its peers have yet to vouch for its disk" : vote.whyNotIntact())
        .require(
            ReadyCheck.STATE,
            !applier.suspended(),
            environment.hasState() ? "installing a checkpoint" : Reporter.AWAITS_STATE)
        .require(ReadyCheck.CLOCK, environment.knowsTime(), Reporter.AWAITS_CLOCKS)
        .require(ReadyCheck.CONFIRMED, hasCaughtUp, "not caught up since the start")
        .require(
            ReadyCheck.CONFIRMED,
            !hasCaughtUp || consensus.hasLeftOldReleases(),
            "a member may still run a release before 0.5.0; upgrade every such member");
  }

  private void sendLater(String to, ReadIndex message) {
    outbox.add(() -> environment.send(to, message));
  }

  /** Holds the core's messages back until the step's standing is published. */
  private final class Outlet implements Host {
    @Override
    public void send(String to, Message.Control message) {
      outbox.add(() -> environment.send(to, message));
    }

    @Override
    public void sendBulk(Route route, Message.Bulk message) {
      outbox.add(() -> environment.sendBulk(route, message));
    }

    @Override
    public void witness(WitnessState state) {
      environment.witness(state);
    }

    @Override
    public void truncated(TxId last) {
      writes.abandon();
      applier.rollBack(last);
    }

    @Override
    public void readLog(LogRead read) {
      environment.readLog(read);
    }

    @Override
    public void checkpointNeeded(String source, long throughSeqno) {
      environment.checkpointNeeded(source, throughSeqno);
    }

    @Override
    public void checkpointPreferred(String leader, long throughSeqno, long lackedBytes) {
      // A copy would leave one holder fewer of the log that the archive still lacks.
      if (!environment.needsRepair() && !environment.archive().mayLack(throughSeqno)) {
        environment.checkpointPreferred(leader, throughSeqno, lackedBytes);
      }
    }

    @Override
    public boolean isPreferredCheckpointComing() {
      return environment.isPreferredCheckpointComing();
    }

    @Override
    public Instant date() {
      return environment.wallClock().instant();
    }

    @Override
    public long pausedNanos() {
      return environment.pausedNanos();
    }

    @Override
    public long pulses() {
      return environment.pulses();
    }

    @Override
    public ArchiveEvidence archive() {
      return environment.archive();
    }

    @Override
    public boolean isRevoked(String node, String serial) {
      return environment.isRevoked(node, serial);
    }

    @Override
    public boolean takesClients() {
      return environment.takesClients();
    }

    @Override
    public Duration reconnectTime() {
      return environment.reconnectTime();
    }

    @Override
    public LeadPreference leadPreference() {
      return environment.leadPreference();
    }

    @Override
    public Set<NodeId> knownMachines() {
      return environment.knownMachines();
    }

    @Override
    public void note(String event) {
      environment.note(event);
    }
  }
}
