package io.tidemark.cli.operate;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.FolderKeyrings;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.Exit;
import io.tidemark.server.archive.ArchiveKey;
import io.tidemark.server.archive.Mover;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.wire.v1.NodeStatus;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a {@link Mover} from the cluster's folder, and writes the new URL into that. */
@Command(
    name = "move",
    description =
        "Give the cluster an archive in a new place: copy the present one there, add a first one, or"
            + " replace a lost one. This machine must reach both places. If it fails, run it again.")
final class ArchiveMoveCommand extends ClientCommand {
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

  private record Moved(URI url, long copied, List<String> damaged, List<String> toRestart) {}

  @Override
  protected Exit run() throws IOException {
    if (isLost && from != null) {
      throw new IllegalArgumentException("give either --from or --lost");
    }
    ClusterFolder folder = clusterFolder();
    List<NodeConfig> configs = folder.configs();
    Path key = folder.root().resolve("certs").resolve(ArchiveKey.FILE_NAME);
    var fresh = new ArchiveConfig(url, Path.of(ArchiveKey.FILE_NAME));
    Mover.Result done =
        new Mover(url, from, isLost, survey(folder, key)).run(configs, key, remarks());
    for (String place : done.unmarked()) {
      remark("An old place could not be marked as moved, so never restore to its end: " + place);
    }
    for (NodeConfig node : configs) {
      ArchiveConfig before = node.archive() != null ? node.archive() : fresh;
      folder.write(node.withHistory(node.incarnation(), before.at(url, ownDisk)));
    }
    List<String> toRestart =
        configs.stream()
            .map(NodeConfig::name)
            .filter(name -> !done.ready().contains(name))
            .toList();
    var moved = new Moved(url, done.copied(), done.damaged(), toRestart);
    print(moved, () -> text(moved, folder));
    reportAct("archive_move", Map.of("to", url.toString(), "lost", String.valueOf(isLost)));
    return moved.damaged.isEmpty() ? Exit.OK : Exit.INCOMPLETE;
  }

  private Mover.Survey survey(ClusterFolder folder, Path key) {
    return new Mover.Survey() {
      @Override
      public Collection<NodeStatus> nodes() throws IOException {
        return nodeStatuses();
      }

      @Override
      public void prepareKey(Collection<NodeStatus> nodes) throws IOException {
        if (Files.notExists(key) && nodes.stream().noneMatch(NodeStatus::hasArchive)) {
          new FolderKeyrings(folder).beginArchive();
        }
        requireFoldersArchiveKey(nodes);
      }
    };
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
