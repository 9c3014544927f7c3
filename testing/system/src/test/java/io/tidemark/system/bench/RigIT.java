package io.tidemark.system.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.cli.Main;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.lab.bench.rig.Layout;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.Cores;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small runs on clusters of their own. No test here needs a rate to hold. */
class RigIT {
  private static final String SMALL =
      " --voters 4 --banks 12 --accounts 600 --connections 70 --warm-up 0 --json"
          + " --node-heap-mb 512 --node-memory-mb 256 --node-jvm-option=-XX:TieredStopAtLevel=1"
          // On one shared core, the leader would otherwise lose its place to the measured follower.
          + " --node-jvm-option=-D%s=%d"
              .formatted(ConsensusSettings.LEASE_PROPERTY, ClusterOptions.PATIENT_LEASE.toMillis());

  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  private CompletableFuture<Integer> bench(String arguments) {
    var line = Main.commandLine().setOut(new PrintWriter(out)).setErr(new PrintWriter(err));
    return CompletableFuture.supplyAsync(
        () -> line.execute(("bench " + arguments + SMALL).split(" ", -1)),
        Thread.ofPlatform()::start);
  }

  /** The node that runs in a folder of this name, under this parent or else in memory. */
  private static ProcessHandle node(String name, Path parent) {
    return ProcessHandle.current()
        .children()
        .filter(
            child -> {
              try {
                Path folder = Files.readSymbolicLink(Path.of("/proc/" + child.pid(), "cwd"));
                return folder.startsWith(parent) && folder.endsWith(name);
              } catch (IOException _) {
                return false;
              }
            })
        .findFirst()
        .orElseThrow();
  }

  private static Cores coresOf(ProcessHandle process) throws IOException {
    String status = Files.readString(Path.of("/proc/" + process.pid(), "status"));
    return Cores.parse(status.replaceAll("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1"));
  }

  private void awaitProgress(String text, CompletableFuture<Integer> run) {
    Await.until(text, Duration.ofMinutes(4), () -> err.toString().contains(text) || run.isDone());
    assertThat(err.toString()).contains(text);
  }

  @Test
  void theRigGivesTwoNodesTheirOwnCoresAndChecksEveryReplica() throws IOException {
    Cores all = Cores.allowed();
    var run = bench("rig --cores 1 --rate 200 --seconds 3 --confirm 1 --overload");
    awaitProgress("Warming up", run);

    Path memory = Path.of("/dev/shm");
    assertThat(coresOf(node("east-1", memory))).isEqualTo(all.part(0, 1));
    assertThat(coresOf(node("east-2", memory))).isEqualTo(all.part(1, 2));
    assertThat(List.of(coresOf(node("west-1", memory)), Cores.allowed()))
        .containsOnly(Layout.of(all, 1).rest());
    Path data = Path.of("/proc/" + node("east-2", memory).pid(), "cwd", "data").toRealPath();
    assertThat(data.startsWith(memory)).isFalse();

    assertThat(run.join()).as("%s%s", out, err).isZero();
    JsonNode result = Json.read(Bytes.utf8(out.toString()), JsonNode.class);
    assertThat(result.get("capacity_per_s").asInt())
        .isEqualTo(result.at("/steps/1/held").asBoolean() ? 200 : 0);
    assertThat(result.at("/steps/1/growing_backlogs").isArray()).isTrue();
    assertThat(result.get("excess_p99_ms").asDouble()).isPositive();
    assertThat(result.get("busiest_follower").asText()).isEqualTo("east-2");
    assertThat(result.get("replicas_compared").asInt()).isEqualTo(4);
    assertThat(Cores.allowed()).isEqualTo(all);
    assertThat(data).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"rig --cores 1", "steady"})
  void aRunFailsIfANodeDies(String scenario, @TempDir Path folder) {
    var run = bench(scenario + " --rate 100 --seconds 8 --dir " + folder);
    awaitProgress("Reading the books", run);
    awaitProgress(scenario.equals("steady") ? "committed/s" : "Warming up", run);

    node("west-1", folder).destroyForcibly();

    assertThat(run.join()).isEqualTo(1);
    assertThat(out.toString() + err).contains("west-1 died with exit code 137");
  }
}
