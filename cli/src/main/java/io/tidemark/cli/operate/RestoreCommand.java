package io.tidemark.cli.operate;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.admin.ClusterFolder;
import io.tidemark.api.Bytes;
import io.tidemark.cli.user.SignatureOptions;
import io.tidemark.cli.user.Text;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.replica.founding.FoundingOrder;
import io.tidemark.server.archive.Restorer;
import io.tidemark.server.audit.ActsFile;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.Logbooks;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.provenance.BackupJudge;
import io.tidemark.server.provenance.Signers;
import io.tidemark.server.transfer.Restoration;
import io.tidemark.server.transfer.Restoration.Hindsight;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.history.Restore;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Loads a backup, or a state out of the archive, into a node that has never run. */
@Command(
    name = "restore",
    customSynopsis = {
      "tidemark restore --take-over|--rehearsal FILE CONFIG",
      "   or: tidemark restore --take-over|--rehearsal --archive URL [--to TXID|TIME] CONFIG"
    },
    description =
        "Load a backup, or the archive, into one node of a new cluster, made by init and not yet"
            + " started. The other nodes copy from it.")
public final class RestoreCommand implements Callable<Integer> {
  @Spec @Nullable CommandSpec spec;

  @Parameters(
      arity = "1..2",
      paramLabel = "[FILE] CONFIG",
      hideParamSyntax = true,
      description = "The backup, and the node's TOML file.")
  List<Path> files = new ArrayList<>();

  @Option(names = "--archive", paramLabel = "URL", description = "The archive to restore from.")
  @Nullable URI archive;

  @Option(
      names = "--to",
      paramLabel = "TXID|TIME",
      description =
          "The last transaction to keep, or a time such as 2027-03-01T17:00:00Z. Default: the"
              + " archive's last.")
  @Nullable String to;

  @Option(
      names = "--incarnation",
      paramLabel = "NUMBER",
      description = "Whose end or time is meant, if the restore says that it cannot tell.")
  @Nullable Long incarnation;

  @Mixin RestoreFate fate = new RestoreFate();
  @Mixin BackupKeys keys = new BackupKeys();
  @Mixin SignatureOptions signatures = new SignatureOptions();

  @Option(
      names = "--without-retired",
      description =
          "Restore another cluster's backup, though its retired rows are then out of reach.")
  boolean withoutRetired;

  @Option(
      names = "--retire-damaged",
      description =
          "If the archive has lost old log that the record needs, retire the record through there.")
  boolean retiresDamaged;

  @Option(
      names = "--here",
      description =
          "The node runs on this machine, though its host is no address of it, as behind NAT or in"
              + " a container.")
  boolean here;

