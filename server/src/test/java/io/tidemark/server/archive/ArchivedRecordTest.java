package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.api.history.HistoryId;
import io.tidemark.log.Ancestry;
import io.tidemark.log.LogPosition;
import io.tidemark.server.archive.ArchivedCluster.Node;
import io.tidemark.server.transfer.Restoration.Point;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.history.StateDigest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The archive holds each finished file of the record once, and a restore gets them all back. */
class ArchivedRecordTest {
  private final Random random = new Random(1);
  private final FaultyStore store = new FaultyStore(random);
  private final Archive archive = new Archive(store, ArchiveKey.generate(), "c", 0);
  private final List<RocksEngine> engines = new ArrayList<>();
  @TempDir Path scratch;

  @AfterEach
  void closeEngines() {
    engines.forEach(RocksEngine::close);
  }

  @Test
  void aCopyOfTheStateOnlyNamesTheFilesWhoseLogIsArchived() throws IOException {
    ArchivedCluster cluster = start(null);
    passDays(cluster, 3);

    StateCopy copy = StateCopy.list(archive).getLast().read(archive);
    long recordBytes = copy.record().stream().mapToLong(StateCopy.Named::bytes).sum();
    assertThat(copy.record()).hasSize(3);
    assertThat(bytesOf("/log/")).isBetween(recordBytes * 9 / 10, recordBytes * 11 / 10);
    assertThat(bytesOf("/pieces/")).isLessThan(recordBytes / 10);
    assertThat(store.names("/record/")).isEmpty();
    assertRestoresFromTheNewestCopy(cluster);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileWhoseOldLogIsDamagedOrGoneIsStoredItselfBeforeASyncSucceeds(boolean isGone)
      throws IOException {
    ArchivedCluster cluster = start(null);
    passDays(cluster, 3);
    String oldest = store.names("/log/").getFirst();
    if (isGone) {
      store.delete(oldest);
    } else {
      store.damage(oldest);
    }

    Node asked = cluster.nodes.get(1);
    assertThatThrownBy(asked::readBack).hasMessageContaining("is being replaced");
    var _ = asked.readBack();

    assertThat(store.names("/record/")).isNotEmpty().allMatch(name -> name.contains("/record-0-"));
    assertRestoresFromTheNewestCopy(cluster);
  }

  @Test
  void theRetentionStoresAFileAsItDeletesItsLogAndDeletesItOnceItHasRetired() throws IOException {
    ArchivedCluster cluster = start(Duration.ofDays(3));
    passDays(cluster, 6);

    assertThat(archive.reachAfter(0)).as("the start of the log").isZero();
    assertThat(store.names("/record/")).anyMatch(name -> name.contains("/record-0-"));
    StateCopy copy = StateCopy.list(archive).getLast().read(archive);
    assertThat(store.names("/record/" + copy.record().getLast().name())).isEmpty();
    assertRestoresFromTheNewestCopy(cluster);

    cluster.retiredThrough = copy.position();
    passDays(cluster, 8);

    assertThat(store.names("/record/")).isNotEmpty().noneMatch(name -> name.contains("/record-0-"));
    assertRestoresFromTheNewestCopy(cluster);
  }

  @Test
  void aMoveTakesTheStoredFilesAlongAndOneThatDidNotIsNoticed() throws IOException {
    ArchivedCluster cluster = start(Duration.ofDays(3));
    HistoryId history = Ancestry.of(cluster.terms(), "c").id();
    Succession.of(archive).register(history);
    passDays(cluster, 6);
    var other = new FaultyStore(random);
    var target = new Archive(other, archive.key(), "c", 0);
    var check = new LeftBehind(target);

    for (int round = 0; round < 2; round++) {
      var described = new ArchiveMove.Cluster(history, 0, TxId.ZERO);
      new ArchiveMove(target, described, new AtOnce(Runnable::run, 3), _ -> {})
          .from(ArchiveMoveTest.inUse(archive), () -> {});

      assertThat(other.names("/record/")).isNotEmpty().isEqualTo(store.names("/record/"));
      check.requireNothing();
      other.names("/record/").forEach(other.objects::remove);
      assertThatThrownBy(check::requireNothing).hasMessageContaining("files of the record");
    }
  }

  @Test
  void aHoleInTheLogOfACopysRecordIsFoundBeforeAnythingIsLoaded() throws IOException {
    ArchivedCluster cluster = start(null);
    cluster.commit();
    cluster.settle();
    TxId beforeTheHole = cluster.committed.position();
    passDays(cluster, 3);
    store.delete(store.names("/log/").get(1));

    ArchiveRestore restore = ArchiveRestore.to(archive, Long.MAX_VALUE);
    assertThat(restore.beforeAHole()).map(Point::id).contains(beforeTheHole);
    assertThat(restore.adviceOnLostRecord()).contains("--retire-damaged");

    restore.goWithoutLostRecord();
    assertThat(restore.beforeAHole()).isEmpty();
  }

  private ArchivedCluster start(@Nullable Duration retention) {
    var cluster =
        new ArchivedCluster(
            archive,
            new MemoryEngine(),
            LogPosition.ORIGIN,
            retention,
            random,
            scratch,
            this::newEngine);
    cluster.keepsDatesInOrder = true;
    cluster.appendedBytes = 40_000;
    return cluster;
  }

  private RocksEngine newEngine() {
    var options = EngineOptions.DEFAULT.withMemoryBytes(EngineOptions.LEAST_MEMORY_BYTES);
    Path folder = scratch.resolve("engine" + engines.size());
    engines.add(RocksEngine.open(folder, options.withHistory(Duration.ZERO, 0)));
    return engines.getLast();
  }

  /** Each day ends a file of the record, and has a copy of the state. */
  private void passDays(ArchivedCluster cluster, int days) throws IOException {
    for (int day = 0; day < days; day++) {
      cluster.millis += Duration.ofHours(25).toMillis();
      for (int entry = 0; entry < 20; entry++) {
        cluster.commit();
      }
      cluster.sealPeriod();
      cluster.settle();
      for (RocksEngine engine : engines) {
        engine.maintain();
        engine.flush();
      }
    }
  }

  private void assertRestoresFromTheNewestCopy(ArchivedCluster cluster) throws IOException {
    RocksEngine restored = newEngine();
    List<String> progress = new ArrayList<>();
    var _ =
        ArchiveRestore.to(archive, Long.MAX_VALUE)
            .into(
                restored, scratch.resolve("restored"), new AtOnce(Runnable::run, 3), progress::add);

    assertThat(progress)
        .anyMatch(line -> line.startsWith("Checking"))
        .noneMatch(line -> line.startsWith("Passing"));
    try (View view = restored.view();
        View original = engines.getFirst().view()) {
      assertThat(StateDigest.of(view)).isEqualTo(StateDigest.of(cluster.committed.view()));
      assertThat(view.recordFiles()).isNotEmpty().isEqualTo(original.recordFiles());
    }
  }

  private long bytesOf(String kind) throws IOException {
    long bytes = 0;
    for (String name : store.names(kind)) {
      bytes += archive.get(name).length;
    }
    return bytes;
  }
}
