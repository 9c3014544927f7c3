package io.tidemark.system.lab;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.system.operate.Shell;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
  private static final String DEMO = "tidemark demo --idle --nodes 3 --dir d";

  @TempDir Path folder;

  @Test
  void anIdleDemoShowsInvalidSurvivesFaultsAndKeepsItsDataAcrossRuns() throws IOException {
    var shell = new Shell(folder);
    String start = Shell.PATIENTLY + DEMO + " --base-port " + Ports.find(9);
    try (Shell.Job demo = shell.start(start)) {
      demo.awaitOutput("is up");
      shell.eventually(curl("east-1", "/v1/kv/notes/greeting") + " -X PUT -d hello", "Committed");
      assertThat(shell.run(DEMO).output()).contains("is running in d already");

      // No other write arrives here, and the ID must become final all the same.
      assertThat(shell.ok("tidemark fault --dir d strand")).contains("Pending", "is Invalid");
      assertThat(shell.run("tidemark fault --dir d strand").output()).contains("first heal");
      for (String fault :
          List.of(
              "heal",
              "kill west-1",
              "start west-1",
              "pause east-1",
              "resume east-1",
              "partition east-1",
              "heal")) {
        shell.ok("tidemark fault --dir d " + fault);
      }
      assertThat(shell.run("tidemark fault --dir d kill nobody").output())
          .contains("no node 'nobody'");

      List<ProcessHandle> nodes = demo.process().children().toList();
      shell.ok("sh -c 'kill -INT " + demo.process().pid() + "'");
      demo.finish();
      assertThat(nodes).hasSize(3).noneMatch(ProcessHandle::isAlive);
      assertThat(folder.resolve("d/cluster.json")).doesNotExist();
    }
    try (Shell.Job demo = shell.start(start)) {
      demo.awaitOutput("is up");
      shell.eventually(curl("west-1", "/v1/kv/notes/greeting?view=linearizable"), "aGVsbG8=");
      demo.process().destroy();
      demo.finish();
    }
  }

  @Test
  void theNodesEndEvenIfTheDemoIsKilled() throws IOException {
    var shell = new Shell(folder);
    try (Shell.Job demo =
        shell.start(
            Shell.PATIENTLY
                + "tidemark demo --nodes 3 --accounts 200 --rate 100 --base-port "
                + Ports.find(9))) {
      demo.awaitOutput("Committed/s");
      shell.ok("tidemark ledger audit");
      ClusterFile cluster = ClusterFile.read(folder.resolve(".demo"));
      shell.ok("curl -sf " + cluster.node("east-1").operations() + "/livez");
      demo.process().destroyForcibly();
      for (var node : cluster.nodes()) {
        shell.eventually("curl -sS " + node.operations() + "/livez", "curl: (7)");
      }
    }
  }

  private String curl(String node, String path) throws IOException {
    ClusterFile cluster = ClusterFile.read(folder.resolve("d"));
    return "curl -sS --cacert %s --cert %s --key %s '%s%s'"
        .formatted(
            cluster.ca(),
            cluster.admin().cert(),
            cluster.admin().key(),
            cluster.node(node).url(),
            path);
  }
}
