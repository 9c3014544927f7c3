package io.tidemark.consensus.rejoin;

import io.tidemark.api.TxId;
import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.message.Message.Report;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operator's leave for a roll call to go on with these boots, whatever their disks lack, and
 * without these members. It holds only while things stay as the operator found them.
 *
 * @param lost the commits that the operator has named, to give them up
 * @param givenAt a reading of this member's clock
 * @param date the same moment on the wall clock
 */
public record RecoveryOrder(
    List<Origin> vouched, List<NodeId> givenUp, List<TxId> lost, long givenAt, Instant date) {
  /** More terms than the lost members can have begun unseen, unless by a recovery of their own. */
  public static final long TERM_JUMP = 1000;

  private static final long MILLIS_PER_TERM = 10;

  /** Before 0.6.0 each node of a recovery added its jump, which put its term up to so far ahead. */
  private static final long MOST_OWN_JUMPS = Membership.MAX_MEMBERS * TERM_JUMP;

  private static final long SECONDS_PER_DAY = Duration.ofDays(1).toSeconds();

  /**
   * The term to go on in. No disk that is left may know of an earlier recovery, so only the date
   * can put this one above it. Terms follow that at a tenth of a restore's pace, which is one a
   * millisecond, and so stay below those of any later restore.
   *
   * <p>A clock that was set back gives a date that the terms have passed. The jump then grows by
   * one term a second as the clock catches up, over the last day, and likewise over each day
   * before.
   *
   * @param highest the highest term that any answer had
   * @param incarnation where this history was last restored, if it has entries
   */
  public long termAfter(long highest, @Nullable TxId incarnation) {
    long first = incarnation == null ? 0 : incarnation.term();
    long byDate = first + (date.toEpochMilli() - first) / MILLIS_PER_TERM;
    if (byDate >= Math.max(first, highest - MOST_OWN_JUMPS)) {
      return Math.max(highest + TERM_JUMP, byDate);
    }
    long secondsBehind = (highest - byDate) / (1000 / MILLIS_PER_TERM);
    return highest + TERM_JUMP + SECONDS_PER_DAY - secondsBehind % SECONDS_PER_DAY;
  }

  /** Whether a member that was given up has answered after all, or another has started anew. */
  public boolean isOutdatedBy(Report report) {
    Origin from = report.from();
    return report.stamp() >= givenAt
        && (givenUp.contains(from.node())
            || vouched.stream()
                .anyMatch(
                    o ->
                        o.node().equals(from.node()) && !Boots.isSameStart(o.boot(), from.boot())));
  }
}
