package io.tidemark.store.engine.rocks.flush;

import io.tidemark.store.engine.rocks.buffer.WriteBuffer;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Decides when a buffer is flushed. Replicas write the same bytes at the same times, and if they
 * all flushed at once, no majority could pass the slow ones by.
 *
 * <p>Under a load that would not fill a buffer in its longest time, each replica flushes at its own
 * <em>turn</em> by the clock. Under a heavier one, buffers that began apart stay apart. After a
 * quiet spell they would begin together, so the first is cut short at random.
 */
final class FlushTiming {
  /** A buffer that is less full than this at a turn shows a quiet spell. */
  private static final double QUIET_SHARE = 0.1;

  private OptionalLong turnMillis = OptionalLong.empty();
  private long round;
  private double fullAt = randomShare();

  /** Takes turns from now on, at a place in each round from zero up to one. */
  void takeTurnsAt(double place) {
    turnMillis = OptionalLong.of((long) (place * WriteBuffer.LONGEST_MILLIS));
  }

  /** Whether the buffer must be flushed now. A turn is passed up while another is being flushed. */
  boolean isDue(WriteBuffer buffer, boolean isFlushing, long nowMillis) {
    double space = buffer.shareOfSpace();
    boolean isFull = space >= fullAt;
    boolean isOld = buffer.shareOfTime(nowMillis) >= 1;
    boolean isTurn = beginsRound(nowMillis);
    boolean takesTurn = isTurn && !isFlushing && space < buffer.shareOfTime(nowMillis);
    boolean mayJoinOthers = isTurn ? space < QUIET_SHARE : isOld && turnMillis.isPresent();
    if (mayJoinOthers) {
      fullAt = randomShare();
    } else if (isFull || takesTurn) {
      fullAt = 1;
    }
    return isFull || takesTurn || buffer.fullness(nowMillis) >= 1;
  }

  private boolean beginsRound(long nowMillis) {
    long before = round;
    if (turnMillis.isPresent()) {
      round = Math.floorDiv(nowMillis - turnMillis.getAsLong(), WriteBuffer.LONGEST_MILLIS);
    }
    return round != before;
  }

  private static double randomShare() {
    return ThreadLocalRandom.current().nextDouble(QUIET_SHARE, 1);
  }
}
