package io.tidemark.server.app;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes each read at the watermark of its moment. It is for slow work, since an open snapshot keeps
 * a whole window on the heap while the store fills the next.
 */
record LatestCommitted(Store store) implements Reader {
  @Override
  public @Nullable Bytes get(Table table, Bytes key) {
    try (Snapshot now = store.committedSnapshot()) {
      return now.get(table, key);
    }
  }

  @Override
  public List<Row> scan(Table table, KeyRange range, Order order, int limit) {
    try (Snapshot now = store.committedSnapshot()) {
      return now.scan(table, range, order, limit);
    }
  }

  @Override
  public List<Row> scanIndex(
      Table table, Index index, KeyRange keys, Order order, @Nullable Row after, int limit) {
    try (Snapshot now = store.committedSnapshot()) {
      return now.scanIndex(table, index, keys, order, after, limit);
    }
  }
}
