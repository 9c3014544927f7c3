package io.tidemark.cli.operate;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.FolderKeyrings;
import io.tidemark.api.TxId;
import io.tidemark.api.history.HistoryId;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.Exit;
import io.tidemark.server.archive.Archive;
import io.tidemark.server.archive.ArchiveKey;
import io.tidemark.server.archive.ArchiveMove;
import io.tidemark.server.archive.AtOnce;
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
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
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
    ArchiveConfig source = from != null ? new ArchiveConfig(from, key) : config.archive();
    Collection<NodeStatus> nodes = nodeStatuses();
    requireKnownUrls(nodes, source);
    if (Files.notExists(key) && nodes.stream().noneMatch(NodeStatus::hasArchive)) {
      new FolderKeyrings(folder).beginArchive();
    }
    requireFoldersArchiveKey(nodes);

    Archive target = Archive.open(url, key, config);
    try (var _ = target.store();
        var helpers = Executors.newCachedThreadPool()) {
      NodeStatus newest =
          Collections.max(nodes, Comparator.comparing(node -> Wire.txId(node.getDurable())));
      var move = new ArchiveMove(target, describe(newest), AtOnce.withinHeap(helpers), remarks());
      long lostThrough = isLost ? newest.getDurable().getSeqno() : 0;
      if (source == null) {
        move.begin(lostThrough);
      } else {
        Archive old = Archive.open(source.url(), key, config);
        try (var _ = old.store()) {
          if (isLost) {
            move.begin(lostThrough);
            abandon(move, old);
          } else {
            move.from(old, url, this::awaitNoOtherWriter);
          }
        }
      }
      for (NodeConfig node : configs) {
        ArchiveConfig before =
            node.archive() != null ? node.archive() : fresh.withKey(Path.of(ArchiveKey.FILE_NAME));
        var after = new ArchiveConfig(url, before.key(), before.delay(), before.retention());
        folder.write(node.withHistory(node.incarnation(), after));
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

  /**
   * The folder may be an old copy, and what the nodes have archived elsewhere would be left behind.
   */
  private void requireKnownUrls(Collection<NodeStatus> nodes, @Nullable ArchiveConfig source) {
    for (NodeStatus node : nodes) {
      String used = node.getArchive().getUrl();
      if (node.getHistory().isEmpty() && node.getDurable().getSeqno() > 0) {
        throw new IllegalArgumentException(
            node.getNode() + " runs an earlier release, or awaits its founding; finish that first");
      }
      if (!isLost
          && node.hasArchive()
          && !hasNewUrl(node)
          && (source == null || !used.equals(source.url().toString()))) {
        throw new IllegalArgumentException(
            "%s archives to %s; give that URL as --from".formatted(node.getNode(), used));
      }
    }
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

  private void abandon(ArchiveMove move, Archive old) {
    try {
      move.abandon(old, url);
    } catch (IOException e) {
      remark(
          "The old place could not be marked as moved, so never restore to its end: "
              + e.getMessage());
    }
  }

  private void awaitNoOtherWriter() throws IOException {
    for (int polls = 1; ; polls++) {
      List<String> writers =
          nodeStatuses().stream()
              .filter(node -> node.getArchive().getWrites() && !hasNewUrl(node))
              .map(NodeStatus::getNode)
              .toList();
      if (writers.isEmpty()) {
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
