package io.tidemark.server.archive;

import io.tidemark.api.TxId;
import io.tidemark.consensus.message.ArchiveView;
import io.tidemark.consensus.message.ArchiveView.State;
import io.tidemark.log.TermHistory;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The archive's last ID, which the history must contain before the node serves. It is looked up
 * whenever commits may have been lost: at a start, and after a recovery. Thread-safe.
 */
final class ArchiveEnd {
  /** How long a starting node waits to learn it, before it serves without. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  interface Finder {
    TxId find() throws IOException;
  }

  private final LongSupplier clock;
  private final Runnable onUnknown;
  private final long startedNanos;
  private long recoveryTerm;
  private boolean isStarting = true;
  private boolean isRecovering;
  private @Nullable TxId end;

  /** The archive reached this far when it last answered, perhaps before this start. */
  private TxId lastSeen;

  ArchiveEnd(TxId lastSeen, LongSupplier nanoClock, Runnable onUnknown) {
    this.lastSeen = lastSeen;
    this.clock = nanoClock;
    this.onUnknown = onUnknown;
    startedNanos = nanoClock.getAsLong();
  }

  synchronized @Nullable TxId known() {
    return end;
  }

  synchronized TxId lastSeen() {
    return lastSeen;
  }

  /** Whether the node has seen a recovery happen, and waits for the archive without a limit. */
  synchronized boolean isAwaited() {
    return isRecovering && end == null;
  }

  /** Waits for the archive, unless the answer is known. */
  void lookUp(Finder finder) throws IOException {
    long term;
    synchronized (this) {
      if (end != null) {
        return;
      }
      term = recoveryTerm;
    }
    TxId found = finder.find();
    synchronized (this) {
      end = term == recoveryTerm ? found : null;
      lastSeen = found;
    }
  }

  /** Whether a node with this history may serve. It never waits. */
  synchronized boolean isWithin(TermHistory terms, TxId committed, boolean isArchiveDown) {
    return view(terms, isArchiveDown).state() != State.AWAITED && isIn(lastSeen, terms, committed);
  }

  /** What a node with this history knows. It never waits. */
  synchronized ArchiveView view(TermHistory terms, boolean isArchiveDown) {
    if (terms.recoveryTerm() > recoveryTerm) {
      recoveryTerm = terms.recoveryTerm();
      // One that is on the disk at a start, or in the archive, is only history.
      if (!isStarting && (end == null || end.term() < recoveryTerm)) {
        isRecovering = true;
        end = null;
        onUnknown.run();
      }
    }
    isStarting = false;
    if (end != null) {
      return new ArchiveView(end, State.CHECKED);
    }
    boolean waits =
        isRecovering || (!isArchiveDown && clock.getAsLong() - startedNanos <= PATIENCE_NANOS);
    return new ArchiveView(lastSeen, waits ? State.AWAITED : State.UNCHECKED);
  }

  static boolean isIn(TxId id, TermHistory terms, TxId committed) {
    return id.seqno() <= committed.seqno() && terms.termAt(id.seqno()) == id.term();
  }
}
