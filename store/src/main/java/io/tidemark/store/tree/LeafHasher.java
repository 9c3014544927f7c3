package io.tidemark.store.tree;

import io.tidemark.api.Bytes;
import io.tidemark.api.receipt.MerkleHashes;
import io.tidemark.api.receipt.RowProof;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.Space;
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
  static final int MOST_SALTS = 64;

  private static final int HASH = MerkleHashes.BYTES;
  private static final int SALT = RowProof.SALT_BYTES;

  /** The zero that marks a leaf, the salt, the term and the key's length. */
  private static final int FIXED_BYTES = 1 + SALT + Long.BYTES + Integer.BYTES;

  private final MessageDigest sha256 = MerkleHashes.newDigest();
  private final Cipher aes;
  private final ByteBuffer termsAndPlaces = ByteBuffer.allocate(MOST_SALTS * SALT);
  private final byte[] salts = new byte[MOST_SALTS * SALT];
  private long term;

  /** Copying a row here costs less than giving it to the digest in parts. */
  private ByteBuffer leaf = ByteBuffer.allocate(4096);

  @SuppressWarnings(
      "InsecureCryptoUsage") // Each block by itself, as a keyed function. Nothing is decrypted.
  LeafHasher(Bytes secret) {
    try {
      aes = Cipher.getInstance("AES/ECB/NoPadding");
      aes.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(secret.array(), "AES"));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every Java has AES", e);
    }
  }

  /** Begins some rows of one term. Many salts take hardly longer than one. */
  void makeSalts(long rowsTerm, long[] places, int count) {
    term = rowsTerm;
    termsAndPlaces.clear();
    for (int i = 0; i < count; i++) {
      termsAndPlaces.putLong(term).putLong(places[i]);
    }
    try {
      aes.update(termsAndPlaces.array(), 0, count * SALT, salts, 0);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the salts have no room", e);
    }
  }

  /** Writes the hash of the leaf of one of those rows. */
  void hash(ByteSlice key, ByteSlice value, int row, byte[] target) {
    if (leaf.capacity() < FIXED_BYTES + key.length() + value.length()) {
      leaf = ByteBuffer.allocate(2 * (FIXED_BYTES + key.length() + value.length()));
    }
    // A stored key is a family's byte, the table's name, a zero and the user's key.
    int prefix = Space.prefixLength(key.array(), key.offset());
    leaf.position(1).put(salts, row * SALT, SALT);
    leaf.put(key.array(), key.offset() + 1, prefix - 1);
    leaf.putLong(term).putInt(key.length() - prefix);
    leaf.put(key.array(), key.offset() + prefix, key.length() - prefix);
    leaf.put(value.array(), value.offset(), value.length());
    try {
      sha256.update(leaf.array(), 0, leaf.position());
      sha256.digest(target, 0, HASH);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("a hash has no room", e);
    }
  }

  Bytes hash(AppendedRows.Appended row) {
    byte[] hash = new byte[HASH];
    ByteSlice value = ByteSlice.of(row.stored().value());
    makeSalts(row.stored().term(), new long[] {Tile.placeOf(row.key())}, 1);
    hash(ByteSlice.of(row.key()), value, 0, hash);
    return Bytes.wrap(hash);
  }

  /** That of the row that was hashed last. */
  Bytes salt() {
    return Bytes.wrap(Arrays.copyOfRange(leaf.array(), 1, 1 + SALT));
  }
}
