package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.NodeProcess;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullDiskIT {
  private static final List<String> OTHERS = List.of("east-1", "central-1");

  @TempDir Path folder;

  @BeforeAll
  static void requireCompiler() {
    assumeTrue(FaultyDisk.isAvailable(), "filling a disk takes a C compiler");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeStartedOnAFullDiskWaitsForSpaceAndThenJoins(boolean empty) throws IOException {
    try (LocalCluster cluster =
        LocalCluster.options().voters(3).small().faultyDisks(true).start()) {
      NodeProcess node = cluster.process("west-1");
      node.kill();
      if (empty) {
        LocalCluster.delete(Path.of(cluster.file().node("west-1").data()));
      }
      node.disk().orElseThrow().fill();
      node.launch();
      awaitComplaint(node);
      node.disk().orElseThrow().mend();
      assertThat(node.crash()).as(node.logTail()).isEmpty();
      cluster.nodes().awaitHealthy(cluster.file().names());

      node.disk().orElseThrow().fill();
      new Shell(folder)
          .eventually("tidemark status --dir " + cluster.folder().root(), "its disk is full");
    }
  }

  @Test
  void aNodeServesReadsWhileItsQuotaIsExhaustedAndWritesAfterwards() throws Exception {
    try (var cluster = LocalCluster.options().voters(1).small().faultyDisks(true).start();
        var notes = Notes.in(cluster)) {
      String name = cluster.file().names().getFirst();
      NodeProcess node = cluster.process(name);
      notes.exhaustQuotaBeforeTheFlushOf(() -> notes.client().write(Notes.put(0)).id(), name);
      awaitComplaint(node);
      notes.assertHasTheFirst();

      node.disk().orElseThrow().mend();
      Path files = notes.data(name, "engine/db");
      notes.write(2);
      Await.until("a flush", Notes.PATIENCE, () -> Trees.bytesOf(files) > 2_000_000);
      assertThat(node.crash()).as(node.logTail()).isEmpty();
    }
  }

  @Test
  void aDiskThatIsFullJustAsACheckpointIsInstalledIsWaitedFor() throws IOException {
    try (var cluster = Notes.withShortLog().voters(3).faultyDisks(true).start();
        var notes = Notes.in(cluster)) {
      NodeProcess node = cluster.process("west-1");
      leaveWestBehind(notes);
      OTHERS.forEach(other -> cluster.process(other).pause());
      node.launch();
      cluster.nodes().awaitStatus("west-1");
      // RocksDB writes such a file whenever it is opened.
      node.disk().orElseThrow().fillFor(".dbtmp");
      OTHERS.forEach(other -> cluster.process(other).resume());
      awaitComplaint(node);

      node.disk().orElseThrow().mend();
      cluster.nodes().awaitHealthy(cluster.file().names());
    }
  }

  /** A machine that writes more slowly than history expires needs a longer retention to fill up. */
  @Test
  void historyThatHasFilledTheDiskGoesOnceItHasExpired() throws IOException {
    assertThat(fillsAndGoesOn(5) || fillsAndGoesOn(20) || fillsAndGoesOn(80))
        .as("the disk was full")
        .isTrue();
  }

  /**
   * Writes more history than the disk takes, all of which must commit. Says if it was ever full.
   */
  private static boolean fillsAndGoesOn(int retentionSeconds) throws IOException {
    var usual = ClusterOptions.BUDGET;
    var brief =
        usual
            .withLogDisk(16 << 20)
            .withRetentions(
                Duration.ofSeconds(retentionSeconds),
                usual.requestRetention(),
                usual.recordRetention());
    var options = LocalCluster.options().voters(1).budget(brief).small().faultyDisks(true);
    try (var cluster = options.start();
        var notes = Notes.in(cluster)) {
      NodeProcess node = cluster.process(cluster.file().names().getFirst());
      node.disk().orElseThrow().shrinkTo(128);
      for (int i = 0; i < 150; i++) {
        notes.client().write(Write.put("notes", Bytes.utf8("one"), Notes.noise(i)));
      }
      return Files.readString(node.log()).contains("The disk is full");
    }
  }

  @Test
  void aLaggingNodeWithNoRoomForASecondStateGivesUpItsOwn() throws IOException {
    try (var cluster = Notes.withShortLog().voters(3).faultyDisks(true).start();
        var notes = Notes.in(cluster)) {
      NodeProcess node = cluster.process("west-1");
      notes.write(40);
      cluster.nodes().awaitHealthy(cluster.file().names());
      notes.awaitCaughtUp(List.of("west-1"));
      // A stop puts its 38 MiB of rows into the state, and the next start trims the log.
      node.stop();
      cluster.start(List.of("west-1"));
      Await.until(
          "a short log",
          Notes.PATIENCE,
          () -> Trees.bytesOf(notes.data("west-1", "log")) < 26 << 20);
      leaveWestBehind(notes);
      long usedMib = Trees.bytesOf(notes.data("west-1", "")) >> 20;
      // Beside 77 MiB of rows and reserves of 48, it lacks more than its log, and less than its
      // state.
      node.disk().orElseThrow().shrinkTo(Math.toIntExact(usedMib + 77 + 48 - 30));
      node.launch();

      cluster.nodes().awaitHealthy(cluster.file().names());
      assertThat(node.log()).content().contains("deletes its state, to make room");
    }
  }

  /** The others start afresh, and so keep no log for it, on disk or in memory. */
  private static void leaveWestBehind(Notes notes) throws IOException {
    LocalCluster cluster = notes.cluster();
    cluster.process("west-1").stop();
    notes.write(40, 41);
    List<Path> needed = List.of(lastSegment(notes, "east-1"), lastSegment(notes, "central-1"));
    notes.write(41, 81);
    OTHERS.forEach(other -> cluster.process(other).stop());
    cluster.start(OTHERS);
    cluster.nodes().awaitHealthy(OTHERS);
    Await.until("trimmed logs", Notes.PATIENCE, () -> needed.stream().noneMatch(Files::exists));
  }

  private static Path lastSegment(Notes notes, String node) throws IOException {
    return MoreFiles.listFiles(notes.data(node, "log")).stream()
        .filter(file -> file.toString().endsWith(".seg"))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  private static void awaitComplaint(NodeProcess node) {
    Await.until(
        "a complaint",
        Notes.PATIENCE,
        () -> !node.isAlive() || node.logTail().contains("The disk is full"));
    assertThat(node.crash()).as(node.logTail()).isEmpty();
  }
}
