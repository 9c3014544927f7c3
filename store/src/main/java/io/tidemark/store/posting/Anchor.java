package io.tidemark.store.posting;

import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.View;

/**
 * The last row of a run, which ties the run to one history. After a restore or a recovery, the
 * engine may have other transactions under the same sequence numbers.
 */
record Anchor(Bytes storedKey, long term, long valueHash) {
  static Anchor of(byte[] storedKey, long term, byte[] value) {
    return new Anchor(
        Bytes.wrap(storedKey), term, Hashing.farmHashFingerprint64().hashBytes(value).asLong());
  }

  boolean isIn(View state) {
    Versioned row = state.get(storedKey.array());
    return row != null && equals(of(storedKey.array(), row.term(), row.value()));
  }
}
