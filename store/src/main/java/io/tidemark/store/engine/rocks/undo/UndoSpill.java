package io.tidemark.store.engine.rocks.undo;

import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.rocks.buffer.BufferedRow;
import io.tidemark.store.engine.rocks.db.Database;
import org.jspecify.annotations.Nullable;

/**
 * Writes one drain's undo run straight into files, where a normal run would wait in the write
 * buffer. A delete of a few bytes may replace a value of a megabyte, so a run can be far larger
 * than its batches, and than memory.
 */
public final class UndoSpill implements AutoCloseable {
  /** No reader skips this band, whatever version it reads. */
  private static final int SPILLED_BAND = UndoRun.BANDS - 1;

  private final UndoFiles files;
  private final long keptLimitBytes;
  private final UndoRunWriter writer;
  private long bytes;

  /**
   * Begins the run that ends at {@code last}.
   *
   * @param keptLimitBytes a larger run would be reclaimed at once, so it is not written in full
   */
  public UndoSpill(Database database, TxId last, long keptLimitBytes) {
    this.files = new UndoFiles(database, "spilled-undo");
    this.keptLimitBytes = keptLimitBytes;
    this.writer = new UndoRunWriter(last, 1, SPILLED_BAND, this::write);
  }

  /** Takes the rows in key order, each with the prior that it lacks, if any. */
  public void add(@Nullable Versioned prior, BufferedRow row) {
    writer.add(prior, row);
  }

  /** Whether the run, once finished, lacks records. No version before its end may then be read. */
  public boolean isPartial() {
    return bytes > keptLimitBytes;
  }

  /** Ends the run, which the caller must list. */
  public UndoRun finish(long millis) {
    UndoRun run = writer.finish(millis);
    files.ingest();
    return run;
  }

  @Override
  public void close() {
    files.close();
  }

  private void write(byte[] key, ByteWriter block) {
    bytes += block.size();
    if (!isPartial()) {
      files.add(key, block);
    }
  }
}
