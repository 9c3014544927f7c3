package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.client.Feed;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.NodeProcess;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.PinRequest;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The engine's files or the log are damaged, and the other is sound. */
class DamagedStateIT {
  private static final String NODE = "west-1";
  private static final String VALUE = "0123456789".repeat(100);

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aClusterThatCanSpareNoNodeRepairsWhatAReadFinds(int voters) throws IOException {
    try (var cluster =
            LocalCluster.options().voters(voters).small().folder(folder.resolve("c")).start();
        var notes = Notes.in(cluster)) {
      String node = cluster.file().names().getFirst();
      var shell = new Shell(folder);
      stopWithAValueFile(notes, node);
      flipAValue(notes, node);
      cluster.start(List.of(node));

      shell.eventually(readOn(node), VALUE);

      assertThat(cluster.process(node).log()).content().contains("A read has met damage");
    }
  }

  @Test
  void aFileThatCannotBeReadIsRepaired() throws IOException {
    try (var cluster = startWithFaultyDisks();
        var notes = Notes.in(cluster)) {
      var shell = new Shell(folder);
      NodeProcess node = cluster.process(NODE);
      stopWithAValueFile(notes, NODE);
      cluster.start(List.of(NODE));
      cluster.nodes().awaitHealthy(cluster.file().names());
      node.disk().orElseThrow().makeUnreadable(".blob");

      shell.eventually(afterARead("cat " + node.log()), "takes the place of the state");

      node.disk().orElseThrow().mend();
      shell.eventually(readOn(NODE), VALUE);
      assertThat(node.crash()).isEmpty();
    }
  }

  @Test
  void aNodeThatAwaitsACopySaysSoAndLeavesTheLeadToOthers() throws IOException {
    try (var cluster = startWithFaultyDisks();
        var notes = Notes.in(cluster)) {
      var shell = new Shell(folder);
      stopWithAValueFile(notes, NODE);
      flipAValue(notes, NODE);
      cluster.process(NODE).disk().orElseThrow().fillFor("/transfer/");
      cluster.start(List.of(NODE));
      shell.eventually(afterARead("tidemark status --dir c"), "state is damaged");

      String stopped = cluster.nodes().awaitLeader(List.of("east-1", "central-1"));
      cluster.process(stopped).stop();
      cluster.nodes().awaitLeader(cluster.network().others(List.of(stopped, NODE)));

      cluster.process(NODE).disk().orElseThrow().mend();
      shell.eventually(readOn(NODE), VALUE);
    }
  }

  @Test
  void whereEveryStateIsDamagedEachIsRebuiltFromALogThatIsWhole() throws IOException {
    try (var cluster = LocalCluster.options().voters(3).small().start();
        var notes = Notes.in(cluster)) {
      notes.write(1);
      restartWithDamagedStates(notes, cluster.file().names());
      notes.assertHasTheFirst();
    }
  }

  @Test
  void aMajorityWithDamagedStatesKeepsTheCommitsThatOnlyItsLogsHold() throws IOException {
    try (var cluster = Notes.withShortLog().voters(3).folder(folder.resolve("c")).start();
        var notes = Notes.in(cluster)) {
      var shell = new Shell(folder);
      notes.outgrowTheLogOf(cluster.file().names(), 24);
      cluster.process("west-1").stop();
      shell.ok("tidemark put --dir c notes late held-by-two");

      restartWithDamagedStates(notes, List.of("east-1", "central-1"));

      shell.eventually("tidemark compare --dir c", "3 of 3");
      shell.eventually("tidemark get --dir c notes late", "held-by-two");
      notes.assertHasTheFirst();
    }
  }

