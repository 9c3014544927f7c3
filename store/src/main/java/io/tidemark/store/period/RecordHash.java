package io.tidemark.store.period;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.tidemark.api.Row;

/**
 * The SHA-256 hash of the hashes of some appended rows, in commit order. A row's hash covers its
 * table's name, a zero byte, its term (8), its key's length (4), its key and its value.
 */
public final class RecordHash {
  static final int ROW_BYTES = 32;

  private final Hasher hasher = Hashing.sha256().newHasher();

  static byte[] of(String table, Row row) {
    return Hashing.sha256()
        .newHasher()
        .putString(table, UTF_8)
        .putByte((byte) 0)
        .putBytes(Longs.toByteArray(row.version().term()))
        .putBytes(Ints.toByteArray(row.key().length()))
        .putBytes(row.key().array())
        .putBytes(row.value().array())
        .hash()
        .asBytes();
  }

  public void add(String table, Row row) {
    add(of(table, row), 0);
  }

  /** Adds the row whose own hash starts at this offset. */
  void add(byte[] rowHashes, int offset) {
    hasher.putBytes(rowHashes, offset, ROW_BYTES);
  }

  /** In hexadecimal. Nothing can be added afterwards. */
  public String finish() {
    return hasher.hash().toString();
  }
}
