package io.tidemark.replica.tail;

import io.tidemark.log.LogReader;
import io.tidemark.log.TrimmedException;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.store.CommitQueue;
import io.tidemark.store.data.TxBatch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The node's one cursor over the newly committed log. It decodes what its readers have lately asked
 * for, keeps the last seconds' spans for them to share, and wakes those whom a span concerns.
 *
 * <p>It waits for no reader and knows of none that is busy. One that falls behind finds its spans
 * gone, and reads the log for itself until it has caught up. While nobody asks, the cursor rests.
 */
public final class CommittedTail {
  /** Readers are woken at least this often. It is also longer than an election takes. */
  public static final Duration HEARTBEAT = Duration.ofSeconds(2);

  /** Live readers are in the newest few spans, so only those keep their events' messages. */
  static final int SHARING_SPANS = 4;

  /** After this many owners their numbering begins again, and readers ask their rules afresh. */
  private static final int MOST_OWNERS = 10_000;

  private record Waiter(
      FeedPosition position,
      Selection selection,
      Set<String> watched,
      CompletableFuture<FeedPosition> resume) {}

  private final LogReader log;
  private final CommitQueue commits;
  private final long mostBytes;
  private final Deque<DecodedSpan> spans = new ArrayDeque<>();
  private final ReplayedSpans replayed = new ReplayedSpans(24L * DecodedSpan.BYTES);
  private final ReplayedSpans exported = new ReplayedSpans(8L * DecodedSpan.BYTES);
  private final List<Waiter> waiters = new ArrayList<>();

  /** Where the spans end; nothing concerns a waiter up to here. Null while the cursor rests. */
  private @Nullable FeedPosition cursor;

  /** What readers have asked for since the last heartbeat, and since the one before that. */
  private Selection askedLately = Selection.NOTHING;

  private Selection decoded = Selection.NOTHING;

  private long bytes;
  private long heartbeatAtNanos;
  private OwnerNumbers owners = new OwnerNumbers();

  /** It keeps spans that weigh up to {@code mostBytes}, and always the newest. */
  public CommittedTail(LogReader log, CommitQueue commits, long mostBytes, long nowNanos) {
    this.mostBytes = mostBytes;
    this.commits = commits;
    this.log = log;
    heartbeatAtNanos = nowNanos + HEARTBEAT.toNanos();
  }

  /**
   * All the spans from a place up to the cursor; the first may start before that place. Null if the
   * tail lacks any of that, so that the reader must {@link #replay} it.
   */
  public synchronized @Nullable List<DecodedSpan> after(FeedPosition position, Selection wanted) {
    long seqno = position.passedSeqno();
    if (cursor == null
        || seqno < (spans.isEmpty() ? cursor.passedSeqno() : spans.getFirst().afterSeqno())) {
      return null;
    }
    ask(wanted);
    List<DecodedSpan> later = new ArrayList<>();
    for (DecodedSpan span : spans.reversed()) {
      if (span.through().seqno() <= seqno) {
        break;
      }
      if (!span.selection().covers(wanted)) {
        return null;
      }
      later.add(span);
    }
    return later.reversed();
  }

  /**
   * For a reader that is behind: the next spans of this node's log, of which the first may start
   * before the place. If another such reader has just decoded some, it gets all of those and no
   * more, and so joins that one. Otherwise it reads up to {@code mostSpans} on the caller's thread.
   *
   * @param isExport whether the reader is shown everything. It must not push others' spans out
   */
  public List<DecodedSpan> replay(
      FeedPosition position,
      Selection wanted,
      ReplicaStatus status,
      int mostSpans,
      boolean isExport) {
    return (isExport ? exported : replayed)
        .after(
            position.passedSeqno(),
            wanted,
            mostSpans,
            seqno -> DecodedSpan.read(log, seqno, status, wanted, owners()));
  }

  /** Whether a {@link #replay} that is no export would need no read of the log just now. */
  public boolean hasReplayed(FeedPosition position, Selection wanted) {
    return replayed.has(position.passedSeqno(), wanted);
  }

  /** The next span of any log, such as the archive's, or none if it has nothing committed there. */
  public List<DecodedSpan> readFrom(
      LogReader source, FeedPosition position, Selection wanted, ReplicaStatus status) {
    DecodedSpan span = readSpan(source, position, wanted, status);
    return span == null ? List.of() : List.of(span);
  }

  private @Nullable DecodedSpan readSpan(
      LogReader source, FeedPosition position, Selection wanted, ReplicaStatus status) {
    return DecodedSpan.read(source, position.passedSeqno(), status, wanted, owners());
  }

  /**
   * For a reader that has caught up. Completes when there may be more for it, with the place to go
   * on from, which is past the spans that held nothing for it.
   *
   * @param watched further tables whose writes it must not be led past, such as that of grants
   */
  public synchronized CompletableFuture<FeedPosition> await(
      FeedPosition position, Selection wanted, Set<String> watched) {
    ask(wanted);
    if (cursor != null && position.passedSeqno() < cursor.passedSeqno()) {
      return CompletableFuture.completedFuture(position);
    }
    cursor = cursor == null ? position : cursor;
    waiters.add(new Waiter(position, wanted, Set.copyOf(watched), new CompletableFuture<>()));
    return waiters.getLast().resume();
  }

