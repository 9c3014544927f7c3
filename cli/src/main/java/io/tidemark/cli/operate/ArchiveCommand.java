package io.tidemark.cli.operate;

import io.tidemark.api.TxId;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.Exit;
import io.tidemark.client.View;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The verbs of the archive. */
@Command(
    name = "archive",
    description = "Work with the archive of the log.",
    subcommands = {ArchiveCommand.Sync.class, ArchiveCheck.class})
public final class ArchiveCommand {
  /** Asks again for as long as the archive may only be behind. */
  @Command(
      name = "sync",
      description = "Return once all that is Committed by now is in the archive.")
  static final class Sync extends ClientCommand {
    @Option(
        names = "--wait",
        paramLabel = "SECONDS",
        description = "How long the archive may take. Default: ${DEFAULT-VALUE}.")
    long waitSeconds = 60;

    private record Synced(TxId through) {}

    @Override
    protected Exit run() throws IOException {
      TxId committed = client().version(View.LINEARIZABLE);
      TxId through = client().admin().syncArchive(committed, Duration.ofSeconds(waitSeconds));
      requireFoldersArchiveKey();
      print(new Synced(through), () -> "The archive holds everything through " + through + ".");
      return Exit.OK;
    }
  }
}
