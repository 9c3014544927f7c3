package io.tidemark.system.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.admin.Await;
import io.tidemark.api.Json;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.system.operate.Shell;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The drills in short form, through the installed command. Besides a clean verdict, each asserts
 * that the record holds what the drill is about, so that it cannot pass by seeing nothing.
 */
class DrillsIT {
  private static final String LIGHT = " --rate 1000 --accounts 1000 --seed 1 --json";

  @TempDir Path folder;

  @Test
  void failover() throws IOException {
    JsonNode report = drill("failover --nodes 3 --seconds 6");
    assertThat(report.at("/record/terms").asInt()).isGreaterThanOrEqualTo(4);
    assertThat(report.at("/record/told_invalid").asInt()).isPositive();
  }

  @Test
  void rollback() throws IOException {
    JsonNode report = drill("rollback --nodes 5 --seconds 4 --depth 1500");
    assertThat(report.at("/rolled_back_versions").asInt()).isGreaterThanOrEqualTo(1500);
    assertThat(report.at("/rounds_replayed").isInt()).isTrue();
  }

  @Test
  void regionLoss() throws IOException {
    JsonNode report = drill("region-loss --nodes 5 --seconds 8");
    assertThat(report.at("/committed_per_s_without_region").asInt()).isPositive();
  }

  @Test
  void noMajority() throws IOException {
    assertThat(drill("no-majority --nodes 3 --seconds 8").at("/record/no_majority").asInt())
        .isEqualTo(2);
  }

  @Test
  void oldDisk() throws IOException {
    assertThat(drill("old-disk --nodes 5 --seconds 10").at("/record/old_disk").asInt())
        .isEqualTo(4);
  }

  @Test
  void chaos() throws IOException {
    assertThat(drill("chaos --nodes 5 --seconds 25").at("/faults").size()).isPositive();
  }

  @Test
  void grey() throws IOException {
    assertThat(drill("grey --nodes 3 --seconds 15").at("/half_broken_mesh/wait_max_ms").asDouble())
        .isPositive();
  }

  @Test
  void operations() throws IOException {
    assertThat(drill("operations --nodes 3 --seconds 10").at("/load/unsettled").asInt(-1)).isZero();
  }

  @Test
  void observeReportsAnOutageThatSomeoneElseCaused() throws IOException {
    try (LocalCluster cluster = LocalCluster.options().voters(3).small().start();
        var observer =
            new Shell(folder)
                .start(
                    "tidemark drill observe --seconds 6 --cluster "
                        + cluster.folder().clusterFile()
                        + LIGHT)) {
      observer.awaitOutput("ready");
      Await.sleep(Duration.ofSeconds(1));
      String leader = cluster.nodes().awaitLeader();
      cluster.process(leader).kill();
      cluster.start(List.of(leader));
      assertThat(verdict(observer.finish()).at("/gaps").size()).isPositive();
    }
  }

  private JsonNode drill(String arguments) throws IOException {
    String evidence =
        Path.of("target", "evidence", arguments.substring(0, arguments.indexOf(' ')))
            .toAbsolutePath()
            .toString();
    return verdict(
        new Shell(folder).run("tidemark drill " + arguments + " --evidence " + evidence + LIGHT));
  }

  private static JsonNode verdict(Shell.Result result) throws IOException {
    JsonNode report = Json.MAPPER.readTree(result.succeeded().lines().toList().getLast());
    assertThat(report.at("/violations").asInt(-1)).isZero();
    assertThat(report.at("/record/issued").asInt()).isPositive();
    assertThat(report.at("/replicas_compared").asInt()).isEqualTo(report.at("/voters").asInt());
    return report;
  }
}
