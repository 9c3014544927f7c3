package io.tidemark.replica.propose;

import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.replica.Replica;
import io.tidemark.replica.flow.CommitWaits;
import io.tidemark.replica.flow.Gate;
import io.tidemark.replica.flow.GateCounts;
import io.tidemark.replica.flow.Gathering;
import io.tidemark.replica.flow.Lag;
import io.tidemark.replica.flow.WriteFlow;
import io.tidemark.replica.lead.Proposal;
import io.tidemark.replica.message.Delegated;
import io.tidemark.replica.message.Sequenced;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.store.Store;
import io.tidemark.store.txn.execute.Preparer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * Takes this node's writes to their answers. Every node has one, the leader too, and every write
 * goes through these stages in order:
 *
 * <ol>
 *   <li>It waits in the {@link WriteQueue} for its identity's turn and for the leader's credit.
 *   <li>The {@link Dispatcher} gives it to a {@link Runner}, which runs it on this node's state.
 *   <li>The run is sent in a {@link Proposal}, and stays in {@link InflightProposals} until it is
 *       answered.
 *   <li>With its ID, it waits in {@link Replies} until that is final.
 * </ol>
 *
 * <p>When the leader changes, what it left unanswered goes back to the first stage, if that is
 * safe. A write that may have taken effect is never said to be refused.
 *
 * <p>It has no thread and is given its clock, so the simulator runs it. Whoever calls it does a
 * <em>step</em> of all the work that is due, under one lock, under which nothing waits and no user
 * code runs. Only an executor ever waits for that lock, once for each batch. Any other thread that
 * finds it held leaves its input in a queue, and the holder does one more step. So an event loop or
 * the core thread never waits for an executor that has lost its processor.
 */
public final class Proposer implements WriteFlow {
  /**
   * While writes stream in, proposals that are not full leave at least this far apart, so that one
   * wake-up and one message serve several writes. A busy leader asks for more. A write that finds
   * the path idle waits for nothing.
   */
  public static final long SPACING_NANOS = 250_000;

  /** How long a write may wait for its turn. It is less than a single request's deadline. */
  static final long LONGEST_QUEUE_NANOS = 8_000_000_000L;

  /** With fewer writes under way, answering them costs less than waking another thread. */
  private static final int MANY_WRITES = 256;

  private static final long BUSY_TICK_NANOS = 5_000_000;
  private static final long IDLE_TICK_NANOS = 200_000_000;

  /** The threads and links around a proposer. */
  public interface Host {
    /** How many executors may work at once. */
    int executors();

    /** How many of them are for computing. The spare ones are only for when others wait. */
    int firstExecutors();

    /** Whether recent runs spent much of their time blocked. */
    boolean runsBlock();

    /** For how much of the time this node's cores have lately been busy. */
    int loadPercent();

    /** Has an idle executor work with its {@link Runner} until that says to stop. */
    void startExecutor();

    /**
     * Delivers the proposal to {@link Replica#receive} on a node, perhaps this one, or drops it.
     */
    void send(String leader, Proposal proposal);

    /** Runs a task soon, on a thread that is neither the core nor an executor. */
    void offload(Runnable task);

    /** Something that an operator would want in the node's log. */
    void note(String event);
  }

  private final ReentrantLock lock = new ReentrantLock();
  private final Replica replica;
  private final Store store;
  private final Preparer preparer;
  private final Executor core;
  private final Host host;
  private final LongSupplier clock;
  private final long boot;
  private final Map<Principal, Share> shares = new ConcurrentHashMap<>();

  /** What an identity sends through other nodes does not hold up what it sends to this one. */
  private final Map<Principal, Share> guestShares = new ConcurrentHashMap<>();

  private final GateCounts gates;
  private final ElectionBacklog electionBacklog = new ElectionBacklog();
  private final LeaderContact contact;
  private final WriteQueue writeQueue;
  private final InflightProposals inflight;
  private final Replies replies;
  private final Watchdog watchdog;
  private final Dispatcher dispatcher;

  /** Batches of writes and messages from the leader, which the next step takes. */
  private final Queue<Runnable> inputs = new ConcurrentLinkedQueue<>();

  /** What this step sends and whom it wakes, once the lock is let go. */
  private List<Runnable> afterwards = new ArrayList<>();

  private long nowNanos;
  private long nextChoresNanos = Long.MIN_VALUE;
  private long sampledNanos;
  private long watchUntilNanos = Long.MIN_VALUE;

