package io.tidemark.server.front.loop;

/**
 * How the loops take their turns, as the {@link Beat} last decided.
 *
 * @param periodNanos the interval at which writes are submitted, or zero if there is no beat
 * @param pollNanos the longest time between two readings of the sockets
 * @param leastNanos the shortest time between them. Until then, not even replies wake the thread
 * @param isShared whether one thread runs all the loops
 */
record Tempo(long periodNanos, long pollNanos, long leastNanos, boolean isShared) {
  static final Tempo NONE = new Tempo(0, 0, 0, false);

  boolean isStretched() {
    return leastNanos > 0;
  }

  boolean beats() {
    return periodNanos > 0;
  }
}
