package io.tidemark.store.history;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.View;
import org.jspecify.annotations.Nullable;

/**
 * A SHA-256 hash, in hexadecimal, of every key with its value and version. Replicas that agree at a
 * version have equal digests, however much each has reclaimed: what is past the horizon is left out
 * whether or not it is still on disk. So are the request IDs of release 0.1.0, which each replica
 * swept at its own pace. Only a whole digest of a state that never swept has them, and so equals
 * the one that release gave.
 */
public record StateDigest(TxId version, long keys, String hash) {
  private static final int ROWS_BETWEEN_PULSES = 1024;

  /**
   * The digest of a run of rows.
   *
   * @param last the stored key after which the next part starts; null at the end of the state
   */
  public record Part(StateDigest digest, @Nullable Bytes last) {}

  public static StateDigest of(View view) {
    return partOf(view, Bytes.EMPTY, Long.MAX_VALUE, () -> {}).digest();
  }

  /** Ends with the row that reaches {@code mostBytes}, so replicas that agree end alike. */
  static Part partOf(View view, Bytes after, long mostBytes, Runnable pulse) {
    Hasher hasher = Hashing.sha256().newHasher();
    ByteWriter row = new ByteWriter(4096);
    long keys = 0;
    long bytes = 0;
    Bytes last = null;
    boolean isWhole = after.isEmpty() && mostBytes == Long.MAX_VALUE;
    try (Rows rows = new Rows(view, after, isWhole && view.requestFloorMillis() == 0)) {
      while (last == null && rows.appendNext(row)) {
        hasher.putBytes(row.array(), 0, row.size());
        bytes += row.size();
        row.truncate(0);
        last = bytes >= mostBytes ? rows.key() : null;
        if (++keys % ROWS_BETWEEN_PULSES == 0) {
          pulse.run();
        }
      }
    }
    return new Part(new StateDigest(view.position(), keys, hasher.hash().toString()), last);
  }
}
