package io.tidemark.cli.operate;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.FolderKeyrings;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.history.HistoryId;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.Exit;
import io.tidemark.consensus.history.Stop;
import io.tidemark.server.archive.Archive;
import io.tidemark.server.archive.ArchiveKey;
import io.tidemark.server.archive.ArchiveMove;
import io.tidemark.server.archive.AtOnce;
import io.tidemark.server.archive.Heir;
import io.tidemark.server.archive.OldPlaces;
import io.tidemark.server.archive.OldPlaces.Lead;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.NodeStatus;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs an {@link ArchiveMove} from the cluster's folder, and writes the new URL into that. */
@Command(
    name = "move",
    description =
        "Give the cluster an archive in a new place: copy the present one there, add a first one, or"
            + " replace a lost one. This machine must reach both places. If it fails, run it again.")
final class ArchiveMoveCommand extends ClientCommand {
  private static final Duration POLL = Duration.ofMillis(500);
  private static final int MOST_POLLS = 240;

  /** A node that cannot be asked gets this long to see that the old place has been left. */
  private static final Duration TIME_FOR_THE_SILENT = Duration.ofSeconds(10);

  @Parameters(paramLabel = "URL", description = "file:///FOLDER or s3://BUCKET/PREFIX.")
  URI url = URI.create("");

  @Option(
      names = "--from",
      paramLabel = "URL",
      description = "The archive to copy. Default: the one in the folder's node.toml files.")
  @Nullable URI from;

  @Option(
      names = "--lost",
      description = "Copy nothing, and give up the rows that have retired to the present archive.")
  boolean isLost;

  @Option(
      names = "--own-disk",
      description =
          "For a trial: a lone node may keep this archive on its own disk, and lose both together.")
  boolean ownDisk;

  /** Why no node has answered, if none has. */
  private String silence = "";

  private record Moved(URI url, long copied, List<String> damaged, List<String> toRestart) {}

  @Override
  protected Exit run() throws IOException {
    if (isLost && from != null) {
      throw new IllegalArgumentException("give either --from or --lost");
    }
    ClusterFolder folder = clusterFolder();
    List<NodeConfig> configs = folder.configs();
    NodeConfig config = configs.getFirst();
    Path key = folder.root().resolve("certs").resolve(ArchiveKey.FILE_NAME);
    var fresh = new ArchiveConfig(url, key);
    Heir archives = Heir.of(config, fresh);
    URI filed = config.archive() == null ? null : config.archive().url();
    Collection<NodeStatus> nodes = answeringNodes();
    nodes.forEach(ArchiveMoveCommand::requireMayMove);
    Optional<NodeStatus> newest =
        nodes.stream().max(Comparator.comparing(node -> Wire.txId(node.getDurable())));
    ArchiveMove.Cluster cluster =
        newest.isPresent()
            ? describe(newest.get())
            : ofInterruptedMove(archives, from != null ? from : filed);

    if (Files.notExists(key) && nodes.stream().noneMatch(NodeStatus::hasArchive)) {
      new FolderKeyrings(folder).beginArchive();
    }
    requireFoldersArchiveKey(nodes);

    Archive target = Archive.open(url, key, config);
    try (var _ = target.store();
        var olds = new OldPlaces(archives.places(), url);
        var helpers = Executors.newCachedThreadPool()) {
      addOldPlaces(olds, nodes, filed);
      var move = new ArchiveMove(target, cluster, AtOnce.withinHeap(helpers), remarks());
      if (isLost) {
        move.begin(olds, newest.orElseThrow().getDurable().getSeqno(), haveCompared(nodes));
      } else {
        move.from(olds, () -> awaitNoOtherWriter(configs.size()));
      }
      for (String place : olds.unmarked()) {
        remark("An old place could not be marked as moved, so never restore to its end: " + place);
      }
      for (NodeConfig node : configs) {
        ArchiveConfig before =
            node.archive() != null ? node.archive() : fresh.withKey(Path.of(ArchiveKey.FILE_NAME));
        folder.write(node.withHistory(node.incarnation(), before.at(url, ownDisk)));
      }
      List<String> ready = nodes.stream().filter(this::hasNewUrl).map(NodeStatus::getNode).toList();
      List<String> toRestart =
          configs.stream().map(NodeConfig::name).filter(name -> !ready.contains(name)).toList();
      var moved = new Moved(url, move.copied(), move.damaged(), toRestart);
      print(moved, () -> text(moved, folder));
      reportAct("archive_move", Map.of("to", url.toString(), "lost", String.valueOf(isLost)));
      return moved.damaged.isEmpty() ? Exit.OK : Exit.INCOMPLETE;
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
      return nodeStatuses();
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

  private Consumer<String> remarks() {
    RateLimiter lines = RateLimiter.create(0.1);
    lines.acquire();
    return text -> {
      if (lines.tryAcquire()) {
        remark(text);
      }
    };
  }

  private static String text(Moved moved, ClusterFolder folder) {
    var text =
        new StringBuilder(
            "The archive is now %s. %,d objects were copied.".formatted(moved.url, moved.copied));
    moved.damaged.forEach(name -> text.append("%nDamaged, and left out: %s".formatted(name)));
    if (!moved.damaged.isEmpty()) {
      text.append(
          "%nKeep the old place. If those can be read again, there or in a copy, fetch them with --from."
              .formatted());
    }
    if (!moved.toRestart.isEmpty()) {
      text.append(
          ("%nCopy node.toml and archive.key from %s to each of %s, and restart them in turn."
                  + " Until then they archive nothing.")
              .formatted(folder.root().resolve("NODE"), String.join(", ", moved.toRestart)));
    }
    return text
        + "%nRun 'tidemark archive sync' and 'tidemark archive check' before you delete an old archive."
            .formatted();
  }
}
