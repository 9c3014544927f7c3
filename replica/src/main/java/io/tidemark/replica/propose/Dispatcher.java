package io.tidemark.replica.propose;

import io.tidemark.api.TxStatus;
import io.tidemark.replica.status.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Shares a proposer's waiting writes among its executors, in batches, and takes in their runs.
 *
 * <p>Waking a thread costs as much as several runs, so one executor does all the work for as long
 * as it keeps up. Another is started only when the queue has not been emptied for {@link
 * #HELP_NANOS}, because there is too much to do or because a run is slow.
 */
final class Dispatcher {
  /** After this long, a batch is recalled from its slow run, and a standing queue gets help. */
  private static final long HELP_NANOS = 2_000_000;

  /** While runs often block, one that has taken this long is taken to be waiting for the disk. */
  private static final long WAITING_NANOS = 80_000;

  private static final int MOST_IN_BATCH = 64;

  private final Proposer.Host host;
  private final Runnable startExecutor;
  private final LeaderContact contact;
  private final WriteQueue writeQueue;
  private final InflightProposals inflight;
  private final Replies replies;
  private final Watchdog watchdog;

  /** The runners that have a batch, oldest first. */
  private final List<Runner> working = new ArrayList<>();

  /** Those, and the executors that are starting or resting. */
  private int awake;

  private long nextStartNanos = Long.MIN_VALUE;

  /** Whether writes have waited for each other before they come. Any thread may set it. */
  volatile boolean arriveGathered;

  /** Whether the node can afford two proposals for each entry, as a short beat sends. */
  boolean hasCoresToSpare;

  Dispatcher(
      Proposer.Host host,
      Runnable startExecutor,
      LeaderContact contact,
      WriteQueue writeQueue,
      InflightProposals inflight,
      Replies replies,
      Watchdog watchdog) {
    this.host = host;
    this.startExecutor = startExecutor;
    this.contact = contact;
    this.writeQueue = writeQueue;
    this.inflight = inflight;
    this.replies = replies;
    this.watchdog = watchdog;
  }

  List<Runner> working() {
    return working;
  }

  /** Until then an executor is expected to come for new writes, and no other is started. */
  long nextStartNanos() {
    return nextStartNanos;
  }

  /** Takes in the runner's batch, if it has one, and gives it the next, if there is one. */
  Runner.Step exchange(Runner runner) {
    boolean needed = true;
    if (runner.write != null) {
      long lastRunNanos = takeIn(runner);
      needed = !runner.spare || lastRunNanos > waitingNanos() || allFirstWait();
    }
    if (needed && giveBatch(runner)) {
      return Runner.Step.RUN;
    }
    boolean othersWait = awake - 1 == countWaiting();
    boolean rests = othersWait && !runner.spare && !arriveGathered && inflight.isStreaming();
    inflight.sendOpen();
    if (rests) {
      // The runs since the last rest count toward the spacing.
      long spacing = contact.spacingNanos() / (hasCoresToSpare ? 2 : 1);
      runner.restEndNanos =
          Math.max(runner.restEndNanos + spacing, contact.nowNanos() + Proposer.SPACING_NANOS);
      return Runner.Step.REST;
    }
    awake--;
    if (othersWait) {
      nextStartNanos = Long.MIN_VALUE;
    }
    return Runner.Step.STOP;
  }

  /** Frees the writes that share a batch with a slow run. */
  void recallSlowBatches() {
    for (Runner runner : working) {
      if (runner.owed.size() > 1 && ageNanos(runner) >= HELP_NANOS) {
        recall(runner);
      }
    }
  }

  /** Starts one more executor if a write could run, and those that are awake have had time. */
  void startExecutorIfDue() {
    long nowNanos = contact.nowNanos();
    if (nowNanos >= nextStartNanos
        && awake < host.executors()
        && inflight.closedGate() == null
        && writeQueue.canStart(nowNanos)) {
      nextStartNanos = nowNanos + HELP_NANOS;
      if (awake - countWaiting() < host.firstExecutors()) {
        awake++;
        startExecutor.run();
      }
    }
  }

  /**
   * Refuses the running writes that are confined to a term which has ended. If that waited for
   * their runs, their own proposers would hear of the next leader first, and be left in doubt.
   */
  void refuseRunsOfEndedTerms() {
    for (Runner runner : working) {
      if (runner.owed.stream().anyMatch(run -> !contact.mayOffer(run.write))) {
        Submission running = recall(runner);
        if (!contact.mayOffer(running)) {
          watchdog.refuse(runner, running, QueueErrors.NOT_LEADING);
        }
      }
    }
  }

  /** Fills a batch that should take about as long as the spacing of proposals. */
  private boolean giveBatch(Runner runner) {
    long nowNanos = contact.nowNanos();
    // While runs wait, each write gets an executor to itself, so that the shares of them are exact.
    int most = host.runsBlock() || countWaiting() > 0 ? 1 : MOST_IN_BATCH;
    List<Execution> batch = new ArrayList<>(Math.min(most, writeQueue.waiting()));
    boolean more = inflight.closedGate() == null;
    for (long nanos = 0; more && batch.size() < most && nanos < Proposer.SPACING_NANOS; ) {
      Submission next = writeQueue.start(nowNanos);
      if (next == null) {
        more = false;
      } else if (next.write.abandoned()) {
        replies.fail(next, QueueErrors.QUEUED_TOO_LONG);
      } else if (!contact.mayOffer(next)) {
        replies.fail(next, QueueErrors.NOT_LEADING);
      } else {
        batch.add(new Execution(next, inflight.modeFor(next)));
        nanos += next.share.lastRunNanos;
      }
    }
    if (!more || writeQueue.waiting() == 0) {
      nextStartNanos = nowNanos + HELP_NANOS;
    }
    if (batch.isEmpty()) {
      return false;
    }
    runner.begin(batch, contact.term(), nowNanos);
    working.add(runner);
    writeQueue.occupyExecutor(batch.getFirst().write);
    return true;
  }

  /** Ends the runner's batch, and returns how long its last run took. */
  private long takeIn(Runner runner) {
    Submission first = Objects.requireNonNull(runner.write);
    List<Execution> runs = putBackUnclaimed(runner);
    Execution last = runs.getLast();
    writeQueue.vacateExecutor(first, contact.nowNanos());
    boolean dropped =
        watchdog.refuseIfOverdue(runner, last.write, contact.nowNanos()) || runner.refused;
    propose(dropped ? runs.subList(0, runs.size() - 1) : runs, runner.term);
    working.remove(runner);
    runner.write = null;
    runner.owed = List.of();
    return last.nanos;
  }

  /** Leaves the runner only the run that it is in, and returns that run's write. */
  private Submission recall(Runner runner) {
    Submission first = Objects.requireNonNull(runner.write);
    List<Execution> runs = putBackUnclaimed(runner);
    Submission running = runs.getLast().write;
    writeQueue.passExecutor(first, running);
    propose(runs.subList(0, runs.size() - 1), runner.term);
    runner.write = running;
    runner.owed = List.of(runs.getLast());
    return running;
  }

  /** Returns the runs that have begun, of which all but the last are known to be finished. */
  private List<Execution> putBackUnclaimed(Runner runner) {
    List<Execution> owed = runner.owed;
    int last = runner.recall();
    for (int i = owed.size() - 1; i > last; i--) {
      writeQueue.putBack(owed.get(i).write);
    }
    // The watchdog may have moved the first write's start, to allow for a pause.
    owed.get(last).write.startedNanos = owed.getFirst().write.startedNanos;
    return owed.subList(0, last + 1);
  }

  private void propose(List<Execution> runs, long term) {
    ReplicaStatus replicaStatus = contact.replicaStatus();
    // Writes that return to the front of the queue go last first, and so keep their order.
    for (Execution run : term == contact.term() ? runs : runs.reversed()) {
      Submission write = run.write;
      writeQueue.ran(write, run.nanos, contact.nowNanos());
      if (run.error != null) {
        replies.fail(write, run.error);
      } else if (run.duplicate != null
          && replicaStatus.finalStatus(run.duplicate.id()) == TxStatus.COMMITTED) {
        // That is for good, so a flood of resends need not trouble the leader.
        replies.decided(write, run.duplicate, contact.term(), replicaStatus.committed().seqno());
      } else if (term != contact.term()) {
        writeQueue.putBack(write);
      } else {
        write.proposed = run.result;
        write.share.lastRunBytes = run.bytes();
        writeQueue.charge(write, write.share.lastRunBytes);
        inflight.add(run);
      }
    }
  }

  private long ageNanos(Runner runner) {
    return contact.nowNanos() - Objects.requireNonNull(runner.write).startedNanos;
  }

  private boolean isWaiting(Runner runner) {
    return runner.inRun && ageNanos(runner) > waitingNanos();
  }

  private int countWaiting() {
    int waiting = 0;
    for (Runner runner : working) {
      waiting += isWaiting(runner) ? 1 : 0;
    }
    return waiting;
  }

  /** Unless runs often block, a long one is computing or has lost its processor. */
  private long waitingNanos() {
    return host.runsBlock() ? WAITING_NANOS : HELP_NANOS;
  }

  /** Whether the executors for computing are all held up, so that spare ones must do their work. */
  private boolean allFirstWait() {
    return working.stream().filter(each -> !each.spare && isWaiting(each)).count()
        == host.firstExecutors();
  }
}
