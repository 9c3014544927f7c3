package io.tidemark.store.txn.request;

import io.tidemark.api.Bytes;
import io.tidemark.store.Snapshot;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether requests from the time of release 0.1.0 may still arrive. That release forgot
 * request IDs, so until then a new ID cannot be told from an old one. Thread-safe.
 *
 * <p>Only an admin's declaration ({@link FinishUpgrade}) finishes the upgrade. No length of time
 * does, since a bank may resend an undated request ID at any time.
 */
public final class UnfinishedUpgrade {
  private static final Logger LOG = LoggerFactory.getLogger(UnfinishedUpgrade.class);

  private final AtomicBoolean hasWarned = new AtomicBoolean();

  /**
   * The last term in which nothing was unfinished. The finding holds for that term only, because a
   * node that was empty or lagging may get the data of 0.1.0 later.
   */
  private volatile long finishedTerm = -1;

  /** The same for having no request IDs of 0.1.0. */
  private volatile long termWithoutOldIds = -1;

  /** Costs one comparison, except once in each term and while the upgrade is unfinished. */
  public boolean holdsAt(Snapshot state) {
    long term = state.version().term();
    if (term == finishedTerm) {
      return false;
    }
    if (!hasRunFirstRelease(state) || FinishUpgrade.isDeclared(state)) {
      finishedTerm = term;
      return false;
    }
    if (!hasWarned.getAndSet(true)) {
      LOG.warn(
          "The upgrade from release 0.1.0 is not finished. New request IDs other than UUIDv7 may be refused until an admin calls {}",
          FinishUpgrade.PROCEDURE);
    }
    return true;
  }

  /** Whether the state has request IDs of 0.1.0. No declaration ends that. */
  public boolean hasOldIdsAt(Snapshot state) {
    long term = state.version().term();
    if (term == termWithoutOldIds) {
      return false;
    }
    boolean hasAny = RequestSpelling.anyFrozenKey(Bytes.EMPTY, state);
    if (!hasAny) {
      termWithoutOldIds = term;
    }
    return hasAny;
  }

  /** No declaration ends that either. */
  public boolean hasRunFirstRelease(Snapshot state) {
    return state.requestFloorMillis() != 0 || hasOldIdsAt(state);
  }
}
