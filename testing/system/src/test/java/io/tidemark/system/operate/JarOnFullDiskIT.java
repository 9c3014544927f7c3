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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node copies its applications' jars before it opens anything else. */
class JarOnFullDiskIT {
  @Test
  void aNodeWithAnApplicationWaitsForSpaceToo(@TempDir Path folder) throws IOException {
    assumeTrue(FaultyDisk.isAvailable(), "filling a disk takes a C compiler");
    Path jar = folder.resolve("vault.jar");
    var _ = Vault.writeJar(jar, Vault.class);
    var options = LocalCluster.options().voters(1).small().faultyDisks(true).application(jar);
    try (LocalCluster cluster = options.start()) {
      NodeProcess node = cluster.process(cluster.file().names().getFirst());
      node.kill();
      node.disk().orElseThrow().fill();
      node.launch();
      Await.until(
          "a complaint",
          Duration.ofMinutes(2),
          () -> !node.isAlive() || node.logTail().contains("The disk is full"));
      node.disk().orElseThrow().mend();

      assertThat(node.crash()).as(node.logTail()).isEmpty();
      cluster.nodes().awaitHealthy(cluster.file().names());
    }
  }
}
