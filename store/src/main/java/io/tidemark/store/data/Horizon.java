package io.tidemark.store.data;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Retired;
import io.tidemark.api.procedure.Table;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Where the record stands: which period is open, and what the store may have let go. It is an
 * ordinary row, which the leader changes by a transaction. So all replicas agree on it at every
 * version, whatever their clocks and settings, and it travels with checkpoints and backups.
 *
 * @param period the number of the open period, from zero
 * @param openedMs when that period began; zero for the first
 * @param forgottenBeforeMs request IDs dated earlier may be gone. It never falls
 * @param retiredPeriods how many periods are retired, which is the number of the first that is not
 * @param retiredThrough the record up to this transaction is only in the archive. It never falls
 * @param retiredSealedMs when the last retired period was sealed
 * @param generation that of the {@link RememberedKeys} which are written now. It never falls
 * @param generationOpenedMs when that generation began; zero until the first seal
 * @param forgotten the callers whose undated request IDs may be gone, in order. None is ever
 *     removed
 */
public record Horizon(
    long period,
    long openedMs,
    long forgottenBeforeMs,
    long retiredPeriods,
    TxId retiredThrough,
    long retiredSealedMs,
    int generation,
    long generationOpenedMs,
    List<String> forgotten) {
  public static final Horizon FIRST = new Horizon(0, 0, 0, 0, TxId.ZERO, 0, 0, 0, List.of());
  public static final Table TABLE = Table.of("sys.horizon", Table.Layout.LARGE);
  public static final Bytes KEY = Bytes.utf8("horizon");

  /** Reads it with a function that gets the value of a stored key. */
  public static Horizon read(Function<byte[], @Nullable Versioned> state) {
    Versioned row = state.apply(Space.of(TABLE).key(KEY));
    return decode(row == null ? null : row.bytes());
  }

  public static Horizon decode(@Nullable Bytes value) {
    return value == null ? FIRST : Json.read(value, Horizon.class);
  }

  /** Whether rows of this family are ever let go. */
  public static boolean covers(Family family) {
    return family == Family.RECORD
        || family == Family.DATED
        || family == Family.UNDATED
        || family == Family.REMEMBERED;
  }

  public boolean hasForgotten(String caller) {
    return Collections.binarySearch(forgotten, caller) >= 0;
  }

  /** A time that the clocks have supported for a period, so that no short jump can have made it. */
  public long lastingMs(Duration requestRetention) {
    return forgottenBeforeMs == 0 ? 0 : forgottenBeforeMs + requestRetention.toMillis();
  }

  public Retired retired() {
    return new Retired(retiredThrough, Instant.ofEpochMilli(retiredSealedMs));
  }

  /** Whether every replica still has the row under this stored key, if there is one. */
  public boolean keeps(byte[] key) {
    return switch (Family.ofKey(key)) {
      case RECORD -> Stamp.seqno(key, key.length) > retiredThrough.seqno();
      case DATED -> Arrays.compareUnsigned(key, RequestKeys.datedFrom(forgottenBeforeMs)) >= 0;
      case REMEMBERED -> Arrays.compareUnsigned(key, RememberedKeys.keptFrom(generation)) >= 0;
      case UNDATED -> forgotten.isEmpty() || !hasForgotten(RequestKeys.callerOfUndated(key));
      case SMALL, LARGE, APPEND, REQUESTS -> true;
    };
  }
}
