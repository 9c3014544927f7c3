package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.Await;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.ledger.Ledger;
import io.tidemark.store.engine.RecordFileId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One damaged file of the record costs real nodes that file, and no copy of the state. */
class DamagedRecordIT {
  private static final String COMPARE_ROWS = "tidemark compare --rows --dir c";

  @TempDir Path folder;

  @Test
  void aFileComesFromAPeerOrFromTheArchiveIfEveryNodeHasLostIt() throws IOException {
    var usual = ClusterOptions.BUDGET;
    var budget =
        usual
            .withLogDisk(16 << 20)
            .withRetentions(
                usual.historyRetention(), Duration.ofSeconds(12), usual.recordRetention());
    var options = LocalCluster.options().voters(3).budget(budget).small().archiveInFolder(null);
    try (var cluster = options.folder(folder.resolve("c")).start();
        var notes = Notes.in(cluster)) {
      var shell = new Shell(folder);
      List<String> names = cluster.file().names();
      var account = Map.of("account", "north/a", "currency", "EUR", "balance", 0);
      notes.client().write(Write.call(Ledger.OPEN, Map.of("accounts", List.of(account))));
      var funding = Map.of("account", "north/a", "amount", 1, "currency", "EUR", "reference", "f");
      long funded = notes.client().write(Write.call(Ledger.FUND, funding)).id().seqno();
      notes.outgrowTheLogOf(names, 24);
      Await.until(
          "a finished file on every node",
          Notes.PATIENCE,
          () -> names.stream().allMatch(node -> fileWith(funded, notes, node).isPresent()));
      List<Path> copies =
          names.stream().map(node -> fileWith(funded, notes, node).orElseThrow()).toList();
      byte[] sound = Files.readAllBytes(copies.getFirst());
      assertThat(shell.ok("tidemark compare --dir c")).contains("by their hashes", "They agree");

      byte[] damaged = sound.clone();
      damaged[20] ^= 1;
      Files.write(copies.getLast(), damaged);
      shell.eventually(COMPARE_ROWS, "3 of 3");
      assertThat(cluster.process(names.getLast()).log())
          .content()
          .containsPattern("has replaced \\S+ from its peers");

      for (Path copy : copies) {
        Files.delete(copy);
      }
      shell.eventually(COMPARE_ROWS, "3 of 3");

      assertThat(copies).allSatisfy(copy -> assertThat(copy).hasBinaryContent(sound));
      var logs = new StringBuilder();
      for (String node : names) {
        logs.append(Files.readString(cluster.process(node).log()));
      }
      assertThat(logs)
          .containsPattern("has replaced \\S+ from the archive")
          .doesNotContain("Fetching the checkpoint", "Rebuilding it");
    }
  }

  private static Optional<Path> fileWith(long seqno, Notes notes, String node) {
    return notes.files(node, "engine/db", "").stream()
        .filter(
            file ->
                RecordFileId.parse(file.getFileName().toString())
                    .filter(id -> id.after() < seqno && seqno <= id.through())
                    .isPresent())
        .findAny();
  }
}
