package io.tidemark.replica.propose;

import io.tidemark.replica.flow.CommitWaits;
import io.tidemark.replica.flow.FairQueue;
import io.tidemark.replica.flow.Gate;
import io.tidemark.replica.flow.GateCounts;
import io.tidemark.replica.flow.LeastDelay;
import io.tidemark.replica.flow.StormPace;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The writes that wait at a proposer, and the rules for which may start next. Identities take
 * turns, and four things are shared by one rule, that nobody may hold more than is still free: the
 * leader's credit and the room for results among identities, and the executors among identities and
 * among procedures. A storm's identities also share one {@link StormPace}. A write that may not
 * start stays where it is, in order, and costs nothing.
 */
final class WriteQueue {
  /** What may be proposed in a new term before its leader has granted anything. */
  private static final long FIRST_CREDIT = 1 << 20;

  /** What results may take while they wait for their final status. Credit no longer counts them. */
  private static final long RESULT_BYTES = 32 << 20;

  /** An identity starts no further call of a procedure while this many of them are slow. */
  private static final int MOST_SLOW_RUNS = 2;

  private static final long SLOW_NANOS = 4_000_000;

  /** A call is set aside once all the runs in its way are this old. */
  private static final long BLOCKED_NANOS = 100_000_000;

  /** What a turn is worth. An identity whose run took longer sits out as many as it used. */
  private static final long TURN_NANOS = 50_000;

  /** A run that took longer was more likely held up than at work. */
  private static final int MOST_TURNS = 40;

  static final long LATE_NANOS = 20_000_000;

  /** Longer than a change of leader takes, so that only an overload makes a write this late. */
  private static final long VERY_LATE_NANOS = 1_000_000_000;

  /** In an election's backlog, writes that came so close together are equally old. */
  private static final long SAME_ARRIVAL_NANOS = 20_000_000;

  /** An identity is alone once no other has started a write for this long. */
  private static final long ALONE_NANOS = 1_000_000_000;

  /** The gates at which a storm can make others wait. */
  private static final Set<Gate> SHARED_GATES = EnumSet.of(Gate.LINK, Gate.CREDIT, Gate.EXECUTION);

  private final int executors;
  private final GateCounts gates = new GateCounts();
  private final StormPace stormPace = new StormPace();
  private final ElectionBacklog electionBacklog;
  private final FairQueue<Share, Submission> queue = new FairQueue<>();

  /** For each executor at work, the write that it is running, oldest first. */
  private final List<Submission> running = new ArrayList<>();

  /** Calls of blocked procedures, out of the queue so that the writes behind them can pass. */
  private final List<Submission> setAside = new ArrayList<>();

  private final BiPredicate<Share, Submission> mayLeave = this::mayLeave;
  private long credit;
  private long chargedBytes;
  private long resultBytes;
  private int underWay;
  private long commits;
  private long commitWaitNanos;

  /** How many of the waiting writes are confined to one term. */
  private int confined;

  private long nowNanos;
  private @Nullable Share lastStarter;
  private long earliestNanos;
  private long sharedUntilNanos = Long.MIN_VALUE;
  private final LeastDelay leastCommit = new LeastDelay();

  WriteQueue(int executors, ElectionBacklog electionBacklog) {
    this.electionBacklog = electionBacklog;
    this.executors = executors;
  }

  GateCounts gates() {
    return gates;
  }

  StormPace stormPace() {
    return stormPace;
  }

  int waiting() {
    return queue.size() + setAside.size();
  }

  int underWay() {
    return underWay;
  }

  boolean lacksCredit() {
    return chargedBytes >= credit;
  }

  boolean isGrantedCredit() {
    return credit > 0;
  }

  void setCredit(long bytes, long roundTripNanos) {
    credit = electionBacklog.usable(bytes, roundTripNanos);
  }

  /** Forgets the last leader's credit, and what was learnt about the way to it. */
  void beginTerm() {
    credit = FIRST_CREDIT;
    leastCommit.forget();
  }

