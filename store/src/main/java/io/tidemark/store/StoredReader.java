package io.tidemark.store;

import io.tidemark.api.Order;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import org.jspecify.annotations.Nullable;

/** One state of the store by stored keys, below the level of tables and indexes. */
public interface StoredReader {
  /** The key's value and version, or null if it is absent. */
  @Nullable Versioned read(StoredKey key);

  Cursor cursor(Span span, Order order);

  /** The same, in a space that nothing writes to, so that a run may depend on all of it. */
  default Cursor frozenCursor(Span span, Order order) {
    return cursor(span, order);
  }

  default Cursor cursor(Span span) {
    return cursor(span, Order.FORWARD);
  }
}
