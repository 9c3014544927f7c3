package io.tidemark.cli.user;

import static java.util.function.Predicate.not;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.client.TidemarkClient;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.StatusRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Asks every node how it is. */
@Command(
    name = "status",
    description =
        "Show whether writes are possible, what is slow, and how each node is. Exits with 6 if they are not possible.")
public final class StatusCommand extends ClientCommand {
  /** A node waits 2 s for a head that is ahead of it. */
  private static final Duration HEADS_PATIENCE = Duration.ofSeconds(3);

  @Option(
      names = "--bundle",
      paramLabel = "FILE",
      description = "Save a ZIP file for support instead. It has no key and no payment's contents.")
  @Nullable Path bundle;

  private record Saved(String file, List<String> nodes, List<String> missing) {}

  @Override
  protected Exit run() throws IOException {
    if (bundle != null) {
      return saveBundle(bundle);
    }
    var survey = new Survey(client().admin(), connection);
    Map<String, NodeStatus> answers = survey.statuses();
    ClusterStatus status = judge(survey, answers);
    TidemarkException doubt = doubtAboutHeads(status);
    if (doubt != null) {
      answers = askAll(client(), connection);
      status = judge(survey, answers);
    }
    print(status, status::text);
    if (doubt != null && doubt.code() == ErrorCode.LOST) {
      remark(doubt);
      return Exit.UNHEALTHY;
    }
    if (status.writable() && connection.direct == null) {
      Optional<String> mismatch = FolderHistory.reconcile(connection.folder, answers.values());
      if (mismatch.isPresent()) {
        remark("tidemark: " + mismatch.get());
        return Exit.UNHEALTHY;
      }
      copyRevocations();
      noteArchivesReach(answers.values());
    }
    return status.takesPayments() ? Exit.OK : Exit.UNHEALTHY;
  }

  /**
   * Why a node does not accept this command's heads, or null. Nodes give their status before they
   * have checked them, so a cluster that has gone back looks sound at first.
   */
  private @Nullable TidemarkException doubtAboutHeads(ClusterStatus status) throws IOException {
    TxId known = client().heads().committed();
    if (known.equals(TxId.ZERO)
        || status.stop() != null
        || (!status.writable() && known.compareTo(status.committed()) <= 0)) {
      return null;
    }
    return client()
        .signedHeadAsync(HEADS_PATIENCE)
        .handle((_, thrown) -> thrown instanceof TidemarkException error ? error : null)
        .join();
  }

  /** The status of each node that answers, by name. */
  static Map<String, NodeStatus> askAll(TidemarkClient client, Connection connection) {
    return new Survey(client.admin(), connection).statuses();
  }

  private ClusterStatus judge(Survey survey, Map<String, NodeStatus> answers) throws IOException {
    return ClusterStatus.of(answers, FolderKey.of(connection), survey.hottest(answers));
  }

  /** It is wanted most when the cluster is unwell, so that is no failure here. */
  private Exit saveBundle(Path file) throws IOException {
    if (!principal().readsEverything()) {
      throw TidemarkException.forbidden("only an administrator or an auditor may take a bundle");
    }
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new IllegalArgumentException(file + " exists already");
    }
    var survey = new Survey(client().admin(), connection);
    Map<String, NodeStatus> answers =
        survey.ask(StatusRequest.newBuilder().setTraffic(true).setSupport(true).build(), timeout());
    if (answers.isEmpty()) {
      throw TidemarkException.unavailable("no node gave its part of the bundle in time");
    }
    var zip = new ByteArrayOutputStream();
    Bundle.write(answers, zip);
    Files.write(file, zip.toByteArray(), StandardOpenOption.CREATE_NEW);
    List<String> missing =
        survey.nodes().stream().filter(not(answers::containsKey)).sorted().toList();
    print(
        new Saved(file.toString(), List.copyOf(answers.keySet()), missing),
        () ->
            "%s has %s%s"
                .formatted(
                    file,
                    String.join(", ", answers.keySet()),
                    missing.isEmpty()
                        ? ""
                        : ". No answer came from " + String.join(", ", missing)));
    return Exit.OK;
  }
}
