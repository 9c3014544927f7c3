package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.log.Ancestry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TermHistory;
import io.tidemark.server.transfer.Restoration;
import io.tidemark.store.engine.MemoryEngine;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveMoveTest {
  private static final URI NEW_URL = URI.create("s3://new/place");
  private static final AtOnce IN_TURN = new AtOnce(Runnable::run, 3);

  private final Random random = new Random(1);
  private final FaultyStore oldStore = new FaultyStore(random);
  private final FaultyStore newStore = new FaultyStore(random);
  private final Archive source = new Archive(oldStore, ArchiveKey.generate(), "c", 0);
  private final Archive target = new Archive(newStore, source.key(), "c", 0);
  private ArchivedCluster cluster;

  @TempDir Path scratch;

  @BeforeEach
  void found() throws IOException {
    cluster =
        new ArchivedCluster(source, new MemoryEngine(), LogPosition.ORIGIN, null, random, scratch);
    Succession.of(source).register(Ancestry.of(cluster.terms(), "c").id());
    for (int chunk = 0; chunk < 5; chunk++) {
      addChunkAndCopy();
    }
  }

  @Test
  void whatIsArchivedDuringAMoveComesAlongAndTheOldPlaceNamesTheNew() throws IOException {
    Bytes bank = Bytes.utf8("bank");
    source.putRevocation(bank, bank);

    moveTo(target).from(source, NEW_URL, this::addChunkAndCopy);

    assertThat(restoredFrom(target).position()).isEqualTo(cluster.committed.position());
    assertThat(newStore.names("/log/")).isEqualTo(oldStore.names("/log/"));
    assertThat(target.revocations()).containsOnlyKeys(bank);
    assertThatThrownBy(() -> restoredFrom(source)).hasMessageContaining("moved to " + NEW_URL);
  }

  @Test
  void aMoveThatFailsLeavesNoArchiveAndGoesOnWhenItIsRunAgain() throws IOException {
    newStore.isWriteOnce = true;
    int failures = 0;
    while (ArchiveIdentity.read(target).historyOf(0).isEmpty()) {
      assertThatThrownBy(() -> restoredFrom(target)).isInstanceOf(IOException.class);
      newStore.faults = 0.03;
      try {
        moveTo(target).from(source, NEW_URL, () -> {});
      } catch (IOException e) {
        assertThat(e).hasMessage("it is down");
        failures++;
      }
      newStore.faults = 0;
    }

    assertThat(failures).isPositive();
    assertThat(restoredFrom(target).position()).isEqualTo(cluster.committed.position());
    for (String name : oldStore.names("/000000000000000/")) {
      assertThat(target.get(name)).isEqualTo(source.get(name));
    }
  }

  @Test
  void theNewPlaceFollowsTheHistoryThatARecoveryKept() throws IOException {
    TxId kept = cluster.committed.position();
    addChunkAndCopy();
    addChunkAndCopy();

    recoverAfter(kept);
    moveTo(target).from(source, NEW_URL, () -> {});

    assertThat(restoredFrom(target).position()).isEqualTo(cluster.committed.position());
    var lost = new TxId(kept.term(), kept.seqno() + 1);
    assertThatThrownBy(() -> ArchiveRestore.to(target, lost)).hasMessageContaining("given up");
  }

  @Test
  void aDamagedObjectIsNamedAndLeftOut() throws IOException {
    String chunk = oldStore.names("/log/").get(1);
    oldStore.damage(chunk);
    ArchiveMove move = moveTo(target);

    move.from(source, NEW_URL, () -> {});

    assertThat(move.damaged()).containsExactly(chunk);
    assertThat(newStore.objects).doesNotContainKey(chunk);
  }

  @Test
  void aDamagedObjectOfTheNewPlaceIsReplaced() throws IOException {
    moveTo(target).from(source, NEW_URL, () -> {});
    String chunk = newStore.names("/log/").get(1);
    newStore.damage(chunk);
    ArchiveMove again = moveTo(target);

    again.from(source, NEW_URL, () -> {});

    assertThat(again.copied()).isOne();
    assertThat(target.get(chunk)).isEqualTo(source.get(chunk));
  }

  @Test
  void everyKindOfObjectComesAlongEvenAfterARecovery() throws IOException {
    TxId kept = cluster.committed.position();
    addChunkAndCopy();
    List<String> names =
        List.of(source.folder("record") + "file/0000", source.folder("novel") + "x", "c/novel/x");
    for (String name : names) {
      source.put(name, new byte[] {1});
    }

    recoverAfter(kept);
    moveTo(target).from(source, NEW_URL, () -> {});

    assertThat(newStore.objects.keySet()).containsAll(names);
  }

  @Test
  void aParentThatAnEarlierMoveLeftBehindIsNoticedAndFetched() throws IOException {
    MemoryEngine engine = restoredFrom(source);
    long now = cluster.millis;
    LogPosition start = Restoration.resume(engine, cluster.terms(), now, Map.of());
    cluster = new ArchivedCluster(target.in(now), engine, start, null, random, scratch);
    moveTo(target.in(now)).from(source.in(now), NEW_URL, () -> {});
    newStore.names(source.root()).forEach(newStore.objects::remove);
    var check = new LeftBehind(target.in(now));

    assertThatThrownBy(check::requireNothing).hasMessageContaining("objects of incarnation 0");

    moveTo(target.in(now)).from(source.in(now), NEW_URL, () -> {});
    check.requireNothing();
  }

  @Test
  void aMoveToTheSamePlaceUnderAnotherUrlDoesNotCloseIt() throws IOException {
    moveTo(source).from(source, NEW_URL, () -> {});

    assertThat(restoredFrom(source).position()).isEqualTo(cluster.committed.position());
  }

  @Test
  void aRehearsalCopiesItsParentsArchiveAndCannotMoveIntoIt() throws IOException {
    var before = Map.copyOf(oldStore.objects);
    MemoryEngine engine = restoredFrom(source);
    long now = cluster.millis;
    LogPosition start = Restoration.resume(engine, cluster.terms(), now, Map.of());
    cluster = new ArchivedCluster(target.in(now), engine, start, null, random, scratch);

    assertThatThrownBy(() -> moveTo(source.in(now)).begin(1))
        .hasMessageContaining("another history's archive");
    moveTo(target.in(now)).from(source.in(now), NEW_URL, () -> {});
    addChunkAndCopy();

    assertThat(oldStore.objects).isEqualTo(before);
    assertThat(newStore.names("/log/")).containsAll(oldStore.names("/log/"));
    assertThat(restoredFrom(target).position()).isEqualTo(cluster.committed.position());
  }

  @Test
  void aPlaceThatWasGivenUpAsLostNamesTheNewOneToARestore() throws IOException {
    ArchiveMove move = moveTo(target);

    move.begin(cluster.committed.position().seqno());
    move.abandon(source, NEW_URL);

    assertThatThrownBy(() -> restoredFrom(source)).hasMessageContaining("moved to " + NEW_URL);
  }

  @Test
  void anEmptyMountIsNotCopiedAsIfItWereTheArchive() {
    oldStore.objects.clear();

    assertThatThrownBy(() -> moveTo(target).from(source, NEW_URL, () -> {}))
        .hasMessageContaining("has no archive");
    assertThat(newStore.objects).isEmpty();
  }

  private ArchiveMove moveTo(Archive place) {
    TermHistory terms = cluster.terms();
    Ancestry ancestry = Ancestry.of(terms, "c");
    TxId restored = ancestry.parent().map(Ancestry.Ancestor::cutAt).orElse(TxId.ZERO);
    var described = new ArchiveMove.Cluster(ancestry.id(), terms.incarnation().term(), restored);
    return new ArchiveMove(place, described, IN_TURN, _ -> {});
  }

  private void recoverAfter(TxId kept) throws IOException {
    cluster = cluster.branchAt(kept.seqno(), source);
    cluster.recover();
    cluster.settle();
  }

  private void addChunkAndCopy() throws IOException {
    cluster.millis += Duration.ofDays(2).toMillis();
    cluster.commit();
    cluster.settle();
  }

  private MemoryEngine restoredFrom(Archive place) throws IOException {
    var engine = new MemoryEngine();
    var _ =
        ArchiveRestore.to(place, Long.MAX_VALUE)
            .into(engine, scratch.resolve("restored"), IN_TURN, _ -> {});
    return engine;
  }
}
