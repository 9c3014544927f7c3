package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.store.engine.Refusals;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The addresses of one table's rows in one layer. Most tables are not scanned before their flush,
 * so the drain leaves the rows as they came, and the first scan sorts them.
 */
final class TableRows {
  private final byte[] prefix;
  private final int[] addresses;
  private volatile int @Nullable [] sorted;

  TableRows(byte[] prefix, int[] addresses) {
    this.prefix = prefix;
    this.addresses = addresses;
  }

  byte[] prefix() {
    return prefix;
  }

  int[] addresses() {
    return addresses;
  }

  /** Whether every key that the table can have is less than this one. */
  boolean liesBefore(byte[] key) {
    int length = Math.min(key.length, prefix.length);
    return Arrays.compareUnsigned(prefix, 0, prefix.length, key, 0, length) < 0;
  }

  /** Whether no key that the table can have is less than this one. */
  boolean liesFrom(byte[] key) {
    return Arrays.compareUnsigned(prefix, key) >= 0;
  }

  /** Two readers that come at once both sort, so that none waits for one of a lower priority. */
  int[] inKeyOrder(MemorySegment memory) {
    int[] known = sorted;
    if (known == null) {
      known = addresses.clone();
      try {
        new KeySort(memory, known, prefix.length).finish();
      } catch (IllegalStateException freed) {
        throw Refusals.closed();
      }
      sorted = known;
    }
    return known;
  }
}
