package io.tidemark.cli.user;

import com.google.common.io.MoreFiles;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.client.Write;
import io.tidemark.server.app.BuiltIn;
import io.tidemark.server.app.JarLibrary;
import io.tidemark.server.app.PackedVersion;
import io.tidemark.store.app.Activation;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ApplicationStatus;
import io.tidemark.wire.v1.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Groups the verbs for applications' versions. */
@Command(
    name = "app",
    description = "Deploy applications, list their versions, and choose the active one.",
    subcommands = {
      AppCommand.ListCommand.class,
      AppCommand.DeployCommand.class,
      AppCommand.ActivateCommand.class,
      AppCommand.RemoveCommand.class
    })
public final class AppCommand {
  private static final Duration POLL = Duration.ofMillis(100);

  @Command(name = "list", description = "Show each application's versions, and who has which.")
  static final class ListCommand extends ClientCommand {
    @Override
    protected Exit run() throws IOException {
      List<VersionStatus> versions = VersionStatus.all(StatusCommand.askAll(client(), connection));
      if (printsJson()) {
        versions.forEach(version -> print(version, () -> ""));
        return Exit.OK;
      }
      List<List<String>> rows = new ArrayList<>();
      rows.add(List.of("APPLICATION", "VERSION", "STATE", "LISTED BY", "HELD BY", "NOTE"));
      versions.forEach(version -> rows.add(version.row()));
      out().println(Text.table(rows));
      return Exit.OK;
    }
  }

  @Command(
      name = "deploy",
      description = "Put a jar on every node and activate it, with no restart.")
  static final class DeployCommand extends Activating {
    private static final Duration LOADING = Duration.ofSeconds(30);

    @Parameters(
        arity = "1..*",
        paramLabel = "JAR",
        description = "The application's jar, and any libraries that it needs.")
    List<Path> jars = new ArrayList<>();

    @Override
    protected Exit run() throws IOException, InterruptedException {
      for (PackedVersion packed : pack()) {
        for (Bytes piece : packed.pieces()) {
          var _ = client().write(Write.call(Activation.PUT_PIECE, new Activation.JarPiece(piece)));
        }
        var _ = client().write(Write.call(Activation.PUT_VERSION, packed.version()));
        awaitLoaded(packed.version().name());
        activate(packed.version().name());
      }
      return Exit.OK;
    }

    /** Loads the jars as a node would, so that a broken one is refused before anything is sent. */
    private List<PackedVersion> pack() throws IOException {
      JarLibrary.check(jars);
      Path scratch = Files.createTempDirectory("tidemark-deploy");
      try {
        var library = new JarLibrary(scratch, jars, BuiltIn.load().withoutAddedJars());
        library.requireUsableNames();
        List<PackedVersion> versions = new ArrayList<>();
        for (String version : new LinkedHashSet<>(library.holdings().listed().values())) {
          versions.add(library.pack(version, true));
        }
        if (versions.isEmpty()) {
          throw new IOException("there is no application in " + jars);
        }
        return versions;
      } finally {
        MoreFiles.deleteRecursively(scratch);
      }
    }

    /** A node that lacks the active version cannot serve its tables, so all get time to load it. */
    private void awaitLoaded(String version) throws IOException, InterruptedException {
      long deadline = System.nanoTime() + LOADING.toNanos();
      while (true) {
        Map<String, NodeStatus> answers = StatusCommand.askAll(client(), connection);
        Set<String> lacking = new TreeSet<>(answers.keySet());
        VersionStatus.all(answers).stream()
            .filter(each -> each.version().equals(version))
            .forEach(each -> each.heldBy().forEach(lacking::remove));
        if (lacking.isEmpty()) {
          return;
        }
        if (System.nanoTime() - deadline > 0) {
          if (lacking.size() == answers.size()) {
            throw new IOException("no node has loaded version " + version + "; their logs say why");
          }
          remark("tidemark: going on without " + String.join(", ", lacking));
          return;
        }
        Thread.sleep(POLL);
      }
    }
  }

