package io.tidemark.store.engine.rocks.flush;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.buffer.BufferedRow;
import io.tidemark.store.engine.rocks.buffer.SortedRows;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.engine.rocks.db.TableShape;
import io.tidemark.store.engine.rocks.table.TableWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Writes sorted rows straight into one of RocksDB's files, with no skip list on the way. */
final class TableFile {
  private final Database database;
  private final Column column;
  private final byte[] prefix;
  private final Pace pace;
  private final ByteWriter prefixedKey;
  private final ByteWriter value = new ByteWriter(4096);
  private boolean isRewritten;
  private int unpacedBytes;

  /** Each key gets the prefix. */
  TableFile(Database database, Column column, byte[] prefix, Pace pace) {
    this.database = database;
    this.column = column;
    this.prefix = prefix;
    this.pace = pace;
    this.prefixedKey = new ByteWriter(256).put(prefix, 0, prefix.length);
  }

  /**
   * Writes each row's newest state, syncs the file and reads it back. The observer is shown every
   * row once, even if the file has to be written again.
   */
  void write(
      Path path,
      SortedRows rows,
      Predicate<BufferedRow> isLeftOut,
      Consumer<BufferedRow> observer) {
    var _ =
        DataFiles.writeChecked(
            path,
            () -> {
              writeOnce(path, rows, isLeftOut, isRewritten ? _ -> {} : observer);
              isRewritten = true;
              return path;
            });
  }

  private void writeOnce(
      Path path,
      SortedRows rows,
      Predicate<BufferedRow> isLeftOut,
      Consumer<BufferedRow> observer) {
    try (var table = new TableWriter(path, TableShape.of(column), database.usesDirectIo())) {
      if (prefix.length > 0) {
        // Makes all files with this prefix overlap, or RocksDB would never merge them.
        table.delete(prefix, prefix.length);
      }
      rows.forEach(
          row -> {
            // RocksDB takes no empty file.
            if (!isLeftOut.test(row) || table.isEmpty()) {
              add(row, table);
            }
            observer.accept(row);
            unpacedBytes += row.sizeBytes();
            if (unpacedBytes >= Pace.STEP_BYTES) {
              pace.advance(unpacedBytes);
              unpacedBytes = 0;
            }
          });
      table.finish();
    } catch (IOException e) {
      throw EngineFailures.of(e, database.folder());
    }
  }

  private void add(BufferedRow row, TableWriter table) throws IOException {
    byte[] key = row.array();
    if (prefix.length > 0) {
      prefixedKey.truncate(prefix.length);
      key = prefixedKey.put(key, 0, row.keyLength()).array();
    }
    if (row.isDelete()) {
      table.delete(key, prefix.length + row.keyLength());
    } else {
      value.truncate(0);
      row.appendStored(value);
      table.put(key, prefix.length + row.keyLength(), value);
    }
  }
}
