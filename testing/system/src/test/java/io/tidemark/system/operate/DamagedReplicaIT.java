package io.tidemark.system.operate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.Await;
import io.tidemark.lab.cluster.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamagedReplicaIT {
  private static final String NODE = "west-1";
  private static final String READ = "tidemark get --dir c notes k --timeout 2 --node " + NODE;

  @TempDir Path folder;

  @Test
  void aNodeRepairsItselfOnceAReadHasMetAFlippedBit() throws IOException {
    var shell = new Shell(folder);
    byte[] noise = new byte[1000];
    new Random(1).nextBytes(noise);
    String value = HexFormat.of().formatHex(noise);
    try (LocalCluster cluster =
        LocalCluster.options().voters(3).small().folder(folder.resolve("c")).start()) {
      shell.ok("tidemark put --dir c notes k " + value);
      Path engine = Path.of(cluster.file().node(NODE).data(), "engine", "db");
      Await.until("a flush", Duration.ofMinutes(2), () -> !valueFiles(engine).isEmpty());
      cluster.process(NODE).stop();
      for (Path file : valueFiles(engine)) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
      }
      cluster.start(List.of(NODE));
      cluster.nodes().awaitHealthy(cluster.file().names());

      shell.eventually(READ, value);

      assertThat(Files.readString(cluster.process(NODE).log()))
          .containsSubsequence("A read has met damage", "will be copied from a peer");
      shell.eventually("tidemark compare --dir c", "They agree");
      assertThat(cluster.nodes().awaitStatus(NODE).getCounters().getUptimeMs())
          .as("its positions began again, so its status must show a restart")
          .isLessThan(Duration.between(damageMet(cluster), Instant.now()).toMillis());
      shell.eventually(
          "sh -c '%s/bin/jcmd %s GC.class_histogram | grep -E \" 1 +[0-9]+ +io.tidemark.log.LogTail$\"'"
              .formatted(
                  System.getProperty("java.home"), cluster.process(NODE).pid().orElseThrow()),
          "LogTail");
    }
  }

  private static Instant damageMet(LocalCluster cluster) throws IOException {
    return Files.readAllLines(cluster.process(NODE).log()).stream()
        .filter(line -> line.contains("A read has met damage"))
        .map(line -> Instant.parse(line.substring(0, line.indexOf(' '))))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aNodeWhoseIdentityFileIsDamagedSetsItsDataAsideAndCatchesUp() throws IOException {
    var shell = new Shell(folder);
    try (LocalCluster cluster =
        LocalCluster.options().voters(3).small().folder(folder.resolve("c")).start()) {
      shell.ok("tidemark put --dir c notes k kept");
      cluster.process(NODE).kill();
      for (String file : List.of("identity", "identity-copy")) {
        Files.writeString(Path.of(cluster.file().node(NODE).data(), file), "garbage");
      }

      cluster.start(List.of(NODE));

      shell.eventually("tidemark get --dir c --view committed notes k --node " + NODE, "kept");
      assertThat(cluster.process(NODE).log()).content().contains("identity is damaged");
    }
  }

  @Test
  void aClusterThatIsDamagedEverywhereDoesNotStartAgainEmpty() throws IOException {
    var shell = new Shell(folder);
    try (LocalCluster cluster =
        LocalCluster.options().voters(3).small().folder(folder.resolve("c")).start()) {
      shell.ok("tidemark put --dir c notes k v");
      List<String> names = cluster.file().names();
      names.forEach(node -> cluster.process(node).kill());
      for (String node : names) {
        Path current = Path.of(cluster.file().node(node).data(), "engine", "db", "CURRENT");
        Files.writeString(current, "garbage");
        LocalCluster.delete(Path.of(cluster.file().node(node).data(), "log"));
        LocalCluster.delete(Path.of(cluster.file().node(node).data(), "unflushed"));
      }

      cluster.start(names);

      shell.eventually("cat " + cluster.process(NODE).log(), "are empty or damaged");
      var _ = shell.failsInTheEnd("tidemark put --dir c notes k w --timeout", "UNAVAILABLE");
    }
  }

  private static List<Path> valueFiles(Path engine) {
    return Stream.of(requireNonNull(engine.toFile().listFiles()))
        .map(File::toPath)
        .filter(file -> file.toString().endsWith(".blob"))
        .toList();
  }
}
