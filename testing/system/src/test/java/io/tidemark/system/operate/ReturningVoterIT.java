package io.tidemark.system.operate;

import io.tidemark.admin.Inventory;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A voter returns, and the only node that runs has joined while it was away. */
class ReturningVoterIT {
  private final Map<String, Shell.Job> nodes = new HashMap<>();
  @TempDir Path folder;

  @AfterEach
  void stopNodes() throws IOException {
    nodes.values().forEach(Shell.Job::close);
    String cluster = Inventory.read(folder.resolve("c")).cluster();
    for (String name : nodes.keySet()) {
      LocalCluster.delete(NodeConfig.defaultWitness(cluster, name));
    }
  }

  @Test
  void itMakesAMajorityWithAMemberThatItNeverKnew() throws IOException {
    var shell = new Shell(folder);
    int port = Ports.find(12);
    shell.ok(
        "tidemark init --dir c --no-archive --memory 128MiB a=127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d"
            .formatted(port, port + 3, port + 6));
    for (String name : List.of("a-1", "a-2", "a-3")) {
      start(name, shell);
    }
    shell.eventually("tidemark put --dir c notes k first", "Committed");
    shell.eventually("tidemark compare --dir c", "3 of 3");
    kill("a-3");
    shell.ok("cp c/a-3/node.toml installed.toml");

    shell.eventually(
        "tidemark member add --dir c b-1 b=127.0.0.1:" + (port + 9), "b-1 is a member");
    start("b-1", shell);
    shell.eventually("tidemark member promote --dir c b-1", "b-1 votes");
    shell.ok("tidemark member remove --dir c a-1");
    shell.eventually("tidemark get --dir c --node b-1 --view linearizable notes k", "first");
    kill("a-1");
    kill("a-2");

    shell.ok("cp installed.toml c/a-3/node.toml");
    start("a-3", shell);

    shell.eventually("tidemark put --dir c notes k second", "Committed");
  }

  private void start(String name, Shell shell) throws IOException {
    nodes.put(name, shell.start(Shell.PATIENTLY + "tidemark start c/" + name + "/node.toml"));
  }

  private void kill(String name) {
    Objects.requireNonNull(nodes.get(name)).close();
  }
}
