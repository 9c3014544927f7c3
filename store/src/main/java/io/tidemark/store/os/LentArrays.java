package io.tidemark.store.os;

import io.tidemark.api.Bytes;
import java.util.Arrays;

/**
 * Arrays of exact lengths, each of which is lent until the next is asked for. A new one would be
 * garbage at once, and reading what was just written to it waits for memory. One thread.
 */
public final class LentArrays {
  private static final int SLOTS = 256;
  private static final int MOST_KEPT_BYTES = 4096;

  private final Bytes[] kept = new Bytes[SLOTS];

  public LentArrays() {
    Arrays.fill(kept, Bytes.EMPTY);
  }

  /** It holds anything. */
  public Bytes ofLength(int length) {
    Bytes lent = kept[length % SLOTS];
    if (lent.length() != length) {
      lent = Bytes.wrap(new byte[length]);
      kept[length % SLOTS] = length <= MOST_KEPT_BYTES ? lent : Bytes.EMPTY;
    }
    return lent;
  }

  public Bytes copy(byte[] array, int from, int to) {
    Bytes lent = ofLength(to - from);
    System.arraycopy(array, from, lent.array(), 0, to - from);
    return lent;
  }
}