  @Override
  public Integer call() throws IOException {
    CommandLine command = requireNonNull(spec).commandLine();
    if (files.size() != (archive == null ? 2 : 1)
        || ((to != null || incarnation != null) && archive == null)) {
      throw new CommandLine.ParameterException(
          command, "give either FILE CONFIG, or --archive URL [--to TXID|TIME] CONFIG");
    }
    Restorer.Order wish = fate.order(archive);
    NodeConfig config = ConfigFile.read(files.getLast());
    requireItsMachine(config);
    if (ClusterFolder.wasFounded(files.getLast())) {
      throw new IOException(
          "this cluster has been founded, and a restore needs a cluster that has never run. Make"
              + " one with 'tidemark init'; or, if this node has only lost its disk, start it empty");
    }
    Path logbook = Logbooks.here().fileOf(config);
    if (Files.exists(logbook)) {
      throw new IOException(
          logbook + " shows that this node has run. Make a new cluster with 'tidemark init'");
    }
    Map<Bytes, Bytes> revoked = new TreeMap<>();
    for (String key : ClusterFolder.revokedBeside(files.getLast())) {
      revoked.put(Bytes.utf8(key), Hindsight.BY_RESTORE);
    }
    var noted = new Hindsight(revoked, 0);
    LoopbackOrder order = LoopbackOrder.around(files.getLast());
    order.withdraw();
    try {
      var restorer = Restorer.of(wish, files.getLast(), config, command.getErr()::println);
      Hindsight archived = restorer.survey(signers(config));
      Hindsight since = noted.plus(archived);
      Restoration done =
          archive == null
              ? fromBackup(
                  config, since, signers(config).knowingRevoked(archived.distrusted()), restorer)
              : restorer.fromArchive(
                  new Restorer.Target(to, incarnation, retiresDamaged),
                  config,
                  signers(config),
                  since,
                  progress());
      String source = archive == null ? files.getFirst().toString() : archive.toString();
      new ActsFile(new FileDisk(config.data()))
          .leave(
              config.name(),
              "restore",
              Map.of(
                  "from",
                  source,
                  "unsigned",
                  String.valueOf(signatures.takesUnsigned()),
                  "take_over",
                  String.valueOf(wish.takesOver()),
                  "old_nodes_stopped",
                  String.valueOf(wish.areOldNodesStopped()),
                  "give_up",
                  Objects.toString(wish.giveUp(), ""),
                  "given_up",
                  String.valueOf(wish.takesGivenUp())),
              "restored through " + done.restored());
      String next =
          order.write(new FoundingOrder.Restore(config.name(), done.position(), done.parent()));
      command
          .getOut()
          .printf(
              "Restored through %s, into %s. Cluster %s goes on from %s.%n"
                  + "Start %s on that folder, and the other nodes empty.%n%s%n",
              done.restored(),
              config.data(),
              config.cluster(),
              done.position(),
              config.name(),
              next)
          .flush();
      if (done.retired().seqno() > 0) {
        command
            .getOut()
            .printf(
                "The record through %s is retired. It can be read only beside the archive that has it.%n",
                done.retired())
            .flush();
      }
      restorer.outcome().lines().forEach(command.getOut()::println);
      command.getOut().flush();
      return 0;
    } catch (EngineException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /**
   * After a plain {@code init}, {@code found} may know nothing of a restore elsewhere, and would
   * found an empty cluster. After {@code init --from} it refuses to.
   */
  private void requireItsMachine(NodeConfig config) throws IOException {
    boolean doubtful = config.incarnation() == 0 || ClusterFolder.holds(files.getLast());
    if (doubtful && !here && !Hosts.isHere(config.self())) {
      throw new IllegalArgumentException(
          ("%s runs on %s, and the data would land on this machine. Copy its folder there, and restore"
                  + " there. If this is that machine, as behind NAT or in a container, give --here")
              .formatted(config.name(), config.self().url().getHost()));
    }
  }

  private Restoration fromBackup(
      NodeConfig config, Hindsight since, Signers signers, Restorer restorer) throws IOException {
    keys.lookBeside(config.tls().ca());
    // A successor takes any cluster's backup of 0.1.0, which is what a forger would claim to have.
    boolean mustBeOwn =
        config.incarnation() > 0 && signers.hasAlwaysSigned() && !signatures.takesUnsigned();
    var judge = new BackupJudge(signers, mustBeOwn || signatures.namesAuthority());
    Consumer<String> progress = progress();
    long size = Files.size(files.getFirst());
    try (InputStream in =
        new FilterInputStream(keys.read(files.getFirst())) {
          private long done;

          @Override
          public int read(byte[] into, int offset, int length) throws IOException {
            int count = super.read(into, offset, length);
            done += Math.max(0, count);
            progress.accept("Loaded %,d of %,d bytes".formatted(done, size));
            return count;
          }
        }) {
      Restoration done =
          Restoration.run(new Restore(in, judge), config, since, withoutRetired, restorer);
      requireNonNull(spec).commandLine().getErr().println(Text.printable(judge.describe()));
      return done;
    } catch (FormatException e) {
      throw new IOException(files.getFirst() + ": " + e.getMessage(), e);
    }
  }

  private Signers signers(NodeConfig config) throws IOException {
    return signatures.signers(Optional.of(config.tls().ca()));
  }

  private Consumer<String> progress() {
    RateLimiter lines = RateLimiter.create(0.1);
    lines.acquire();
    return text -> {
      if (lines.tryAcquire()) {
        requireNonNull(spec).commandLine().getErr().println(text);
      }
    };
  }
}