  // Each step publishes these, so that other threads can tell without the lock if one is needed.
  private volatile boolean stepWanted;
  private volatile long attendedUntilNanos = Long.MIN_VALUE;
  private volatile long dueNanos = Long.MIN_VALUE;
  private volatile int waiting;
  private volatile boolean outOfTouch;
  private volatile boolean saturated;
  private volatile boolean leadsAndServesMany;
  private volatile Gathering gathering = Gathering.NONE;
  private volatile CommitWaits commitWaits = CommitWaits.NONE;

  /** Whether a write is likely to wait for this node's own status, and not the leader's word. */
  private volatile boolean watching;

  /** The core thread's: the replica status that it last looked at. */
  private ReplicaStatus noticed;

  /**
   * Makes a proposer. The host must call {@link #advance} after each of the replica's steps.
   *
   * @param boot must differ from that of every earlier start of this node
   */
  public Proposer(
      Replica replica,
      Store store,
      Preparer preparer,
      Executor core,
      Host host,
      LongSupplier clock,
      long boot) {
    this.replica = replica;
    this.store = store;
    this.preparer = preparer;
    this.core = core;
    this.host = host;
    this.clock = clock;
    this.boot = boot;
    noticed = replica.replicaStatus();
    outOfTouch = true;
    contact = new LeaderContact(noticed);
    writeQueue = new WriteQueue(host.executors(), electionBacklog);
    gates = writeQueue.gates();
    replies = new Replies(contact, writeQueue);
    inflight = new InflightProposals(boot, contact, writeQueue, replies, this::sendLater);
    watchdog =
        new Watchdog(
            preparer.timeLimit(),
            writeQueue,
            replies,
            event -> afterwards.add(() -> host.note(event)));
    Runnable start = () -> afterwards.add(host::startExecutor);
    dispatcher = new Dispatcher(host, start, contact, writeQueue, inflight, replies, watchdog);
  }

  @Override
  public Share queueOf(Principal identity) {
    Share known = shares.get(identity);
    return known != null
        ? known
        : shares.computeIfAbsent(identity, _ -> new Share(electionBacklog));
  }

  /** Queues the writes, and keeps the list. The caller bounds how many it has here. */
  public void submit(List<? extends Write> writes) {
    inputs.add(
        () -> {
          for (Write write : writes) {
            queue(write, write.leaderOnly() ? contact.term() : Submission.ANY_TERM);
          }
        });
    if (clock.getAsLong() >= attendedUntilNanos) {
      step();
    }
  }

  /** Queues what other nodes have asked this one to run, as their leader. */
  public void runForOthers(List<Delegated> requests) {
    inputs.add(() -> requests.forEach(each -> queue(new Guest(each, core), each.term())));
    step();
  }

  /** Takes a leader's answers, credit and watermark. */
  public void receive(Sequenced message) {
    if (message.boot() == boot) {
      inputs.add(
          () -> {
            if (contact.hear(message)) {
              writeQueue.setCredit(message.credit(), inflight.leastRoundTripNanos());
            }
            inflight.take(message);
          });
      stepForCore();
    }
  }

  /** Does what the clock or a new replica status has made due. Only the core thread calls this. */
  public void advance() {
    ReplicaStatus before = noticed;
    ReplicaStatus now = replica.replicaStatus();
    noticed = now;
    boolean moved =
        !now.committed().equals(before.committed()) || !now.applied().equals(before.applied());
    if ((moved && watching)
        || now.committed().term() != before.committed().term()
        || now.serving() != before.serving()
        || clock.getAsLong() >= dueNanos) {
      stepForCore();
    }
  }

  /** For one executor, which may keep it. A spare one stops at its first quick run. */
  public Runner newRunner(boolean spare, Runnable interrupt) {
    return new Runner(this, store, preparer, clock, spare, interrupt);
  }

  @Override
  public boolean hasLostTouch() {
    return outOfTouch;
  }

  @Override
  public boolean invitesWrites() {
    ReplicaStatus status = replica.replicaStatus();
    boolean hasLease = status.hasLease(clock.getAsLong());
    boolean hasLed = status.leading() && status.committed().term() == status.term();
    return hasLed ? hasLease : (hasLease || !outOfTouch) && !replica.lag().hasLasted();
  }

