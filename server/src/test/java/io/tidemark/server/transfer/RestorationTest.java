package io.tidemark.server.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.consensus.rejoin.RecoveryOrder;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TermHistory;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.peer.TestNetwork;
import io.tidemark.server.transfer.Restoration.Hindsight;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.history.Backup;
import io.tidemark.store.history.Restore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestorationTest {
  private static final TermHistory TERMS = TermHistory.EMPTY.with(7, 1);

  private TestNetwork network;
  private byte[] backup;

  @BeforeEach
  void takeBackup(@TempDir Path folder) throws IOException {
    network = new TestNetwork(folder, "old", "n1", "n2");
    try (var old = new Machine(network.config("old")).commit(7, 20)) {
      backup = backupOf(old.engine);
    }
  }

  private static byte[] backupOf(Engine engine) throws IOException {
    var out = new ByteArrayOutputStream();
    var terms = ByteBuffer.allocate(TERMS.encodedBytes());
    TERMS.encode(terms);
    try (var view = engine.view();
        var parts = Backup.of(view, "c0", Bytes.wrap(terms.array()))) {
      for (Bytes part = parts.next(); part != null; part = parts.next()) {
        out.write(part.array());
      }
    }
    return out.toByteArray();
  }

  /** The gate has tests of its own. */
  private static final Restoration.Fate UNJUDGED =
      new Restoration.Fate() {
        @Override
        public void judge(Restoration.Point point) {}

        @Override
        public LogPosition settle(Restoration.Point point, LogPosition start) {
          return start;
        }
      };

  private Restoration restore(byte[] bytes, String node) throws IOException {
    return Restoration.run(
        new Restore(new ByteArrayInputStream(bytes)),
        network.certified(node),
        Hindsight.NONE,
        false,
        UNJUDGED);
  }

  @Test
  void eachRestoreHasTheSameRowsAndTermsThatNoEarlierClusterCanReach() throws IOException {
    long before = System.currentTimeMillis();
    Restoration first = restore(backup, "n1");
    assertThat(restore(backup, "n2").position().term()).isGreaterThan(first.position().term());
    assertThat(first.restored()).isEqualTo(new TxId(7, 20));
    assertThat(first.position().term()).isGreaterThanOrEqualTo(before);

    try (var n1 = new Machine(network.config("n1"));
        var n2 = new Machine(network.config("n2"))) {
      assertThat(n1.digest())
          .usingRecursiveComparison()
          .ignoringFields("version")
          .isEqualTo(n2.digest());
      assertThat(n1.digest().keys()).isEqualTo(20);
      assertThat(n1.log.log().last()).isEqualTo(first.position());
      assertThat(n1.log.log().terms().termAt(20)).isEqualTo(7);
      assertThat(n1.log.log().terms().isLost(new TxId(7, 21))).isTrue();
      assertThat(n1.log.log().vote().term()).isEqualTo(first.position().term());
    }
  }

  @Test
  void aNodeDoesNotStartOnHalfARestore() throws IOException {
    assertThatThrownBy(() -> restore(Arrays.copyOf(backup, backup.length - 9), "n1"))
        .hasMessageContaining("cut short");
    assertThatThrownBy(() -> new Machine(network.config("n1")))
        .hasMessageContaining("did not finish");

    restore(backup, "n1");
    new Machine(network.config("n1")).close();
  }

  @Test
  void retiredRowsAreLeftBehindOnlyOnRequest() throws IOException {
    var retired = new TxId(7, 1);
    var writer = new BatchWriter();
    writer.begin(7, 1, 0);
    var horizon = new Horizon(1, 0, 0, 1, retired, 0, 0, 0, List.of());
    writer.write(Space.of(Horizon.TABLE).key(Horizon.KEY), Json.write(horizon).array());
    writer.endTransaction();
    var engine = new MemoryEngine();
    engine.apply(List.of(writer.seal()));
    byte[] lacking = backupOf(engine);

    assertThatThrownBy(() -> restore(lacking, "n1")).hasMessageContaining("--without-retired");
    var in = new ByteArrayInputStream(lacking);
    assertThat(
            Restoration.run(
                    new Restore(in), network.certified("n1"), Hindsight.NONE, true, UNJUDGED)
                .retired())
        .isEqualTo(retired);
  }

  @Test
  void aSuccessorTakesOnlyABackupOfItsOwnCluster() throws IOException {
    for (boolean withoutRetired : new boolean[] {false, true}) {
      var foreign = new ByteArrayInputStream(backup);
      assertThatThrownBy(
              () ->
                  Restoration.run(
                      new Restore(foreign),
                      successorOf("c1"),
                      Hindsight.NONE,
                      withoutRetired,
                      UNJUDGED))
          .hasMessageContainingAll("of cluster c0", "continues cluster c1", "without --from");
    }
    assertThat(network.config("n1").data()).doesNotExist();

    var own = new ByteArrayInputStream(backup);
    assertThat(
            Restoration.run(new Restore(own), successorOf("c0"), Hindsight.NONE, false, UNJUDGED)
                .restored())
        .isEqualTo(new TxId(7, 20));
  }

  @Test
  void aFolderFromTheFutureIsRefusedAsEveryRestoreIntoItWouldIssueTheSameIds() throws IOException {
    NodeConfig early = successorOf("c0").withHistory(System.currentTimeMillis() + 3_600_000, null);
    var in = new ByteArrayInputStream(backup);

    assertThatThrownBy(
            () -> Restoration.run(new Restore(in), early, Hindsight.NONE, false, UNJUDGED))
        .hasMessageContaining("Set the wrong clock right");
    assertThat(early.data()).doesNotExist();
  }

  @Test
  void recoveriesDifferThoughTheClockWasSetBackSinceTheRestore() throws IOException {
    TxId mark = restore(backup, "n1").position();
    Instant setBack = Instant.ofEpochMilli(mark.term()).minusSeconds(600);
    var first = new RecoveryOrder(List.of(), List.of(), List.of(), 0, setBack);
    var second = new RecoveryOrder(List.of(), List.of(), List.of(), 0, setBack.plusSeconds(300));

    assertThat(second.termAfter(mark.term(), mark))
        .as("the second recovery's term")
        .isGreaterThan(first.termAfter(mark.term(), mark));
  }

  @Test
  void recoveriesThatKnowNothingOfEachOtherAreOrderedOnlyByTheClock() {
    Instant date = Instant.now();
    var first = new RecoveryOrder(List.of(), List.of(), List.of(), 0, date);
    var second = new RecoveryOrder(List.of(), List.of(), List.of(), 0, date.minusSeconds(1));

    assertThat(second.termAfter(7, TxId.ZERO))
        .as("the second recovery's term")
        .isLessThan(first.termAfter(7, TxId.ZERO));
  }

  private NodeConfig successorOf(String cluster) throws IOException {
    NodeConfig node = network.certified("n1");
    return new NodeConfig(
        cluster,
        node.name(),
        node.data(),
        node.witness(),
        node.listen(),
        node.tls(),
        node.members(),
        node.applications(),
        node.budget(),
        1000,
        node.archive());
  }

  @Test
  void aClusterWithAMemberWhoseNameIsRevokedIsNotRestored() throws IOException {
    Bytes key = Bytes.utf8("name/n2");
    var in = new ByteArrayInputStream(backup);
    assertThatThrownBy(
            () ->
                Restoration.run(
                    new Restore(in),
                    network.certified("n1"),
                    new Hindsight(Map.of(key, key), 0),
                    false,
                    UNJUDGED))
        .hasMessageContaining("n2 was revoked by name");

    assertThatThrownBy(() -> restore(backupThatRevokes(key), "n1"))
        .hasMessageContaining("n2 was revoked by name");
  }

  @Test
  void aRestoreAppliesNoUnsignedRevocationUnlessTheStateOrTheFolderHasIt() throws IOException {
    Bytes key = Bytes.utf8("name/south");
    var archived = new Hindsight(Map.of(key, key), 0, Map.of(key, "c/revoked/00"));
    NodeConfig node = network.certified("n1");

    assertThatThrownBy(
            () ->
                Restoration.run(
                    new Restore(new ByteArrayInputStream(backup)), node, archived, false, UNJUDGED))
        .hasMessageContaining("revokes name/south (in c/revoked/00), which");

    var later = new Restore(new ByteArrayInputStream(backupThatRevokes(key)));
    assertThat(Restoration.run(later, node, archived, false, UNJUDGED).restored().seqno()).isOne();
    assertThat(new Hindsight(Map.of(key, key), 0).plus(archived).doubtful()).isEmpty();
  }

  private byte[] backupThatRevokes(Bytes key) throws IOException {
    var writer = new BatchWriter();
    writer.begin(7, 1, 0);
    writer.write(Space.of(Table.REVOKED).key(key), key.array());
    writer.endTransaction();
    var engine = new MemoryEngine();
    engine.apply(List.of(writer.seal()));
    return backupOf(engine);
  }

  @Test
  void whatAFailedRestoreLeftGivesWayToThatOfTheNextInit() throws IOException {
    assertThatThrownBy(() -> restore(Arrays.copyOf(backup, backup.length - 9), "n1"))
        .hasMessageContaining("cut short");
    NodeConfig next = network.certified("n2").withData(network.config("n1").data());
    assertThatThrownBy(() -> new Machine(next)).hasMessageContaining("empty it");

    Restoration.run(
        new Restore(new ByteArrayInputStream(backup)), next, Hindsight.NONE, false, UNJUDGED);

    try (var restored = new Machine(next)) {
      assertThat(restored.digest().keys()).isEqualTo(20);
    }
    assertThatThrownBy(() -> restore(backup, "n1")).hasMessageContaining("belongs to node n2");
  }

  @Test
  void existingStateIsNeverOverwritten() {
    assertThatThrownBy(() -> restore(backup, "old")).hasMessageContaining("already holds state");
    try (var old = new Machine(network.config("old"))) {
      assertThat(old.engine.position()).isEqualTo(new TxId(7, 20));
    }
  }
}
