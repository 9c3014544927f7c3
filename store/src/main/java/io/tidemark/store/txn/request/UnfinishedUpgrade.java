package io.tidemark.store.txn.request;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.RememberedKeys;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether requests from the time of release 0.1.0 may still arrive. That release forgot
 * request IDs and remembered no keys, so until then a new ID or name cannot be told from an old
 * one. Thread-safe.
 *
 * <p>The upgrade is finished by {@link FinishUpgrade}, or by a day of service under release 0.2.0.
 * That release accepted all such requests, and its rolling upgrade must not stop the banks.
 */
public final class UnfinishedUpgrade {
  private static final Logger LOG = LoggerFactory.getLogger(UnfinishedUpgrade.class);
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** The field that is needed here of a row of {@link Table#PERIODS}. */
  record FirstSeal(long sealedMs) {}

  private final AtomicBoolean hasWarned = new AtomicBoolean();

  /**
   * The last term in which nothing was unfinished. The finding holds for that term only, because a
   * node that was empty or lagging may get the data of 0.1.0 later.
   */
  private volatile long finishedTerm = -1;

  /** Costs one comparison, except once in each term and while the upgrade is unfinished. */
  public boolean holdsAt(Snapshot state, long nowMillis) {
    long term = state.version().term();
    if (term == finishedTerm) {
      return false;
    }
    if (!hasRunFirstRelease(state)
        || FinishUpgrade.isDeclared(state)
        || hasServedUnderSecondRelease(state, nowMillis)) {
      finishedTerm = term;
      return false;
    }
    if (!hasWarned.getAndSet(true)) {
      LOG.warn(
          "The upgrade from release 0.1.0 is not finished. No new hold is placed, and a new request ID must be a UUIDv7, until an admin calls {}",
          FinishUpgrade.PROCEDURE);
    }
    return true;
  }

  private static boolean hasRunFirstRelease(Snapshot state) {
    return state.requestFloorMillis() != 0 || RequestSpelling.anyFrozenKey(Bytes.EMPTY, state);
  }

  /**
   * The first seal came with release 0.2.0, and the start of the ledger's time with its successor.
   * The generation's row is first written once the request retention has passed since that seal.
   */
  private static boolean hasServedUnderSecondRelease(Snapshot state, long nowMillis) {
    List<Row> seals = state.scan(Table.PERIODS, KeyRange.ALL, 1);
    if (seals.isEmpty() || state.get(RememberedKeys.GENERATION, RememberedKeys.KEY) == null) {
      return false;
    }
    long sinceMillis = Json.readStored(seals.getFirst().value(), FirstSeal.class).sealedMs();
    LedgerTime.Start start = LedgerTime.start(state);
    return (start == null ? nowMillis : start.millis()) - sinceMillis >= DAY_MILLIS;
  }
}
