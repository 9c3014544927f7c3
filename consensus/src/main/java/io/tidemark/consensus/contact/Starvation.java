package io.tidemark.consensus.contact;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.consensus.host.Timing;

/**
 * Notices from the gaps between its steps that this member waits for a processor longer than it
 * runs. Such a member reads and answers late, and must not take that for the silence of others.
 */
final class Starvation {
  private final Timing timing;
  private long steppedAt = NEVER;
  private long resumedAt = NEVER;
  private long longestWait;
  private boolean repeated;

  Starvation(Timing timing) {
    this.timing = timing;
  }

  /** Takes note of a step, and returns the time since the last one. */
  long onStep(long now) {
    long gap = steppedAt == NEVER ? 0 : now - steppedAt;
    if (gap > timing.slow()) {
      repeated = steppedAt - resumedAt < Math.min(gap, timing.lease());
      longestWait = Math.min(timing.patience(), repeated ? Math.max(longestWait, gap) : gap);
      resumedAt = now;
    }
    steppedAt = now;
    return gap;
  }

  /** Whether it has paused again and again, and is still between two such pauses. */
  boolean isStarved(long now) {
    return repeated && allowance(now) > 0;
  }

  /**
   * How much longer than usual an answer may take: one wait at each end. After a single pause that
   * holds only for as long as it takes to read what has arrived meanwhile.
   */
  long allowance(long now) {
    long lasts = repeated ? Math.min(longestWait, timing.lease()) : timing.slow();
    return now - resumedAt < lasts ? 2 * longestWait : 0;
  }

  /**
   * How much longer than usual a member may be silent that sends unasked. Once this one has had
   * time to read what arrived during its own wait, only the sender's wait is left to allow for.
   */
  long silenceAllowance(long now) {
    boolean hasRead = repeated && now - resumedAt > timing.waking();
    return hasRead ? allowance(now) / 2 : allowance(now);
  }
}
