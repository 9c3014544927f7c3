package io.tidemark.server.transfer;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * A copy that is fetched only because it should be quicker than the leader's log. The log waits
 * while the copy moves, and takes over if that fails or is slow. One thread fetches, and any may
 * ask {@link #isMoving}.
 */
final class OptionalCopy {
  /** About how much state a replay of the log builds (journal/an-empty-replica.md). */
  private static final double REPLAYED_BYTES_PER_SECOND = 48 << 20;

  private static final long STALLED_NANOS = Duration.ofSeconds(2).toNanos();

  /** After this long without a chunk, the log has too good a start for another try. */
  private static final long LOST_NANOS = Duration.ofSeconds(10).toNanos();

  private static final int MOST_TRIES = 5;

  private final String leader;
  private final LongSupplier nanoClock;
  private int tries;
  private boolean isRuledOut;
  private volatile long movedNanos;
  private volatile boolean hasBegun;
  private volatile boolean isInstalling;

  OptionalCopy(String leader, LongSupplier nanoClock) {
    this.leader = leader;
    this.nanoClock = nanoClock;
    movedNanos = nanoClock.getAsLong();
  }

  /** Whether a node's own state is so small that a copy repeats little of it. */
  static boolean pays(long ownStateBytes, long lackedLogBytes) {
    return ownStateBytes <= lackedLogBytes / 4;
  }

  /** A race that the copy begins, against the log's replay. */
  Race raceFor(long copyBytes) {
    return new Race(Math.max(1, copyBytes / REPLAYED_BYTES_PER_SECOND), 0, () -> false, nanoClock);
  }

  /** The leader keeps all of its log, to fall back on. The others keep what follows the copy. */
  long holdOn(String member, long copySeqno) {
    return member.equals(leader) ? 0 : copySeqno;
  }

  void onChunk() {
    movedNanos = nanoClock.getAsLong();
    hasBegun = true;
  }

  void onInstall() {
    isInstalling = true;
  }

  void ruleOut() {
    isRuledOut = true;
  }

  /** Ends a try that has failed, and says whether to make another. */
  boolean mayTryAgain() {
    isInstalling = false;
    return !isRuledOut && ++tries < MOST_TRIES && nanoClock.getAsLong() - movedNanos < LOST_NANOS;
  }

  boolean isMoving() {
    return isInstalling || (hasBegun && nanoClock.getAsLong() - movedNanos < STALLED_NANOS);
  }
}
