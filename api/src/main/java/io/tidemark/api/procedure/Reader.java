package io.tidemark.api.procedure;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one version of the store. */
public interface Reader {
  /** The key's value, or null if it is absent. */
  @Nullable Bytes get(Table table, Bytes key);

  /** The first {@code limit} rows of the range, in key order. */
  default List<Row> scan(Table table, KeyRange range, int limit) {
    return scan(table, range, Order.FORWARD, limit);
  }

  /**
   * The first {@code limit} rows of the range, from either end. A transaction depends only on the
   * part that it read, so writes beyond the last row do not make it run again.
   */
  List<Row> scan(Table table, KeyRange range, Order order, int limit);

  /** The first {@code limit} rows whose index key is exactly {@code indexKey}, in key order. */
  default List<Row> lookup(Table table, Index index, Bytes indexKey, int limit) {
    return scanIndex(table, index, KeyRange.only(indexKey), Order.FORWARD, limit);
  }

  /**
   * The first {@code limit} rows whose index keys are in a range, from either end. They are ordered
   * by index key, and then by their own keys.
   */
  default List<Row> scanIndex(
      Table table, Index index, KeyRange indexKeys, Order order, int limit) {
    return scanIndex(table, index, indexKeys, order, null, limit);
  }

  /**
   * The next page of a scan of an index.
   *
   * @param after the last row of the page before, as it was read; null for the first page
   */
  List<Row> scanIndex(
      Table table, Index index, KeyRange indexKeys, Order order, @Nullable Row after, int limit);

  /** How much of the record tables is only in the archive, as of this version. */
  default Retired retired() {
    return Retired.NOTHING;
  }

  /**
   * Where to look up what the caller may read. For a query that is the newest committed state,
   * whichever version it reads. In a client's call, a look-up that a Pending write has changed ends
   * the call with {@code UNAVAILABLE}. For anything else it is this reader.
   */
  default Reader rights() {
    return this;
  }

  /** Whether this identity has been revoked by name, which is for good. As cheap as a setting. */
  default boolean isRevoked(String name) {
    return get(Table.REVOKED, Bytes.utf8("name/" + name)) != null;
  }
}
