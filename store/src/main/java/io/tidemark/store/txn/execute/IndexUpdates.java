package io.tidemark.store.txn.execute;

import io.tidemark.api.Bytes;
import io.tidemark.api.json.StoredReads;
import io.tidemark.store.IndexSpace;
import io.tidemark.store.StoredTable;
import io.tidemark.store.window.StoredKey;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The writes to indexes that follow when a row changes from one value to another. */
final class IndexUpdates {
  private static final byte[] EMPTY = new byte[0];

  /** A row's entry in one index, before and after. */
  private record Move(@Nullable StoredKey from, @Nullable StoredKey to) {
    static Move in(IndexSpace index, Bytes key, byte @Nullable [] before, byte @Nullable [] after) {
      // An extractor may read any part of a row, and is not what writes it.
      try (var _ = new StoredReads(/* areWanted= */ false)) {
        return new Move(index.entry(key, before), index.entry(key, after));
      }
    }
  }

  private IndexUpdates() {}

  static void write(
      ReadWriteSet readWriteSet,
      StoredTable table,
      Bytes key,
      byte @Nullable [] before,
      byte @Nullable [] after) {
    for (IndexSpace index : table.indexes()) {
      apply(readWriteSet, Move.in(index, key, before, after), true);
    }
    for (StoredTable.Upcoming next : table.upcoming()) {
      IndexSpace active =
          table.indexes().stream()
              .filter(index -> index.space().equals(next.entries().space()))
              .findAny()
              .orElse(null);
      Move move = tryMove(next.entries(), key, before, after);
      if (move == null || (active != null && !move.equals(Move.in(active, key, before, after)))) {
        readWriteSet.set(next.objection(), EMPTY, true);
      } else if (active == null) {
        apply(readWriteSet, move, false);
      }
    }
  }

  /** Null if the extractor throws: a version that is not active yet must not fail any write. */
  private static @Nullable Move tryMove(
      IndexSpace index, Bytes key, byte @Nullable [] before, byte @Nullable [] after) {
    try {
      return Move.in(index, key, before, after);
    } catch (RuntimeException | LinkageError | StackOverflowError | AssertionError _) {
      return null;
    }
  }

  private static void apply(ReadWriteSet readWriteSet, Move move, boolean isComplete) {
    if (Objects.equals(move.from(), move.to())) {
      return;
    }
    if (move.from() != null) {
      readWriteSet.set(move.from(), null, true);
    }
    if (move.to() != null && isComplete) {
      readWriteSet.insertDerived(move.to(), EMPTY);
    } else if (move.to() != null) {
      readWriteSet.set(move.to(), EMPTY, true);
    }
  }
}
