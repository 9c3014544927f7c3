package io.tidemark.admin;

import static java.util.Objects.requireNonNull;

import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Replica;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Where a cluster's members are. The folder may have missed a change of members, and the log may
 * not have heard yet of one that the folder has. So a member is tried at both addresses, the
 * folder's first.
 */
final class Whereabouts {
  private final Supplier<? extends Inventory> folder;

  /** As the node that has committed most has listed them. */
  private Map<String, URI> listed = Map.of();

  private long listedAtSeqno = -1;

  /** The listed addresses at which members answered, when they were silent at the folder's. */
  private final Map<String, URI> found = new LinkedHashMap<>();

  Whereabouts(Supplier<? extends Inventory> folder) {
    this.folder = folder;
  }

  synchronized void learn(NodeStatus status) {
    if (status.getCommitted().getSeqno() >= listedAtSeqno) {
      listedAtSeqno = status.getCommitted().getSeqno();
      listed = new LinkedHashMap<>();
      for (Replica member : status.getReplicasList()) {
        if (!member.getUrl().isEmpty()) {
          listed.put(member.getName(), URI.create(member.getUrl()));
        }
      }
    }
  }

  /** The folder's nodes, and then any other that the cluster lists. */
  synchronized List<String> members() {
    return Stream.concat(folder.get().names().stream(), listed.keySet().stream())
        .distinct()
        .toList();
  }

  /** Where the member has last answered, or else the best guess. */
  synchronized URI addressOf(String member) {
    Inventory inventory = folder.get();
    URI inLog = listed.get(member);
    boolean goesByLog =
        inLog != null && (inLog.equals(found.get(member)) || !inventory.names().contains(member));
    return goesByLog ? requireNonNull(inLog) : inventory.node(member).url();
  }

  /** The member's other address, if the folder and the cluster differ. */
  synchronized Optional<URI> otherThan(URI tried, String member) {
    return Stream.concat(
            folder.get().nodes().stream()
                .filter(node -> node.name().equals(member))
                .map(Inventory.Node::url),
            Stream.ofNullable(listed.get(member)))
        .filter(url -> !url.equals(tried))
        .findFirst();
  }

  synchronized void answeredAt(URI address, String member) {
    found.put(member, address);
  }
}
