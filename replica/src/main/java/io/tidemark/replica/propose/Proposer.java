package io.tidemark.replica.propose;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.Replica;
import io.tidemark.replica.lead.Proposal;
import io.tidemark.replica.message.Delegated;
import io.tidemark.replica.message.Sequenced;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.store.Store;
import io.tidemark.store.txn.execute.Preparer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Takes this node's writes to their answers. Every node has one, the leader too, and every write
 * goes through these stages in order:
 *
 * <ol>
 *   <li>It waits in the {@link WriteQueue} for its identity's turn and for the leader's credit.
 *   <li>A {@link Runner} runs it on this node's state, and adds it to the open batch.
 *   <li>The batch is sent as a {@link Proposal}, and stays in {@link InflightProposals} until it is
 *       answered.
 *   <li>With its ID, it waits in {@link Replies} until that is final.
 * </ol>
 *
 * <p>When the leader changes, what it left unanswered goes back to the first stage, if that is
 * safe. A write that may have taken effect is never said to be refused.
 *
 * <p>It starts no thread and is given its clock, so the simulator runs it. Any thread but the
 * core's may call it: one lock guards it, under which nothing waits and no user code runs.
 */
public final class Proposer {
  /**
   * The one wait to fill a batch. While writes are under way, at most one executor is started in
   * this time, so each finds a batch to run, and the leader gets few messages.
   */
  static final long LINGER_NANOS = 2_000_000;

  /** How long a write may wait for its turn. It is less than a single request's deadline. */
  static final long LONGEST_QUEUE_NANOS = 8_000_000_000L;

  /** While runs often block, one that has taken this long is taken to be waiting for the disk. */
  private static final long WAITING_NANOS = 80_000;

  /** Otherwise it is computing or has lost its processor, and gets no stand-in before this. */
  private static final long STUCK_NANOS = 2_000_000;

  private static final long BUSY_TICK_NANOS = 5_000_000;
  private static final long IDLE_TICK_NANOS = 200_000_000;

  private static final TidemarkException NO_LEADER =
      new TidemarkException(
          ErrorCode.UNAVAILABLE,
          "this node is out of touch with a leader and its majority; nothing was written",
          Duration.ofMillis(50),
          null);
  private static final TidemarkException NOT_LEADING =
      TidemarkException.unavailable("this node does not lead; nothing was written");
  private static final TidemarkException QUEUED_TOO_LONG =
      TidemarkException.overloaded(
          "the write waited too long for its turn; nothing was written", Duration.ofMillis(100));

  /** The threads and links around a proposer. It calls these without its lock. */
  public interface Host {
    /** How many executors may work at once. */
    int executors();

    /** How many of them are for computing. The spare ones are only for when others wait. */
    int firstExecutors();

    /** Whether recent runs spent much of their time blocked. This is called under the lock. */
    boolean runsBlock();

    /** Has an idle executor get a {@link Proposer#newRunner} and work with it. */
    void startExecutor();

    /**
     * Delivers the proposal to {@link Replica#receive} on a node, perhaps this one, or drops it.
     */
    void send(String leader, Proposal proposal);

    /** Has {@link Proposer#advance} called soon. */
    void wake();

    /** Something that an operator would want in the node's log. */
    void note(String event);
  }

  private final SpinningLock lock = new SpinningLock();
  private final Replica replica;
  private final Store store;
  private final Preparer preparer;
  private final Executor core;
  private final Host host;
  private final LongSupplier clock;
  private final long boot;
  private final Map<Principal, Share> shares = new ConcurrentHashMap<>();
  private final LeaderContact contact;
  private final WriteQueue writeQueue;
  private final InflightProposals inflight;
  private final Replies replies;
  private final Watchdog watchdog;
  private final List<Runner> runners = new ArrayList<>();

  /** Writes that have been submitted, and are not yet in the backlog. */
  private final Queue<Write> arrivals = new ConcurrentLinkedQueue<>();

  /** Calls of the host, which are made once the lock is let go. */
  private final Queue<Runnable> afterwards = new ConcurrentLinkedQueue<>();

