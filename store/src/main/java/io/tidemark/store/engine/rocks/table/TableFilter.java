package io.tidemark.store.engine.rocks.table;

import io.tidemark.store.data.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Builds the Bloom filters of RocksDB's table format 4. Every constant here is part of that format:
 * with another, RocksDB would say that stored keys are absent.
 *
 * <pre>
 * filter = line (64)*, probes for each key (1), number of lines (4)
 * </pre>
 */
final class TableFilter {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int SEED = 0xBC9F1D34;
  private static final int MULTIPLIER = 0xC6A4A793;
  private static final int LINE_BYTES = 64;
  private static final int LINE_BITS = LINE_BYTES * Byte.SIZE;
  private static final int BITS_PER_KEY = 10;
  private static final int PROBES = 6;

  private int[] hashes = new int[1024];
  private int count;

  int keyCount() {
    return count;
  }

  void add(byte[] key, int length) {
    if (count == hashes.length) {
      hashes = Arrays.copyOf(hashes, 2 * count);
    }
    hashes[count++] = hash(key, length);
  }

  /** The filter of the keys that were added since the last call. */
  ByteWriter finish() {
    // An odd number makes the line depend on more of the hash's bits than the probes do.
    int lines = (int) Math.ceilDiv((long) count * BITS_PER_KEY, LINE_BITS) | 1;
    var filter = new ByteWriter(lines * LINE_BYTES + 2 * Long.BYTES);
    int _ = filter.skip(lines * LINE_BYTES);
    byte[] bits = filter.array();
    for (int i = 0; i < count; i++) {
      int hash = hashes[i];
      int line = Integer.remainderUnsigned(hash, lines) * LINE_BYTES;
      int step = Integer.rotateRight(hash, 17);
      for (int probe = 0; probe < PROBES; probe++, hash += step) {
        bits[line + (hash >>> 3 & (LINE_BYTES - 1))] |= (byte) (1 << (hash & 7));
      }
    }
    count = 0;
    return TableBlock.putFixed(filter.putByte(PROBES), lines);
  }

  /** The first MurmurHash, except that the last bytes count as signed. */
  private static int hash(byte[] key, int length) {
    int hash = SEED ^ length * MULTIPLIER;
    int at = 0;
    for (; at + Integer.BYTES <= length; at += Integer.BYTES) {
      hash = (hash + (int) INT.get(key, at)) * MULTIPLIER;
      hash ^= hash >>> 16;
    }
    if (at == length) {
      return hash;
    }
    hash += key[at];
    hash += at + 1 < length ? key[at + 1] << 8 : 0;
    hash += at + 2 < length ? key[at + 2] << 16 : 0;
    hash *= MULTIPLIER;
    return hash ^ hash >>> 24;
  }
}
