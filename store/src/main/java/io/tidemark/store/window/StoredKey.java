package io.tidemark.store.window;

import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.KeyHash;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A stored key with its hash, so that an executor hashes it once and the sequencer never. */
public final class StoredKey {
  private final byte[] bytes;
  private final int hash;

  public StoredKey(byte[] bytes) {
    this.bytes = bytes;
    this.hash = (int) KeyHash.of(bytes);
  }

  /** The hash that a stored key of these bytes has. */
  public static int hash(ByteSlice key) {
    return (int) KeyHash.of(key.array(), key.offset(), key.length());
  }

  public byte[] bytes() {
    return bytes;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StoredKey key && hash == key.hash && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
