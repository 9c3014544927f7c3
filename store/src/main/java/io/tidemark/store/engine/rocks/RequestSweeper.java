package io.tidemark.store.engine.rocks;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import org.rocksdb.ColumnFamilyHandle;

/** Deletes expired request IDs, a slice at a time, passing over all of them in a few hours. */
final class RequestSweeper {
  private static final int PASSES_PER_RETENTION = 4;
  private static final long LEAST_KEYS = 2_000;
  private static final long MOST_KEYS = 500_000;
  private static final byte[] RESUME_KEY = {'s'};

  private final Database database;
  private final long passMillis;
  private byte[] from;
  private long lastMillis;
  private long remainingKeys;

  /** The horizon when the present or last pass began. */
  private long passHorizon;

  RequestSweeper(Database database, Duration retention, long nowMillis) {
    this.database = database;
    this.passMillis = Math.max(1, retention.toMillis() / PASSES_PER_RETENTION);
    this.from =
        Objects.requireNonNullElse(
            database.live().get(Column.META, RESUME_KEY), Space.REQUESTS.start());
    this.lastMillis = nowMillis;
  }

  /** Gathers the deletes of one slice. If they are never written, the next pass finds them. */
  void gather(Generation generation, long horizon, long nowMillis, Writes writes) {
    double share = (double) (nowMillis - lastMillis) / passMillis;
    lastMillis = nowMillis;
    boolean betweenPasses = Arrays.equals(from, Space.REQUESTS.start());
    if (horizon == 0 || (betweenPasses && horizon <= passHorizon)) {
      return;
    }
    if (betweenPasses) {
      passHorizon = horizon;
    }
    ColumnFamilyHandle requests = database.handle(Column.REQUESTS);
    long keys = database.call(db -> db.getLongProperty(requests, "rocksdb.estimate-num-keys"));
    remainingKeys = Math.clamp((long) (keys * share), LEAST_KEYS, MOST_KEYS);
    byte[] start = from;
    from = Space.REQUESTS.start();
    generation.scan(
        Column.REQUESTS,
        start,
        new byte[] {(byte) (Family.REQUESTS.code() + 1)},
        false,
        (key, stored) -> sweep(key, StoredValue.decode(stored).seqno() <= horizon, writes));
    writes.put(Column.META, RESUME_KEY, new ByteWriter(from.length).put(from, 0, from.length));
  }

  private boolean sweep(byte[] key, boolean expired, Writes writes) {
    if (remainingKeys-- == 0) {
      from = key;
      return false;
    }
    if (expired) {
      writes.delete(Column.REQUESTS, key);
    }
    return true;
  }
}
