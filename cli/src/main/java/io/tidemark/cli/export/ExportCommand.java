package io.tidemark.cli.export;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.cli.export.Manifest.Scope;
import io.tidemark.cli.ledger.CycleExport;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.Exit;
import io.tidemark.cli.user.SignatureOptions;
import io.tidemark.cli.user.Text;
import io.tidemark.client.Snapshot;
import io.tidemark.client.View;
import io.tidemark.server.provenance.Provenance;
import io.tidemark.server.provenance.Signers;
import io.tidemark.store.Declaration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Takes an export, carries one on, or checks one. */
@Command(
    name = "export",
    description =
        "Write every table at one version to a folder, as JSON lines with their hashes. Repeat it to carry on after a stop. With --cycle, write one closed cycle as CSV.")
public final class ExportCommand extends ClientCommand {
  /** What a run may leave if it is stopped before its first note of progress. */
  private static final Set<String> LEFTOVERS = Set.of(Export.LOCK, Export.PROGRESS + ".new");

  private static final String DAMAGED = "The export is damaged:";

  @Parameters(paramLabel = "FOLDER")
  Path folder = Path.of("");

  @Option(names = "--at", paramLabel = "TXID", description = "The version. Default: now.")
  @Nullable TxId at;

  @Option(
      names = "--record-after",
      paramLabel = "TXID",
      description = "Of record tables, only the rows after this ID.")
  @Nullable TxId recordAfter;

  @Option(
      names = "--record-through",
      paramLabel = "TXID",
      description = "Of record tables, only the rows up to and with this ID.")
  @Nullable TxId recordThrough;

  @Option(
      names = "--check",
      description = "Check the folder against its hashes and its signature. Needs no cluster.")
  boolean check;

  @Option(
      names = "--cycle",
      paramLabel = "NAME",
      description = "Only this closed cycle's entries and balances, as CSV, however old it is.")
  @Nullable String cycle;

  @Option(
      names = "--bank",
      description =
          "With --cycle, only this bank. Default: all for an auditor or admin, else yours.")
  @Nullable String bank;

  @Mixin SignatureOptions signatures = new SignatureOptions();

  private record Summary(
      Scope scope,
      int tables,
      long rows,
      String sha256,
      @Nullable Provenance signed,
      List<String> faults) {}

  @Override
  protected Exit run() throws IOException, InterruptedException {
    if (cycle != null) {
      return exportCycle(cycle);
    }
    if (bank != null) {
      throw new IllegalArgumentException("--bank needs --cycle");
    }
    if (check && (at != null || recordAfter != null || recordThrough != null)) {
      throw new IllegalArgumentException("--check takes only the folder");
    }
    boolean isUnderWay = Files.exists(folder.resolve(Export.PROGRESS));
    boolean isFinished =
        Files.exists(folder.resolve(Manifest.FILE))
            || (check && !isUnderWay && Files.exists(folder.resolve(Manifest.SUMS)));
    if (check && !isFinished) {
      throw new IOException(
          isUnderWay
              ? "the export in " + folder + " is unfinished; repeat it to carry on"
              : folder + " holds no export, as it has no " + Manifest.FILE);
    }
    if (!isFinished) {
      Exit exit = conclude(export(), List.of());
      copyRevocations();
      return exit;
    }
    Manifest manifest;
    try {
      manifest = Manifest.read(folder);
    } catch (Manifest.Damaged e) {
      List<String> faults = List.of(String.valueOf(e.getMessage()));
      print(Map.of("faults", faults), () -> describe(DAMAGED, faults));
      return Exit.UNHEALTHY;
    }
    if (!check) {
      requireSame(manifest.scope(), scopeLike(manifest.scope()));
      remark(folder + " already holds a finished export, which is only checked");
    }
    return conclude(manifest, manifest.faultsIn(folder));
  }

  private Exit exportCycle(String name) throws IOException {
    if (check || at != null || recordAfter != null || recordThrough != null) {
      throw new IllegalArgumentException("--cycle takes only --bank and the folder");
    }
    Principal caller = principal();
    if (caller.role() == Role.OPERATOR) {
      throw TidemarkException.forbidden("an operator may not read the banks' entries");
    }
    String only = bank != null || caller.readsEverything() ? bank : caller.name();
    try (Snapshot snapshot = client().pin(client().version(View.LINEARIZABLE))) {
      CycleExport.Summary done = new CycleExport(snapshot, name, folder).write(only);
      print(
          done,
          () ->
              "%s holds %,d entries and %,d balances of %s, in the cycle %s that %s closed"
                  .formatted(
                      folder,
                      done.entries(),
                      done.accounts(),
                      only == null ? "all banks" : only,
                      name,
                      done.txid()));
    }
    return Exit.OK;
  }

