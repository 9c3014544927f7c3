package io.tidemark.consensus.host;

import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Who this member is, and the two bounds that the rest is derived from. Every member must have the
 * same lease.
 *
 * @param cluster the cluster's ID
 * @param protocol the newest version of the peer protocol that this build speaks
 * @param founders the members for as long as the log names none
 * @param founding null unless an order has named this disk
 * @param lease how long a round that a majority acknowledged keeps others from being elected. A
 *     lost leader is replaced after about this long, and a shorter pause causes no election
 * @param inFlightBytes the most that is sent to one follower and not yet on its disk
 * @param hubs whether, as leader, it has its neighbours send entries on to the other regions
 */
public record ConsensusSettings(
    String cluster,
    NodeId self,
    String region,
    int protocol,
    Membership founders,
    @Nullable Founding founding,
    Duration lease,
    int inFlightBytes,
    boolean hubs) {
  public static final Duration DEFAULT_LEASE = Duration.ofMillis(400);
  public static final int DEFAULT_IN_FLIGHT_BYTES = 32 << 20;

  /**
   * {@code -Dtidemark.hubs=false} saves a commit one hop inside the leader's region. It is not the
   * default, because the leader then sends each entry three times rather than once. Use it where
   * that hop is long and the rate is low. See journal/routes.md.
   */
  private static final boolean HUBS = !"false".equals(System.getProperty("tidemark.hubs"));

  /**
   * Sets another lease, in milliseconds. It is for local clusters, whose nodes share a machine with
   * other work and may all wait for a core for longer than the default. It is no setting of a real
   * node, because a node with a shorter lease than its leader's could elect a second one.
   */
  public static final String LEASE_PROPERTY = "tidemark.local.lease";

  public ConsensusSettings {
    if (lease.toMillis() < 10 || inFlightBytes < 1) {
      throw new IllegalArgumentException("the lease must be at least 10 ms, and the bytes above 0");
    }
  }

  /** The default lease and bytes in flight. */
  public static ConsensusSettings of(
      String cluster,
      NodeId self,
      String region,
      int protocol,
      Membership founders,
      @Nullable Founding founding) {
    return new ConsensusSettings(
        cluster,
        self,
        region,
        protocol,
        founders,
        founding,
        chosenLease(),
        DEFAULT_IN_FLIGHT_BYTES,
        HUBS);
  }

  /** The default, unless this process was started with {@link #LEASE_PROPERTY}. */
  public static Duration chosenLease() {
    return Duration.ofMillis(Long.getLong(LEASE_PROPERTY, DEFAULT_LEASE.toMillis()));
  }

  /** The version of the release before this build. No older one may share a cluster with it. */
  public int oldestProtocol() {
    return protocol - 1;
  }

  public Timing timing() {
    return new Timing(lease.toNanos());
  }

  /** The most entry bytes in one message, unless a single entry is larger. */
  public int messageBytes() {
    return Math.max(1, inFlightBytes / 64);
  }
}