  @Test
  void aNodeWithoutAStateStillKnowsWhoIsRevoked() throws IOException {
    try (var cluster = Notes.withShortLog().voters(2).folder(folder.resolve("c")).start();
        var notes = Notes.in(cluster)) {
      var shell = new Shell(folder);
      String node = cluster.file().names().getFirst();
      shell.ok("tidemark cert issue --dir c bank");
      notes.client().admin().revokeIdentity("bank");
      notes.outgrowTheLogOf(List.of(node), 24);
      Await.until("a copy", Notes.PATIENCE, () -> Files.exists(notes.data(node, "revoked")));
      cluster.file().names().forEach(each -> cluster.process(each).kill());
      Files.writeString(notes.data(node, "engine/db/CURRENT"), "garbage");
      cluster.start(List.of(node));
      cluster.nodes().awaitStatus(node);

      URI status = cluster.file().node(node).url().resolve("/v1/status");
      String ask =
          "curl -sS --cacert %s --cert c/certs/bank.pem --key c/certs/bank.key %s"
              .formatted(cluster.file().ca(), status);
      assertThat(shell.run(ask).output()).contains("bank is revoked");

      // With that copy damaged too, it lets no bank in until it has a peer's state.
      Path copy = notes.data(node, "revoked");
      byte[] sound = Files.readAllBytes(copy);
      cluster.process(node).kill();
      Files.write(copy, Arrays.copyOf(sound, sound.length - 1));
      cluster.start(List.of(node));
      cluster.nodes().awaitStatus(node);
      assertThat(shell.run(ask).output()).contains("list of revocations was damaged");
      cluster.start(List.of(cluster.file().names().getLast()));
      Await.until("a new copy", Notes.PATIENCE, () -> copy.toFile().length() == sound.length);
      assertThat(copy).hasBinaryContent(sound);
      assertThat(shell.run(ask).output()).contains("bank is revoked");
    }
  }

  @Test
  void aSoundStateOutlivesItsLogAndServesOnceAnOperatorHasAcceptedTheRisk() throws IOException {
    assertStateOutlivesItsLog(
        (notes, node) -> {
          notes.write(1);
          Await.until("a flush", Notes.PATIENCE, () -> !files(notes, node, ".blob").isEmpty());
          notes.cluster().process(node).stop();
        });
  }

  @Test
  void aSoundStateOutlivesItsLogThoughItsNodeCrashedJustAfterAFlush() throws IOException {
    assertStateOutlivesItsLog(
        (notes, node) -> {
          long seqno = notes.client().write(Notes.put(0)).id().seqno();
          Await.until(
              "a flush", Notes.PATIENCE, () -> notes.reachOfFiles(node).least().seqno() >= seqno);
          notes.cluster().process(node).kill();
          // The kill may have come too late to keep the node from writing this.
          var _ = notes.data(node, "flushed").toFile().delete();
        });
  }

  private void assertStateOutlivesItsLog(BiConsumer<Notes, String> writeAndEnd) throws IOException {
    try (var cluster =
            LocalCluster.options().voters(1).small().folder(folder.resolve("c")).start();
        var notes = Notes.in(cluster)) {
      var shell = new Shell(folder);
      String node = cluster.file().names().getFirst();
      writeAndEnd.accept(notes, node);
      LocalCluster.delete(notes.data(node, "log"));
      LocalCluster.delete(notes.data(node, "unflushed"));
      cluster.start(List.of(node));

      shell.eventually("tidemark status --dir c", "empty or damaged");
      shell.recoverAtAnyLoss("tidemark recover --dir c --accept-risk " + node);

      notes.assertHasTheFirst();
    }
  }

  @Test
  void aLoneNodeWithATrimmedLogTakesItsLostNewestTableFromThatLog() throws IOException {
    try (var cluster = Notes.withShortLog().voters(1).folder(folder.resolve("c")).start();
        var notes = Notes.in(cluster)) {
      List<String> names = cluster.file().names();
      String node = names.getFirst();
      notes.outgrowTheLogOf(names, 24);
      int rows = 24;
      Optional<Path> newest = Optional.empty();
      // A compaction may take the table away.
      while (newest.isEmpty()) {
        cluster.process(node).stop();
        cluster.start(names);
        notes.write(rows, ++rows);
        cluster.process(node).stop();
        newest = newestTableOfNotes(notes.data(node, "engine/db"));
      }
      Files.delete(newest.get());

      cluster.start(names);

      new Shell(folder).eventually("tidemark compare --dir c", "1 of 1");
      IntStream.range(0, rows).forEach(notes::assertHas);
    }
  }

  private static Optional<Path> newestTableOfNotes(Path state) {
    try (var database = Database.openDamaged(state)) {
      return new ColumnFiles(database, Column.LARGE)
          .levels().getFirst().stream()
              .findFirst()
              .map(table -> state.resolve(DataFiles.nameOf(table)));
    }
  }