  @Override
  public boolean isSaturated() {
    return saturated && waiting > 0;
  }

  @Override
  public int sequencerPercent() {
    return replica.replicaStatus().leading() ? replica.busyPercent() : 0;
  }

  @Override
  public CommitWaits commitWaits() {
    return commitWaits;
  }

  @Override
  public int waiting() {
    return waiting;
  }

  @Override
  public Gathering gathering() {
    return gathering;
  }

  @Override
  public void setGathered(boolean gathered) {
    dispatcher.arriveGathered = gathered;
  }

  @Override
  public GateCounts gates() {
    return gates;
  }

  @Override
  public String blocked() {
    return watchdog.blocked();
  }

  /** A step in which an executor hands in its batch and gets the next. */
  Runner.Step exchange(Runner runner) {
    Runner.Step next;
    List<Runnable> calls;
    lock.lock();
    try {
      beginStep();
      next = dispatcher.exchange(runner);
      calls = finishStep();
    } finally {
      lock.unlock();
    }
    calls.forEach(Runnable::run);
    stepWhileWanted();
    return next;
  }

  private void step() {
    stepWanted = true;
    stepWhileWanted();
  }

  /** A leader's core thread limits the whole cluster, and so leaves many answers to another. */
  private void stepForCore() {
    if (!leadsAndServesMany) {
      step();
    } else if (!stepWanted) {
      stepWanted = true;
      host.offload(this::stepWhileWanted);
    }
  }

  /** Every thread calls this after it has let go of the lock, so no wish for a step is missed. */
  private void stepWhileWanted() {
    while (stepWanted && !lock.isHeldByCurrentThread() && lock.tryLock()) {
      List<Runnable> calls;
      try {
        beginStep();
        calls = finishStep();
      } finally {
        lock.unlock();
      }
      calls.forEach(Runnable::run);
    }
  }

  /**
   * Takes the inputs, then reads the replica status, and then the clock. In that order, no write is
   * judged by a status or a time from before it was submitted.
   */
  private void beginStep() {
    stepWanted = false;
    List<Runnable> taken = new ArrayList<>();
    for (Runnable input = inputs.poll(); input != null; input = inputs.poll()) {
      taken.add(input);
    }
    ReplicaStatus replicaStatus = replica.replicaStatus();
    long lastNanos = nowNanos;
    nowNanos = clock.getAsLong();
    if (!isBusy()) {
      sampledNanos = nowNanos;
    }
    watchdog.allowForPause(dispatcher.working(), nowNanos - lastNanos);
    if (contact.update(replicaStatus, !replica.lag().hasLasted(), nowNanos)) {
      writeQueue.beginTerm();
      inflight.beginTerm();
      electionBacklog.onNewLeader(nowNanos);
    }
    contact.setBehind(replica.lag().holdsRuns(contact.reachedSeqno()));
    if (replica.isStarved()) {
      contact.excuseLapsedLease();
    }
    dispatcher.recallSlowBatches();
    taken.forEach(Runnable::run);
    replies.answer();
    inflight.recover();
  }

  /** Returns the calls to make without the lock. */
  private List<Runnable> finishStep() {
    inflight.sendOpenIfDue(gathering.stretchNanos());
    if (nowNanos >= nextChoresNanos) {
      nextChoresNanos = nowNanos + BUSY_TICK_NANOS;
      doChores();
    }
    dispatcher.startExecutorIfDue();
    publish();
    replies.moveWakeUpsTo(afterwards);
    if (afterwards.isEmpty()) {
      return List.of();
    }
    List<Runnable> calls = afterwards;
    afterwards = new ArrayList<>();
    return calls;
  }

  private void publish() {
    long startNanos = dispatcher.nextStartNanos();
    long tickNanos = nextChoresNanos + (isBusy() ? 0 : IDLE_TICK_NANOS);
    waiting = writeQueue.waiting();
    leadsAndServesMany = contact.leads(contact.term()) && writeQueue.underWay() >= MANY_WRITES;
    watching = isBusy() && nowNanos < watchUntilNanos;
    dueNanos = startNanos > nowNanos ? Math.min(startNanos, tickNanos) : tickNanos;
    attendedUntilNanos = startNanos;
    if (startNanos <= nowNanos && !inputs.isEmpty()) {
      stepWanted = true; // They were left for an executor that has just stopped.
    }
  }

