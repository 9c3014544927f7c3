package io.tidemark.cli.operate;

import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.ClusterFolder;
import io.tidemark.lab.cluster.RoundTrips;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.Units;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Turns a list of hosts into a new cluster's folder. */
@Command(
    name = "init",
    description = "Write the configurations and certificates of a new cluster.",
    footer = {"", "Example:", "  tidemark init --dir prod east=e1,e2,e3 central=c1,c2 west=w1,w2"})
public final class InitCommand implements Callable<Integer> {
  /** Under the folder that the systemd unit makes, as it may not write beside its configuration. */
  private static final String SERVICE_DATA = "/var/lib/tidemark/{node}";

  @Option(names = "--dir", required = true, description = "The folder to create.")
  Path folder = Path.of("");

  @Parameters(
      arity = "1..*",
      paramLabel = "REGION=HOST[:PORT],...",
      description =
          "Each region's machines. A node takes its port (7400) for clients, the next for peers"
              + " and the third for health and metrics.")
  List<String> regions = List.of();

  @Option(
      names = "--data",
      paramLabel = "PATH",
      description =
          "The data folder on each machine; {node} becomes the node's name. Default: "
              + SERVICE_DATA
              + ", or beside node.toml for a node on loopback.")
  @Nullable String data;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "The storage engine's memory, such as 16GiB. Default: ${DEFAULT-VALUE}.")
  String memory = Units.formatSize(NodeConfig.Budget.DEFAULT.memoryBytes());

  @Option(
      names = "--application",
      paramLabel = "JAR",
      description = "A jar of procedures, by its path on each machine.")
  List<Path> applications = new ArrayList<>();

  @Option(
      names = "--open-metrics",
      description = "Serve health and metrics, which need no certificate, beyond loopback.")
  boolean openMetrics;

  @Option(
      names = "--round-trip",
      paramLabel = "REGION-REGION=MS",
      description =
          "A round trip, from which benchmarks compute their floor. Default: those of east, central and west.")
  Map<String, Double> roundTrips = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException {
    if (Files.exists(folder.resolve(ClusterFile.NAME))) {
      throw new IllegalArgumentException(
          folder + " holds a cluster already; 'tidemark replace' changes one of its machines");
    }
    List<NodeConfig.Member> members = Hosts.members(regions);
    var budget = NodeConfig.Budget.DEFAULT.withMemory(Units.parseSize(memory));
    String dataPattern =
        data == null && !Hosts.isLoopback(members.getFirst()) ? SERVICE_DATA : data;
    if (dataPattern != null
        && !dataPattern.contains("{node}")
        && Path.of(dataPattern).isAbsolute()
        && Hosts.shareOne(members)) {
      throw new IllegalArgumentException(
          "two nodes on one machine would share " + data + "; put {node} in --data");
    }
    var cluster = ClusterFolder.open(folder);
    var configs = new ArrayList<NodeConfig>();
    for (NodeConfig.Member member : members) {
      NodeConfig config =
          cluster.configure(
              member.name(), Hosts.listen(member, openMetrics), members, applications, budget);
      configs.add(
          dataPattern == null
              ? config
              : config.withData(Path.of(dataPattern.replace("{node}", member.name()))));
    }
    cluster.writeAll(
        configs, roundTrips.isEmpty() ? RoundTrips.REFERENCE : new RoundTrips(roundTrips));
    System.out.printf("Created cluster %s in %s.%n%n", cluster.authority().cluster(), folder);
    for (NodeConfig.Member member : members) {
      System.out.printf(
          "  copy %s/ to %s%n", folder.resolve(member.name()), member.url().getHost());
    }
    System.out.printf(
        "%nThen run 'tidemark start node.toml' on each, or the service that docs/operations.md%n"
            + "describes. The cluster takes writes once all are up.%n"
            + "Keep %s off the nodes: it can issue any identity.%n",
        folder.resolve("certs/ca.key"));
    return 0;
  }
}
