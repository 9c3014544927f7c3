package io.tidemark.server.front.operation;

import io.tidemark.api.TxId;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogReader;
import io.tidemark.log.TrimmedException;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Wakes the feeds that have caught up. It reads each newly committed entry once for all of them, so
 * a feed costs next to nothing while none of its tables is written.
 */
public final class FeedTicker {
  /** How often {@link #tick} is to be called. Changes within one period share a page. */
  public static final Duration PERIOD = Duration.ofMillis(20);

  /** Feeds are woken at least this often. It is also longer than an election takes. */
  static final Duration HEARTBEAT = Duration.ofSeconds(2);

  private record Waiter(TxId position, Set<String> tables, CompletableFuture<TxId> resume) {}

  private final LogReader log;
  private final BatchReader batch = new BatchReader();
  private final List<Waiter> waiters = new ArrayList<>();

  /** No waiter's table is written between its position and this. Null while there is no waiter. */
  private @Nullable TxId examined;

  private long heartbeatAtNanos;

  public FeedTicker(LogReader log, long nowNanos) {
    this.log = log;
    heartbeatAtNanos = nowNanos + HEARTBEAT.toNanos();
  }

  /**
   * Completes when there may be more to read, with the position to go on from.
   *
   * @param tables empty for all
   */
  synchronized CompletableFuture<TxId> await(TxId position, Set<String> tables) {
    if (examined != null && position.seqno() < examined.seqno()) {
      return CompletableFuture.completedFuture(position);
    }
    examined = examined == null ? position : examined;
    waiters.add(new Waiter(position, tables, new CompletableFuture<>()));
    return waiters.getLast().resume();
  }

  /** Call it from one thread at a time. It reads the disk. */
  public void tick(ReplicaStatus replicaStatus, long nowNanos) {
    if (nowNanos - heartbeatAtNanos >= 0) {
      heartbeatAtNanos = nowNanos + HEARTBEAT.toNanos();
      wake(_ -> true);
    }
    wake(
        waiter ->
            waiter.tables().isEmpty()
                && waiter.position().seqno() < replicaStatus.committed().seqno());
    try {
      examine(replicaStatus);
    } catch (TrimmedException _) {
      wake(_ -> true); // This node has installed a checkpoint. Each feed finds out for itself.
    }
  }

  private void examine(ReplicaStatus replicaStatus) {
    TxId from = examined();
    while (from != null && from.seqno() < replicaStatus.committed().seqno()) {
      Set<String> written = new HashSet<>();
      TxId through = from;
      for (LogEntry entry : Feed.committedEntries(log, from, replicaStatus)) {
        noteTables(entry, written);
        through = entry.lastId();
      }
      if (through.equals(from)) {
        return; // The disk is a little behind.
      }
      from = advance(written, through);
    }
  }

  private synchronized @Nullable TxId examined() {
    return examined;
  }

  /** Only {@link #tick} ends waits, so {@code examined} is still where the entries began. */
  private synchronized @Nullable TxId advance(Set<String> written, TxId through) {
    // A feed checks its caller when it wakes, so a revocation wakes all.
    boolean all = written.contains(Revocations.TABLE);
    wake(
        waiter ->
            all || waiter.tables().isEmpty() || !Collections.disjoint(written, waiter.tables()));
    examined = waiters.isEmpty() ? null : through;
    return examined;
  }

  private synchronized void wake(Predicate<Waiter> due) {
    List<Waiter> woken = new ArrayList<>();
    waiters.removeIf(waiter -> due.test(waiter) && woken.add(waiter));
    TxId quiet = examined;
    examined = waiters.isEmpty() ? null : examined;
    for (Waiter waiter : woken) {
      boolean skips = quiet != null && quiet.seqno() > waiter.position().seqno();
      waiter.resume().complete(skips ? quiet : waiter.position());
    }
  }

  private void noteTables(LogEntry entry, Set<String> written) {
    if (entry.kind() == LogEntry.Kind.DATA) {
      batch.open(new TxBatch(entry.term(), entry.firstSeqno(), entry.count(), entry.payload()));
      int spaces = 0;
      while (batch.next()) {
        if (batch.spaceIndex() == spaces) {
          spaces++;
          written.add(Space.ofKey(batch.keyArray()).name());
        }
      }
    }
  }
}
