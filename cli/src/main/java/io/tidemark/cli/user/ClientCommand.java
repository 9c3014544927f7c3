package io.tidemark.cli.user;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.UnreportedActs;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.client.KeptHeads;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.server.archive.SeenArchive;
import io.tidemark.server.identity.Identity;
import io.tidemark.server.provenance.SignatureRecord;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.NodeStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What the verbs share: the connection, the two forms of output, and errors as exit codes. */
@Command(sortOptions = false)
public abstract class ClientCommand implements Callable<Integer> {

  @Spec @Nullable CommandSpec spec;

  @Option(names = "--json", description = "Print JSON, one value a line.")
  boolean json;

  @Mixin Connection connection = new Connection();

  private @Nullable TidemarkClient client;
  private @Nullable CommandHeads heads;
  private @Nullable TxId committed;

  private record Failure(
      ErrorCode error, String message, @Nullable TxId version, @Nullable String requestId) {}

  /** Does the verb's work. */
  protected abstract Exit run() throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    requireDecoded(requireNonNull(spec).commandLine().getParseResult().originalArgs());
    try {
      return run().code();
    } catch (TidemarkException e) {
      return explain(e).code();
    } finally {
      out().flush();
      if (heads != null) {
        heads.finish();
      }
      if (client != null) {
        client.close();
      }
    }
  }

  /**
   * Prints a mistake or an outside fault as JSON if that was asked for, and says whether it was.
   */
  public final boolean printedAsJson(String message, boolean isMistake) {
    if (json) {
      ErrorCode code = isMistake ? ErrorCode.BAD_REQUEST : ErrorCode.UNAVAILABLE;
      print(new Failure(code, message, null, null), () -> "");
    }
    return json;
  }

  /** The ID of the write that the verb has sent, if it has. */
  @Nullable String requestId() {
    return null;
  }

  /** Connects at the first call, so that mistakes in the arguments are found without a cluster. */
  protected final TidemarkClient client() throws IOException {
    if (client == null) {
      HeadFile file = connection.headFile();
      client =
          connection.open(
              TidemarkClient.builder()
                  .heads(file == null ? KeptHeads.NONE : file.saved())
                  .onBreak(news -> warn(news.toString())));
      heads = file == null ? null : new CommandHeads(file, client, this::warn);
    }
    return client;
  }

  /** Commits a write that the verb then follows up, so that no later error can hide its effect. */
  @CanIgnoreReturnValue
  protected final TxId commit(Write write) throws IOException {
    TxId id = client().write(write).id();
    committed = id;
    return id;
  }

  /** The name in the certificate with which the verb connects. */
  protected final String identityName() throws IOException {
    return principal().name();
  }

  /** The name and role in that certificate. */
  protected final Principal principal() throws IOException {
    Path certificate =
        connection.direct != null
            ? connection.direct.cert
            : Path.of(connection.keyFiles(connection.folder.cluster()).cert());
    return Identity.read(certificate).principal();
  }

  /** The private key of that certificate. */
  protected final Path keyFile() throws IOException {
    return connection.direct != null
        ? connection.direct.key
        : Path.of(connection.keyFiles(connection.folder.cluster()).key());
  }

  /** Saves the client's heads now, for a verb that runs for long. Any thread may call this. */
  protected final void saveHeads() throws IOException {
    if (heads != null) {
      heads.saveOrThrow();
    }
  }

  /** The names of the clients that have a certificate in the cluster's folder, if there is one. */
  protected final List<String> issuedIdentities() throws IOException {
    return connection.issuedIdentities();
  }

  /** The status of each node that answers. */
  protected final Collection<NodeStatus> nodeStatuses() throws IOException {
    return StatusCommand.askAll(client(), connection).values();
  }

  /** Begins to watch the cluster. Throws if no node answers. */
  protected final ClusterWatch watch() throws IOException {
    return new ClusterWatch(client(), connection, principal(), FolderKey.of(connection));
  }

  /** The administrator's folder, for a verb that concerns all nodes and changes their files. */
  protected final ClusterFolder clusterFolder() throws IOException {
    if (connection.direct != null || connection.node != null) {
      throw new IllegalArgumentException("this needs --dir, and neither --url nor --node");
    }
    var _ = connection.folder.cluster();
    return ClusterFolder.open(connection.folder.path());
  }

  /** Throws if the archive is written with a key that a restore from the folder would not have. */
  protected final void requireFoldersArchiveKey() throws IOException {
    requireFoldersArchiveKey(
        nodeStatuses().stream().filter(node -> node.getArchive().getRestorable()).toList());
    FolderKey.of(connection).requireUsable();
  }

  /** Throws if one of these nodes has another archive's key than the folder. */
  protected final void requireFoldersArchiveKey(Collection<NodeStatus> users) throws IOException {
    Optional<String> mismatch = FolderKey.of(connection).mismatch(users);
    if (mismatch.isPresent()) {
      throw new IOException(mismatch.get());
    }
  }

  /**
   * Copies the cluster's revocations to the administrator's folder, where a restore looks for them.
   * The folder has no record of those made over HTTPS, or of the names that release 0.1.0 revoked.
   * A failure is no failure of the verb.
   */
  protected final void copyRevocations() {
    if (connection.direct != null) {
      return;
    }
    try {
      if (!isFoldersAdmin()) {
        return;
      }
      Path folder = connection.folder.path();
      List<Row> rows =
          client().scan(Table.REVOKED.name(), KeyRange.ALL, View.COMMITTED).stream().toList();
      List<String> keys = rows.stream().map(row -> row.key().asUtf8()).toList();
      // A later incarnation has revoked this folder's own nodes.
      if (client().admin().status().getIncarnation() == connection.folder.cluster().incarnation()) {
        SignatureRecord.beside(Path.of(connection.folder.cluster().ca())).noteTable(rows);
        if (!ClusterFolder.notedIn(folder).containsAll(keys)) {
          ClusterFolder.noteRevoked(folder, keys);
        }
      }
    } catch (IOException | TidemarkException e) {
      if (!json) {
        remark(
            "tidemark: warning: the revocations were not copied to the cluster's folder: "
                + e.getMessage());
      }
    }
  }

  /**
   * Notes in the administrator's folder how far the archive reaches, so that a restore notices if
   * it has lost its end. A failure is no failure of the verb.
   */
  protected final void noteArchivesReach(Collection<NodeStatus> nodes) {
    if (connection.direct != null) {
      return;
    }
    try {
      Path folder = connection.folder.path();
      long incarnation = connection.folder.cluster().incarnation();
      Optional<SeenArchive> furthest =
          nodes.stream()
              .filter(node -> node.getIncarnation() == incarnation)
              .map(NodeStatus::getArchive)
              .filter(archive -> archive.getWrites() && archive.getRestorable())
              .map(
                  archive ->
                      new SeenArchive(
                          Wire.txId(archive.getThrough()), URI.create(archive.getUrl())))
              .max(Comparator.comparing(SeenArchive::reached));
      if (furthest.isPresent() && Files.isWritable(folder)) {
        furthest.get().noteIn(folder);
      }
    } catch (IOException e) {
      if (!json) {
        warn("the archive's reach was not noted in the cluster's folder: " + e.getMessage());
      }
    }
  }

  private boolean isFoldersAdmin() throws IOException {
    Path certificate = Path.of(connection.keyFiles(connection.folder.cluster()).cert());
    return Identity.read(certificate).principal().role() == Role.ADMIN;
  }

  /** The certificate of the cluster's authority, if the options lead to one. */
  protected final Optional<Path> caFile() throws IOException {
    if (connection.direct != null) {
      return Optional.of(connection.direct.ca);
    }
    return namesCluster() || Files.exists(connection.folder.path().resolve(Inventory.NAME))
        ? Optional.of(Path.of(connection.folder.cluster().ca()))
        : Optional.empty();
  }

  /** Whether the command line itself says which cluster is meant. */
  protected final boolean namesCluster() {
    return connection.direct != null
        || requireNonNull(spec).commandLine().getParseResult().hasMatchedOption("--dir");
  }

  /** Adds what was done in the cluster's folder to the audit trail, now or at a later command. */
  protected final void reportAct(String act, Map<String, String> details) {
    try {
      Inventory cluster = connection.folder.cluster();
      new UnreportedActs(connection.folder.path())
          .report(act, details, cluster, connection.keyFiles(cluster));
    } catch (IOException e) {
      warn(String.valueOf(e.getMessage()));
    }
  }

  /** Reports the acts that wait in the cluster's folder, or warns that they do. */
  final void deliverActs() throws IOException {
    var waiting = new UnreportedActs(connection.folder.path());
    if (connection.direct != null || waiting.count() == 0) {
      return;
    }
    String reason = "an administrator's 'audit-log' adds them";
    try {
      if (isFoldersAdmin()) {
        waiting.deliver(client().admin()::reportAct);
        return;
      }
    } catch (IOException | TidemarkException e) {
      reason = e.getMessage();
    }
    warn(
        "%d acts that were done in this folder are not in the trail: %s"
            .formatted(waiting.count(), reason));
  }

  protected final Duration timeout() {
    return connection.timeout();
  }

  protected final boolean printsJson() {
    return json;
  }

  /** Prints the value as JSON if that was asked for, and otherwise the text. */
  protected final void print(Object value, Supplier<String> text) {
    out().println(json ? Json.write(value).asUtf8() : text.get());
  }

  /** Prints a remark apart from the results. */
  protected final void remark(String text) {
    requireNonNull(spec).commandLine().getErr().println(Text.printable(text));
  }

  /** Prints an error apart from the results. */
  final void remark(TidemarkException error) {
    remark("tidemark: " + error.code() + ": " + error.getMessage());
    if (heads != null && CommandHeads.mayHaveCaused(error)) {
      remark("tidemark: " + heads.hint());
    }
  }

  protected final void warn(String text) {
    remark("tidemark: warning: " + text);
  }

  protected final PrintWriter out() {
    return requireNonNull(spec).commandLine().getOut();
  }

  /** A progress bar on standard error, which is drawn only on a terminal. */
  @SuppressWarnings("SystemConsoleNull") // Java 25 returns null again where there is no terminal.
  protected final ProgressBar progress(String task, long steps) {
    ProgressBarBuilder bar =
        new ProgressBarBuilder()
            .setTaskName(task)
            .setInitialMax(steps)
            .setUpdateIntervalMillis(200)
            .setStyle(ProgressBarStyle.ASCII);
    if (System.console() == null) {
      bar.setConsumer(new DelegatingProgressBarConsumer(_ -> {}, 80));
    }
    return bar.build();
  }

  /** Java replaces the bytes that its locale cannot decode, which would change a key or a value. */
  private static void requireDecoded(List<String> arguments) {
    if (arguments.stream().anyMatch(argument -> argument.contains(Text.UNDECODABLE))) {
      throw new IllegalArgumentException(
          "an argument is not text in this locale; set LC_ALL=C.UTF-8, and give other bytes as"
              + " \\xNN in a key, or on standard input for a value");
    }
  }

  private Exit explain(TidemarkException error) {
    if (json) {
      print(
          new Failure(error.code(), error.getMessage(), error.version().orElse(null), requestId()),
          () -> "");
    } else {
      remark(error);
    }
    // A bad request is the cluster's verdict on what the write asked for.
    if (committed != null && error.code() != ErrorCode.BAD_REQUEST) {
      remark(
          "tidemark: the change is Committed as %s, but the rest of the command failed"
              .formatted(committed));
      return Exit.INCOMPLETE;
    }
    return switch (error.code()) {
      case UNKNOWN -> Exit.UNKNOWN;
      case NOT_FOUND -> Exit.NOT_FOUND;
      default -> Exit.FAILED;
    };
  }
}
