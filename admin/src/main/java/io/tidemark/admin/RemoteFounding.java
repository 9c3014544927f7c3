package io.tidemark.admin;

import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import io.tidemark.api.history.HistoryId;
import io.tidemark.log.Membership;
import io.tidemark.replica.founding.FoundingOrder;
import io.tidemark.replica.founding.FoundingOrder.Restore;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.founding.HistoryPin.Pinned;
import io.tidemark.server.transfer.Restoration;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.FoundReply;
import io.tidemark.wire.v1.FoundRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Founds a cluster on the disks that its running nodes have: the work of {@code tidemark found}.
 */
public final class RemoteFounding {
  /** A node may take five seconds to look into the archive. */
  private static final Duration CALL_DEADLINE = Duration.ofSeconds(15);

  private static final String START_OVER =
      "Put the disks back, or make another cluster with 'tidemark init', with --from to restore";

  private final ClusterFolder folder;
  private final Nodes nodes;
  private final Duration patience;

  /** How far the founding has come. */
  public sealed interface Result {}

  /** Every node has this order now. */
  public record Delivered(FoundingOrder order) implements Result {}

  /** Every node had this history before. */
  public record FoundedBefore(HistoryId history) implements Result {}

  /** No node runs, and their data folders on this machine hold an order. */
  public record AwaitsStart() implements Result {}

  /** Each step waits for at most {@code patience} for every member to answer. */
  public RemoteFounding(ClusterFolder folder, Nodes nodes, Duration patience) {
    this.folder = folder;
    this.nodes = nodes;
    this.patience = patience;
  }

  /** Throws {@link IllegalStateException} if the cluster must not be founded on these disks. */
  public Result run() throws IOException {
    SortedMap<String, FoundReply> disks = ask(FoundRequest.getDefaultInstance());
    Optional<Pinned> pinned = folder.pin().read();
    if (disks.isEmpty() && pinned.isEmpty() && LocalFounding.of(folder).isOrdered()) {
      return new AwaitsStart();
    }
    requireAll(disks);
    FoundingOrder order = pinned.map(Pinned::pending).orElse(null);
    if (order == null) {
      Optional<HistoryId> known = pinned.map(Pinned::history).or(() -> anyHistory(disks));
      if (known.isPresent()) {
        return foundedBefore(known.get(), disks);
      }
      order = newOrder(disks);
    }
    deliver(order, disks);
    return new Delivered(order);
  }

  private static Optional<HistoryId> anyHistory(Map<String, FoundReply> disks) {
    return disks.values().stream()
        .map(FoundReply::getHistory)
        .filter(history -> !history.isEmpty())
        .map(HistoryId::new)
        .findFirst();
  }

  private Result foundedBefore(HistoryId history, Map<String, FoundReply> disks) {
    String others = namesOf(disks, (_, disk) -> !disk.getHistory().equals(history.hex()));
    if (!others.isEmpty()) {
      throw new IllegalStateException(
          "this cluster was founded already, as history %s, which the disks of %s do not hold. %s"
              .formatted(history, others, START_OVER));
    }
    folder.pin().pin(history);
    return new FoundedBefore(history);
  }

  private FoundingOrder newOrder(Map<String, FoundReply> disks) throws IOException {
    LocalFounding local = LocalFounding.of(folder);
    if (nodes.names().stream().map(folder::configFile).anyMatch(ClusterFolder::wasFounded)) {
      throw new IllegalStateException("this cluster was founded already. " + START_OVER);
    }
    var ids = new TreeMap<String, String>();
    disks.forEach((node, disk) -> ids.put(node, disk.getDisk()));
    NodeConfig any = local.nodes().getFirst();
    Restore restore = restoreOn(disks);
    if (restore == null) {
      Optional<Path> stray = local.dataBeside(List.copyOf(ids.values()));
      if (stray.isPresent()) {
        throw new IllegalStateException(
            ("every node is empty, and none runs on the data in %s. Restore on the node's own machine,"
                    + " or delete that folder to found an empty cluster")
                .formatted(stray.get()));
      }
      if (any.incarnation() > 0) {
        throw new IllegalStateException(
            "this cluster continues another, and no node has been restored. Stop one, empty its data"
                + " folder, run 'tidemark restore' on its machine, and start it");
      }
    } else {
      Restoration.awaitClock(
          restore.mark().term(),
          restore.node() + " was restored",
          "empty its data folder, and restore again");
    }
    return new FoundingOrder(any.lineage(), Membership.NEWEST_PROTOCOL, ids, restore);
  }

