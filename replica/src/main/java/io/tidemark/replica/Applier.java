package io.tidemark.replica;

import io.tidemark.api.Check;
import io.tidemark.api.TxId;
import io.tidemark.consensus.host.Host.LogRead;
import io.tidemark.log.Log;
import io.tidemark.log.LogEntry;
import io.tidemark.replica.host.Environment;
import io.tidemark.store.Store;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the store a prefix of the log. The store trails at its own pace, so that a full window or a
 * long replay never holds up votes and acknowledgements.
 */
final class Applier {
  /** Stands in a log read where a follower's name would. No member can have this name. */
  static final String READER = "(window)";

  /**
   * A fraction of a millisecond's work, as acknowledgements and relayed entries wait for a step.
   */
  private static final int STEP_BYTES = 64 << 10;

  private static final int READ_BYTES = 8 << 20;
  private static final long READ_RETRY_NANOS = 2_000_000_000L;
  private static final long STUCK_NANOS = 2_000_000_000L;

  /** How many rollbacks there have been, and the size and duration of the last. */
  record Rollbacks(long count, long lastVersions, long lastNanos) {}

  private final Log log;
  private final Store store;
  private final Environment environment;
  private final LongSupplier clock;
  private final Deque<LogEntry> fetched = new ArrayDeque<>();

  private @Nullable LogRead reading;
  private long readAgainNanos = Long.MIN_VALUE;
  private long truncationTicket;
  private boolean suspended;
  private TxId committed;
  private TxId newest;
  private long appliedBytes;
  private long lastDrainedSeqno = -1;
  private long lastDrainedNanos;
  private Rollbacks rollbacks = new Rollbacks(0, 0, 0);
  private long undoneVersions;
  private long undoStartNanos;

  Applier(Log log, Store store, Environment environment, LongSupplier clock) {
    this.log = log;
    this.store = store;
    this.environment = environment;
    this.clock = clock;
    committed = store.head();
    newest = committed;
  }

  TxId applied() {
    return suspended ? committed : store.head();
  }

  TxId committed() {
    return committed;
  }

  TxId newest() {
    return newest;
  }

  long appliedBytes() {
    return appliedBytes;
  }

  Rollbacks rollbacks() {
    return rollbacks;
  }

  /**
   * Applies a bounded slice of the log and moves the watermark.
   *
   * @return whether more could be applied at once
   */
  boolean follow(TxId watermark) {
    if (suspended) {
      return false;
    }
    boolean more = applySlice();
    TxId head = store.head();
    newest = later(newest, head);
    committed = later(committed, earlier(watermark, head));
    // The engine must never get ahead of this node's own disk: after a power cut the log has to
    // contain the engine's position.
    TxId drainable = earlier(committed, log.durable());
    if (drainable.seqno() > store.committed().seqno()) {
      store.commit(drainable);
    }
    return more;
  }

  /** Whether the engine is being replaced, or has let the window fill up and drains nothing. */
  boolean stuck(long nowNanos) {
    long drained = store.drained().seqno();
    if (drained != lastDrainedSeqno || drained >= store.committed().seqno()) {
      lastDrainedSeqno = drained;
      lastDrainedNanos = nowNanos;
    }
    return suspended || (nowNanos - lastDrainedNanos > STUCK_NANOS && store.isFull());
  }

  /** Whether the log has entries that wait for room in the window. */
  boolean lacksRoom() {
    return !suspended && store.head().seqno() < log.last().seqno() && store.isFull();
  }

  /** Whether the window is half full, and mostly of commits that the engine has yet to take. */
  boolean isEngineBehind() {
    return committed.seqno() - store.drained().seqno() >= applied().seqno() - committed.seqno()
        && store.usage().fraction() >= 0.5;
  }

  /** Undoes whatever the store holds after {@code last}. */
  void rollBack(TxId last) {
    Check.that(last.seqno() >= committed.seqno(), "a commit is for good", last, committed);
    forgetReads();
    long versions = applied().seqno() - last.seqno();
    if (versions > 0) {
      if (undoneVersions == 0) {
        undoStartNanos = clock.getAsLong();
      }
      undoneVersions += versions;
      store.rollbackTo(last);
    }
  }

  /**
   * Ends the timing of a rollback, which so includes the log, the replica status and the waiters.
   */
  void answered() {
    if (undoneVersions > 0) {
      long nanos = clock.getAsLong() - undoStartNanos;
      rollbacks = new Rollbacks(rollbacks.count() + 1, undoneVersions, nanos);
      environment.note("rolled back %d versions in %d µs".formatted(undoneVersions, nanos / 1000));
      undoneVersions = 0;
    }
  }

  @SuppressWarnings("ReferenceEquality") // An equal read from before a truncation is stale.
  void logRead(LogRead read, List<LogEntry> entries) {
    if (read == reading) {
      reading = null;
      fetched.addAll(entries);
      readAgainNanos = entries.isEmpty() ? clock.getAsLong() + READ_RETRY_NANOS : Long.MIN_VALUE;
    }
  }

  void suspend() {
    suspended = true;
    forgetReads();
  }

  boolean suspended() {
    return suspended;
  }

  /** Goes on from the engine's position, which a checkpoint has moved. */
  void restart() {
    store.reset();
    committed = store.head();
    newest = later(newest, committed);
    suspended = false;
  }

  private boolean applySlice() {
    int bytes = 0;
    // After a rollback, the new leader's first entry is all that the waiting clients need.
    int mostBytes = undoneVersions > 0 ? 1 : STEP_BYTES;
    while (bytes < mostBytes) {
      LogEntry entry = next();
      if (entry == null || (entry.kind() == LogEntry.Kind.DATA && store.isFull())) {
        return false;
      }
      fetched.removeFirst();
      Check.that(
          log.terms().termAt(entry.firstSeqno()) == entry.term(),
          "the window follows the present log",
          entry,
          log.terms());
      byte[] writes = entry.kind() == LogEntry.Kind.DATA ? entry.payload() : new byte[0];
      store.apply(entry.term(), entry.firstSeqno(), entry.count(), writes);
      appliedBytes += writes.length;
      bytes += writes.length + Long.BYTES;
    }
    return true;
  }

  private @Nullable LogEntry next() {
    long seqno = store.head().seqno();
    if (fetched.isEmpty() && seqno < log.last().seqno()) {
      if (seqno >= log.memoryBase()) {
        fetched.addAll(log.entriesAfter(seqno, STEP_BYTES));
      } else if (reading == null && clock.getAsLong() >= readAgainNanos) {
        readFromDisk(seqno);
      }
    }
    return fetched.peekFirst();
  }

  private void readFromDisk(long seqno) {
    // Until a truncation is on disk, a read could return the entries that it drops.
    if (log.durableTicket() >= truncationTicket) {
      reading = new LogRead(READER, seqno, READ_BYTES);
      environment.readLog(reading);
    }
  }

  private void forgetReads() {
    fetched.clear();
    reading = null;
    truncationTicket = log.ticket();
  }

  private static TxId earlier(TxId a, TxId b) {
    return a.seqno() <= b.seqno() ? a : b;
  }

  private static TxId later(TxId a, TxId b) {
    return a.compareTo(b) >= 0 ? a : b;
  }
}
