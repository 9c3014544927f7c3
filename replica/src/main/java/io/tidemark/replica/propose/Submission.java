package io.tidemark.replica.propose;

import io.tidemark.replica.flow.Delay;
import io.tidemark.replica.flow.Gate;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.execute.WriteCodec;
import org.jspecify.annotations.Nullable;

/** One write, from the moment that the proposer takes it until its last answer. */
final class Submission {
  static final long ANY_TERM = 0;
  static final long UNTIMED = Long.MIN_VALUE;

  final Write write;
  final Share share;

  // What the write says of itself, asked once: its objects are in another processor's cache.
  final Request request;
  final Write.Wait wait;
  final long bytes;
  final @Nullable Runnable wakeUp;

  /** Whether a run that is sent as bytes could spare the sequencer work. */
  final boolean isWorthRunning;

  final long submittedNanos;

  /** The procedure that it calls, or null if it is not a call. */
  final @Nullable String procedure;

  /** The term to which it is confined, or {@link #ANY_TERM}. */
  final long onlyTerm;

  /** How many of its runs were too old for the leader to validate. */
  int staleRuns;

  /** Whether an earlier offer may have taken effect, so that no refusal can speak for it. */
  boolean inDoubt;

  /** The first term in whose committed log an unanswered offer may be. */
  long mayHaveCommittedIn = Long.MAX_VALUE;

  /** Whether it has left the queue, and counts among its identity's writes under way. */
  boolean underWay;

  /** Whether it is under way, and the leader has not answered it. */
  boolean unanswered;

  /** Whether its identity has been charged for it as a dear write. */
  boolean wasCharged;

  /** Whether its run went to the sequencer as objects, as one that scanned does on the leader. */
  boolean wasUnshipped;

  /** The credit that it holds, from the start of its run until the leader's answer. */
  long chargedBytes;

  /** What its result is expected to take, until the answer, if only the leader runs it. */
  long awaitedBytes;

  /** The size of its result, from the leader's answer until its own last one. */
  long resultBytes;

  /** When its run began. */
  long startedNanos = UNTIMED;

  /** When the leader gave it an ID. */
  long issuedNanos = UNTIMED;

  /** What held it in the queue, or refuses it. */
  @Nullable Gate gate;

  /** How many of its identity's writes were under way then. */
  int startedAmong;

  /** How many of those were unanswered. */
  int unansweredAmong;

  /** When its proposal left, if it is timed for the metrics; otherwise {@link #UNTIMED}. */
  long proposedNanos = UNTIMED;

  /** What its run here returned, if that run was proposed. */
  @Nullable Result proposed;

  Submission(Write write, Share share, long onlyTerm, long nowNanos) {
    this.write = write;
    this.share = share;
    this.onlyTerm = onlyTerm;
    this.submittedNanos = nowNanos;
    request = write.request();
    wait = write.waitsFor();
    bytes = write.bytes();
    wakeUp = write.wakeUp();
    isWorthRunning = WriteCodec.isWorthRunning(request.operation());
    procedure = request.operation() instanceof Operation.Call call ? call.procedure() : null;
  }

  void chargeAsDear() {
    if (!wasCharged) {
      wasCharged = true;
      share.stormSigns.onDear();
    }
  }

  /** A write that is confined to a term is the node's own, or has been paced by another node. */
  boolean contends() {
    return share.stormSigns.showContention() && onlyTerm == ANY_TERM;
  }

  boolean isOfStorm() {
    return share.stormSigns.showStorm() && contends();
  }

  /** Tells the writer where the time went, if that is of interest. It is about to be answered. */
  void tellDelay(long nowNanos, boolean failed) {
    if (nowNanos - submittedNanos >= Delay.SLOW_NANOS || (failed && gate != null)) {
      long started = startedNanos == UNTIMED ? nowNanos : startedNanos;
      long issued = issuedNanos == UNTIMED ? nowNanos : issuedNanos;
      write.delayed(new Delay(started - submittedNanos, issued - started, nowNanos - issued, gate));
    }
  }
}