  private long nowNanos;
  private int executorsAwake;
  private long nextStartNanos = Long.MIN_VALUE;
  private long nextChoresNanos = Long.MIN_VALUE;
  private long advanceNanos = Long.MIN_VALUE;
  private long watchUntilNanos = Long.MIN_VALUE;
  private volatile boolean outOfTouch;
  private volatile boolean saturated;
  private boolean arrivedLately;

  /** Whether {@link #advance} will take the arrivals within the one wait, so that nobody need. */
  private volatile boolean gathering;

  /**
   * Whether a write is likely to wait for this node's own replica status, and not the leader's
   * word.
   */
  private volatile boolean watching;

  /** The core thread's: the replica status that it last looked at. */
  private ReplicaStatus noticed;

  /**
   * Makes a proposer. The host must call {@link #advance} when it says, and {@link #noticeStanding}
   * after each of the replica's steps.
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
    contact = new LeaderContact(noticed);
    writeQueue = new WriteQueue(host.executors());
    replies = new Replies(contact, writeQueue);
    inflight = new InflightProposals(boot, contact, writeQueue, replies, this::sendLater);
    watchdog =
        new Watchdog(
            preparer.timeLimit(),
            writeQueue,
            replies,
            event -> afterwards.add(() -> host.note(event)));
  }

  /** Bounded by the identities that the cluster's authority has issued. */
  public Share share(Principal identity) {
    Share known = shares.get(identity);
    return known != null ? known : shares.computeIfAbsent(identity, _ -> new Share());
  }

  /**
   * Queues the writes. The caller bounds how many it has here. While writes keep coming this takes
   * no lock, so an event loop never waits for an executor that has lost its processor.
   */
  public void submit(List<? extends Write> writes) {
    arrivals.addAll(writes);
    if (!gathering) {
      step(() -> {});
    }
  }

  /** Queues what other nodes have asked this one to run, as their leader. */
  public void runForOthers(List<Delegated> requests) {
    step(() -> requests.forEach(each -> queue(new Guest(each, core), each.term())));
  }

  /** Takes a leader's answers, credit and watermark. */
  public void receive(Sequenced message) {
    if (message.boot() == boot) {
      step(
          () -> {
            if (contact.hear(message)) {
              writeQueue.setCredit(message.credit());
            }
            inflight.take(message);
            replies.answer();
          });
    }
  }

  /**
   * Does all that the clock or a new replica status has made due.
   *
   * @return how many nanoseconds may pass before the next call, unless the host is woken
   */
  public long advance() {
    long sleepNanos;
    lock.lock();
    try {
      look();
      takeArrivals();
      replies.answer();
      inflight.recover();
      inflight.sendOpenIfDue();
      if (nowNanos >= nextChoresNanos) {
        nextChoresNanos = nowNanos + BUSY_TICK_NANOS;
        watchdog.check(runners, nowNanos);
        giveUpIfDue();
        writeQueue.noteLate(nowNanos);
        saturated = contact.hasLeader() && writeQueue.hasLateStart(nowNanos);
        inflight.askAgainIfDue();
      }
      boolean busy = writeQueue.waiting() > 0 || writeQueue.underWay() > 0;
      watching = busy && nowNanos < watchUntilNanos;
      advanceNanos = nowNanos; // So that it does not wake itself.
      startExecutorIfDue();
      advanceNanos = nowNanos + (busy ? BUSY_TICK_NANOS : IDLE_TICK_NANOS);
      gathering = busy && arrivedLately;
      arrivedLately = false;
      if (nextStartNanos > nowNanos) {
        advanceNanos = Math.min(advanceNanos, nextStartNanos);
      } else if (gathering) {
        advanceNanos = nowNanos + LINGER_NANOS;
      }
      if (!gathering && !arrivals.isEmpty()) {
        advanceNanos = nowNanos; // They came just before the gathering ended.
      }
      sleepNanos = advanceNanos - nowNanos;
    } finally {
      lock.unlock();
    }
    callHost();
    return sleepNanos;
  }

  /** The core thread calls this after each step. It takes no lock. */
  public void noticeStanding() {
    ReplicaStatus now = replica.replicaStatus();
    boolean moved =
        !now.committed().equals(noticed.committed()) || !now.applied().equals(noticed.applied());
    if ((moved && watching)
        || now.committed().term() != noticed.committed().term()
        || now.serving() != noticed.serving()) {
      host.wake();
    }
    noticed = now;
  }