  void add(Submission next) {
    enterQueue(next);
    queue.addLast(next.share, next);
  }

  /** Takes back a write that had started, to be its identity's next. */
  void putBack(Submission started) {
    end(started);
    enterQueue(started);
    queue.addFirst(started.share, started);
  }

  /** Whether {@link #start} has anything to do. */
  boolean canStart(long now) {
    nowNanos = now;
    return !lacksCredit() && queue.has(mayLeave);
  }

  /** Whether a queue stands for lack of executors or credit, and not only for fairness. */
  boolean hasLateStart(long now) {
    nowNanos = now;
    return queue.has(
        (share, next) -> share.late && !isPaced(next) && (lacksCredit() || mayLeave(share, next)));
  }

  /** For how long the oldest write has waited, or zero if none does. */
  long longestWaitNanos(long now) {
    long[] longest = {0};
    queue.forEachLine((write, _) -> longest[0] = Math.max(longest[0], now - write.submittedNanos));
    return longest[0];
  }

  /** Takes the next write that may run. */
  @Nullable Submission start(long now) {
    nowNanos = now;
    while (!lacksCredit()) {
      Submission next = electionBacklog.isOn() ? pollByArrival() : queue.poll(mayLeave);
      if (next == null) {
        return null;
      }
      if (!runsInTheWay(next).isEmpty()) {
        setAside.add(next);
        continue;
      }
      Share share = next.share;
      if (lastStarter != null && !share.equals(lastStarter)) {
        sharedUntilNanos = now + ALONE_NANOS;
      }
      lastStarter = share;
      leaveQueue(next);
      underWay++;
      next.underWay = true;
      next.unanswered = true;
      boolean isLate = now - next.submittedNanos > LATE_NANOS;
      share.raceWindow.onStart(share.unanswered, isLate, now);
      share.stormSigns.onStart(isLate || stormPace.isCrowded() || isPaced(next), now);
      if (next.isOfStorm()) {
        stormPace.onStart(now);
      }
      next.unansweredAmong = ++share.unanswered;
      next.startedNanos = now;
      next.gate = isLate ? share.heldBy : null;
      next.startedAmong = ++share.underWay;
      charge(next, share.lastRunBytes);
      return next;
    }
    return null;
  }

  /** Finding the earliest write visits every identity, so its successors of a moment follow it. */
  private @Nullable Submission pollByArrival() {
    Submission next = lastStarter == null ? null : queue.peek(lastStarter);
    if (next != null
        && next.submittedNanos - earliestNanos < SAME_ARRIVAL_NANOS
        && mayLeave(next.share, next)) {
      return queue.take(next.share);
    }
    next = queue.pollEarliest(write -> write.submittedNanos, mayLeave);
    earliestNanos = next == null ? earliestNanos : next.submittedNanos;
    return next;
  }

  /** Charges a run's time to its identity. */
  void ran(Submission write, long runNanos, long now) {
    noteWait(write, write.gate, now - write.submittedNanos - runNanos);
    write.share.lastRunNanos = runNanos;
    if (runNanos >= TURN_NANOS) {
      queue.charge(write.share, (int) Math.min(runNanos / TURN_NANOS, MOST_TURNS));
    }
  }

  /** Counts one executor against the write's identity and procedure. */
  void occupyExecutor(Submission write) {
    running.add(write);
    write.share.running++;
  }

  /** Counts an executor against the write that it has moved on to. */
  void passExecutor(Submission from, Submission to) {
    running.set(running.indexOf(from), to);
    from.share.running--;
    to.share.running++;
  }

  void vacateExecutor(Submission done, long now) {
    nowNanos = now;
    running.remove(done);
    done.share.running--;
    if (!setAside.isEmpty() && isSlow(done)) {
      Predicate<Submission> freed = call -> Objects.equals(call.procedure, done.procedure);
      setAside.reversed().stream().filter(freed).forEach(call -> queue.addFirst(call.share, call));
      setAside.removeIf(freed);
    }
  }

