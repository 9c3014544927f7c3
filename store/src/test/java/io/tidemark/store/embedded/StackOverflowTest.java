package io.tidemark.store.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.EveryDepth;
import io.tidemark.store.Snapshot;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Wherever a caller's stack ends, the store keeps its rows and gives back its locks. */
class StackOverflowTest {
  private static final int ROWS = 10_000;
  private static final Table SMALL = Table.of("small", Table.Layout.SMALL);
  private static final Table LARGE = Table.of("large", Table.Layout.LARGE);
  private static final Table RECORD = Table.of("record", Table.Layout.RECORD);
  private static final Bytes LEFT = Bytes.utf8("left");
  private static final Bytes RIGHT = Bytes.utf8("right");

  @TempDir Path folder;
  private EmbeddedStore store;
  private long added;

  @BeforeEach
  void openWithColdCaches() {
    try (var first = EmbeddedStore.open(folder, SMALL, LARGE, RECORD)) {
      for (int row = 0; row < ROWS; row++) {
        Bytes key = key(row);
        first.update(
            tx -> {
              tx.put(SMALL, key, key);
              tx.put(LARGE, key, key);
              tx.append(RECORD, key, key);
            });
      }
    }
    store = EmbeddedStore.open(folder, SMALL, LARGE, RECORD);
    addToBoth();
    store.update(tx -> read(tx, 0));
  }

  @AfterEach
  void allIsAsItWasAndTheStoreCloses() {
    assertTimeoutPreemptively(
        Duration.ofMinutes(1),
        () -> {
          try (Snapshot state = store.snapshot()) {
            IntStream.range(0, ROWS).forEach(row -> read(state, row));
          }
          store.close();
        });
    try (var again = EmbeddedStore.open(folder, SMALL, LARGE, RECORD)) {
      assertThat(again.get(SMALL, LEFT).asLong()).isEqualTo(added);
      assertThat(again.get(SMALL, RIGHT).asLong()).isEqualTo(added);
    }
  }

  @Test
  void inTheReadsOfASnapshot() throws Exception {
    try (Snapshot state = store.snapshot()) {
      EveryDepth.run(row -> read(state, row));
    }
  }

  @Test
  void inTheOpeningOfASnapshot() throws Exception {
    EveryDepth.run(
        row -> {
          try (Snapshot state = store.snapshot()) {
            read(state, row);
          }
        });
  }

  @Test
  void inATransactionThatReadsAtEachLevel() {
    for (int frames = 0; frames < 40; frames++) {
      int skipped = frames;
      assertThatThrownBy(
              () ->
                  store.update(
                      tx -> {
                        tx.add(SMALL, LEFT, 1, Bound.NONE);
                        readDeeper(tx, -skipped);
                      }))
          .isInstanceOf(StackOverflowError.class);
    }
  }

  @Test
  void inTheSequencingOfATransaction() throws Exception {
    EveryDepth.run(_ -> addToBoth());
  }

  @Test
  void inACommitOrARollback() throws Exception {
    EveryDepth.run(_ -> store.commit());
    store.delete(SMALL, key(1));
    EveryDepth.run(_ -> store.rollback());
  }

  private void addToBoth() {
    store.update(
        tx -> {
          tx.add(SMALL, LEFT, 1, Bound.NONE);
          tx.add(SMALL, RIGHT, 1, Bound.NONE);
        });
    added++;
  }

  private static void readDeeper(Reader state, int level) {
    if (level >= 0) {
      var _ = state.get(LARGE, key(level % 1000));
    }
    if (level < Integer.MAX_VALUE) {
      readDeeper(state, level + 1);
    }
  }

  private static void read(Reader state, int row) {
    Bytes key = key(row % ROWS);
    if (!key.equals(state.get(SMALL, key))
        || !key.equals(state.get(LARGE, key))
        || state.scan(RECORD, RecordKey.after(key, 0), 2).size() != 1) {
      throw new AssertionError("row " + row + " is wrong");
    }
  }

  private static Bytes key(int row) {
    return Bytes.utf8(Integer.toString(row));
  }
}
