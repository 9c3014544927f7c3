package io.tidemark.cli.user;

import io.tidemark.admin.ClusterFolder;
import io.tidemark.client.Admin;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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
  public static final String RISK =
      "You vouch that one of the named nodes holds every Committed write. If none does, Committed"
          + " writes may be lost. Shut the missing members out first, and name all of the others.";

  @Parameters(arity = "1..*", paramLabel = "NODE")
  List<String> nodes = new ArrayList<>();

  @Option(names = "--accept-risk", description = "Without this, nothing is done.")
  boolean acceptRisk;

  @Mixin RecoveryOrders orders = new RecoveryOrders();

  private record Vouched(String node, String message) {}

  @Override
  protected Exit run() throws IOException {
    if (!acceptRisk) {
      throw new IllegalArgumentException(RISK + " Add --accept-risk to go on.");
    }
    orders.requireValid();
    Admin admin = client().admin();
    // Every node must answer before any is vouched for, so that a mistyped name changes nothing.
    List<String> asked = withAddresses();
    asked.forEach(admin::status);
    Set<String> revoked = revokedFromTheFolder();
    boolean hasBegun;
    try {
      hasBegun =
          orders.giveTo(
              asked,
              (node, lost, keep) -> {
                String message = admin.recover(node, nodes, revoked, lost, keep);
                print(new Vouched(node, message), () -> node + ": " + message);
                return message;
              });
    } catch (RecoveryOrders.HalfDone e) {
      String message = e.getMessage() + ". Repeat the command";
      if (!printedAsJson(message, false)) {
        remark("tidemark: " + message);
      }
      return Exit.INCOMPLETE;
    }
    // On a cluster that serves, doing nothing is a success, so that the command can be repeated.
    if (!hasBegun && asked.stream().noneMatch(node -> admin.status(node).getHasLease())) {
      throw new IllegalStateException(
          "nothing was done, and none of these nodes serves; 'tidemark status' says why");
    }
    return Exit.OK;
  }

  /** A node that was removed may have the best disk. The others check that it answers them. */
  private List<String> withAddresses() throws IOException {
    if (connection.direct != null) {
      return nodes;
    }
    List<String> listed = connection.folder.cluster().names();
    if (nodes.stream().noneMatch(listed::contains)) {
      throw new IllegalArgumentException("name at least one of " + String.join(", ", listed));
    }
    nodes.stream()
        .filter(node -> !listed.contains(node))
        .forEach(
            node -> remark("tidemark: cluster.json lacks " + node + ", so only its peers ask it"));
    return nodes.stream().filter(listed::contains).toList();
  }

  private Set<String> revokedFromTheFolder() throws IOException {
    if (connection.direct != null) {
      remark("tidemark: without --dir, lost revocations are not made again; check sys.revoked");
      return Set.of();
    }
    return ClusterFolder.revokedIn(connection.folder.path());
  }
}
