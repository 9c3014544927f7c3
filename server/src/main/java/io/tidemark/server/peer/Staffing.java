package io.tidemark.server.peer;

/**
 * Which threads share the work of a {@link PeerLoop}. Three take 40% more processor time than one
 * and shorten no wait, so a helper is taken only while the thread that steps the replica is nearly
 * full. Their total load must not decide: it would keep them apart for good.
 */
enum Staffing {
  ALONE,
  /** The {@link Packer} also takes messages of middling size. */
  WITH_PACKER,
  /** Besides, the sockets and the replica have a thread each. */
  RELIEVED;

  private static final int FULL_PERCENT = 92;

  /** Each helper takes about a quarter of a processor from a leader's thread. */
  private static final int ROOMY_PERCENT = 68;

  /** A follower's long turns delay its acknowledgements well before its thread is full. */
  private static final int FOLLOWER_FULL_PERCENT = 60;

  /** The sockets are over half of a follower's work. */
  private static final int FOLLOWER_ROOMY_PERCENT = 28;

  /** What is needed, now that the thread that steps the replica has been so busy. */
  Staffing next(int busyPercent, boolean leads) {
    if (!leads) {
      int limit = this == RELIEVED ? FOLLOWER_ROOMY_PERCENT : FOLLOWER_FULL_PERCENT;
      return busyPercent > limit ? RELIEVED : ALONE;
    }
    if (busyPercent > FULL_PERCENT) {
      return this == ALONE ? WITH_PACKER : RELIEVED;
    }
    if (busyPercent < ROOMY_PERCENT) {
      return this == RELIEVED ? WITH_PACKER : ALONE;
    }
    return this;
  }
}