  /**
   * Moves the cursor to the watermark, as far as the disk allows, and returns how many readers that
   * woke. Call it from one thread at a time.
   */
  public int advance(ReplicaStatus status, long nowNanos) {
    int woken = 0;
    try {
      woken += decodeAndWake(status);
    } catch (TrimmedException _) {
      woken += run(rest()); // This node has installed a checkpoint.
    } catch (RuntimeException unreadable) {
      var _ = run(rest()); // Each reader finds out for itself.
      throw unreadable;
    }
    if (nowNanos - heartbeatAtNanos >= 0) {
      heartbeatAtNanos = nowNanos + HEARTBEAT.toNanos();
      woken += run(beat());
    }
    return woken;
  }

  /** At the peak a round has several spans, and waking a reader for each would cost a page. */
  private int decodeAndWake(ReplicaStatus status) {
    int woken = 0;
    List<Runnable> wakings = new ArrayList<>();
    long heldBytes = 0;
    try {
      for (DecodedSpan span = next(status); span != null; span = next(status)) {
        wakings.addAll(add(span));
        heldBytes += span.logBytes();
        if (heldBytes >= SHARING_SPANS * DecodedSpan.BYTES) {
          woken += run(wakings);
          wakings.clear();
          heldBytes = 0;
        }
      }
    } finally {
      woken += run(wakings);
    }
    return woken;
  }

  private @Nullable DecodedSpan next(ReplicaStatus status) {
    FeedPosition from;
    Selection selection;
    synchronized (this) {
      from = cursor;
      selection = decoded;
    }
    boolean isReplaced = commits.isStale();
    if (isReplaced) {
      replayed.clear();
      exported.clear();
    }
    if (from == null || isReplaced) {
      commits.clear();
    }
    if (from == null || from.passedSeqno() >= commits.committedSeqno()) {
      return null;
    }
    List<TxBatch> inMemory = queuedAfter(from.passedSeqno());
    return inMemory.isEmpty()
        ? readSpan(log, from, selection, status)
        : DecodedSpan.of(inMemory, from.passedSeqno(), status, selection, owners());
  }

  /** About a span of the batches that follow without a gap. The log is not in the page cache. */
  private List<TxBatch> queuedAfter(long seqno) {
    List<TxBatch> batches = new ArrayList<>();
    long through = seqno;
    long queuedBytes = 0;
    for (TxBatch batch : commits.after(seqno)) {
      if (batch.firstSeqno() > through + 1 || queuedBytes >= DecodedSpan.BYTES) {
        break;
      }
      batches.add(batch);
      through = batch.lastSeqno();
      queuedBytes += batch.payload().length;
    }
    return batches;
  }

  private synchronized OwnerNumbers owners() {
    owners = owners.count() > MOST_OWNERS ? new OwnerNumbers() : owners;
    return owners;
  }

  private void ask(Selection wanted) {
    askedLately = askedLately.and(wanted);
    decoded = decoded.and(wanted);
  }

  private synchronized List<Runnable> add(DecodedSpan span) {
    List<Runnable> wakings =
        release(
            waiter ->
                waiter.selection.concerns(span.written())
                    || !Collections.disjoint(span.written(), waiter.watched));
    spans.add(span);
    cursor = FeedPosition.after(span.through());
    bytes += span.weight();
    while (spans.size() > 1 && bytes > mostBytes) {
      bytes -= spans.removeFirst().weight();
    }
    spans.reversed().stream().skip(SHARING_SPANS).findFirst().ifPresent(DecodedSpan::stopSharing);
    return wakings;
  }

  /** Every reader that is still there asks again, so what the others wanted lapses. */
  private synchronized List<Runnable> beat() {
    replayed.clearIfUnused();
    exported.clearIfUnused();
    decoded = askedLately;
    askedLately = Selection.NOTHING;
    return decoded.equals(Selection.NOTHING) ? rest() : release(_ -> true);
  }

  private synchronized List<Runnable> rest() {
    List<Runnable> wakings = release(_ -> true);
    cursor = null;
    spans.clear();
    bytes = 0;
    return wakings;
  }

  /** Returns what wakes these waiters, which is to be run outside the lock. */
  private List<Runnable> release(Predicate<Waiter> due) {
    List<Runnable> wakings = new ArrayList<>();
    FeedPosition quiet = cursor;
    waiters.removeIf(
        waiter -> {
          boolean skips = quiet != null && quiet.passedSeqno() > waiter.position.passedSeqno();
          return due.test(waiter)
              && wakings.add(() -> waiter.resume.complete(skips ? quiet : waiter.position));
        });
    return wakings;
  }

  private static int run(List<Runnable> wakings) {
    wakings.forEach(Runnable::run);
    return wakings.size();
  }
}
