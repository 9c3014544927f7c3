package io.tidemark.store.engine.rocks.files;

import io.tidemark.api.Bytes;
import io.tidemark.api.Check;
import io.tidemark.store.engine.DamagedState;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.RecordSource;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/**
 * Scans one column of a database, and opens each table when the scan comes to its first key.
 * RocksDB's own scans open all of level 0, so any one of those stops them.
 *
 * <p>No table that may have a wanted version is passed over: a scan fails as it enters the keys of
 * one that cannot be read. So it gives what RocksDB would have given up to there, if no table
 * deletes a row.
 */
public final class SoundTables implements RecordSource, AutoCloseable {
  private static final int MOST_KEPT_OPEN = 128;

  private record Next(Bytes key, SstFileReaderIterator rows) {}

  private final Database database;
  private final Column column;
  private final List<SstFileMetaData> byFirstKey;
  private final Map<String, SstFileReader> open = new HashMap<>();

  public SoundTables(Database database, Column column, DamagedState.Wanted wanted) {
    Check.that(canRead(column), "a table of this column may hide another's rows");
    this.database = database;
    this.column = column;
    var spans = new TableSpans(database);
    this.byFirstKey =
        new ColumnFiles(database, column)
            .levels().stream()
                .flatMap(List::stream)
                .filter(
                    file ->
                        spans.after(file).seqno() < wanted.through()
                            && spans.through(file) > wanted.after())
                .sorted(Comparator.comparing(SoundTables::firstKey))
                .toList();
  }

  /**
   * The request IDs of release 0.1.0 may have been deleted. The record's tables delete only a
   * segment's bare number, which is no row's key.
   */
  public static boolean canRead(Column column) {
    return column.isWrittenOnce() && column != Column.REQUESTS;
  }

  @Override
  public void scan(Column scanned, ScanRange range, boolean cache, Visitor visitor) {
    Check.that(scanned == column && !range.reverse(), "it scans one column, forwards");
    if (open.size() > MOST_KEPT_OPEN) {
      close();
    }
    database.run(
        _ -> {
          List<SstFileReaderIterator> begun = new ArrayList<>();
          try (var options = new ReadOptions()) {
            try {
              merge(range, options, begun, visitor);
            } finally {
              begun.forEach(SstFileReaderIterator::close);
            }
          }
        });
  }

  @Override
  public void close() {
    open.values().forEach(SstFileReader::close);
    open.clear();
  }

  private void merge(
      ScanRange range, ReadOptions options, List<SstFileReaderIterator> begun, Visitor visitor)
      throws RocksDBException {
    Queue<SstFileMetaData> waiting =
        new ArrayDeque<>(byFirstKey.stream().filter(file -> overlaps(file, range)).toList());
    Queue<Next> nexts = new PriorityQueue<>(Comparator.comparing(Next::key));
    while (!waiting.isEmpty() || !nexts.isEmpty()) {
      if (!waiting.isEmpty()
          && (nexts.isEmpty() || firstKey(waiting.element()).compareTo(nexts.element().key) <= 0)) {
        begun.add(reader(waiting.remove()).newIterator(options));
        begun.getLast().seek(range.from());
        offer(begun.getLast(), range, nexts);
        continue;
      }
      Next next = nexts.remove();
      byte[] value = next.rows.value();
      if (!nexts.isEmpty() && nexts.element().key.equals(next.key)) {
        // A start after a crash ingests the last flush's tables again.
        if (!Arrays.equals(value, nexts.element().rows.value())) {
          throw damaged("two tables in " + database.folder() + " differ on " + next.key);
        }
      } else if (!visitor.visit(next.key.array(), value)) {
        return;
      }
      next.rows.next();
      offer(next.rows, range, nexts);
    }
  }

  private static void offer(SstFileReaderIterator rows, ScanRange range, Queue<Next> nexts)
      throws RocksDBException {
    rows.status();
    if (rows.isValid() && range.compare(rows.key(), range.to()) < 0) {
      nexts.add(new Next(Bytes.wrap(rows.key()), rows));
    }
  }

  private SstFileReader reader(SstFileMetaData file) throws RocksDBException {
    SstFileReader known = open.get(file.fileName());
    if (known != null) {
      return known;
    }
    Path path = database.folder().resolve(DataFiles.nameOf(file));
    SstFileReader table = database.newFileReader(column);
    try {
      table.open(path.toString());
      if (path.toFile().length() != file.size() || !endsAs(file, table)) {
        throw damaged(path + " is not the table that was written");
      }
    } catch (RocksDBException | RuntimeException e) {
      table.close();
      throw e;
    }
    open.put(file.fileName(), table);
    return table;
  }

  private static boolean endsAs(SstFileMetaData file, SstFileReader table) {
    try (var options = new ReadOptions();
        SstFileReaderIterator rows = table.newIterator(options)) {
      rows.seekToLast();
      return rows.isValid() && Arrays.equals(rows.key(), file.largestKey());
    }
  }

  private static boolean overlaps(SstFileMetaData file, ScanRange range) {
    return range.compare(file.smallestKey(), range.to()) < 0
        && range.compare(range.from(), file.largestKey()) <= 0;
  }

  private static EngineException damaged(String message) {
    return new EngineException(EngineException.Kind.DAMAGED, message, null);
  }

  private static Bytes firstKey(SstFileMetaData file) {
    return Bytes.wrap(file.smallestKey());
  }
}
