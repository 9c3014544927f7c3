package io.tidemark.store.engine.rocks.undo;

import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.buffer.TableWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.SstFileWriter;

/**
 * Writes one drain's undo run straight into RocksDB as files, where a normal run would go to the
 * write buffer. A delete of a few bytes may replace a value of a megabyte, so a run can be far
 * larger than its batches, and than memory. The blocks count only once a flush has listed the run,
 * and a start removes any others.
 */
public final class UndoSpill implements AutoCloseable {
  private static final String SPILL_FILE = "spilled-undo";
  private static final long FILE_BYTES = 64 << 20;

  /** No reader skips this band, whatever version it reads. */
  private static final int SPILLED_BAND = UndoRun.BANDS - 1;

  private final Database database;
  private final long keptLimitBytes;
  private final UndoRunWriter writer;
  private final RowHistory histories = new RowHistory();
  private final ByteWriter history = new ByteWriter(1024);
  private @Nullable SstFileWriter file;
  private long bytes;
  private long fileBytes;

  /**
   * Begins the run that ends at {@code last}.
   *
   * @param keptLimitBytes a larger run would be reclaimed at once, so it is not written in full
   */
  public UndoSpill(Database database, TxId last, long keptLimitBytes) {
    this.database = database;
    this.keptLimitBytes = keptLimitBytes;
    this.writer = new UndoRunWriter(last, 1, SPILLED_BAND, this::write);
  }

  /** Takes the keys in order, each with its prior. */
  public void add(TableWrites table, int key) {
    history.truncate(0);

    histories.append(table, key, history);
    writer.add(table.copyKey(key), table.keyLength(key), history.array(), 0, history.size());
  }

  /** Whether the run, once finished, lacks records. No version before its end may then be read. */
  public boolean isPartial() {
    return bytes > keptLimitBytes;
  }

  /** Ends the run, which the caller must list. */
  public UndoRun finish(long millis) {
    UndoRun run = writer.finish(millis, histories.deletedSpaces());
    endFile();
    return run;
  }

  /** After a failure, gives back the space of a file that was begun. */
  @Override
  public void close() {
    if (file != null) {
      file.close();
      path().toFile().delete();
    }
  }

  private void write(byte[] key, ByteWriter block) {
    bytes += block.size();
    if (isPartial()) {
      return;
    }
    database.run(
        _ -> {
          if (file == null) {
            // A file that a crash has left may be a second name of one that RocksDB uses.
            path().toFile().delete();
            file = database.newFileWriter(Column.UNDO);
            file.open(path().toString());
          }
          file.put(key, block.toArray());
        });
    fileBytes += block.size();
    if (fileBytes >= FILE_BYTES) {
      endFile();
    }
  }

  private void endFile() {
    SstFileWriter full = file;
    if (full != null) {
      database.run(_ -> full.finish());
      DataFiles.checkJustWritten(path());
      database.ingest(Column.UNDO, path());
      full.close();
      file = null;
      fileBytes = 0;
    }
  }

  private Path path() {
    return database.folder().resolve(SPILL_FILE);
  }
}
