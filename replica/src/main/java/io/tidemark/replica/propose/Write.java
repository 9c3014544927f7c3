package io.tidemark.replica.propose;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.flow.Delay;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import org.jspecify.annotations.Nullable;

/**
 * A request for the {@link Proposer}, and where its answers go. It ends with exactly one call of
 * {@link #settled}, {@link #refused} or {@link #unknown}, and {@link #pending} may come before the
 * first or the last of those. The calls come on any thread, the core's too, under the proposer's
 * lock, so they must only hand the answer over.
 */
public interface Write {
  /** What the writer waits for. */
  enum Wait {
    /** The ID, once this node's current reads include it; and later the final status. */
    PENDING,
    /** The final status, once this node's committed reads include the write. */
    FINAL,
    /** The final status as soon as the leader tells it, which may be before reads here show it. */
    FINAL_AHEAD_OF_READS
  }

  Request request();

  default Wait waitsFor() {
    return Wait.FINAL;
  }

  /** The size of the request as it arrived. */
  default long bytes() {
    return 0;
  }

  /** Whether the write is refused unless this node leads, and goes on leading the same term. */
  default boolean leaderOnly() {
    return false;
  }

  /** Whether nobody waits for the answer any more, so that the write need not be started. */
  default boolean abandoned() {
    return false;
  }

  /** Whether its own connection has left so many replies untaken that the write must wait. */
  default boolean isBackedUp() {
    return false;
  }

  /**
   * What wakes the thread to which this write's answers are handed, or null if they need nothing.
   * Writes of one thread return the same object, which is run once for a whole batch of answers.
   */
  default @Nullable Runnable wakeUp() {
    return null;
  }

  /** The write has left its identity's queue, which so has room for another. */
  default void started() {}

  /** The write has this ID, whose final status will be its whole answer. Other IDs are not told. */
  default void issued(TxId id) {}

  /** The transaction was Pending at some moment after the write was submitted. */
  default void pending(Outcome.Applied outcome) {}

  /** Comes just before the last answer, if the write was slow or a gate refuses it. */
  default void delayed(Delay delay) {}

  /** The ID is final. An Invalid result must not be shown. */
  void settled(Outcome.Applied outcome, TxStatus status);

  /** This attempt has no effect, ever. */
  void refused(TidemarkException reason);

  /** This attempt may take effect, and this node cannot tell. The error's code says so. */
  default void unknown(TidemarkException reason) {
    refused(reason);
  }
}
