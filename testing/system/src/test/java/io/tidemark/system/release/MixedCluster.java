package io.tidemark.system.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.admin.Await;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.Nodes;
import io.tidemark.client.TidemarkClient;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.system.operate.Shell;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The nodes of a folder that {@code init} wrote, each run by the launcher of any release. */
final class MixedCluster implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Shell shell;
  private final String folder;
  private final Inventory inventory;
  private final Nodes nodes;
  private final Map<String, Shell.Job> running = new TreeMap<>();
  private final List<Shell.Job> runs = new ArrayList<>();

  MixedCluster(Shell shell, String folder) throws IOException {
    this.shell = shell;
    this.folder = folder;
    inventory = Inventory.read(shell.folder().resolve(folder));
    nodes = new Nodes(() -> inventory);
  }

  Inventory inventory() {
    return inventory;
  }

  Nodes nodes() {
    return nodes;
  }

  /** Starts nodes with one release's {@code tidemark}, and waits until all that run take writes. */
  void start(String tidemark, String... names) throws IOException {
    for (String name : names) {
      Shell.Job job =
          shell.start(
              Shell.PATIENTLY + "%s start %s/%s/node.toml".formatted(tidemark, folder, name));
      runs.add(job);
      running.put(name, job);
    }
    awaitHealthy();
  }

  void stop(String name) {
    Shell.Job job = running.remove(name);
    job.process().destroy();
    job.finish();
    awaitHealthy();
  }

  void kill(String name) {
    running.remove(name).close();
    awaitHealthy();
  }

  /** Takes a node through the manual's steps for an upgrade, or for the way back. */
  void reinstall(String name, String tidemark) throws IOException {
    stop(name);
    start(tidemark, name);
  }

  @CanIgnoreReturnValue
  String run(String tidemark, String command) throws IOException {
    return shell.ok("%s %s --dir %s".formatted(tidemark, command, folder));
  }

  TidemarkClient connect(Inventory.KeyFiles identity, List<String> names) {
    var builder =
        TidemarkClient.builder()
            .identity(Path.of(inventory.ca()), Path.of(identity.cert()), Path.of(identity.key()))
            .timeout(PATIENCE);
    names.forEach(name -> builder.node(name, inventory.node(name).url().toString()));
    return builder.build();
  }

  /** What every run of every node has printed. */
  String logs() {
    return runs.stream().map(Shell.Job::output).collect(Collectors.joining("\n"));
  }

  @Override
  public void close() throws IOException {
    runs.forEach(Shell.Job::close);
    nodes.close();
    for (String name : inventory.names()) {
      LocalCluster.delete(NodeConfig.defaultWitness(inventory.cluster(), name));
    }
  }

  private void awaitHealthy() {
    Await.until(
        running.keySet() + " to take writes",
        PATIENCE,
        () -> {
          running
              .values()
              .forEach(job -> assertThat(job.process().isAlive()).as(job::output).isTrue());
          return running.isEmpty() || nodes.isHealthy(running.keySet());
        });
  }
}
