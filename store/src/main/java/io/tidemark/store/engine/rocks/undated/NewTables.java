package io.tidemark.store.engine.rocks.undated;

import com.google.common.collect.Iterables;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.buffer.StoredValue;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/**
 * Reads the IDs that a filter lacks, from only those of RocksDB's files that were made after it. It
 * gives each a second name, so that a merge cannot take it away meanwhile.
 */
final class NewTables implements AutoCloseable {
  /** Is shown the key at the start of an array, and says whether to go on. */
  @FunctionalInterface
  interface KeyVisitor {
    boolean visit(byte[] key, int length);
  }

  private static final int LONGEST_KEY = 64 << 10;

  /** Enough of a stored value for its term and its sequence number. */
  private static final int VERSION_BYTES = 20;

  private final Database database;
  private final Set<String> identities = new HashSet<>();
  private final List<Table> tables = new ArrayList<>();
  private final ByteBuffer key = ByteBuffer.allocate(LONGEST_KEY);
  private final ByteBuffer version = ByteBuffer.allocate(VERSION_BYTES);
  private final FilterContents filter;

  private static final class Table {
    final SstFileMetaData file;
    final Path link;
    @Nullable SstFileReader reader;

    Table(SstFileMetaData file, Path link) {
      this.file = file;
      this.link = link;
    }

    void release() {
      if (reader != null) {
        reader.close();
      }
      link.toFile().delete();
    }
  }

  NewTables(Database database, FilterContents filter) {
    this.database = database;
    this.filter = filter;
  }

  static String identityOf(SstFileMetaData file) {
    byte[] checksum = file.fileChecksum();
    return "%s %s %s"
        .formatted(
            DataFiles.nameOf(file),
            file.size(),
            checksum == null ? "" : HexFormat.of().formatHex(checksum));
  }

  /** Takes hold of the new ones among today's files, and returns the identities of them all. */
  Set<String> hold() throws IOException {
    database.run(RocksDB::disableFileDeletions);
    try {
      for (var file : Iterables.concat(new ColumnFiles(database, Column.UNDATED).levels())) {
        identities.add(identityOf(file));
        if (!filter.tables().contains(identityOf(file))) {
          Path link = database.folder().resolve(FilterFile.NAME + "-source-" + tables.size());
          tables.add(new Table(file, link));
          Files.createLink(link, database.folder().resolve(DataFiles.nameOf(file)));
        }
      }
    } finally {
      database.run(RocksDB::enableFileDeletions);
    }
    return identities;
  }

  /**
   * Shows a range's new keys in no order, and says whether the visitor took them all. Ranges must
   * come in ascending order, as it lets go of the files below each.
   */
  boolean scan(ScanRange range, KeyVisitor visitor) {
    List<Table> passed =
        tables.stream()
            .filter(table -> Arrays.compareUnsigned(table.file.largestKey(), range.from()) < 0)
            .toList();
    passed.forEach(Table::release);
    tables.removeAll(passed);
    return tables.stream()
        .filter(table -> Arrays.compareUnsigned(table.file.smallestKey(), range.to()) < 0)
        .allMatch(table -> database.call(_ -> scan(table, range, visitor)));
  }

  @Override
  public void close() {
    tables.forEach(Table::release);
  }

  private boolean scan(Table table, ScanRange range, KeyVisitor visitor) throws RocksDBException {
    if (table.reader == null) {
      table.reader = database.newFileReader(Column.UNDATED);
      table.reader.open(table.link.toString());
    }
    try (var options = new ReadOptions().setFillCache(false);
        SstFileReaderIterator rows = table.reader.newIterator(options)) {
      boolean isWanted = true;
      for (rows.seek(range.from()); isWanted && rows.isValid(); rows.next()) {
        int length = rows.key(key.clear());
        if (Arrays.compareUnsigned(key.array(), 0, length, range.to(), 0, range.to().length) >= 0) {
          break;
        }
        int _ = rows.value(version.clear());
        // A merge puts old IDs into new files.
        if (StoredValue.seqnoOf(version.array()) > filter.throughSeqno()) {
          isWanted = visitor.visit(key.array(), length);
        }
        if (Thread.currentThread().isInterrupted()) {
          throw Refusals.closed();
        }
      }
      rows.status();
      return isWanted;
    }
  }
}
