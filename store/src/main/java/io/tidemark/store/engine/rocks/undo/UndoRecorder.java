package io.tidemark.store.engine.rocks.undo;

import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.buffer.KeyChange;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.SstFileWriter;

/**
 * Makes the undo run of one drain. A delete of a few bytes may replace a value of a megabyte, so
 * the run can be far larger than the batches, and than memory. One that outgrows a limit is
 * <em>spilled</em>: it goes straight into RocksDB as files, where a normal run would go to the
 * write buffer. Its blocks count only once the flush has listed the run, and a start removes any
 * others.
 */
public final class UndoRecorder implements AutoCloseable {
  private static final String SPILL_FILE = "spilled-undo";
  private static final long FILE_BYTES = 64 << 20;

  /** No reader skips this band, whatever version it reads. */
  private static final int SPILLED_BAND = UndoRun.BANDS - 1;

  private final Database database;
  private final TxId last;
  private final long heldLimitBytes;
  private final long keptLimitBytes;
  private final UndoRunWriter writer;
  private final Deque<Map.Entry<byte[], byte[]>> held = new ArrayDeque<>();
  private @Nullable SstFileWriter file;
  private long bytes;
  private long fileBytes;

  /**
   * Begins the run that ends at {@code last}.
   *
   * @param heldLimitBytes a larger run is spilled
   * @param keptLimitBytes a larger run would be reclaimed at once, so it is not written in full
   */
  public UndoRecorder(Database database, TxId last, long heldLimitBytes, long keptLimitBytes) {
    this.database = database;
    this.last = last;
    this.heldLimitBytes = heldLimitBytes;
    this.keptLimitBytes = Math.max(keptLimitBytes, heldLimitBytes);
    this.writer = new UndoRunWriter(last, this::take);
  }

  /** Takes the changes in key order. */
  public void add(KeyChange change) {
    writer.add(change);
  }

  /** Whether the run, once finished, lacks records. No version before its end may then be read. */
  public boolean isPartial() {
    return bytes > keptLimitBytes;
  }

  /** Ends the run, and adds to a layer what belongs there. */
  public UndoRun finish(AtomicWrites layer, long millis) {
    UndoRun young = writer.finish(millis);
    if (bytes <= heldLimitBytes) {
      held.forEach(
          block ->
              layer.put(
                  Column.YOUNG_UNDO,
                  blockKey(0, block),
                  new ByteWriter(0).put(block.getValue(), 0, block.getValue().length)));
      return young;
    }
    endFile();
    List<Long> spaces = List.of(0L, 0L, 0L, young.bandSpaces().getFirst());
    UndoRun spilled =
        new UndoRun(last, 1, millis, young.bytes(), spaces, young.deletedSpaces(), true);
    spilled.put(layer);
    return spilled;
  }

  /** After a failure, gives back the space of a file that was begun. */
  @Override
  public void close() {
    if (file != null) {
      file.close();
      path().toFile().delete();
    }
  }

  private void take(byte[] boundary, ByteWriter block) {
    bytes += block.size();
    if (!isPartial()) {
      held.add(Map.entry(boundary, block.toArray()));
    }
    while (bytes > heldLimitBytes && !held.isEmpty()) {
      spill(held.remove());
    }
  }

  private void spill(Map.Entry<byte[], byte[]> block) {
    database.run(
        _ -> {
          if (file == null) {
            // A file that a crash has left may be a second name of one that RocksDB uses.
            path().toFile().delete();
            file = database.newFileWriter(Column.UNDO);
            file.open(path().toString());
          }
          file.put(blockKey(SPILLED_BAND, block), block.getValue());
        });
    fileBytes += block.getValue().length;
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

  private byte[] blockKey(int band, Map.Entry<byte[], byte[]> block) {
    return UndoRun.blockKey(last.seqno(), band, block.getKey());
  }

  private Path path() {
    return database.folder().resolve(SPILL_FILE);
  }
}