  /** For an executor that the host was asked to start. A spare one stops at its first quick run. */
  public Runner newRunner(boolean spare, Runnable interrupt) {
    return new Runner(this, store, preparer, spare, interrupt);
  }

  /** Whether this node has given up on its leader, and refuses writes. It takes no lock. */
  public boolean hasLostTouch() {
    return outOfTouch;
  }

  /**
   * Whether writes wait for this node's own executors, link or state, so that another could help.
   */
  public boolean isSaturated() {
    return saturated;
  }

  /** Writes that wait for their turn. */
  public int waiting() {
    lock.lock();
    try {
      return writeQueue.waiting();
    } finally {
      lock.unlock();
    }
  }

  /** Names the procedures whose runs are past their time limit and go on; empty if none are. */
  public String blocked() {
    return watchdog.blocked();
  }

  /** See {@link Runner#next}. */
  boolean next(Runner runner) {
    runner.inRun = false; // Waiting for the lock must not start more executors to wait for it.
    long endedNanos = clock.getAsLong();
    boolean more;
    lock.lock();
    try {
      look();
      boolean needless = false;
      if (runner.write == null) {
        runners.add(runner);
      } else {
        needless =
            runner.spare
                && endedNanos - runner.write.startedNanos <= waitingNanos()
                && !allFirstWait();
        writeQueue.ran(runner.write, endedNanos);
        handIn(runner, runner.write);
        inflight.sendOpenIfDue();
      }
      runner.write = null;
      if (writeQueue.waiting() == 0) {
        takeArrivals();
      }
      more = !needless && handOut(runner);
      if (!more) {
        runners.remove(runner);
        executorsAwake--;
        inflight.sendOpen();
      }
    } finally {
      lock.unlock();
    }
    callHost();
    return more;
  }

  private void step(Runnable action) {
    lock.lock();
    try {
      look();
      action.run();
      if (gathering && writeQueue.underWay() == 0) {
        gathering = false; // A lone client does not wait for a batch to fill.
      }
      takeArrivals();
      startExecutorIfDue();
    } finally {
      lock.unlock();
    }
    callHost();
  }

  /** Reads the replica status and then the clock, and turns to a new leader if there is one. */
  private void look() {
    ReplicaStatus replicaStatus = replica.replicaStatus();
    long lastNanos = nowNanos;
    nowNanos = clock.getAsLong();
    watchdog.allowForPause(runners, nowNanos - lastNanos);
    if (contact.update(replicaStatus, !replica.farBehind(), nowNanos)) {
      writeQueue.beginTerm();
      inflight.beginTerm();
    }
  }

  private void takeArrivals() {
    for (Write write = arrivals.poll(); write != null; write = arrivals.poll()) {
      queue(write, write.leaderOnly() ? contact.term() : Submission.ANY_TERM);
      arrivedLately = true;
    }
  }

  private void queue(Write write, long onlyTerm) {
    var next = new Submission(write, share(write.request().caller()), onlyTerm, nowNanos);
    if (contact.isOutOfTouch()) {
      replies.fail(next, NO_LEADER);
    } else if (write.leaderOnly() && !contact.leads(onlyTerm)) {
      replies.fail(next, NOT_LEADING);
    } else {
      writeQueue.add(next);
      if (write.waitsFor() != Write.Wait.FINAL_AHEAD_OF_READS) {
        watchUntilNanos = nowNanos + LeaderContact.PATIENCE_NANOS;
        watching = true;
      }
      advanceBy(nowNanos + BUSY_TICK_NANOS);
    }
  }

  /**
   * Starts one more executor if a write could run. An executor works until none can, so a second is
   * started only when the first is slow, waits for the disk, or has too much to do.
   */
  private void startExecutorIfDue() {
    if (executorsAwake == host.executors() || writeQueue.waiting() == 0 || !inflight.hasRoom()) {
      return;
    }
    if (nowNanos < nextStartNanos && (writeQueue.underWay() > 0 || executorsAwake > 0)) {
      advanceBy(nextStartNanos);
    } else if (writeQueue.canStart(nowNanos)) {
      nextStartNanos = nowNanos + LINGER_NANOS;
      long computing = executorsAwake - runners.stream().filter(this::isWaiting).count();
      if (computing < host.firstExecutors()) {
        executorsAwake++;
        afterwards.add(host::startExecutor);
      }
    }
  }

