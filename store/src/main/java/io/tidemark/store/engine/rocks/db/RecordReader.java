package io.tidemark.store.engine.rocks.db;

import io.tidemark.store.engine.ScanRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.PerfContext;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/** Gets and scans of raw records, with fixed read options. {@link Database} makes and frees it. */
public final class RecordReader implements RecordSource {
  private static final int SHORT_BYTES = 256;

  private final Database database;
  private final ReadOptions options;

  RecordReader(Database database, ReadOptions options) {
    this.database = database;
    this.options = options;
  }

  public byte @Nullable [] get(Column column, byte[] key) {
    return database.<byte @Nullable []>call(db -> db.get(database.handle(column), options, key));
  }

  /** The value of each key. RocksDB sorts them, and visits each file once for all. */
  public List<byte @Nullable []> getAll(Column column, List<byte[]> keys) {
    if (keys.size() < 2) {
      return keys.isEmpty() ? List.of() : Collections.singletonList(get(column, keys.getFirst()));
    }
    var columns = Collections.nCopies(keys.size(), database.handle(column));
    List<byte[]> values = database.call(db -> db.multiGetAsList(options, columns, keys));
    var found = new ArrayList<byte @Nullable []>(values);
    for (int i = 0; i < found.size(); i++) {
      if (found.get(i) == null) {
        // The binding gives null for a read that failed too. Only a get tells the two apart.
        found.set(i, get(column, keys.get(i)));
      }
    }
    return found;
  }

  @Override
  public void scan(Column column, ScanRange range, boolean cache, Visitor visitor) {
    database.run(
        db -> {
          try (Slice from = new Slice(range.from());
              Slice to = new Slice(range.to());
              ReadOptions bounded =
                  new ReadOptions(options)
                      .setIterateLowerBound(from)
                      .setIterateUpperBound(to)
                      .setFillCache(cache);
              RocksIterator records = db.newIterator(database.handle(column), bounded)) {
            walk(records, range.reverse(), db.getPerfContext(), visitor);
            records.status();
          }
        });
  }

  /** About how much the ranges take in today's table files, by their indexes alone. */
  public long tableBytes(Column column, List<ScanRange> ranges) {
    long bytes = 0;
    for (ScanRange range : ranges) {
      try (Slice from = new Slice(range.from());
          Slice to = new Slice(range.isEmpty() ? range.from() : range.to())) {
        List<Range> one = List.of(new Range(from, to));
        bytes +=
            database.call(
                db ->
                    db.getApproximateSizes(
                            database.handle(column), one, SizeApproximationFlag.INCLUDE_FILES)[0]);
      }
    }
    return bytes;
  }

  /** Counts a key once for each file that has it. */
  public long estimatedKeys(Column column) {
    return new ColumnFiles(database, column).property("estimate-num-keys");
  }

  /** The counters are this thread's own, and are what tells of the deletes that RocksDB skips. */
  private static void walk(
      RocksIterator records, boolean reverse, PerfContext counters, Visitor visitor) {
    byte[] scratch = new byte[SHORT_BYTES];
    long counted = counters.getInternalDeleteSkippedCount();
    if (reverse) {
      records.seekToLast();
    } else {
      records.seekToFirst();
    }
    while (true) {
      long skipped = counters.getInternalDeleteSkippedCount() - counted;
      if (skipped > 0) {
        counted += skipped;
        visitor.skipped(skipped);
      }
      if (!records.isValid()) {
        return;
      }
      // The binding takes longer to make a short array than to fill one.
      int length = records.key(scratch);
      byte[] key = length <= scratch.length ? Arrays.copyOf(scratch, length) : records.key();
      length = records.value(scratch);
      byte[] value = length <= scratch.length ? Arrays.copyOf(scratch, length) : records.value();
      if (!visitor.visit(key, value)) {
        return;
      }
      if (reverse) {
        records.prev();
      } else {
        records.next();
      }
    }
  }

  /** The reader of whatever has been written to the same database. */
  public RecordReader live() {
    return database.live();
  }

  void free(RocksDB rocks) {
    rocks.releaseSnapshot(options.snapshot());
    options.close();
  }
}
