package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.admin.Await;
import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullDiskIT {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeStartedOnAFullDiskWaitsForSpaceAndThenJoins(boolean empty) throws IOException {
    assumeTrue(FaultyDisk.isAvailable(), "filling a disk takes a C compiler");
    try (LocalCluster cluster =
        LocalCluster.options().voters(3).small().faultyDisks(true).start()) {
      NodeProcess node = cluster.process("west-1");
      node.kill();
      if (empty) {
        LocalCluster.delete(Path.of(cluster.file().node("west-1").data()));
      }
      node.disk().orElseThrow().fill();
      node.launch();
      Await.until(
          "a complaint",
          Duration.ofMinutes(2),
          () -> !node.isAlive() || node.logTail().contains("The disk is full"));
      node.disk().orElseThrow().mend();
      assertThat(node.crash()).as(node.logTail()).isEmpty();
      cluster.nodes().awaitHealthy(cluster.file().names());

      node.disk().orElseThrow().fill();
      new Shell(folder)
          .eventually("tidemark status --dir " + cluster.folder().root(), "its disk is full");
    }
  }
}