  private void advanceBy(long dueNanos) {
    if (dueNanos < advanceNanos) {
      advanceNanos = dueNanos;
      afterwards.add(host::wake);
    }
  }

  private boolean isWaiting(Runner runner) {
    return runner.inRun
        && runner.write != null
        && nowNanos - runner.write.startedNanos > waitingNanos();
  }

  private long waitingNanos() {
    return host.runsBlock() ? WAITING_NANOS : STUCK_NANOS;
  }

  /** Whether the executors for computing are all held up, so that spare ones must do their work. */
  private boolean allFirstWait() {
    return runners.stream().filter(each -> !each.spare && isWaiting(each)).count()
        == host.firstExecutors();
  }

  private boolean handOut(Runner runner) {
    Submission next;
    while (inflight.hasRoom() && (next = writeQueue.start(nowNanos)) != null) {
      boolean wanted = !next.write.abandoned();
      if (wanted && mayBeOffered(next)) {
        runner.write = next;
        runner.inRun = true;
        runner.term = contact.term();
        runner.overdue = false;
        runner.refused = false;
        runner.mode = inflight.modeFor(next);
        return true;
      }
      writeQueue.ran(next, nowNanos);
      replies.fail(next, wanted ? NOT_LEADING : QUEUED_TOO_LONG);
    }
    return false;
  }

  private boolean mayBeOffered(Submission write) {
    return write.onlyTerm == Submission.ANY_TERM || contact.leads(write.onlyTerm);
  }

  private void handIn(Runner run, Submission write) {
    if (watchdog.refuseIfOverdue(run, write, nowNanos) || run.refused) {
      return;
    }
    ReplicaStatus replicaStatus = contact.replicaStatus();
    if (run.error != null) {
      replies.fail(write, run.error);
    } else if (run.duplicate != null
        && replicaStatus.finalStatus(run.duplicate.id()) == TxStatus.COMMITTED) {
      // That is for good, so a flood of resends need not trouble the leader.
      replies.decided(write, run.duplicate, contact.term(), replicaStatus.committed().seqno());
    } else if (run.term != contact.term()) {
      writeQueue.putBack(write);
    } else {
      write.proposed = run.result;
      write.share.lastRunBytes = run.bytes();
      writeQueue.charge(write, write.share.lastRunBytes);
      inflight.add(write, run);
    }
  }

  /** Ends the writes that this node should not hold any longer, so that clients go elsewhere. */
  private void giveUpIfDue() {
    outOfTouch = contact.isOutOfTouch();
    boolean lost = outOfTouch || contact.isSilentFor(LeaderContact.PATIENCE_NANOS);
    inflight.giveUpOnThoseSentBy(lost ? nowNanos : nowNanos - Proposal.LONGEST_OFFER_NANOS);
    if (lost) {
      contact.stopWaiting();
      writeQueue.removeOldest(_ -> true).forEach(write -> replies.fail(write, NO_LEADER));
    }
    if (outOfTouch) {
      replies.giveUpOnUntold();
    }
    // At once, or their own proposers would hear of the next leader first, and be left in doubt.
    for (Runner runner : runners) {
      if (runner.write != null && !mayBeOffered(runner.write)) {
        watchdog.refuse(runner, runner.write, NOT_LEADING);
      }
    }
    if (!contact.hasLeader()) {
      writeQueue
          .removeAll(write -> !mayBeOffered(write))
          .forEach(w -> replies.fail(w, NOT_LEADING));
    }
    writeQueue
        .removeOldest(w -> w.write.abandoned() || nowNanos - w.submittedNanos > LONGEST_QUEUE_NANOS)
        .forEach(write -> replies.fail(write, QUEUED_TOO_LONG));
  }

  private void sendLater(Proposal proposal) {
    String leader = contact.send();
    afterwards.add(() -> host.send(leader, proposal));
  }

  private void callHost() {
    for (Runnable call = afterwards.poll(); call != null; call = afterwards.poll()) {
      call.run();
    }
  }
}
