package io.tidemark.store.txn.request;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Space;
import io.tidemark.store.window.StoredKey;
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

  private static final StoredKey FIRST_DATE =
      new StoredKey(Space.of(LedgerTime.TABLE).key(LedgerTime.START));

  private record Spellings(long term, OldSpellings stored) {}

  private final AtomicBoolean hasWarned = new AtomicBoolean();

  /**
   * The last term in which nothing was unfinished. The finding holds for that term only, because a
   * node that was empty or lagging may get the data of 0.1.0 later.
   */
  private volatile long finishedTerm = -1;

  /** The same for having no request IDs of 0.1.0. */
  private volatile long termWithoutOldIds = -1;

  private volatile Spellings spellings = new Spellings(-1, OldSpellings.ANY);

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

  /**
   * Costs one comparison, except once in each term. Before the first date it proves nothing, since
   * the state may be amid the log of an old release, whose term has more IDs to come.
   */
  public OldSpellings spellingsAt(Snapshot state) {
    Spellings known = spellings;
    long term = state.version().term();
    if (known.term == term) {
      return known.stored;
    }
    if (state.read(FIRST_DATE) == null) {
      return OldSpellings.ANY;
    }
    OldSpellings stored = OldSpellings.ANY;
    if (!hasRunFirstRelease(state)) {
      stored =
          state.read(OldSpellings.PROOF_OF_NONE) == null ? OldSpellings.QUOTED : OldSpellings.NONE;
    }
    spellings = new Spellings(term, stored);
    return stored;
  }

  /** No declaration ends that either. */
  public boolean hasRunFirstRelease(Snapshot state) {
    return state.requestFloorMillis() != 0 || hasOldIdsAt(state);
  }
}
