package io.tidemark.admin;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.log.DataFolder;
import io.tidemark.log.Membership;
import io.tidemark.replica.founding.DiskLabel;
import io.tidemark.replica.founding.FoundingOrder;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.founding.DiskLabelFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Founds a cluster whose data folders are all on this machine, by writing the order into them
 * before its nodes start.
 *
 * @param nodes every member's configuration, with absolute paths
 */
public record LocalFounding(List<NodeConfig> nodes) {
  public static LocalFounding of(ClusterFolder folder) throws IOException {
    return new LocalFounding(
        folder.configs().stream()
            .map(node -> ConfigFile.read(folder.configFile(node.name())))
            .toList());
  }

  /** Makes the data folders, and gives each the order in place of any earlier one. */
  @CanIgnoreReturnValue
  public FoundingOrder order(FoundingOrder.@Nullable Restore restore) {
    return order(restore, Membership.NEWEST_PROTOCOL);
  }

  /** The same for nodes whose release speaks up to this protocol. */
  public FoundingOrder order(FoundingOrder.@Nullable Restore restore, int protocol) {
    var disks = new TreeMap<String, String>();
    nodes.forEach(node -> disks.put(node.name(), relabel(node).id()));
    var order = new FoundingOrder(nodes.getFirst().lineage(), protocol, disks, restore);
    for (NodeConfig node : nodes) {
      try (DataFolder data = open(node)) {
        var file = new DiskLabelFile(data);
        file.write(file.read().given(order));
      }
    }
    return order;
  }

  /** Voids the order in every data folder, as a restore that may yet fail must do first. */
  public void withdraw() {
    nodes.stream().filter(LocalFounding::holdsAnOrder).forEach(LocalFounding::relabel);
  }

  /** Whether the cluster will be founded as soon as its nodes start on these folders. */
  boolean isOrdered() {
    return nodes.stream().allMatch(LocalFounding::holdsAnOrder);
  }

  /** A data folder on this machine that has a log, though none of these disks is that folder. */
  Optional<Path> dataBeside(List<String> disks) {
    return nodes.stream()
        .map(NodeConfig::data)
        .filter(data -> Files.isDirectory(data.resolve("log")))
        .filter(
            data -> DiskLabelFile.peek(data).filter(label -> disks.contains(label.id())).isEmpty())
        .findFirst();
  }

  private static boolean holdsAnOrder(NodeConfig node) {
    return DiskLabelFile.peek(node.data()).flatMap(DiskLabel::pending).isPresent();
  }

  @CanIgnoreReturnValue
  private static DiskLabel relabel(NodeConfig node) {
    try (DataFolder data = open(node)) {
      return new DiskLabelFile(data).renew();
    }
  }

  private static DataFolder open(NodeConfig node) {
    return DataFolder.open(node.data(), node.lineage(), node.name());
  }
}