  /** Makes the write hold this much credit, in place of what it held. */
  void charge(Submission write, long bytes) {
    chargedBytes += bytes - write.chargedBytes;
    write.share.chargedBytes += bytes - write.chargedBytes;
    write.chargedBytes = bytes;
  }

  /** Makes the write hold a result of this size until it ends. */
  void holdResult(Submission write, long bytes) {
    resultBytes += bytes - write.resultBytes;
    write.share.resultBytes += bytes - write.resultBytes;
    write.resultBytes = bytes;
  }

  /**
   * Learns from a new transaction how long a commit takes now. The sequencer, the log and the links
   * serve in order of arrival, so a flood that queued there would delay everybody.
   */
  void committed(Submission write, long now) {
    // Clients choose their node by this mean, so it leaves out what only a storm waits for.
    if (!write.isOfStorm()) {
      commits++;
      commitWaitNanos += now - write.submittedNanos;
    }
    long delayNanos = Math.max(1, now - write.startedNanos);
    write.share.allowance =
        leastCommit.nextLimit(
            write.share.allowance, Share.QUEUED_WRITES, write.startedAmong, delayNanos, now);
  }

  CommitWaits commitWaits() {
    return new CommitWaits(commits, commitWaitNanos);
  }

  /** What a commit takes from here when nothing queues. Zero until this term has had one. */
  long leastCommitNanos() {
    return leastCommit.nanos();
  }

  /** Frees what a write holds until the leader answers it. */
  void answered(Submission write) {
    charge(write, 0);
    write.share.results.release(write.awaitedBytes);
    write.awaitedBytes = 0;
    if (write.unanswered) {
      write.unanswered = false;
      write.share.unanswered--;
    }
  }

  /** Frees what a write that has started still holds. */
  void end(Submission write) {
    answered(write);
    holdResult(write, 0);
    if (write.underWay) {
      write.underWay = false;
      write.share.underWay--;
      underWay--;
    }
  }

  /** Marks the identities whose oldest write has waited long. */
  void noteLate(long now) {
    queue.forEachLine(
        (write, _) -> {
          if (now - write.submittedNanos > LATE_NANOS) {
            write.share.late = true;
            noteWait(write, write.share.heldBy, now - write.submittedNanos);
          }
          write.share.veryLate = now - write.submittedNanos > VERY_LATE_NANOS;
        });
  }

  /** Removes and returns each identity's oldest waiting writes, for as long as they match. */
  List<Submission> removeOldest(Predicate<Submission> matches) {
    return remove(matches, queue::removeWhile);
  }

  /** Shows each write that is first in a line, with the length of that line. */
  void forEachLine(ObjIntConsumer<Submission> action) {
    queue.forEachLine(action);
    if (!setAside.isEmpty()) {
      action.accept(setAside.getFirst(), setAside.size());
    }
  }

  /** Removes and returns the waiting writes that match, which must be confined to one term. */
  List<Submission> removeConfined(Predicate<Submission> matches) {
    return confined == 0 ? List.of() : remove(matches, queue::removeIf);
  }

  private List<Submission> remove(
      Predicate<Submission> matches, Consumer<Predicate<Submission>> fromQueue) {
    List<Submission> removed = removeSetAside(matches);
    int first = removed.size();
    fromQueue.accept(write -> matches.test(write) && removed.add(write));
    removed.subList(first, removed.size()).forEach(this::leaveQueue);
    return removed;
  }

  /** Removes and returns the matching calls of blocked procedures. */
  List<Submission> removeSetAside(Predicate<Submission> matches) {
    List<Submission> removed = new ArrayList<>();
    setAside.removeIf(call -> matches.test(call) && removed.add(call));
    removed.forEach(this::leaveQueue);
    return removed;
  }

  /** The first of this queue's gates that holds the write, or {@link Gate#EXECUTION} if none. */
  Gate gateBefore(Submission next, long now) {
    nowNanos = now;
    return gateBefore(next.share, next);
  }

