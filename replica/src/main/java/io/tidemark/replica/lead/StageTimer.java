package io.tidemark.replica.lead;

import io.tidemark.replica.status.WriteStage;
import java.util.ArrayDeque;
import java.util.Queue;

/** Samples the leader's two stages of a write's wait, for the metrics. */
final class StageTimer {
  /** When a step first saw each proposal that still waits, oldest first. */
  private final Queue<Long> seenNanos = new ArrayDeque<>();

  // One entry at a time is timed until it commits.
  private long timedSeqno;
  private long timedNanos;

  /** Takes note of how many proposals wait at the start of a step. */
  void onWaiting(int proposals, long nowNanos) {
    while (seenNanos.size() < proposals) {
      seenNanos.add(nowNanos);
    }
  }

  /** Records the mean wait of the proposals that a step took, given how many it left waiting. */
  void onTaken(int left, long nowNanos) {
    int taken = seenNanos.size() - left;
    long waitedNanos = 0;
    for (int i = 0; i < taken; i++) {
      waitedNanos += nowNanos - seenNanos.remove();
    }
    if (taken > 0) {
      WriteStage.SEQUENCE.record(waitedNanos / taken);
    }
  }

  /** Begins to time the entry that ends at {@code seqno}, unless another is being timed. */
  void onSequenced(long seqno, long nowNanos) {
    if (timedSeqno == 0) {
      timedSeqno = seqno;
      timedNanos = nowNanos;
    }
  }

  void onCommitted(long seqno, long nowNanos) {
    if (timedSeqno > 0 && timedSeqno <= seqno) {
      timedSeqno = 0;
      WriteStage.COMMIT.record(nowNanos - timedNanos);
    }
  }
}
