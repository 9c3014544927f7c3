package io.tidemark.lab.bench.rig;

import io.tidemark.lab.cluster.Cores;
import io.tidemark.lab.cluster.Network;

/**
 * Which cores each process of the rig has.
 *
 * @param links those of the link emulator; none if too few are left, and it shares the rest
 * @param rest those of the stand-ins and the driver
 */
public record Layout(Cores leader, Cores follower, Cores links, Cores rest) {
  public static final String LEADER = "east-1";
  public static final String FOLLOWER = "east-2";

  /** With fewer cores than this, the stand-ins and the driver can spare none. */
  private static final int LEAST_REST = 20;

  /** Gives the leader and the follower so many cores each, and refuses if none would be left. */
  public static Layout of(Cores all, int each) {
    if (all.count() <= 2 * each) {
      throw new IllegalArgumentException(
          "the rig is made for 32 cores; --cores %d needs at least %d, and this process has %d"
              .formatted(each, 2 * each + 1, all.count()));
    }
    int left = all.count() - 2 * each - Network.LINK_THREADS;
    int firstOfRest = 2 * each + (left < LEAST_REST ? 0 : Network.LINK_THREADS);
    return new Layout(
        all.part(0, each),
        all.part(each, 2 * each),
        all.part(2 * each, firstOfRest),
        all.part(firstOfRest, all.count()));
  }

  public Cores coresOf(String node) {
    return switch (node) {
      case LEADER -> leader;
      case FOLLOWER -> follower;
      default -> rest;
    };
  }
}