  @Test
  void statesThatAreAllDamagedInDifferentFilesArePutTogether() throws IOException {
    try (var cluster = Notes.withShortLog().voters(2).folder(folder.resolve("c")).start();
        var notes = Notes.in(cluster)) {
      List<String> names = cluster.file().names();
      notes.outgrowTheLogOf(names, 24);
      names.forEach(node -> cluster.process(node).stop());
      Files.delete(files(notes, names.getFirst(), ".blob").getFirst());
      Files.delete(files(notes, names.getLast(), ".sst").getLast());
      cluster.start(names);
      Await.until("service", Notes.PATIENCE, () -> cluster.nodes().isHealthy(names));
      notes.assertHasTheFirst();
      var shell = new Shell(folder);
      shell.eventually("tidemark compare --dir c", "2 of 2");
      for (int number = 0; number < 24; number++) {
        notes.assertHas(number);
      }
    }
  }

  @Test
  void aPinAndTheLogAfterItOutlastTheLossOfItsNodesState() throws Exception {
    var budget = ClusterOptions.BUDGET.withLogDisk(16 << 20);
    var brief =
        budget.withRetentions(
            Duration.ofSeconds(1), budget.requestRetention(), budget.recordRetention());
    try (var cluster = LocalCluster.options().budget(brief).small().voters(2).start();
        var notes = Notes.in(cluster)) {
      List<String> names = cluster.file().names();
      String node = names.getFirst();
      notes.outgrowTheLogOf(names, 24);
      TxId pinned = pinOnceItIsShared(notes, node, names.getLast());
      notes.client().write(Write.put("notes", Bytes.ofLong(0), Bytes.EMPTY));
      notes.write(24, 48);

      cluster.process(node).kill();
      Files.writeString(notes.data(node, "engine/db/CURRENT"), "garbage");
      cluster.start(List.of(node));
      cluster.nodes().awaitHealthy(names);

      var stub = cluster.nodes().stub(node, Notes.PATIENCE);
      var again = PinRequest.newBuilder().setAt(Wire.version(pinned)).build();
      assertThat(Wire.txId(stub.pin(again).getAt())).isEqualTo(pinned);
      var row = notes.client().get("notes", Bytes.ofLong(0), View.at(pinned)).value();
      assertThat(row.map(Row::value)).contains(Notes.noise(0));
      try (Feed feed = notes.client().feed(pinned, List.of("notes"))) {
        assertThat(feed.poll(Notes.PATIENCE).getFirst().key()).isEqualTo(Bytes.ofLong(0));
      }
    }
  }

  /** Nothing is written meanwhile, so the version is the newest, and both nodes have it. */
  private static TxId pinOnceItIsShared(Notes notes, String node, String peer) throws IOException {
    TxId newest = notes.client().version(View.LINEARIZABLE);
    var lasting = PinRequest.newBuilder().setLeaseMs(600_000).setAt(Wire.version(newest));
    var _ = notes.cluster().nodes().stub(node, Notes.PATIENCE).pin(lasting.build());
    for (String each : List.of(node, peer)) {
      Await.until("a pin", Notes.PATIENCE, () -> Files.exists(notes.data(each, "pins")));
    }
    return newest;
  }

  private static void restartWithDamagedStates(Notes notes, List<String> nodes) throws IOException {
    LocalCluster cluster = notes.cluster();
    cluster.file().names().forEach(node -> cluster.process(node).kill());
    for (String node : nodes) {
      Files.writeString(notes.data(node, "engine/db/CURRENT"), "garbage");
    }
    cluster.start(cluster.file().names());
  }

  private LocalCluster startWithFaultyDisks() throws IOException {
    assumeTrue(FaultyDisk.isAvailable(), "a faulty disk takes a C compiler");
    var options = LocalCluster.options().voters(3).small().faultyDisks(true);
    return options.folder(folder.resolve("c")).start();
  }

  private static String afterARead(String command) {
    return "sh -c '" + readOn(NODE) + "; " + command + "'";
  }

  private static String readOn(String node) {
    return "tidemark get --dir c notes k --timeout 2 --node " + node;
  }

  private static void stopWithAValueFile(Notes notes, String node) {
    notes.client().write(Write.put("notes", Bytes.utf8("k"), Bytes.utf8(VALUE)));
    Await.until("a flush", Notes.PATIENCE, () -> !files(notes, node, ".blob").isEmpty());
    notes.cluster().process(node).stop();
  }

  private static List<Path> files(Notes notes, String node, String ending) {
    return notes.files(node, "engine/db", ending);
  }

  private static void flipAValue(Notes notes, String node) throws IOException {
    for (Path file : files(notes, node, ".blob")) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length - 40] ^= 1;
      Files.write(file, bytes);
    }
  }
}
