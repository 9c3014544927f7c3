package io.tidemark.store.engine.rocks.undo;

import io.tidemark.api.Check;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.rocks.buffer.BufferedRow;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Database;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes one run of a buffer's young runs as it is flushed, so that a reader visits few runs however
 * often the drain wrote.
 */
public final class UndoMerge implements AutoCloseable {
  private final List<UndoRun> young;
  private final UndoFiles files;
  private final UndoRunWriter writer;

  /** Takes all runs up to the buffer's end. It has no young ones if it was loaded or spilled. */
  public UndoMerge(List<UndoRun> all, Database database, String fileName) {
    int older = (int) all.stream().filter(run -> !run.young()).count();
    this.young = all.subList(older, all.size());
    Check.that(young.stream().allMatch(UndoRun::young), "no spilled run follows a young one");
    this.files = new UndoFiles(database, fileName);
    TxId last = all.isEmpty() ? TxId.ZERO : all.getLast().last();
    long span = last.seqno() - (older == 0 ? 0 : all.get(older - 1).last().seqno());
    this.writer = new UndoRunWriter(last, span, 0, files::add);
  }

  /**
   * Takes the buffer's rows in key order, each on its newest state, and leaves it there.
   *
   * @param prior what is to be recorded in place of the row's own, if anything
   */
  public void add(@Nullable Versioned prior, BufferedRow row) {
    if (!young.isEmpty()) {
      writer.add(prior, row);
    }
  }

  /**
   * Lists and returns the run that replaces the young ones, if there were any.
   *
   * @param bytesApart the values that its records only point to
   */
  public @Nullable UndoRun finish(long bytesApart, AtomicWrites writes) {
    if (young.isEmpty()) {
      return null;
    }
    UndoRun merged = writer.finish(young.getLast().millis()).keeping(bytesApart);
    files.ingest();
    merged.put(writes);
    return merged;
  }

  @Override
  public void close() {
    files.close();
  }
}
