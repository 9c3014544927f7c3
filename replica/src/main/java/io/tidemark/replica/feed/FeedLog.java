package io.tidemark.replica.feed;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.log.LogReader;
import io.tidemark.log.TrimmedException;
import io.tidemark.replica.feed.FeedHost.Lane;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.replica.tail.CommittedTail;
import io.tidemark.replica.tail.DecodedSpan;
import io.tidemark.replica.tail.FeedPosition;
import io.tidemark.replica.tail.Selection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Finds a feed's next spans: in the shared tail, else in this node's log, else in the archive. */
final class FeedLog {
  enum Origin {
    /** The spans are the tail's, and reach to its cursor. */
    TAIL,
    /** The feed has read the log or the archive for itself, and there may be more at once. */
    OWN_READ,
    /** Nothing was read, as the caller has gone, or has not taken the pages that fill its share. */
    PAUSED
  }

  /** Consecutive spans, and the watermark from before they were read. */
  record Found(Origin origin, List<DecodedSpan> spans, TxId committed) {}

  /**
   * A page behind the tail asks its rules about every owner afresh, which can cost more than a span
   * does. With one span for each page, feeds that had fallen behind a busy node never caught up.
   */
  private static final int MOST_SPANS_AT_ONCE = 8;

  private final ReplicaService replica;
  private final CommittedTail tail;
  private final FeedHost host;
  private final boolean archiveOnly;
  private volatile boolean closed;

  /** It grows while the feed uses all that it is given, and shrinks when its pages fill sooner. */
  private int spansAtOnce = 1;

  private long replayedThroughSeqno = Long.MAX_VALUE;

  FeedLog(ReplicaService replica, CommittedTail tail, FeedHost host, boolean archiveOnly) {
    this.replica = replica;
    this.tail = tail;
    this.host = host;
    this.archiveOnly = archiveOnly;
  }

  CommittedTail tail() {
    return tail;
  }

  /** The place after a committed transaction. */
  FeedPosition placeAfter(long seqno) {
    return FeedPosition.after(new TxId(replica.replicaStatus().terms().termAt(seqno), seqno));
  }

  /**
   * Committed log is the same everywhere, so a node that has not caught up still gives an export
   * what it has, as it does a named version. Others' shares of it depend on the newest rights.
   */
  void requireServing(FeedPosition after, ReplicaStatus status) {
    if (!status.serving()
        && after.passedSeqno() < status.committed().seqno()
        && host.caller().principal().readsEverything()
        && host.caller().readsInAnOutage()) {
      status.requireServing(status.committed());
    } else {
      status.requireServing();
    }
  }

  /** Drops the read of the archive that is queued, if any. Any thread. */
  void close() {
    closed = true;
  }

  boolean isClosed() {
    return closed;
  }

  /**
   * Finds what follows a place, and uses it on the thread that found it. This never waits.
   *
   * @param onLongWait is handed the result to come, if that depends on the archive, or else a wait
   *     for its turn
   */
  <T> CompletableFuture<T> read(
      FeedPosition after,
      Selection selection,
      Function<Found, T> use,
      Consumer<CompletableFuture<?>> onLongWait) {
    TxId committed = replica.replicaStatus().committed();
    if (!host.hasRoom()) {
      return host.run(Lane.TAIL, () -> use.apply(new Found(Origin.PAUSED, List.of(), committed)));
    }
    List<DecodedSpan> shared = archiveOnly ? null : tail.after(after, selection);
    if (shared != null) {
      Supplier<T> page = () -> use.apply(unlessPaused(new Found(Origin.TAIL, shared, committed)));
      return isExport() ? host.run(Lane.TAIL, page) : host.keepUp(after.passedSeqno(), page);
    }
    Supplier<CompletableFuture<T>> archived =
        () -> {
          CompletableFuture<T> result = readArchived(after, selection, use);
          onLongWait.accept(result);
          return result;
        };
    if (archiveOnly || after.passedSeqno() < host.logAtHand().base().seqno()) {
      return archived.get();
    }
    Supplier<Optional<T>> replay =
        unlessTrimmed(() -> ownRead(after, status -> replay(after, selection, status)), use);
    return orElse(
        isExport()
            ? host.run(Lane.LOG, replay)
            : host.catchUp(
                () -> tail.hasReplayed(after, selection) ? -1 : after.passedSeqno(),
                onLongWait,
                replay),
        archived);
  }

  private boolean isExport() {
    return host.caller().principal().readsEverything();
  }

  private List<DecodedSpan> replay(FeedPosition after, Selection selection, ReplicaStatus status) {
    boolean usedAll = after.passedSeqno() >= replayedThroughSeqno;
    spansAtOnce = Math.clamp(usedAll ? 2L * spansAtOnce : spansAtOnce / 2, 1, MOST_SPANS_AT_ONCE);
    List<DecodedSpan> spans = tail.replay(after, selection, status, spansAtOnce, isExport());
    replayedThroughSeqno = spans.isEmpty() ? Long.MAX_VALUE : spans.getLast().through().seqno();
    return spans;
  }

  /**
   * A chunk of the archive holds many spans. Its reader goes through them without queueing behind
   * those who wait for other chunks, which would by then have pushed this one out of memory.
   */
  private <T> CompletableFuture<T> readArchived(
      FeedPosition after, Selection selection, Function<Found, T> use) {
    Supplier<CompletableFuture<T>> fetched =
        () -> host.run(Lane.ARCHIVE, () -> use.apply(fromArchive(after, selection)));
    Supplier<Found> atHand =
        () -> ownRead(after, status -> tail.readFrom(host.logAtHand(), after, selection, status));
    return archiveOnly
        ? fetched.get()
        : orElse(host.run(Lane.LOG, unlessTrimmed(atHand, use)), fetched);
  }

  /** A read that never waits for the archive, or the other if that lacked the place. */
  private static <T> CompletableFuture<T> orElse(
      CompletableFuture<Optional<T>> local, Supplier<CompletableFuture<T>> other) {
    return local.thenCompose(used -> used.map(CompletableFuture::completedFuture).orElseGet(other));
  }

  /** The caller's other feeds may have filled its share while this one waited for a thread. */
  private Found unlessPaused(Found found) {
    return host.hasRoom() ? found : new Found(Origin.PAUSED, List.of(), found.committed);
  }

  private static <T> Supplier<Optional<T>> unlessTrimmed(
      Supplier<Found> read, Function<Found, T> use) {
    return () -> unlessTrimmed(read).map(use);
  }

  private static Optional<Found> unlessTrimmed(Supplier<Found> read) {
    try {
      return Optional.of(read.get());
    } catch (TrimmedException _) {
      return Optional.empty();
    }
  }

  private Found fromArchive(FeedPosition after, Selection selection) {
    if (closed) {
      return new Found(Origin.PAUSED, List.of(), replica.replicaStatus().committed());
    }
    LogReader withArchive = host.logWithArchive();
    try {
      return ownRead(after, status -> tail.readFrom(withArchive, after, selection, status));
    } catch (TrimmedException _) {
      TxId oldest = withArchive.base();
      throw TidemarkException.about(
          ErrorCode.TOO_OLD,
          oldest,
          "this node's feed starts after %s; try another node, or scan at a version and follow from it"
              .formatted(oldest));
    }
  }

  private Found ownRead(FeedPosition after, Function<ReplicaStatus, List<DecodedSpan>> read) {
    ReplicaStatus status = replica.replicaStatus();
    requireServing(after, status);
    return unlessPaused(new Found(Origin.OWN_READ, read.apply(status), status.committed()));
  }
}
