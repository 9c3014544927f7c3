package io.tidemark.cli.operate;

import io.tidemark.admin.Inventory;
import io.tidemark.cli.user.FolderOption;
import io.tidemark.server.config.NodeConfig.Member;
import io.tidemark.server.placement.AddressBook;
import io.tidemark.wire.v1.ChangeMemberRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Gives a member's name to a new machine, after shutting the old one out. */
@Command(
    name = "replace",
    description = "Shut a lost machine out, and prepare an empty one to take its place.")
public final class ReplaceCommand implements Callable<Integer> {
  @Mixin FolderOption folderOption = new FolderOption();
  @Mixin AdminOption admin = new AdminOption();

  @Option(names = "--force", description = "Also if the old machine still answers.")
  boolean force;

  @Parameters(index = "0", paramLabel = "NODE", description = "The member whose machine is lost.")
  String node = "";

  @Parameters(index = "1", paramLabel = "HOST[:PORT]", description = "The new machine.")
  String host = "";

  @Override
  public Integer call() throws IOException {
    Inventory file = folderOption.cluster();
    Path folder = folderOption.path();
    Member successor = Hosts.member(node, file.node(node).region(), host);
    var files = new MemberFiles(file, folder);
    files.place(successor);
    try (var nodes = admin.connect(file)) {
      if (!force && nodes.isRunning(node)) {
        throw new IllegalStateException(
            node + " is running, so nothing was done; check the name, and stop it or add --force");
      }
      files.requireCurrent(nodes, node);
      files.noteCertificateInUse(node, nodes);
      int generation = nodes.changeMember(ChangeMemberRequest.Kind.REPLACE, node).getGeneration();
      Unfinished.after(
          "the old " + node + " is shut out and no longer counts",
          () -> {
            files.place(successor.withGeneration(generation));
            files.revoke(node, nodes);
            files.certify(successor, generation);
            files.write();
            nodes.announce(AddressBook.Listing.of(successor.withGeneration(generation)));
          });
    }
    System.out.printf(
        """
        The old %s is shut out. It no longer counts, and its certificates from this folder are
        revoked. Now copy %s/ to %s, and run 'tidemark start node.toml' there.
        """,
        node, folder.resolve(node), successor.url().getHost());
    return 0;
  }
}
