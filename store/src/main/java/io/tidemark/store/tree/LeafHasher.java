package io.tidemark.store.tree;

import io.tidemark.api.Bytes;
import io.tidemark.api.receipt.MerkleHashes;
import io.tidemark.api.receipt.RowProof;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.engine.AppendedRows;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/**
 * Turns stored rows into leaves, without allocating. A leaf's data is a salt and the row. The salt
 * is the row's term and place, encrypted with the tree's secret. No restore or recovery issues a
 * term again, so no salt is used twice. One thread.
 */
final class LeafHasher {
  private static final int HASH = MerkleHashes.BYTES;
  private static final int SALT = RowProof.SALT_BYTES;

  /** The zero that marks a leaf, the salt, the term and the key's length. */
  private static final int FIXED_BYTES = 1 + SALT + Long.BYTES + Integer.BYTES;

  private final MessageDigest sha256 = MerkleHashes.newDigest();
  private final Cipher aes;
  private final ByteBuffer termAndPlace = ByteBuffer.allocate(SALT);

  /** Copying a row here costs less than giving it to the digest in parts. */
  private ByteBuffer leaf = ByteBuffer.allocate(4096);

  @SuppressWarnings("InsecureCryptoUsage") // One block, as a keyed function. Nothing is decrypted.
  LeafHasher(Bytes secret) {
    try {
      aes = Cipher.getInstance("AES/ECB/NoPadding");
      aes.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(secret.array(), "AES"));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every Java has AES", e);
    }
  }

  /** Writes the leaf's hash of the row that the reader is at. */
  void hash(BatchReader row, long term, byte[] target, int offset) {
    begin(row.keyArray(), row.keyLength(), term, row.valueLength());
    leaf.put(row.valueArray(), row.valueOffset(), row.valueLength());
    finish(target, offset);
  }

  Bytes hash(AppendedRows.Appended row) {
    byte[] hash = new byte[HASH];
    begin(row.key(), row.key().length, row.stored().term(), row.stored().value().length);
    leaf.put(row.stored().value());
    finish(hash, 0);
    return Bytes.wrap(hash);
  }

  /** That of the row that was hashed last. */
  Bytes salt() {
    return Bytes.wrap(Arrays.copyOfRange(leaf.array(), 1, 1 + SALT));
  }

  /** A stored key is a family's byte, the table's name, a zero and the user's key. */
  private void begin(byte[] storedKey, int length, long term, int valueLength) {
    if (leaf.capacity() < FIXED_BYTES + length + valueLength) {
      leaf = ByteBuffer.allocate(2 * (FIXED_BYTES + length + valueLength));
    }
    termAndPlace.putLong(0, term).putLong(Long.BYTES, Tile.placeOf(storedKey, length));
    int prefix = Space.prefixLength(storedKey, 0);
    leaf.position(1 + SALT).put(storedKey, 1, prefix - 1).putLong(term).putInt(length - prefix);
    leaf.put(storedKey, prefix, length - prefix);
  }

  private void finish(byte[] target, int offset) {
    try {
      aes.update(termAndPlace.array(), 0, SALT, leaf.array(), 1);
      sha256.update(leaf.array(), 0, leaf.position());
      sha256.digest(target, offset, HASH);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("a hash has no room", e);
    }
  }
}
