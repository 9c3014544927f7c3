package io.tidemark.replica.propose;

import io.tidemark.api.TidemarkException;
import io.tidemark.replica.flow.Gate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Refuses the calls that run past their time limit. That says nothing of the state, so even a
 * follower may say it, and no other node is tried unless this one may be at fault. A procedure that
 * blocks cannot be made to stop, so it keeps its executor. Those of its calls that find no other
 * are sent elsewhere: they have not even been looked up, and may be resends of Committed writes.
 */
final class Watchdog {
  private static final long LEAST_PAUSE_NANOS = 100_000_000;

  private final Duration limit;
  private final WriteQueue writeQueue;
  private final Replies replies;
  private final Consumer<String> note;
  private volatile String blocked = "";

  Watchdog(Duration limit, WriteQueue writeQueue, Replies replies, Consumer<String> note) {
    this.limit = limit;
    this.writeQueue = writeQueue;
    this.replies = replies;
    this.note = note;
  }

  /** Names the procedures whose runs are past the limit and go on. Any thread may ask. */
  String blocked() {
    return blocked;
  }

  /**
   * Takes the time since the proposer last did anything. While a run is under way that is a few
   * milliseconds, so a long time means that the whole node stood still, which is no fault of a
   * call.
   */
  void allowForPause(List<Runner> runners, long pauseNanos) {
    if (pauseNanos < LEAST_PAUSE_NANOS) {
      return;
    }
    for (Runner runner : runners) {
      if (runner.write != null && !runner.overdue) {
        runner.write.startedNanos += pauseNanos;
        // The run's own clock went on, and may have failed it. One of no term is made again.
        runner.term = pauseNanos > limit.toNanos() / 4 ? 0 : runner.term;
      }
    }
  }

  void check(List<Runner> runners, long nowNanos) {
    List<String> stuck = new ArrayList<>();
    for (Runner runner : runners) {
      if (runner.write != null && refuseIfOverdue(runner, runner.write, nowNanos)) {
        runner.interrupt.run();
        stuck.add(describe(runner.write));
      }
    }
    if (stuck.isEmpty()) {
      blocked = "";
      return;
    }
    blocked = String.join(", ", stuck.stream().distinct().sorted().toList());
    for (Submission call : writeQueue.removeSetAside(each -> stuck.contains(describe(each)))) {
      String message = describe(call) + " is blocked here: its earlier calls have not returned";
      writeQueue.gates().addRefusal(Gate.EXECUTOR_SHARE);
      replies.fail(call, TidemarkException.unavailable(message));
    }
  }

  /** Returns whether the write has been refused, now or before, so that its run is worthless. */
  boolean refuseIfOverdue(Runner runner, Submission write, long nowNanos) {
    if (!runner.overdue && runner.reads.isOverdue(nowNanos - write.startedNanos, runner.inRun)) {
      runner.overdue = true;
      TidemarkException error = runner.reads.overdue(describe(write));
      note.accept(error.getMessage() + " for " + write.request.caller().name());
      refuse(runner, write, error);
    }
    return runner.overdue;
  }

  /** Ends a write whose run goes on, unless that has been done. */
  void refuse(Runner runner, Submission write, TidemarkException reason) {
    if (!runner.refused) {
      runner.refused = true;
      replies.fail(write, reason);
    }
  }

  private static String describe(Submission write) {
    return write.procedure == null ? "a transaction" : "procedure " + write.procedure;
  }
}