  private Gate gateBefore(Share share, Submission next) {
    if (share.chargedBytes >= credit - chargedBytes && (lacksCredit() || !electionBacklog.isOn())) {
      return Gate.CREDIT;
    }
    // Twice what is free, so that an identity's blocked procedure leaves it room for its others.
    if (share.running >= 2 * (executors - running.size()) || !runsInTheWay(next).isEmpty()) {
      return Gate.EXECUTOR_SHARE;
    }
    if (waitsForPace(next)
        || (!share.raceWindow.admits(share.unanswered) && !electionBacklog.isDraining(nowNanos))) {
      return Gate.RACES;
    }
    if (share.resultBytes + share.results.weightBytes()
        >= Math.max(1, RESULT_BYTES - resultBytes)) {
      return Gate.RESULTS;
    }
    if (next.write.isBackedUp()) {
      return Gate.UNTAKEN_REPLIES;
    }
    return isFlooding(share) ? Gate.FLOOD : Gate.EXECUTION;
  }

  /** Whether the pace is what limits its identity, even if this write may start just now. */
  private boolean isPaced(Submission write) {
    return write.isOfStorm()
        && stormPace.isHolding(nowNanos)
        && !electionBacklog.isDraining(nowNanos);
  }

  private boolean waitsForPace(Submission write) {
    return write.isOfStorm()
        && !stormPace.admits(nowNanos)
        && !electionBacklog.isDraining(nowNanos);
  }

  /** Tells the pace of a wait, unless it was for something that no storm takes. */
  private void noteWait(Submission write, @Nullable Gate gate, long nanos) {
    if (!write.contends() && (gate == null || SHARED_GATES.contains(gate))) {
      stormPace.onOtherWaited(nanos);
    }
  }

  private void enterQueue(Submission write) {
    write.share.addQueued(write.bytes);
    confined += write.onlyTerm == Submission.ANY_TERM ? 0 : 1;
  }

  private void leaveQueue(Submission write) {
    write.share.addQueued(-write.bytes);
    confined -= write.onlyTerm == Submission.ANY_TERM ? 0 : 1;
    write.write.started();
  }

  /** Whether the write may leave its line, either to run or to be set aside. */
  private boolean mayLeave(Share share, Submission next) {
    if (waitsForPace(next)) {
      return false; // A storm has many lines, and each is asked at every start.
    }
    if (gateBefore(share, next) == Gate.EXECUTION) {
      return true;
    }
    List<Submission> inTheWay = runsInTheWay(next);
    return !inTheWay.isEmpty()
        && inTheWay.stream().allMatch(run -> nowNanos - run.startedNanos > BLOCKED_NANOS);
  }

  /**
   * Only an identity with clearly more under way than all others together is held to its allowance.
   * Without the margin, two that are equally heavy would hold each other.
   */
  private boolean isFlooding(Share share) {
    return share.underWay >= Math.max(share.allowance, (underWay - share.underWay) * 5L / 4)
        && nowNanos < sharedUntilNanos
        && !electionBacklog.isDraining(nowNanos);
  }

  /**
   * The runs that keep this write from starting, or none: its procedure's if they hold half of the
   * executors, or else its identity's slow ones. A slow run may be reading a lot into memory.
   */
  private List<Submission> runsInTheWay(Submission next) {
    if (running.size() < MOST_SLOW_RUNS) {
      return List.of();
    }
    // The oldest run is first. Nearly always it is quick, and most executors are free.
    if (!isSlow(running.getFirst()) && 2 * running.size() < executors) {
      return List.of();
    }
    List<Submission> same = new ArrayList<>(running);
    same.removeIf(run -> !Objects.equals(run.procedure, next.procedure));
    if (next.procedure != null && same.size() >= executors - running.size()) {
      return same;
    }
    same.removeIf(run -> !run.share.equals(next.share) || !run.underWay || !isSlow(run));
    return same.size() >= MOST_SLOW_RUNS ? same : List.of();
  }

  private boolean isSlow(Submission run) {
    return nowNanos - run.startedNanos > SLOW_NANOS;
  }
}
