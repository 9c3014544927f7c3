package io.tidemark.system.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.system.operate.Shell;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that lack processor time, in the demo and in the grey drill. */
class StarvedNodesIT {
  @TempDir Path folder;

  @Test
  void theGreyDrillTimesWritesAndEventsUnderEachStarvedNode() throws IOException {
    JsonNode faults =
        Drills.run(
                folder,
                "grey --full --faults starved_follower,starved_leader --nodes 3 --seconds 20")
            .path("faults");

    assertThat(faults.findValuesAsText("name"))
        .containsExactly("starved_follower", "starved_leader");
    assertThat(faults)
        .allSatisfy(
            fault -> {
              assertThat(fault.path("excess_p99_ms").asDouble()).isPositive();
              assertThat(fault.path("event_delay_p99_ms").asDouble()).isPositive();
              assertThat(fault.has("recovery_s")).isTrue();
            });
  }

  @Test
  void aNodeOfTheDemoIsStarvedUntilResumeOrHealAndEndsWithAKilledDemo() throws IOException {
    var shell = new Shell(folder);
    try (Shell.Job demo =
        shell.start("tidemark demo --idle --nodes 3 --base-port " + Ports.find(9))) {
      demo.awaitOutput("is up");
      for (String end : new String[] {"resume west-1", "heal"}) {
        assertThat(shell.ok("tidemark fault starve west-1")).contains("% of a core");
        assertThat(shell.run("tidemark fault starve west-1").output()).contains("starved already");
        shell.ok("tidemark fault " + end);
      }
      shell.ok("tidemark fault starve west-1");
      ClusterFile cluster = ClusterFile.read(folder.resolve(".demo"));
      demo.process().destroyForcibly();
      for (var node : cluster.nodes()) {
        shell.eventually("curl -sS --max-time 5 " + node.operations() + "/livez", "curl: (7)");
      }
    }
  }
}
