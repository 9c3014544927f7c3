package io.tidemark.cli.user;

import io.tidemark.admin.Await;
import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.Inventory.KeyFiles;
import io.tidemark.admin.Nodes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Table;
import io.tidemark.client.Admin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.server.front.operation.Revocations;
import io.tidemark.server.identity.Credential;
import io.tidemark.server.identity.Identity;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Vouches for disks when the roll call cannot finish. */
@Command(
    name = "recover",
    description = {
      "Restart a cluster that waits for a member that is gone for good, or for lost disks.",
      RecoverCommand.RISK
    })
public final class RecoverCommand extends ClientCommand {
  static final String RISK =
      "You vouch that no named node's disk is old, restored or damaged. If one is, Committed"
          + " writes may be lost. Shut the missing members out first, and name all of the others.";

  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @Parameters(arity = "1..*", paramLabel = "NODE")
  List<String> nodes = new ArrayList<>();

  @Option(names = "--accept-risk", description = "Without this, nothing is done.")
  boolean acceptRisk;

  private record Vouched(String node, String message) {}

  @Override
  protected Exit run() throws IOException {
    if (!acceptRisk) {
      throw new IllegalArgumentException(RISK + " Add --accept-risk to go on.");
    }
    Admin admin = client().admin();
    // Every node must answer before any is vouched for, so that a mistyped name changes nothing.
    nodes.forEach(admin::status);
    Set<String> revoked = revokedFromTheFolder();
    for (String node : nodes) {
      String message = admin.recover(node, nodes);
      print(new Vouched(node, message), () -> node + ": " + message);
    }
    if (!revoked.isEmpty()) {
      out().flush();
      TidemarkClient client = client();
      Await.until(
          "a leader, to check the revocations; run this command again",
          PATIENCE,
          () -> revokeAgain(client, revoked));
    }
    return Exit.OK;
  }

  /** Without the certificates of the named nodes, which a lost {@code replace} may have revoked. */
  private Set<String> revokedFromTheFolder() throws IOException {
    if (connection.direct != null) {
      remark("tidemark: without --dir, lost revocations are not made again; check sys.revoked");
      return Set.of();
    }
    Set<String> revoked = ClusterFolder.revokedIn(connection.folder.path());
    if (revoked.isEmpty()) {
      return revoked;
    }
    Inventory cluster = connection.folder.cluster();
    KeyFiles own = connection.keyFiles(cluster);
    try (var direct =
        new Nodes(() -> cluster, Credential.read(Path.of(own.cert()), Path.of(own.key())))) {
      for (String node : nodes) {
        Identity shown = Await.value(node + " to answer", PATIENCE, () -> direct.presented(node));
        if (revoked.remove(shown.serial())) {
          remark("tidemark: %s uses a certificate that this folder has revoked".formatted(node));
        }
      }
    }
    return revoked;
  }

  /** Commits the rows that the cluster lacks. False if it is not ready for that yet. */
  private boolean revokeAgain(TidemarkClient client, Set<String> revoked) {
    try {
      var lost = new TreeSet<>(revoked);
      for (Row row : client.scan(Table.REVOKED.name(), KeyRange.ALL, View.LINEARIZABLE)) {
        lost.remove(row.key().asUtf8());
      }
      for (String key : lost) {
        String message =
            key.startsWith(Revocations.NAME_PREFIX)
                ? client.admin().revokeIdentity(key.substring(Revocations.NAME_PREFIX.length()))
                : client.admin().revokeCertificate(key);
        remark("The cluster lacked this folder's revocation of %s: %s".formatted(key, message));
      }
      return true;
    } catch (TidemarkException e) {
      if (!e.code().retryable() && e.code() != ErrorCode.UNKNOWN) {
        throw e;
      }
      return false;
    }
  }
}
