package io.tidemark.store.engine.rocks.upkeep;

import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.MetaKey;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/**
 * Counts the bytes of big values that writes have replaced. RocksDB learns that a value is dead
 * only when a compaction brings it together with the newer write, and a few small keys start none.
 *
 * <p>The drain thread counts. A count reaches RocksDB in the same flush as its writes.
 */
public final class DeadBytes {

  private final Map<Column, Long> totals = new EnumMap<>(Column.class);
  private final Set<Column> changed = EnumSet.noneOf(Column.class);
  private final Database database;

  public DeadBytes(Database database) {
    this.database = database;
  }

  /**
   * Counts the big values that writes have replaced. Small values matter by their number, which
   * RocksDB does count.
   */
  public void count(Column column, long bytes) {
    if (bytes > 0) {
      long total = totals.computeIfAbsent(column, _ -> read(database, MetaKey.DEAD_BYTES, column));
      totals.put(column, total + bytes);
      changed.add(column);
    }
  }

  public void put(AtomicWrites writes) {
    for (Column column : changed) {
      writes.put(
          Column.META,
          MetaKey.DEAD_BYTES.key(column.storedName()),
          new ByteWriter(10).putNumber(totals.getOrDefault(column, 0L)));
    }
    changed.clear();
  }

  static long read(Database database, MetaKey kind, Column column) {
    byte[] stored = database.live().get(Column.META, kind.key(column.storedName()));
    return stored == null ? 0 : new ByteReader(stored).getNumber();
  }
}
