package io.tidemark.store.data.batch;

import io.tidemark.api.Check;
import io.tidemark.api.Limits;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.Words;

/**
 * Where a stored key's space and names end, as one number. The node that makes a run works this
 * out, so that the sequencer searches no key.
 *
 * <p>Its lowest byte is the length of the space. Each next one is the length of a name that a slash
 * follows, or zero if there are no more. {@code bank-007/42} in the table {@code cash} is 0x0806.
 */
public final class KeyShape {
  public static final int BITS = Byte.SIZE * (1 + BatchFormat.NAMES_IN_KEY);

  /** A shorter part of a key gains nothing by a code. */
  private static final int SHORTEST_NAME = 3;

  private KeyShape() {}

  public static int of(ByteSlice key) {
    return of(key.array(), key.offset(), key.length());
  }

  public static int of(byte[] array, int offset, int length) {
    int shape = Space.prefixLength(array, offset);
    Check.that(shape <= 0xFF, "a table's name is short", shape, length);
    int at = offset + shape;
    // A stamp is not yet known, and may hold the byte of a slash.
    int end = offset + length - (array[offset] == Family.RECORD.code() ? Stamp.BYTES : 0);
    for (int shift = Byte.SIZE; shift < BITS; shift += Byte.SIZE) {
      int slash = Words.indexOf(array, (byte) '/', at, Math.min(end, at + Limits.NAME_CHARS + 1));
      if (slash - at < SHORTEST_NAME) {
        break;
      }
      shape |= (slash - at) << shift;
      at = slash + 1;
    }
    return shape;
  }
}