  private Manifest export() throws IOException, InterruptedException {
    Export.Progress before = Export.progressIn(folder);
    if (before == null) {
      requireEmpty();
    }
    Scope scope = before == null ? newScope() : scopeLike(before.scope());
    if (before != null) {
      requireSame(before.scope(), scope);
      remark("Carrying on with the export at " + scope.at());
    }
    requireRange(scope);
    try (Snapshot snapshot = client().pin(scope.at())) {
      requireRights(snapshot);
      return new Export(folder, scope, this::remark).write(client(), snapshot);
    }
  }

  private Scope newScope() throws IOException {
    TxId version = at == null ? client().version(View.LINEARIZABLE) : at;
    return scopeLike(new Scope("", version, TxId.ZERO, version));
  }

  /** What the options ask for, and where they are silent what {@code usual} has. */
  private Scope scopeLike(Scope usual) throws IOException {
    return new Scope(
        client().admin().status().getClusterId(),
        Objects.requireNonNullElse(at, usual.at()),
        Objects.requireNonNullElse(recordAfter, usual.recordAfter()),
        Objects.requireNonNullElse(recordThrough, usual.recordThrough()));
  }

  private void requireSame(Scope held, Scope asked) {
    if (!held.equals(asked)) {
      throw new IllegalArgumentException(
          "%s holds an export of %s; choose another folder".formatted(folder, describe(held)));
    }
  }

  private void requireEmpty() throws IOException {
    if (Files.isRegularFile(folder)) {
      throw new IllegalArgumentException(folder + " is a file; name a new or empty folder");
    }
    try (Stream<Path> files = Files.exists(folder) ? Files.list(folder) : Stream.empty()) {
      if (files.anyMatch(file -> !LEFTOVERS.contains(file.getFileName().toString()))) {
        throw new IllegalArgumentException(
            folder + " holds other files; name a new or empty folder");
      }
    }
  }

  private void requireRange(Scope scope) throws IOException {
    if (scope.recordAfter().seqno() > scope.recordThrough().seqno()
        || scope.recordThrough().seqno() > scope.at().seqno()) {
      throw new IllegalArgumentException(
          "the IDs must be in order: --record-after, --record-through, and then the version, "
              + scope.at());
    }
    for (TxId id : List.of(scope.recordAfter(), scope.recordThrough())) {
      if (!id.equals(TxId.ZERO) && client().awaitFinal(id) != TxStatus.COMMITTED) {
        throw TidemarkException.about(
            ErrorCode.ROLLED_BACK, id, id + " is Invalid; name a Committed ID");
      }
    }
  }

  /** A member is shown fewer tables, and its export would pass for a complete one. */
  private static void requireRights(Snapshot snapshot) {
    try {
      var _ = snapshot.scan(Declaration.TABLE.name(), KeyRange.ALL);
    } catch (TidemarkException e) {
      throw e.code() == ErrorCode.FORBIDDEN
          ? TidemarkException.forbidden(
              "only an auditor or an administrator may export every table; a member can give --cycle")
          : e;
    }
  }

  private Exit conclude(Manifest manifest, List<String> faultsOfFiles) throws IOException {
    List<String> faults = new ArrayList<>(faultsOfFiles);
    Signers signers = signatures.signers(caFile());
    Provenance signed = null;
    boolean isSignerRevoked = false;
    try {
      if (namesCluster() || signatures.namesAuthority()) {
        signers.requireOwn(manifest.scope().cluster());
      }
      signed =
          !faults.isEmpty()
              ? null
              : manifest.provenanceIn(folder, signers.about(manifest.scope().cluster()));
    } catch (IOException e) {
      isSignerRevoked = e instanceof Signers.RevokedSignerException;
      faults.add(Manifest.FILE + ": " + e.getMessage());
    }
    String heading = isSignerRevoked ? "The export's signer is revoked:" : DAMAGED;
    if (faults.isEmpty() && !printsJson()) {
      remark(Provenance.describe(signed, manifest.scope().cluster()));
    }
    var summary =
        new Summary(
            manifest.scope(),
            manifest.tables().size(),
            manifest.rows(),
            manifest.sha256(),
            signed,
            faults);
    print(
        summary,
        () ->
            faults.isEmpty()
                ? "%s holds %,d rows in %d tables, of %s%nSHA-256 of the export: %s"
                    .formatted(
                        folder,
                        summary.rows,
                        summary.tables,
                        describe(summary.scope),
                        summary.sha256)
                : describe(heading, faults));
    return faults.isEmpty() ? Exit.OK : Exit.UNHEALTHY;
  }

  private static String describe(String heading, List<String> faults) {
    return Stream.concat(Stream.of(heading), faults.stream().map(Text::printable))
        .collect(Collectors.joining(System.lineSeparator()));
  }

  private static String describe(Scope scope) {
    return Text.printable(
        "cluster %s at %s, with the record after %s and through %s"
            .formatted(scope.cluster(), scope.at(), scope.recordAfter(), scope.recordThrough()));
  }
}
