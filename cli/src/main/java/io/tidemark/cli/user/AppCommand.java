package io.tidemark.cli.user;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.client.Write;
import io.tidemark.store.app.Activation;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ApplicationStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Groups the verbs for applications' versions. */
@Command(
    name = "app",
    description = "List the versions of applications, and choose the active one.",
    subcommands = {AppCommand.ListCommand.class, AppCommand.ActivateCommand.class})
public final class AppCommand {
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
      name = "activate",
      description = "Make a version the active one. Waits while its indexes are checked and built.")
  static final class ActivateCommand extends ClientCommand {
    private static final Duration POLL = Duration.ofMillis(100);

    @Parameters(paramLabel = "HASH", description = "As 'app list' shows it, or its first digits.")
    String hash = "";

    @Override
    protected Exit run() throws IOException, InterruptedException {
      String version = resolve();
      TxId asked =
          client().write(Write.call(Activation.PROCEDURE, new Activation.Wanted(version))).id();
      List<String> names = holders(version);
      while (!isActive(version, names, asked)) {
        Thread.sleep(POLL);
      }
      print(
          Map.of("active", version),
          () -> "Version %s of %s is active".formatted(version, String.join(" and ", names)));
      return Exit.OK;
    }

    private List<VersionStatus> held() throws IOException {
      return VersionStatus.all(StatusCommand.askAll(client(), connection)).stream()
          .filter(each -> !each.heldBy().isEmpty())
          .toList();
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
