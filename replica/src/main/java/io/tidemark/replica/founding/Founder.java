package io.tidemark.replica.founding;

import io.tidemark.api.TxId;
import io.tidemark.api.history.HistoryId;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A node as a founding order must describe it.
 *
 * @param members the names in its configuration
 * @param pinned the history of the cluster's folder, if the node runs from that and it has one
 */
public record Founder(
    String lineage, String node, Set<String> members, DiskLabel label, @Nullable HistoryId pinned) {
  /**
   * Says why this node must not take the order up, if it must not.
   *
   * @param logEnd where its log ends
   * @param hasRun whether a witness or a logbook shows that it has counted in a cluster before
   */
  public Optional<String> objectionTo(FoundingOrder order, TxId logEnd, boolean hasRun) {
    if (!order.lineage().equals(lineage)) {
      return Optional.of("the order is for cluster " + order.lineage());
    }
    if (!label.id().equals(order.disks().get(node))) {
      return Optional.of("the order names another disk");
    }
    if (!order.disks().keySet().equals(members)) {
      return Optional.of("its configuration lists other members than the order");
    }
    if (label.used()) {
      return Optional.of("its disk has taken an order up already");
    }
    if (hasRun) {
      return Optional.of(
          "its witness or logbook shows that it has run before. Put its disk back, or restore into"
              + " a cluster made with 'tidemark init --from'");
    }
    if (!logEnd.equals(order.logEndOf(node))) {
      return Optional.of("its disk holds other data than the order says");
    }
    if (pinned != null && !pinned.equals(order.history())) {
      return Optional.of("the cluster's folder has history " + pinned + " already");
    }
    return Optional.empty();
  }
}
