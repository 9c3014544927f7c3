package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.WindowLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StoreTest {
  private static final Table TABLE = Table.of("t", Table.Layout.SMALL);
  private static final Bytes KEY = Bytes.utf8("k");

  private final MemoryEngine engine = new MemoryEngine();
  private final Store store = new Store(engine, new WindowLimits(100, 1 << 20, 8));

  private static TxBatch put(long term, long seqno, Bytes value) {
    BatchWriter writer = new BatchWriter();
    writer.begin(term, seqno, 0);
    writer.write(Space.of(TABLE).key(KEY), value.array());
    writer.endTransaction();
    return writer.seal();
  }

  private void applyUpTo(long last) {
    for (long seqno = store.head().seqno() + 1; seqno <= last; seqno++) {
      store.apply(put(1, seqno, Bytes.ofLong(seqno)));
    }
  }

  @Test
  void theWindowIsFullUntilItsVersionsAreCommittedAndDrained() {
    applyUpTo(99);
    assertThat(store.isFull()).isFalse();
    applyUpTo(100);
    store.drain();
    assertThat(store.isFull()).isTrue();
    assertThat(store.drained()).isEqualTo(TxId.ZERO);

    store.commit(store.head());
    assertThat(store.isFull()).isTrue();
    store.drain();
    assertThat(store.isFull()).isFalse();
    assertThat(store.window().view().floor()).isGreaterThan(70);
  }

  @Test
  void drainedGenerationsGiveWayToThoseThatAreNotDrained() {
    var large = new Store(engine, new WindowLimits(1000, 48 << 20, 8));
    Bytes value = Bytes.wrap(new byte[1 << 20]);
    for (long seqno = 1; seqno <= 80; seqno++) {
      large.apply(put(1, seqno, value));
      if (seqno == 32) {
        large.commit(large.head());
        large.drain();
        assertThat(large.window().view().floor()).isZero();
      }
    }

    assertThat(large.window().view().floor()).isEqualTo(32);
  }

  @Test
  void readingManyKeysAgainAndAgainGivesEachSnapshotsOwnVersionsFromTheWindowAndTheEngine() {
    var keys = new StoredKey[300];
    Arrays.setAll(keys, i -> new StoredKey(Space.of(TABLE).key(Bytes.ofLong(i))));
    var random = new Random(1);
    List<Snapshot> snapshots = new ArrayList<>();
    var writer = new BatchWriter();
    for (long seqno = 1; seqno <= 900; seqno++) {
      writer.begin(1, seqno, 0);
      byte[] value = random.nextInt(5) == 0 ? null : Bytes.ofLong(seqno).array();
      writer.write(keys[random.nextInt(keys.length)].bytes(), value);
      writer.endTransaction();
      store.apply(writer.seal());
      if (seqno == 300) {
        store.commit(store.head());
        store.drain();
      }
      if (seqno % 100 == 0) {
        snapshots.add(store.snapshot());
      }
    }

    for (Snapshot snapshot : snapshots) {
      Versioned[] oneByOne = Arrays.stream(keys).map(snapshot::read).toArray(Versioned[]::new);
      for (int round = 0; round < 6; round++) {
        assertThat(snapshot.readAll(keys)).containsExactly(oneByOne);
      }
      snapshot.close();
    }
  }

  @Test
  void theWindowIsBoundedInBytesAndARollbackMakesRoom() {
    store.apply(put(1, 1, Bytes.wrap(new byte[600_000])));
    assertThat(store.isFull()).isTrue();
    store.rollbackTo(TxId.ZERO);
    assertThat(store.isFull()).isFalse();
  }

  @Test
  void aKeysHistoryIsWholeWithoutWaitingForTheDrain() {
    applyUpTo(2);
    store.commit(store.head());
    store.drain();
    applyUpTo(4);
    store.commit(store.head());

    try (Snapshot committed = store.snapshotAt(store.head())) {
      assertThat(committed.revisions(TABLE, KEY, 9))
          .map(revision -> revision.value().asLong())
          .containsExactly(4L, 3L, 2L, 1L);
    }
    assertThat(store.drained().seqno()).isEqualTo(2);
  }

  @Test
  void aFullDiskLosesNothing() {
    applyUpTo(5);
    store.commit(store.head());
    engine.setDiskFull(true);
    assertThatThrownBy(store::drain).isInstanceOf(EngineException.class);
    engine.setDiskFull(false);
    store.drain();
    assertThat(store.drained()).isEqualTo(new TxId(1, 5));
  }

  @Test
  void whatIsCommittedCannotBeRolledBack() {
    applyUpTo(5);
    store.commit(new TxId(1, 3));
    assertThatThrownBy(() -> store.rollbackTo(new TxId(1, 2))).hasMessageContaining("for good");
  }

  @Test
  void aVersionFromAnotherTermCannotBeOpenedOrCommitted() {
    applyUpTo(5);
    store.rollbackTo(new TxId(1, 3));
    store.apply(put(2, 4, KEY));
    assertThatThrownBy(() -> store.snapshotAt(new TxId(1, 4))).hasMessageContaining("history");
    assertThatThrownBy(() -> store.snapshotAt(new TxId(2, 5))).hasMessageContaining("not applied");
    assertThatThrownBy(() -> store.commit(new TxId(1, 4)))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void aCheckpointNeverMixesWithTheWindowThatItReplaces() {
    applyUpTo(5);
    store.commit(new TxId(1, 1));
    store.beginReset();
    engine.replaceWith(List.of(put(1, 1, Bytes.ofLong(1)), put(2, 2, KEY)));
    assertThat(store.drain()).isFalse();
    assertThatThrownBy(store::snapshot).hasMessageContaining("checkpoint");

    store.reset();
    try (Snapshot snapshot = store.snapshot()) {
      assertThat(snapshot.version()).isEqualTo(new TxId(2, 2));
      assertThat(snapshot.get(TABLE, KEY)).isEqualTo(KEY);
    }
  }
}
