package io.tidemark.store;

import io.tidemark.store.data.Versioned;
import io.tidemark.store.window.StoredKey;
import org.jspecify.annotations.Nullable;

/**
 * The counters that one snapshot has lately found in the window. A look-up there first passes every
 * version that is newer than the snapshot, and a large bank's position gains thousands of those
 * while one batch of runs is made. With this, a batch passes them once. Threads may race to fill
 * it, and a loss costs one look-up.
 */
final class RecentReads {
  private static final int SLOTS = 128;

  private record Found(StoredKey key, Versioned value) {}

  private final @Nullable Found[] slots = new Found[SLOTS];

  @Nullable Versioned get(StoredKey key) {
    Found found = slots[key.hashCode() & (SLOTS - 1)];
    return found != null && found.key().equals(key) ? found.value() : null;
  }

  void put(StoredKey key, Versioned value) {
    if (value.value().length == Long.BYTES && get(key) == null) {
      slots[key.hashCode() & (SLOTS - 1)] = new Found(key, value);
    }
  }
}
