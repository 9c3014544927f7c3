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
 * swept at its own pace.
 */
public record StateDigest(TxId version, long keys, String hash) {
  private static final int ROWS_BETWEEN_PULSES = 1024;
  private static final int HASHED_AT_ONCE = 16 << 10;

  /**
   * The digest of a run of rows.
   *
   * @param last the stored key after which the next part starts; null at the end of the state
   */
  public record Part(StateDigest digest, @Nullable Bytes last) {}

  /**
   * The hash that a backup of the view ends with, and that release 0.1.0 gave as its digest. It has
   * that release's request IDs too, so use it to check a copy and never to compare replicas.
   */
  public static StateDigest of(View view) {
    return hash(view, Bytes.EMPTY, Omissions.NONE, Long.MAX_VALUE, () -> {}, /* withFrozen= */ true)
        .digest();
  }

  /** Ends with the row that reaches {@code mostBytes}, so replicas that agree end alike. */
  static Part partOf(View view, Bytes after, Omissions omitted, long mostBytes, Runnable pulse) {
    return hash(view, after, omitted, mostBytes, pulse, /* withFrozen= */ false);
  }

  private static Part hash(
      View view,
      Bytes after,
      Omissions omitted,
      long mostBytes,
      Runnable pulse,
      boolean withFrozen) {
    Hasher hasher = Hashing.sha256().newHasher();
    ByteWriter unhashed = new ByteWriter(2 * HASHED_AT_ONCE);
    long keys = 0;
    long bytes = 0;
    Bytes last = null;
    try (Rows rows = new Rows(view, after, withFrozen, omitted, mostBytes)) {
      while (last == null && rows.appendNext(unhashed)) {
        last = bytes + unhashed.size() >= mostBytes ? rows.key() : null;
        if (unhashed.size() >= HASHED_AT_ONCE) {
          hasher.putBytes(unhashed.array(), 0, unhashed.size());
          bytes += unhashed.size();
          unhashed.truncate(0);
        }
        if (++keys % ROWS_BETWEEN_PULSES == 0) {
          pulse.run();
        }
      }
    }
    hasher.putBytes(unhashed.array(), 0, unhashed.size());
    return new Part(new StateDigest(view.position(), keys, hasher.hash().toString()), last);
  }
}
