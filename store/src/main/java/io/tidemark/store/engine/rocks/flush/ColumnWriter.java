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
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes one column's sorted rows straight into RocksDB's files, with no skip list on the way. */
final class ColumnWriter {
  private final Database database;
  private final TableShape shape;
  private final Supplier<Path> newPath;
  private final Pace pace;
  private final List<Path> paths = new ArrayList<>();
  private final List<TableWriter> tables = new ArrayList<>();
  private final ByteWriter prefixedKey = new ByteWriter(256);
  private final ByteWriter value = new ByteWriter(4096);

  private int prefixLength;
  private byte @Nullable [] cut;
  private Predicate<BufferedRow> isLeftOut = _ -> false;
  private BiConsumer<BufferedRow, ByteWriter> stored = BufferedRow::appendStored;
  private int unpacedBytes;

  ColumnWriter(Database database, Column column, Supplier<Path> newPath, Pace pace) {
    this.database = database;
    this.shape = TableShape.of(column);
    this.newPath = newPath;
    this.pace = pace;
  }

  void prefixEachKey(byte[] prefix) {
    prefixLength = prefixedKey.put(prefix, 0, prefix.length).size();
  }

  /** Puts the keys up to one and those beyond it into different files. */
  void cutAfter(byte[] key) {
    cut = key;
  }

  /** Has another say what is stored for a row that is no delete. */
  void storeBy(BiConsumer<BufferedRow, ByteWriter> appender) {
    stored = appender;
  }

  /** Such rows need not be stored. */
  void leaveOut(Predicate<BufferedRow> needless) {
    isLeftOut = needless;
  }

  /**
   * Writes each row's newest state and shows it to the observer, syncs the files and reads them
   * back.
   */
  void write(SortedRows rows, Consumer<BufferedRow> observer) {
    try {
      rows.forEach(
          row -> {
            add(row);
            observer.accept(row);
            unpacedBytes += row.sizeBytes();
            if (unpacedBytes >= Pace.STEP_BYTES) {
              pace.advance(unpacedBytes);
              unpacedBytes = 0;
            }
          });
      tables.getLast().finish();
      paths.forEach(DataFiles::checkJustWritten);
    } catch (IOException e) {
      throw EngineFailures.of(e, database.folder());
    } finally {
      tables.forEach(TableWriter::close);
    }
  }

  private void add(BufferedRow row) throws IOException {
    if (tables.isEmpty() || isFirstBeyondCut(row)) {
      beginTable(); // RocksDB takes no empty file, so this row is stored in any case.
    } else if (isLeftOut.test(row)) {
      return;
    }
    byte[] key = row.array();
    if (prefixLength > 0) {
      prefixedKey.truncate(prefixLength);
      key = prefixedKey.put(key, 0, row.keyLength()).array();
    }
    if (row.isDelete()) {
      tables.getLast().delete(key, prefixLength + row.keyLength());
    } else {
      value.truncate(0);
      stored.accept(row, value);
      tables.getLast().put(key, prefixLength + row.keyLength(), value);
    }
  }

  private boolean isFirstBeyondCut(BufferedRow row) {
    return cut != null
        && tables.size() == 1
        && tables.getLast().endsBy(cut)
        && row.compareKey(cut) > 0;
  }

  private void beginTable() throws IOException {
    if (!tables.isEmpty()) {
      tables.getLast().finish();
    }
    paths.add(newPath.get());
    tables.add(new TableWriter(paths.getLast(), shape, database.directBlockBytes()));
    if (prefixLength > 0) {
      // Makes all files with this prefix overlap, or RocksDB would never merge them.
      tables.getLast().delete(prefixedKey.array(), prefixLength);
    }
  }
}
