package io.tidemark.server.peer;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Arrays for proposals that arrive, which would otherwise be over a quarter of a leader's garbage.
 * One that is never given back is simply collected. Any thread may use this.
 */
final class SpareArrays {
  static final SpareArrays SHARED = new SpareArrays();

  private static final int SMALLEST_BITS = 12;
  private static final int LARGEST_BITS = 18;
  private static final int MOST_OF_A_SIZE = 8;

  /** By size, each a power of two. The last one given back is the likeliest to be in a cache. */
  private final List<Deque<byte[]>> spares =
      Stream.<Deque<byte[]>>generate(ArrayDeque::new)
          .limit(LARGEST_BITS - SMALLEST_BITS + 1)
          .toList();

  /** An array of so many bytes or up to twice as many, which may hold anything. */
  byte[] take(int bytes) {
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(bytes - 1);
    if (bits < SMALLEST_BITS || bits > LARGEST_BITS) {
      return new byte[bytes];
    }
    byte[] spare = poll(bits);
    return spare != null ? spare : new byte[1 << bits];
  }

  /** Takes an array that nobody uses any more, and that has not been given back already. */
  synchronized void giveBack(byte[] array) {
    int bits = Integer.numberOfTrailingZeros(array.length);
    if (bits >= SMALLEST_BITS && bits <= LARGEST_BITS && array.length == 1 << bits) {
      Deque<byte[]> ofSize = spares.get(bits - SMALLEST_BITS);
      if (ofSize.size() < MOST_OF_A_SIZE) {
        ofSize.push(array);
      }
    }
  }

  private synchronized byte @Nullable [] poll(int bits) {
    return spares.get(bits - SMALLEST_BITS).poll();
  }
}
