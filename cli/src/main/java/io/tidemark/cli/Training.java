package io.tidemark.cli;

import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.LocalFounding;
import io.tidemark.admin.RoundTrips;
import io.tidemark.server.config.Address;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.Logbooks;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.node.Node;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The training runs from which Java makes its ahead-of-time caches: one for nodes, and one for
 * commands. {@code bin/start-caches.sh} starts both. What they do is loaded quickly ever after.
 */
public final class Training {
  private static final List<String> NODES = List.of("east-1", "east-2", "east-3");

  /** Below the ports of outgoing connections, so that none takes a port before its node starts. */
  private static final int FIRST_PORT = 10_000;

  private static final int LAST_PORT = 19_999;

  private static final int PORT_ATTEMPTS = 100;

  private static final List<String> EVERYDAY_COMMANDS =
      List.of(
          "put --timeout 120 training key value",
          "get training key",
          "get --json training key",
          "scan training",
          "status",
          "call ledger.open {\"accounts\":[{\"account\":\"a/1\",\"currency\":\"EUR\",\"balance\":9},"
              + "{\"account\":\"b/1\",\"currency\":\"EUR\",\"balance\":9}]}",
          "cert issue a",
          "call --as a ledger.transfer {\"from\":\"a/1\",\"to\":\"b/1\",\"amount\":1,\"currency\":\"EUR\"}",
          "query ledger.account {\"account\":\"a/1\"}",
          "ledger audit",
          "backup FILE",
          "export FILE",
          "archive sync --wait 20",
          "drain --undo east-1",
          "transfer-leader");

  private Training() {}

  /**
   * Given only a folder, gives commands to the cluster in it. Given a program too, first starts a
   * cluster on loopback in that folder, and runs the program against it as well.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path folder = Path.of(arguments[0]);
    if (arguments.length == 1) {
      giveCommands(folder);
    } else {
      trainNodes(folder, List.of(arguments).subList(1, arguments.length));
    }
    System.exit(0);
  }

  private static void trainNodes(Path folder, List<String> program)
      throws IOException, InterruptedException {
    var cluster = ClusterFolder.openOrCreate(folder);
    List<NodeConfig> configs = configure(cluster);
    cluster.writeAll(configs, RoundTrips.REFERENCE);
    new LocalFounding(configs).order(null);
    List<Node> nodes = new ArrayList<>();
    try {
      for (String name : NODES) {
        nodes.add(Node.start(cluster.configFile(name)));
      }
      giveCommands(folder);
      new ProcessBuilder(program).inheritIO().start().waitFor();
    } finally {
      nodes.forEach(Node::close);
      for (NodeConfig config : configs) {
        Trees.delete(config.witness());
        Trees.delete(Logbooks.here().fileOf(config));
      }
    }
  }

  private static List<NodeConfig> configure(ClusterFolder cluster) throws IOException {
    Map<String, NodeConfig.Listen> listens = new LinkedHashMap<>();
    List<ServerSocket> taken = new ArrayList<>();
    for (String name : NODES) {
      listens.put(name, new NodeConfig.Listen(take(taken), take(taken), take(taken)));
    }
    for (ServerSocket socket : taken) {
      socket.close();
    }
    List<NodeConfig.Member> members = new ArrayList<>();
    listens.forEach(
        (name, own) ->
            members.add(new NodeConfig.Member(name, "east", own.peer(), own.client().httpsUrl())));
    var budget = NodeConfig.Budget.DEFAULT.withMemory(EngineOptions.LEAST_MEMORY_BYTES);
    URI place = cluster.root().toAbsolutePath().resolve("archive").toUri();
    var archive = new ArchiveConfig(place, Path.of(""), ArchiveConfig.DEFAULT_DELAY, null, true);
    List<NodeConfig> configs = new ArrayList<>();
    for (var node : listens.entrySet()) {
      configs.add(
          cluster
              .configure(node.getKey(), node.getValue(), members, List.of(), budget)
              .withHistory(0, archive.withKey(cluster.archiveKey(node.getKey()))));
    }
    return configs;
  }

  /** A free port. It stays bound for now, so that it is not picked twice. */
  private static Address take(List<ServerSocket> taken) throws IOException {
    for (int attempt = 1; ; attempt++) {
      int port = ThreadLocalRandom.current().nextInt(FIRST_PORT, LAST_PORT + 1);
      try {
        taken.add(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
        return Address.loopback(port);
      } catch (BindException inUse) {
        if (attempt == PORT_ATTEMPTS) {
          throw inUse;
        }
      }
    }
  }

  private static void giveCommands(Path folder) {
    for (String command : EVERYDAY_COMMANDS) {
      List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
      arguments.replaceAll(
          word ->
              word.equals("FILE") ? folder.resolve("out-" + UUID.randomUUID()).toString() : word);
      arguments.add("--dir=" + folder);
      var _ = Main.run(arguments.toArray(String[]::new));
    }
  }
}
