package io.tidemark.store.tree;

import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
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
 * Turns stored rows into leaves, without allocating. A leaf's data is a salt and the row's hash.
 * The salt is the first half of that hash, encrypted with the tree's secret. One thread.
 */
final class LeafHasher {
  private static final int HASH = MerkleHashes.BYTES;
  private static final int SALT = RowProof.SALT_BYTES;
  private static final int TERM_AND_LENGTH = Long.BYTES + Integer.BYTES;

  private final MessageDigest sha256 = MerkleHashes.newDigest();
  private final Cipher aes;
  private final ByteBuffer header = ByteBuffer.allocate(2 * Limits.KEY_BYTES + TERM_AND_LENGTH);
  private final byte[] rowHash = new byte[HASH];

  /** The zero that marks a leaf, the salt and the row's hash. */
  private final byte[] leafData = new byte[1 + SALT + HASH];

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
    begin(row.keyArray(), row.keyLength(), term);
    sha256.update(row.valueArray(), row.valueOffset(), row.valueLength());
    finish(target, offset);
  }

  Bytes hash(AppendedRows.Appended row) {
    byte[] leaf = new byte[HASH];
    begin(row.key(), row.key().length, row.stored().term());
    sha256.update(row.stored().bytes().array());
    finish(leaf, 0);
    return Bytes.wrap(leaf);
  }

  /** That of the row that was hashed last. */
  Bytes salt() {
    return Bytes.wrap(Arrays.copyOfRange(leafData, 1, 1 + SALT));
  }

  /** A stored key is a family's byte, the table's name, a zero and the user's key. */
  private void begin(byte[] storedKey, int length, long term) {
    int prefix = Space.prefixLength(storedKey, 0);
    header.clear().put(storedKey, 1, prefix - 1).putLong(term).putInt(length - prefix);
    header.put(storedKey, prefix, length - prefix);
    sha256.update(header.array(), 0, header.position());
  }

  private void finish(byte[] target, int offset) {
    try {
      sha256.digest(rowHash, 0, HASH);
      aes.update(rowHash, 0, SALT, leafData, 1);
      System.arraycopy(rowHash, 0, leafData, 1 + SALT, HASH);
      sha256.update(leafData);
      sha256.digest(target, offset, HASH);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("a hash has no room", e);
    }
  }
}
