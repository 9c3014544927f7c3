package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Streams;
import io.tidemark.admin.Await;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.ledger.Ledger;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.engine.AppendedRows;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.rocks.RocksEngine;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One damaged file of the record costs real nodes that file, and no copy of the state. */
class DamagedRecordIT {
  private static final String COMPARE_ROWS = "tidemark compare --rows --dir c";

  private static final int DISK_MIB = 8192;

  @TempDir Path folder;

  @Test
  void aFileComesFromAPeerOrFromTheArchiveIfEveryNodeHasLostIt() throws IOException {
    try (var cluster = start(3);
        var notes = Notes.in(cluster)) {
      var shell = new Shell(folder);
      List<String> names = cluster.file().names();
      long funded = fund(notes);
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
      shell.eventually("tidemark compare --dir c", "3 of 3");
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

  @Test
  void rowsThatAFullDiskRefusesAreWrittenOnceThereIsRoom() throws IOException {
    try (var cluster = start(1);
        var notes = Notes.in(cluster)) {
      var node = cluster.process(cluster.file().names().getFirst());
      var shell = new Shell(folder);
      node.disk().orElseThrow().fillFor("-open");
      var funded = CompletableFuture.supplyAsync(() -> fund(notes));
      shell.eventually("cat " + node.log(), "The disk is full");
      node.disk().orElseThrow().mend();
      long seqno = funded.join();

      shell.eventually("tidemark ledger audit --full --dir c", "as do the payments");
      assertThat(shell.ok("tidemark ledger statement --dir c north/a"))
          .containsOnlyOnce("." + seqno + " ");
    }
  }

  @Test
  void aRestoreMakesTheFilesFromTheLogAndRetiresOneWhoseLogIsLostOnlyIfTold() throws IOException {
    var shell = new Shell(folder);
    long funded;
    try (var cluster = start(1);
        var notes = Notes.in(cluster)) {
      funded = fundAndArchiveACopy(notes);
    }
    for (String name : List.of("whole", "lacking")) {
      shell.ok("tidemark init --dir %s --from c".formatted(name));
    }
    String restore =
        "tidemark restore --rehearsal --archive %s ".formatted(folder.resolve("c/archive").toUri());
    deleteChunkWith(funded, "log");
    assertThat(shell.ok(restore + "whole/east-1/node.toml")).doesNotContain("Passing over");

    deleteChunkWith(funded, "log_twin");
    assertThat(shell.run(restore + "lacking/east-1/node.toml").output())
        .contains("--retire-damaged");
    shell.ok(restore + "--retire-damaged lacking/east-1/node.toml");

    for (String name : List.of("whole", "lacking")) {
      try (var engine =
              RocksEngine.open(
                  folder.resolve(name + "/east-1/data/engine"), EngineOptions.DEFAULT);
          var state = engine.view()) {
        long retired = Horizon.read(state::get).retiredThrough().seqno();
        assertThat(engine.damage()).isEmpty();
        assertThat(state.position().seqno()).isGreaterThan(funded + 280);
        assertThat(retired >= funded).isEqualTo(name.equals("lacking"));
        assertThat(AppendedRows.read(state, funded - 1, funded, 1 << 20).rows().isEmpty())
            .isEqualTo(retired >= funded);
      }
    }
  }

  @Test
  void aRepairFromTheArchiveKeepsTheNodesOwnSoundFiles() throws IOException {
    try (var cluster = start(1);
        var notes = Notes.in(cluster)) {
      var shell = new Shell(folder);
      long funded = fund(notes);
      String node = cluster.file().names().getFirst();
      Await.until(
          "a finished file", Notes.PATIENCE, () -> fileWith(funded, notes, node).isPresent());
      shell.ok("tidemark archive sync --dir c --wait 200");
      notes.outgrowTheLogOf(List.of(node), 24);
      // A sync replaces a copy that has lost its pieces, and the new one names the file.
      Await.until("a copy", Notes.PATIENCE, () -> !archived("state_twin").isEmpty());
      shell.ok("sh -c 'mv c/archive/*/*/pieces* .'");
      shell.ok("tidemark archive sync --dir c --wait 200");
      cluster.process(node).stop();
      deleteChunkWith(funded, "log");
      deleteChunkWith(funded, "log_twin");
      for (Path table : notes.files(node, "engine/db", ".sst")) {
        Files.delete(table);
      }

      cluster.start(List.of(node));

      shell.eventually("tidemark ledger statement --dir c north/a", "." + funded + " ");
      assertThat(cluster.process(node).log()).content().contains("Rebuilding it from the archive");
    }
  }

  /** Returns once a copy of the state names the finished file that has the funding. */
  private long fundAndArchiveACopy(Notes notes) throws IOException {
    long funded = fund(notes);
    String node = notes.cluster().file().names().getFirst();
    Await.until("a finished file", Notes.PATIENCE, () -> fileWith(funded, notes, node).isPresent());
    // A copy falls due 256 MiB of log after the last, which may itself come among these writes.
    notes.write(280);
    Await.until(
        "a copy with that file",
        Notes.PATIENCE,
        () -> {
          notes.write(1);
          return archived("state").stream().anyMatch(copy -> seqnoOf(copy) > funded + 200);
        });
    new Shell(folder).ok("tidemark archive sync --dir c");
    return funded;
  }

  private LocalCluster start(int voters) throws IOException {
    var usual = ClusterOptions.BUDGET;
    var budget =
        usual
            .withLogDisk(16 << 20)
            .withRetentions(
                usual.historyRetention(), Duration.ofSeconds(12), usual.recordRetention());
    var options =
        LocalCluster.options().voters(voters).budget(budget).small().archiveInFolder(null);
    // On a machine whose disk is three quarters full, the record would otherwise retire early.
    assumeTrue(FaultyDisk.isAvailable(), "resizing a disk takes a C compiler");
    LocalCluster cluster = options.faultyDisks(true).folder(folder.resolve("c")).start();
    for (String node : cluster.file().names()) {
      cluster.process(node).disk().orElseThrow().shrinkTo(DISK_MIB);
    }
    return cluster;
  }

  private static Write openAccount() {
    return Write.call(
        Ledger.OPEN,
        Map.of("accounts", List.of(Map.of("account", "north/a", "currency", "EUR", "balance", 5))));
  }

  /** Appends a row to the record, and returns its sequence number. */
  private static long fund(Notes notes) {
    notes.client().write(openAccount());
    var funding = Map.of("account", "north/a", "amount", 1, "currency", "EUR", "reference", "f");
    return notes.client().write(Write.call(Ledger.FUND, funding)).id().seqno();
  }

  private void deleteChunkWith(long seqno, String kind) throws IOException {
    Files.delete(
        archived(kind).stream().filter(chunk -> seqnoOf(chunk) >= seqno).findFirst().orElseThrow());
  }

  /** The archive's objects of one kind, oldest first. */
  private List<Path> archived(String kind) {
    return Streams.stream(
            com.google.common.io.Files.fileTraverser()
                .breadthFirst(folder.resolve("c/archive").toFile()))
        .map(File::toPath)
        .filter(file -> file.toString().matches(".*/" + kind + "/(.*/)?\\d{18}-.*"))
        .sorted()
        .toList();
  }

  private static long seqnoOf(Path object) {
    return Long.parseLong(object.getFileName().toString().substring(0, 18));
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
