package io.tidemark.store.window;

import io.tidemark.store.data.Versioned;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The rows that one snapshot has read, for its other readers. Thread-safe. */
public final class RememberedReads {
  private static final long MOST_BYTES = 4 << 20;
  private static final int BYTES_PER_ROW = 128;

  private final Map<StoredKey, Versioned> rows = new ConcurrentHashMap<>(512);
  private final AtomicLong bytes = new AtomicLong();

  /** Whether further rows go unremembered. */
  public boolean isFull() {
    return bytes.get() >= MOST_BYTES;
  }

  public @Nullable Versioned read(StoredKey key, Function<StoredKey, @Nullable Versioned> lookUp) {
    Versioned known = rows.get(key);
    if (known != null) {
      return WindowView.valueOf(known);
    }
    Versioned row = lookUp.apply(key);
    if (!isFull()) {
      rows.put(key, row == null ? WindowView.DELETED : row);
      bytes.addAndGet(BYTES_PER_ROW + key.bytes().length + (row == null ? 0L : row.value().length));
    }
    return row;
  }
}
