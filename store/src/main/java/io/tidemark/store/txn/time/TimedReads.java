package io.tidemark.store.txn.time;

import io.tidemark.api.Order;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.window.SettingsCache;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import org.jspecify.annotations.Nullable;

/** The reads of one run's snapshot that may wait for the disk, each under the run's timer. */
public record TimedReads(Snapshot snapshot, ReadTimer timer) implements SettingsCache.Source {
  @Override
  public @Nullable Versioned read(StoredKey key) {
    return timer.time(() -> snapshot.read(key));
  }

  public @Nullable Versioned[] readAll(StoredKey[] keys) {
    return timer.time(() -> snapshot.readAll(keys));
  }

  @Override
  public boolean isEmpty(Space table) {
    return timer.time(() -> snapshot.isEmpty(table));
  }

  public Cursor cursor(Span span, Order order) {
    return timer.timed(() -> snapshot.cursor(span, order));
  }
}
