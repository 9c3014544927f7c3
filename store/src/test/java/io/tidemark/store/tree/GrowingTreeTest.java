package io.tidemark.store.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.history.HistoryId;
import io.tidemark.api.history.TreeHead;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.receipt.MerkleHashes;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.engine.AppendedRows;
import io.tidemark.store.engine.AppendedRows.Appended;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tree of tiny tiles, whose stretches are stored and made again from their rows. */
class GrowingTreeTest {
  private static final TreeLimits LIMITS = new TreeLimits(8, 1, 5, 1 << 20);
  private static final StoredTree.Beginning BEGINNING =
      new StoredTree.Beginning(0, Bytes.wrap(new byte[32]));
  private static final Space PAYMENTS = new Space(Family.RECORD, "l.pa");

  private final EmbeddedStore store = EmbeddedStore.inMemory();
  private final List<Appended> record = new ArrayList<>();
  private final RowSource source =
      (after, through) ->
          new AppendedRows(
              record.stream().filter(row -> row.seqno() > after && row.seqno() <= through).toList(),
              through);
  private GrowingTree tree = load();
  private long seqno;

  @AfterEach
  void closeTheStore() {
    store.close();
  }

  /** The root was computed with OpenSSL and Python's hashlib. Saved receipts depend on it. */
  @Test
  void theHashOfALeafIsFrozen() {
    commit(1);

    assertThat(HexFormat.of().formatHex(tree.view().head().root().array()))
        .isEqualTo("4f551d98c50a299759caa3684781ce431cb829d3d22e18e3bd169ea28aef6d73");
  }

  @Test
  void everyRowAndEveryEarlierTreeIsProvedThroughStoresAndRestarts() {
    var random = new Random(1);
    List<TreeHead> heads = new ArrayList<>();
    for (int step = 0; step < 150; step++) {
      commit(random.nextInt(10) == 0 ? 20 : random.nextInt(3));
      heads.add(tree.view().head());
      storeUpTo(tree.view().size() - random.nextInt(9));
      if (random.nextInt(20) == 0) {
        tree = load();
        tree.add(source.read(tree.hashedSeqno(), seqno));
        assertThat(tree.view().head()).isEqualTo(heads.getLast());
      }
    }

    try (Snapshot state = store.snapshot()) {
      var reader = new TreeReader(tree.view(), state, source);
      assertThat(record).allMatch(row -> reader.prove(row, note()).index() == record.indexOf(row));
      for (TreeHead earlier : heads) {
        for (TreeHead later : heads.subList(heads.indexOf(earlier), heads.size())) {
          List<Bytes> proof = reader.consistency(earlier.size(), later.size());
          assertThat(MerkleHashes.provesConsistency(earlier, later, proof)).isTrue();
          var other = new TreeHead(earlier.size(), MerkleHashes.sha256(earlier.root()));
          assertThat(MerkleHashes.provesConsistency(other, later, proof)).isFalse();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"changed", "removed", "added"})
  void noRowOfAStretchIsProvedOnceOneOfThemWasEdited(String edit) {
    commit(3);
    commit(3);
    storeUpTo(6);
    tree = load();
    Appended victim = record.get(2);
    switch (edit) {
      case "changed" ->
          record.set(2, new Appended(victim.key(), new Versioned(1, 1, new byte[] {7})));
      case "removed" -> record.remove(2);
      default -> record.add(3, new Appended(Stamp.restamped(victim.key(), 1, 3), victim.stored()));
    }

    try (Snapshot state = store.snapshot()) {
      assertThatThrownBy(
              () -> new TreeReader(tree.view(), state, source).prove(record.get(2), note()))
          .hasMessageContaining("is not what was signed");
    }
  }

  private void commit(int rows) {
    var batch = new BatchWriter();
    batch.begin(1, ++seqno, 0);
    for (int number = 0; number < rows; number++) {
      byte[] key = PAYMENTS.key(RecordKey.of(Bytes.utf8("north/south/"), seqno, number));
      byte[] value = Bytes.utf8("row " + record.size()).array();
      batch.insert(key, value);
      record.add(new Appended(key, new Versioned(1, seqno, value)));
    }
    batch.endTransaction();
    tree.add(batch.seal());
  }

  private void storeUpTo(long size) {
    List<TreeStretch> stretches = tree.unstored(size);
    if (!stretches.isEmpty()) {
      store.update(tx -> StoredTree.store(tx, stretches));
      tree.stored(stretches.getLast().to());
    }
  }

  private GrowingTree load() {
    try (Snapshot state = store.snapshot()) {
      return new GrowingTree(BEGINNING, state, LIMITS);
    }
  }

  private HeadNote note() {
    var head = new Head(new Epoch(HistoryId.of(new byte[16]), 0), new TxId(1, seqno), 0);
    return new HeadNote(head, HeadNote.textOf(head, tree.view().head()), List.of());
  }
}
