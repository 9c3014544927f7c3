package io.tidemark.cli.operate;

import io.tidemark.cli.operate.Register.Entry;
import io.tidemark.cli.operate.Register.State;
import io.tidemark.cli.user.FolderOption;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.ClusterFolder;
import io.tidemark.lab.cluster.Nodes;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeConfig.Member;
import io.tidemark.wire.v1.RevokeRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

  @Option(names = "--force", description = "Also if the old machine still answers.")
  boolean force;

  @Parameters(index = "0", paramLabel = "NODE", description = "The member whose machine is lost.")
  String node = "";

  @Parameters(index = "1", paramLabel = "HOST[:PORT]", description = "The new machine.")
  String host = "";

  @Override
  public Integer call() throws IOException {
    ClusterFile file = folderOption.cluster();
    Path folder = folderOption.path();
    var cluster = ClusterFolder.open(folder);
    Member successor = Hosts.member(node, file.node(node).region(), host);
    var configs = new ArrayList<NodeConfig>();
    for (String name : file.names()) {
      configs.add(moved(ConfigFile.read(cluster.configFile(name)), successor));
    }
    var register = new Register(file, cluster);
    try (var nodes = new Nodes(() -> file)) {
      if (!force && nodes.presented(node).isPresent()) {
        throw new IllegalStateException(
            node + " is running, so nothing was done; check the name, and stop it or add --force");
      }
      // After a rotation the machine may hold an earlier certificate as well.
      for (Entry entry : register.entries()) {
        if (entry.name().equals(node) && entry.state() != State.REVOKED) {
          nodes.revoke(RevokeRequest.newBuilder().setSerial(entry.identity().serial()).build());
          register.note(entry.file(), State.REVOKED);
        }
      }
    }
    cluster.certify(node, successor.url().getHost());
    cluster.writeAll(configs, file.roundTripsMs());
    System.out.printf(
        """
        The old %s is shut out: its certificates are revoked. Now:
          1. copy each other node's node.toml from %s to its machine; it needs no restart
          2. copy %s/ to %s, and run 'tidemark start node.toml' there
        """,
        node, folder, folder.resolve(node), successor.url().getHost());
    return 0;
  }

  private static NodeConfig moved(NodeConfig config, Member successor) {
    List<Member> members =
        config.members().stream()
            .map(m -> m.name().equals(successor.name()) ? successor : m)
            .toList();
    Hosts.requireReachable(members);
    boolean openMetrics = config.listen().operations().host().equals("0.0.0.0");
    boolean own = config.name().equals(successor.name());
    return config.withAddresses(
        own ? Hosts.listen(successor, openMetrics) : config.listen(), members);
  }
}
