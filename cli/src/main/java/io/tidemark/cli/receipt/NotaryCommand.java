package io.tidemark.cli.receipt;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.receipt.NoteKey;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.Exit;
import io.tidemark.cli.user.Text;
import io.tidemark.client.Receipts;
import io.tidemark.server.heads.NoteSigner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a {@link Notary}. It only dials out, and sees only sizes and hashes. */
@Command(
    name = "notary",
    description =
        "Countersign the cluster's heads for as long as each continues the last. Exits with 6 at a fork or a break.")
public final class NotaryCommand extends ClientCommand {
  private static final Duration POLL = Duration.ofMillis(800);

  @Option(
      names = "--state",
      paramLabel = "FOLDER",
      description =
          "Where the notary keeps its key and what it has signed. Default: ${DEFAULT-VALUE}.")
  Path state = Path.of("notary");

  @Option(
      names = "--policy",
      paramLabel = "FILE",
      description = "The policy that a new notary pins. Default: the one that the cluster gives.")
  @Nullable Path policyFile;

  @Option(names = "--once", description = "Sign one head, and exit.")
  boolean once;

  @Option(
      names = "--accept-break",
      paramLabel = "NAME",
      description =
          "Go on after the restore or recovery that the notary stopped at under this name.")
  String acceptedBreak = "";

  private String lastSaid = "";

  private record Report(
      String event, String message, @Nullable TxId committed, @Nullable Long rows) {}

  /** What signing takes. */
  private record Desk(NotaryFolder folder, Receipts cluster, NoteSigner signer, NoteKey key) {}

  @Override
  protected Exit run() throws IOException, InterruptedException {
    Receipts cluster = client().receipts();
    try (var folder = new NotaryFolder(state)) {
      if (folder.memory().isEmpty()) {
        folder.remember(
            NotaryMemory.pinning(
                policyFile == null ? cluster.policy() : ReceiptFiles.policy(policyFile)));
      }
      NoteSigner signer = folder.key();
      NoteKey key = NoteKey.notary(identityName(), signer.publicKey());
      folder.publish(key);
      say("key", "This notary's key is " + key, null);
      return watch(new Desk(folder, cluster, signer, key));
    }
  }

  private Exit watch(Desk desk) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout().toNanos();
    while (true) {
      try {
        Exit exit = turn(desk);
        if (exit != Exit.OK || once) {
          return exit;
        }
      } catch (TidemarkException e) {
        boolean mayPass = e.code().retryable() || e.code() == ErrorCode.NOT_FOUND;
        if (!mayPass || (once && System.nanoTime() - deadlineNanos > 0)) {
          throw e;
        }
        say("waiting", "Waiting: " + e.getMessage(), null);
      }
      Thread.sleep(POLL);
    }
  }

  private Exit turn(Desk desk) throws IOException {
    NotaryMemory memory = desk.folder.memory().orElseThrow();
    Notary.Finding finding =
        new Notary(desk.cluster::growthFrom, desk.cluster::follow).examine(memory);
    Path forkFile = desk.folder.forkFile(finding.head().head().epoch());
    if (Files.exists(forkFile)) {
      return reportFork(forkFile);
    }
    return switch (finding) {
      case Notary.Broken broken -> meetBreak(desk, memory, broken);
      case Notary.Forked(HeadNote head) -> {
        desk.folder.keepEvidence(forkFile, memory, head);
        yield reportFork(forkFile);
      }
      case Notary.Behind(HeadNote head) ->
          throw TidemarkException.unavailable(
              "the node's head, of %d rows, is older than what this notary has seen, at %d"
                  .formatted(head.tree().size(), memory.lastTree().size()));
      case Notary.Consistent consistent -> sign(desk, memory, consistent);
    };
  }

  private Exit reportFork(Path evidence) {
    say(
        "fork",
        "FORK: the voters have signed a head that does not continue the last. Both are in %s. This notary signs no more of this history."
            .formatted(evidence),
        null);
    return Exit.UNHEALTHY;
  }

  private Exit meetBreak(Desk desk, NotaryMemory memory, Notary.Broken broken) {
    HeadNote head = broken.head();
    desk.folder.keepEvidence(desk.folder.breakFile(broken.name()), memory, head);
    if (!broken.name().equals(acceptedBreak)) {
      say(
          "break",
          "BREAK: %s To go on, give --accept-break %s"
              .formatted(broken.explanation(), broken.name()),
          head);
      return Exit.UNHEALTHY;
    }
    say("accepted", "Accepted: " + broken.explanation(), head);
    return sign(desk, memory, broken.ifAccepted());
  }

  private Exit sign(Desk desk, NotaryMemory before, Notary.Consistent next) {
    HeadNote head = next.head();
    NotaryMemory after = next.memory();
    if (!after.trees().equals(before.trees()) || !after.pinned().equals(before.pinned())) {
      desk.folder.remember(after);
    }
    HeadNote.Signature line = desk.signer.cosign(desk.key, head.text(), Instant.now());
    desk.cluster.notarise(new HeadNote(head.head(), head.text(), List.of(line)));
    say(
        "signed",
        "Signed the head at %s, with %d rows".formatted(head.head().id(), head.tree().size()),
        head);
    return Exit.OK;
  }

  private void say(String event, String message, @Nullable HeadNote head) {
    if (!message.equals(lastSaid)) {
      lastSaid = message;
      print(
          head == null
              ? new Report(event, message, null, null)
              : new Report(event, message, head.head().id(), head.tree().size()),
          () -> Text.printable(message));
    }
  }
}
