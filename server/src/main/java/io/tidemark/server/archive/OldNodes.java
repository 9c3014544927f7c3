package io.tidemark.server.archive;

import io.tidemark.server.config.Address;
import io.tidemark.server.config.NodeConfig;
import java.io.IOException;
import java.util.List;

/**
 * The nodes that a take-over replaces. One that is cut off cannot tell a take-over from an outage,
 * and would go on confirming writes. So the operator must vouch that they are off, unless they
 * cannot run beside their successors.
 *
 * @param successors the new cluster's members
 */
record OldNodes(ParentCluster parent, List<NodeConfig.Member> successors) {
  private static final String UNLISTED =
      "this cluster's folder does not list the nodes that ran last";

  /** Throws unless the nodes that last had this archive are the parent's, and cannot run. */
  void requireNoneCanRun(Succession succession) throws IOException {
    if (succession.lastOtherOwner() != parent.incarnation()) {
      throw refusal(UNLISTED);
    }
    requireNoneCanRun();
  }

  /** Two nodes cannot listen on one address of loopback. Any other may name two machines. */
  void requireNoneCanRun() throws IOException {
    if (parent.peers().isEmpty()) {
      throw refusal(UNLISTED);
    }
    List<Address> others =
        parent.peers().stream()
            .map(Address::parse)
            .filter(
                old ->
                    successors.stream()
                        .noneMatch(own -> own.isOnLoopback() && own.peer().equals(old)))
            .toList();
    if (!others.isEmpty()) {
      throw refusal("the old nodes at %s may still run".formatted(others));
    }
  }

  private static IOException refusal(String reason) {
    return new IOException(
        ("the take-over is refused, since %s. Whatever they confirmed afterwards would be lost. Turn"
                + " them off for good, and then give --old-nodes-stopped")
            .formatted(reason));
  }
}
