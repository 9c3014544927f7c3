package io.tidemark.cli.operate;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.Exit;
import io.tidemark.client.View;
import io.tidemark.server.archive.OwnDisk;
import io.tidemark.wire.v1.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The verbs of the archive. */
@Command(
    name = "archive",
    description = "Work with the archive of the log.",
    subcommands = {
      ArchiveCommand.Sync.class,
      ArchiveCheck.class,
      ArchiveMoveCommand.class,
      ArchiveCommand.Waive.class
    })
public final class ArchiveCommand {
  private record Done(String message) {}

  /** Any node may end up leading, so each one that answers is told. */
  @Command(
      name = "waive",
      description =
          "Let a cluster that waits for its archive after a restart go on without it. If the archive"
              + " holds commits that the disks have lost, the cluster stops once it is back.")
  static final class Waive extends ClientCommand {
    @Override
    protected Exit run() throws IOException {
      List<String> nodes =
          nodeStatuses().stream()
              .filter(NodeStatus::hasArchive)
              .map(NodeStatus::getNode)
              .sorted()
              .toList();
      if (nodes.isEmpty()) {
        throw TidemarkException.badRequest("no node that answers has an archive");
      }
      for (String node : nodes) {
        var done = new Done(client().admin().waiveArchive(node));
        print(done, done::message);
      }
      return Exit.OK;
    }
  }

  /** Asks again for as long as the archive may only be behind. */
  @Command(
      name = "sync",
      description =
          "Return once all that is Committed by now is in the archive, and has been read back.")
  static final class Sync extends ClientCommand {
    @Option(
        names = "--wait",
        paramLabel = "SECONDS",
        description =
            "How long it may take. It reads the newest copy of the state and the log since. Default: ${DEFAULT-VALUE}.")
    long waitSeconds = 60;

    private record Synced(TxId through) {}

    @Override
    protected Exit run() throws IOException {
      TxId committed = client().version(View.LINEARIZABLE);
      TxId through = sync(committed);
      requireFoldersArchiveKey();
      noteArchivesReach(nodeStatuses());
      if (nodeStatuses().stream().anyMatch(node -> node.getArchive().getOnOwnDisk())) {
        remark("tidemark: warning: " + OwnDisk.FINDING + ".");
      }
      print(new Synced(through), () -> "The archive holds everything through " + through + ".");
      return Exit.OK;
    }

    private TxId sync(TxId committed) throws IOException {
      try {
        return client().admin().syncArchive(committed, Duration.ofSeconds(waitSeconds));
      } catch (TidemarkException e) {
        if (e.code() == ErrorCode.UNAVAILABLE) {
          remark("A sync reads all that a restore needs, so a large state takes a longer --wait.");
        }
        throw e;
      }
    }
  }
}
