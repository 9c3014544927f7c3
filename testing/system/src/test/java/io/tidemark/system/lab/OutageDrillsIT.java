package io.tidemark.system.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.admin.Await;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.system.operate.Shell;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The drills in which a leader, a region or a majority is lost. */
class OutageDrillsIT {
  @TempDir Path folder;

  @Test
  void failover() throws IOException {
    JsonNode report = Drills.run(folder, "failover --nodes 3 --seconds 6");
    assertThat(report.at("/record/terms").asInt()).isGreaterThanOrEqualTo(4);
    assertThat(report.at("/record/told_invalid").asInt()).isPositive();
  }

  @Test
  void rollback() throws IOException {
    JsonNode report = Drills.run(folder, "rollback --nodes 5 --seconds 4 --depth 1500");
    assertThat(report.at("/rolled_back_versions").asInt()).isGreaterThanOrEqualTo(1500);
    assertThat(report.at("/rounds_replayed").isInt()).isTrue();
  }

  @Test
  void regionLoss() throws IOException {
    JsonNode report = Drills.run(folder, "region-loss --nodes 5 --seconds 8");
    assertThat(report.at("/committed_per_s_without_region").asInt()).isPositive();
  }

  @Test
  void noMajority() throws IOException {
    assertThat(
            Drills.run(folder, "no-majority --nodes 3 --seconds 8")
                .at("/record/no_majority")
                .asInt())
        .isEqualTo(2);
  }

  @Test
  void observeReportsAnOutageThatSomeoneElseCaused() throws IOException {
    try (LocalCluster cluster = LocalCluster.options().voters(3).small().start();
        var observer =
            new Shell(folder)
                .start(
                    "tidemark drill observe --seconds 6 --cluster "
                        + cluster.folder().clusterFile()
                        + Drills.LIGHT)) {
      observer.awaitOutput("ready");
      Await.sleep(Duration.ofSeconds(1));
      String leader = cluster.nodes().awaitLeader();
      cluster.process(leader).kill();
      cluster.start(List.of(leader));
      assertThat(Drills.verdict(observer.finish()).at("/gaps").size()).isPositive();
    }
  }
}