  private boolean isBusy() {
    return writeQueue.waiting() > 0 || writeQueue.underWay() > 0;
  }

  private void queue(Write write, long onlyTerm) {
    Principal caller = write.request().caller();
    Share share =
        write instanceof Guest
            ? guestShares.computeIfAbsent(caller, _ -> new Share(electionBacklog))
            : queueOf(caller);
    var next = new Submission(write, share, onlyTerm, nowNanos);
    if (contact.isOutOfTouch()) {
      refuse(next, Gate.NO_LEADER, QueueErrors.NO_LEADER);
    } else if (write.leaderOnly() && !contact.leads(onlyTerm)) {
      replies.fail(next, QueueErrors.NOT_LEADING);
    } else {
      writeQueue.add(next);
      if (write.waitsFor() != Write.Wait.FINAL_AHEAD_OF_READS) {
        watchUntilNanos = nowNanos + LeaderContact.PATIENCE_NANOS;
      }
    }
  }

  private void doChores() {
    watchdog.check(dispatcher.working(), nowNanos);
    giveUpIfDue();
    writeQueue.noteLate(nowNanos);
    writeQueue.stormPace().update(nowNanos);
    replica.setWritersWait(writeQueue.stormPace().othersWait());
    electionBacklog.update(contact, writeQueue);
    // Clients hold their writes back from a full node, and those would lose their places.
    saturated = !electionBacklog.drawsIn() && writeQueue.hasLateStart(nowNanos);
    if (saturated) {
      electionBacklog.noteFull(nowNanos);
    }
    commitWaits = writeQueue.commitWaits();
    gathering = Gathering.of(writeQueue.leastCommitNanos(), host.loadPercent());
    dispatcher.hasCoresToSpare = gathering.sparePercent() > 0;
    inflight.askAgainIfDue();
    replica.consensus().setProposalsQueue(inflight.isQueuedOnTheLink());
    gates.sample(
        nowNanos - sampledNanos,
        held -> {
          writeQueue.forEachLine(
              (oldest, length) -> {
                Gate gate = gateBefore(oldest);
                oldest.share.heldBy = gate;
                held.accept(gate, length);
              });
          held.accept(
              writeQueue.isGrantedCredit() ? Gate.RERUNS : Gate.LEADER, inflight.heldByLeader());
        });
    sampledNanos = nowNanos;
  }

  /** The first gate that a waiting write cannot pass. */
  private Gate gateBefore(Submission write) {
    Gate forAll = inflight.closedGate();
    return forAll != null ? forAll : writeQueue.gateBefore(write, nowNanos);
  }

  /** Ends the writes that this node should not hold any longer, so that clients go elsewhere. */
  private void giveUpIfDue() {
    outOfTouch = contact.isOutOfTouch();
    boolean lost = outOfTouch || contact.isSilentFor(LeaderContact.PATIENCE_NANOS);
    inflight.giveUpOnThoseSentBy(lost ? nowNanos : nowNanos - Proposal.LONGEST_OFFER_NANOS);
    if (lost) {
      contact.stopWaiting();
    }
    if (lost || replica.lag().hasLasted()) {
      for (Submission write : writeQueue.removeOldest(_ -> true)) {
        refuse(
            write, lost ? Gate.NO_LEADER : Gate.BEHIND, lost ? QueueErrors.NO_LEADER : Lag.REFUSAL);
      }
    }
    if (outOfTouch) {
      replies.giveUpOnUntold();
    }
    dispatcher.refuseRunsOfEndedTerms();
    if (!contact.hasLeader()) {
      for (Submission write : writeQueue.removeConfined(each -> !contact.mayOffer(each))) {
        replies.fail(write, QueueErrors.NOT_LEADING);
      }
    }
    for (Submission write : writeQueue.removeOldest(this::hasWaitedTooLong)) {
      refuse(write, gateBefore(write), QueueErrors.QUEUED_TOO_LONG);
    }
  }

  private boolean hasWaitedTooLong(Submission write) {
    return write.write.abandoned() || nowNanos - write.submittedNanos > LONGEST_QUEUE_NANOS;
  }

  private void refuse(Submission write, Gate gate, TidemarkException reason) {
    gates.addRefusal(gate);
    write.gate = gate;
    replies.fail(write, reason);
  }

  private void sendLater(Proposal proposal) {
    String leader = contact.send();
    afterwards.add(() -> host.send(leader, proposal));
  }
}
