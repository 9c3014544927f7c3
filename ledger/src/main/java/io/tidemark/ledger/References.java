package io.tidemark.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Table;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A payment's reference, and the keys under which the record's index lists it. Each of its banks
 * has a key, so that no bank's search touches another's payments, however common the reference. Its
 * table has one too, for those who may read all of that.
 */
final class References {
  private static final int MOST_BYTES = 255;

  private References() {}

  static void require(@Nullable String reference) {
    if (reference != null) {
      if (reference.isEmpty() || !Bytes.isWellFormed(reference)) {
        throw TidemarkException.badRequest(
            "reference must be text that is not empty, with no half of a surrogate pair");
      }
      Limits.require("the size of reference", reference.getBytes(UTF_8).length, MOST_BYTES);
    }
  }

  /** FNV-1a. It is stored, so it must never change. A search compares the text itself. */
  static long hash(byte[] text, int offset, int length) {
    long hash = 0xcbf29ce484222325L;
    for (int i = offset; i < offset + length; i++) {
      hash = (hash ^ Byte.toUnsignedInt(text[i])) * 0x100000001b3L;
    }
    return hash;
  }

  /** {@code BANK#} and the hash, from a {@code BANK/} in an array. No name has that sign. */
  static Bytes bankKey(byte[] array, int start, int end, long hash) {
    ByteBuffer key = ByteBuffer.allocate(end - start + Long.BYTES);
    return Bytes.wrap(key.put(array, start, end - start - 1).put((byte) '#').putLong(hash).array());
  }

  static Bytes bankKey(String bank, long hash) {
    byte[] prefix = Keys.bank(bank).array();
    return bankKey(prefix, 0, prefix.length, hash);
  }

  /** For {@link Tables#PAYMENTS} or {@link Tables#NETTINGS}. No name starts with either sign. */
  static Bytes tableKey(Table table, long hash) {
    char sign = table.name().equals(Tables.PAYMENTS.name()) ? '#' : '%';
    return Bytes.wrap(ByteBuffer.allocate(1 + Long.BYTES).put((byte) sign).putLong(hash).array());
  }
}
