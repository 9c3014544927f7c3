package io.tidemark.store.engine.rocks.undo;

import io.tidemark.api.Check;
import io.tidemark.api.TxId;
import io.tidemark.store.engine.rocks.buffer.BufferedRow;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes one run of a buffer's young runs as it is flushed, so that a reader visits few runs however
 * often the drain wrote.
 */
public final class UndoMerge {
  private final List<UndoRun> young;
  private final AtomicWrites writes;
  private final UndoRunWriter writer;

  /**
   * Takes all runs up to the buffer's end. A spilled run begins a buffer, so the young are last.
   */
  public UndoMerge(List<UndoRun> all, AtomicWrites writes) {
    int older = (int) all.stream().filter(run -> !run.young()).count();
    this.young = all.subList(older, all.size());
    Check.that(young.stream().allMatch(UndoRun::young), "no spilled run follows a young one");
    this.writes = writes;
    TxId last = all.isEmpty() ? TxId.ZERO : all.getLast().last();
    long span = last.seqno() - (older == 0 ? 0 : all.get(older - 1).last().seqno());
    this.writer =
        new UndoRunWriter(last, span, 0, (key, block) -> writes.put(Column.UNDO, key, block));
  }

  /** Takes the buffer's rows in key order, and each key's oldest first. */
  public void add(BufferedRow row) {
    if (row.historyLength() > 0) {
      int offset = row.keyLength() + row.valueLength();
      writer.add(row.array(), row.keyLength(), row.array(), offset, row.historyLength());
    }
  }

  /** Lists and returns the run that replaces the young ones, if there were any. */
  public @Nullable UndoRun finish() {
    if (young.isEmpty()) {
      return null;
    }
    long deletedSpaces =
        young.stream().mapToLong(UndoRun::deletedSpaces).reduce(0, (a, b) -> a | b);
    UndoRun merged = writer.finish(young.getLast().millis(), deletedSpaces);
    merged.put(writes);
    return merged;
  }
}
