package io.tidemark.store.engine.rocks.undated;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/**
 * The lines of a Bloom filter on disk. A key sets bits in one line only, so one read answers for
 * it.
 *
 * <pre>
 * line = bits (60), their CRC-32C plus a number that differs for each line and each file (4)
 * </pre>
 *
 * <p>A lost bit would let a request run twice, so every read checks its line. The added number
 * catches a line that is whole, but lies in the wrong place or is left from an earlier file.
 */
final class FilterLines {
  static final int BYTES = 64;

  private static final int BIT_BYTES = BYTES - Integer.BYTES;
  static final int BITS = BIT_BYTES * Byte.SIZE;

  private static final int PROBES = 7;
  private static final int ODD = 0x9E3779B9;
  private static final XXHash64 HASH = XXHashFactory.safeInstance().hash64();

  private FilterLines() {}

  static long hash(byte[] key, int length, long seed) {
    return HASH.hash(key, 0, length, seed);
  }

  static int lineOf(long hash, int lines) {
    return (int) Math.unsignedMultiplyHigh(hash, lines);
  }

  /** Sets a key's bits in a whole filter. */
  static void add(byte[] filter, long hash) {
    int start = lineOf(hash, filter.length / BYTES) * BYTES;
    for (int probe = 0, bits = (int) hash; probe < PROBES; probe++, bits *= ODD) {
      filter[start + bitOf(bits) / Byte.SIZE] |= (byte) (1 << (bitOf(bits) % Byte.SIZE));
    }
  }

  /** Whether a key's own line has all of its bits. */
  static boolean mayHold(byte[] line, long hash) {
    for (int probe = 0, bits = (int) hash; probe < PROBES; probe++, bits *= ODD) {
      if ((line[bitOf(bits) / Byte.SIZE] & (1 << (bitOf(bits) % Byte.SIZE))) == 0) {
        return false;
      }
    }
    return true;
  }

  /** Writes the checksums of consecutive lines, given the number that the first one adds. */
  static void seal(byte[] lines, int firstNumber) {
    ByteBuffer sums = ByteBuffer.wrap(lines);
    for (int line = 0; line < lines.length / BYTES; line++) {
      sums.putInt(line * BYTES + BIT_BYTES, checksum(lines, line) + firstNumber + line);
    }
  }

  static boolean areSound(byte[] lines, int firstNumber) {
    ByteBuffer sums = ByteBuffer.wrap(lines);
    for (int line = 0; line < lines.length / BYTES; line++) {
      if (sums.getInt(line * BYTES + BIT_BYTES) != checksum(lines, line) + firstNumber + line) {
        return false;
      }
    }
    return true;
  }

  private static int checksum(byte[] lines, int line) {
    var crc = new CRC32C();
    crc.update(lines, line * BYTES, BIT_BYTES);
    return (int) crc.getValue();
  }

  private static int bitOf(int bits) {
    return (int) ((Integer.toUnsignedLong(bits) * BITS) >>> Integer.SIZE);
  }
}
