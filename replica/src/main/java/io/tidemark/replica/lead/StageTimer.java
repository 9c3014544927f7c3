package io.tidemark.replica.lead;

import io.tidemark.replica.status.WriteStage;

/** Samples the leader's two stages of a write's wait, for the metrics. */
final class StageTimer {
  private int waiting;
  private long lookedNanos;
  private long waitedNanos;

  // One entry at a time is timed until it commits.
  private long timedSeqno;
  private long timedNanos;

  /** Takes note of how many proposals wait at the start of a step. */
  void onWaiting(int proposals, long nowNanos) {
    waitedNanos = proposals == 0 ? 0 : waitedNanos + waiting * (nowNanos - lookedNanos);
    waiting = proposals;
    lookedNanos = nowNanos;
  }

  /** Records the mean wait of those proposals, which have all become the entry with this end. */
  void onSequenced(long seqno, long nowNanos) {
    WriteStage.SEQUENCE.record(waitedNanos / Math.max(1, waiting));
    waiting = 0;
    waitedNanos = 0;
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
