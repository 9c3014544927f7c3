package io.tidemark.server.archive;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.history.HistoryId;
import io.tidemark.consensus.history.Stop;
import io.tidemark.server.archive.OldPlaces.Lead;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.NodeStatus;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides what an {@link ArchiveMove} copies and marks, by what the folder and the nodes say. */
public final class Mover {
  private static final Duration POLL = Duration.ofMillis(500);
  private static final int MOST_POLLS = 240;

  /** A node that cannot be asked gets this long to see that the old place has been left. */
  private static final Duration TIME_FOR_THE_SILENT = Duration.ofSeconds(10);

  /** The cluster, as the administrator's machine sees it. */
  public interface Survey {
    /** The status of each node that answers. It throws {@code UNAVAILABLE} if none does. */
    Collection<NodeStatus> nodes() throws IOException;

    /** Sees to it that the folder has the key of these nodes' archive. */
    void prepareKey(Collection<NodeStatus> nodes) throws IOException;
  }

  /**
   * A finished move.
   *
   * @param unmarked old places that do not show that they were left
   * @param ready the nodes that have the new URL already
   */
  public record Result(
      long copied, List<String> damaged, List<String> unmarked, List<String> ready) {}

  private final URI url;
  private final @Nullable URI from;
  private final boolean isLost;
  private final Survey survey;

  /** Why no node has answered, if none has. */
  private String silence = "";

  /**
   * @param from the place to copy, or null for the one in the nodes' configuration
   * @param isLost whether to copy nothing
   */
  public Mover(URI url, @Nullable URI from, boolean isLost, Survey survey) {
    this.url = url;
    this.from = from;
    this.isLost = isLost;
    this.survey = survey;
  }

  /** Moves the archive of the cluster with these nodes. If it fails, it can be run again. */
  public Result run(List<NodeConfig> configs, Path key, Consumer<String> progress)
      throws IOException {
    NodeConfig config = configs.getFirst();
    Heir archives = Heir.of(config, new ArchiveConfig(url, key));
    URI filed = config.archive() == null ? null : config.archive().url();
    Collection<NodeStatus> nodes = answeringNodes();
    nodes.forEach(Mover::requireMayMove);
    Optional<NodeStatus> newest =
        nodes.stream().max(Comparator.comparing(node -> Wire.txId(node.getDurable())));
    ArchiveMove.Cluster cluster =
        newest.isPresent()
            ? describe(newest.get())
            : ofInterruptedMove(archives, from != null ? from : filed);
    survey.prepareKey(nodes);

    Archive target = Archive.open(url, key, config);
    try (var _ = target.store();
        var olds = new OldPlaces(archives.places(), url);
        var helpers = Executors.newCachedThreadPool()) {
      addOldPlaces(olds, nodes, filed);
      var move = new ArchiveMove(target, cluster, AtOnce.withinHeap(helpers), progress);
      if (isLost) {
        move.begin(olds, newest.orElseThrow().getDurable().getSeqno(), haveCompared(nodes));
      } else {
        move.from(olds, () -> awaitNoOtherWriter(configs.size()));
      }
      List<String> ready = nodes.stream().filter(this::hasNewUrl).map(NodeStatus::getNode).toList();
      return new Result(move.copied(), move.damaged(), olds.unmarked(), ready);
    }
  }

  /** The folder may be an old copy, or may name a place that the nodes have yet to be given. */
  private void addOldPlaces(OldPlaces olds, Collection<NodeStatus> nodes, @Nullable URI filed)
      throws IOException {
    List<NodeStatus> elsewhere =
        nodes.stream().filter(node -> node.hasArchive() && !hasNewUrl(node)).toList();
    for (NodeStatus node : elsewhere) {
      olds.add(URI.create(node.getArchive().getUrl()), Lead.IN_USE);
    }
    if (from != null) {
      olds.add(from, from.equals(filed) ? Lead.IN_USE : Lead.ASKED_FOR);
    }
    if (filed != null) {
      olds.add(filed, from == null && elsewhere.isEmpty() ? Lead.IN_USE : Lead.INTENDED);
    }
  }

  private Collection<NodeStatus> answeringNodes() throws IOException {
    try {
      return survey.nodes();
    } catch (TidemarkException e) {
      if (e.code() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      silence = String.valueOf(e.getMessage());
      return List.of();
    }
  }

  private static boolean haveCompared(Collection<NodeStatus> nodes) {
    return nodes.stream().anyMatch(node -> node.getArchive().getWrites())
        && nodes.stream().noneMatch(node -> node.hasStop() || node.getArchive().getAhead());
  }

  private static void requireMayMove(NodeStatus node) {
    if (node.getHistory().isEmpty() && node.getDurable().getSeqno() > 0) {
      throw new IllegalArgumentException(
          node.getNode() + " runs an earlier release, or awaits its founding; finish that first");
    }
    if (node.getStop().getKind().equals(Stop.Kind.TAKEN_OVER.name())) {
      throw new IllegalArgumentException(
          "this cluster has been replaced, so it gets no other archive: "
              + node.getStop().getReason());
    }
  }

  /** Once the old place is marked, the move must be able to end even if every node is lost. */
  private ArchiveMove.Cluster ofInterruptedMove(Heir archives, @Nullable URI source)
      throws IOException {
    Optional<ArchiveMove.Cluster> cluster =
        source == null || isLost
            ? Optional.empty()
            : archives.visit(source, old -> ArchiveMove.Cluster.thatLeft(old, url));
    return cluster.orElseThrow(
        () ->
            TidemarkException.unavailable(
                silence
                    + ". Without a node, only a move that has marked the old place can be ended"));
  }

  private ArchiveMove.Cluster describe(NodeStatus node) throws IOException {
    if (node.getHistory().isEmpty()) {
      throw new IOException(
          "no node that answers has the cluster's history; run 'tidemark status'");
    }
    return new ArchiveMove.Cluster(
        new HistoryId(node.getHistory()),
        node.getArchive().getFirstTerm(),
        node.getAncestorsCount() == 0
            ? TxId.ZERO
            : Wire.txId(node.getAncestorsList().getLast().getCutAt()));
  }

  private void awaitNoOtherWriter(int members) throws IOException {
    for (int polls = 1; ; polls++) {
      Collection<NodeStatus> nodes = answeringNodes();
      List<String> writers =
          nodes.stream()
              .filter(node -> node.getArchive().getWrites() && !hasNewUrl(node))
              .map(NodeStatus::getNode)
              .toList();
      if (writers.isEmpty()) {
        if (nodes.size() < members) {
          Uninterruptibles.sleepUninterruptibly(TIME_FOR_THE_SILENT);
        }
        return;
      }
      if (polls == MOST_POLLS) {
        throw new IOException(
            "%s did not stop writing to the old archive. Is it the same place on this machine as on theirs?"
                .formatted(String.join(", ", writers)));
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  private boolean hasNewUrl(NodeStatus node) {
    return node.getArchive().getUrl().equals(url.toString());
  }
}