  private static @Nullable Restore restoreOn(Map<String, FoundReply> disks) {
    Restore restore = null;
    for (var node : disks.entrySet()) {
      FoundReply disk = node.getValue();
      if (disk.hasRestored()) {
        if (restore != null) {
          throw new IllegalStateException(
              "%s and %s were restored apart. Keep one, and empty the other's data folder"
                  .formatted(restore.node(), node.getKey()));
        }
        HistoryId parent = disk.getParent().isEmpty() ? null : new HistoryId(disk.getParent());
        restore = new Restore(node.getKey(), Wire.txId(disk.getRestored()), parent);
      }
    }
    return restore;
  }

  /**
   * Nothing changes unless every node agrees, and the folder pins the history before any has it.
   */
  private void deliver(FoundingOrder order, Map<String, FoundReply> disks) {
    String changed =
        namesOf(
            disks,
            (node, disk) ->
                !disk.getDisk().equals(order.disks().get(node))
                    && !disk.getHistory().equals(order.history().hex()));
    if (!changed.isEmpty()) {
      throw new IllegalStateException(
          "history %s was ordered already, on other disks than those of %s. %s"
              .formatted(order.history(), changed, START_OVER));
    }
    FoundRequest.Builder request =
        FoundRequest.newBuilder()
            .setOrder(order.text())
            .setSignature(ByteString.copyFrom(folder.authority().signStatement(order.text())));
    requireAll(ask(request.setCheckOnly(true).build()));
    folder.pin().pinPending(order);
    requireAll(ask(request.setCheckOnly(false).build()));
  }

  private static String namesOf(
      Map<String, FoundReply> disks, BiPredicate<String, FoundReply> test) {
    return String.join(
        ", ",
        disks.entrySet().stream()
            .filter(node -> test.test(node.getKey(), node.getValue()))
            .map(Map.Entry::getKey)
            .toList());
  }

  private void requireAll(Map<String, FoundReply> replies) {
    if (!silent(replies).isEmpty()) {
      throw new IllegalStateException(
          "founding needs every member, and there is no answer from %s. Start them, and repeat the command"
              .formatted(String.join(", ", silent(replies))));
    }
  }

  private List<String> silent(Map<String, FoundReply> replies) {
    return nodes.names().stream().filter(node -> !replies.containsKey(node)).toList();
  }

  /** The replies of those that answer in time. A refusal is thrown. */
  private SortedMap<String, FoundReply> ask(FoundRequest request) {
    var replies = new TreeMap<String, FoundReply>();
    try {
      Await.until(
          "every member",
          patience,
          () -> {
            List<String> left = silent(replies);
            left.stream()
                .gather(
                    Gatherers.mapConcurrent(
                        left.size(), node -> Map.entry(node, askOne(node, request))))
                .forEach(
                    node -> node.getValue().ifPresent(reply -> replies.put(node.getKey(), reply)));
            return silent(replies).isEmpty();
          });
    } catch (Await.Timeout _) {
      // The caller says who is missing.
    }
    return replies;
  }

  private Optional<FoundReply> askOne(String node, FoundRequest request) {
    nodes.requireNotRefused(node);
    try {
      return Optional.of(nodes.stub(node, CALL_DEADLINE).found(request));
    } catch (StatusRuntimeException e) {
      return switch (e.getStatus().getCode()) {
        case UNIMPLEMENTED ->
            throw new IllegalStateException(node + " runs a release before 0.3.0; upgrade it", e);
        case INVALID_ARGUMENT, PERMISSION_DENIED ->
            throw new IllegalStateException(e.getStatus().getDescription(), e);
        default -> Optional.empty(); // It is starting, or opening its storage again for the order.
      };
    }
  }
}