  @Command(
      name = "activate",
      description = "Make a version the active one. Waits while its indexes are checked and built.")
  static final class ActivateCommand extends Activating {
    @Parameters(paramLabel = "HASH", description = "As 'app list' shows it, or its first digits.")
    String hash = "";

    @Override
    protected Exit run() throws IOException, InterruptedException {
      activate(resolve());
      return Exit.OK;
    }

    private String resolve() throws IOException {
      String start = hash.toLowerCase(Locale.ROOT);
      List<String> matches =
          held().stream()
              .map(VersionStatus::version)
              .filter(version -> !start.isEmpty() && version.startsWith(start))
              .distinct()
              .toList();
      if (matches.isEmpty()) {
        throw new TidemarkException(
            ErrorCode.NOT_FOUND, "no running node holds a version " + hash + "; see 'app list'");
      }
      if (matches.size() > 1) {
        throw TidemarkException.badRequest("several versions start with " + hash);
      }
      return matches.getFirst();
    }
  }

  @Command(name = "remove", description = "Stop running an application. Its tables stay.")
  static final class RemoveCommand extends ClientCommand {
    @Parameters(paramLabel = "APPLICATION")
    String name = "";

    @Override
    protected Exit run() throws IOException, InterruptedException {
      var removal = Write.call(Activation.REMOVE, new Activation.OfApplication(name));
      TxId asked = commit(removal);
      Optional<ApplicationStatus> after = statusAfter(asked);
      while (after.isEmpty()) {
        Thread.sleep(POLL);
        after = statusAfter(asked);
      }
      if (!after.get().getActive().isEmpty()) {
        throw TidemarkException.badRequest(name + " was not removed: a version was chosen since");
      }
      print(Map.of("removed", name), () -> name + " has no active version now");
      return Exit.OK;
    }

    private Optional<ApplicationStatus> statusAfter(TxId asked) throws IOException {
      return client().admin().status().getApplicationsList().stream()
          .filter(each -> each.getName().equals(name) && !each.getIsAnyWanted())
          .filter(each -> Wire.txId(each.getAsOf()).compareTo(asked) >= 0)
          .findAny();
    }
  }

  /** A verb that ends by making a version the active one. */
  abstract static class Activating extends ClientCommand {
    final void activate(String version) throws IOException, InterruptedException {
      TxId asked = commit(Write.call(Activation.PROCEDURE, new Activation.Wanted(version)));
      List<String> names = holders(version);
      while (!isActive(version, names, asked)) {
        Thread.sleep(POLL);
      }
      print(
          Map.of("active", version),
          () -> "Version %s of %s is active".formatted(version, String.join(" and ", names)));
    }

    final List<VersionStatus> held() throws IOException {
      return VersionStatus.all(StatusCommand.askAll(client(), connection)).stream()
          .filter(each -> !each.heldBy().isEmpty())
          .toList();
    }

    private List<String> holders(String version) throws IOException {
      return held().stream()
          .filter(each -> each.version().equals(version))
          .map(VersionStatus::application)
          .toList();
    }

    /** False while there is no verdict. It throws if that is against the version. */
    private boolean isActive(String version, List<String> names, TxId asked) throws IOException {
      List<ApplicationStatus> seen =
          client().admin().status().getApplicationsList().stream()
              .filter(each -> names.contains(each.getName()))
              .toList();
      for (ApplicationStatus each : seen) {
        if (Wire.txId(each.getAsOf()).compareTo(asked) < 0
            || each.getIsAnyWanted()
            || each.getNext().equals(version)) {
          return false;
        }
        if (!each.getActive().equals(version)) {
          String reason =
              each.getRefused().equals(version) ? each.getReason() : "another was chosen since";
          throw TidemarkException.badRequest(
              "this version of %s was not activated: %s".formatted(each.getName(), reason));
        }
      }
      return !names.isEmpty() && seen.size() == names.size();
    }
  }
}
