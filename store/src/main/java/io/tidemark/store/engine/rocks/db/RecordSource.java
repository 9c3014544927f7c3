package io.tidemark.store.engine.rocks.db;

import io.tidemark.store.engine.ScanRange;
import java.util.function.BiConsumer;

/** Raw records in key order: those of RocksDB alone, or with the write buffers on top. */
public interface RecordSource {
  /** Receives the records of a scan. */
  @FunctionalInterface
  interface Visitor {
    /** Takes a record, and says whether to go on. */
    boolean visit(byte[] key, byte[] value);

    /** Hears that the scan has passed over deleted keys, since the last record or its start. */
    default void skipped(long deletes) {}
  }

  /** Visits a range in order. Pass {@code cache} for short ranges that will be read again. */
  void scan(Column column, ScanRange range, boolean cache, Visitor visitor);

  default void scan(Column column, byte[] from, byte[] to, boolean cache, Visitor visitor) {
    scan(column, ScanRange.forward(from, to), cache, visitor);
  }

  /** Visits the records of {@link Column#META} of one kind. */
  default void scanMeta(MetaKey kind, BiConsumer<byte[], byte[]> action) {
    scan(
        Column.META,
        kind.key(),
        kind.end(),
        false,
        (key, value) -> {
          action.accept(key, value);
          return true;
        });
  }
}
