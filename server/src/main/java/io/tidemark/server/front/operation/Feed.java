package io.tidemark.server.front.operation;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogReader;
import io.tidemark.log.TrimmedException;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.front.request.CallContext;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.Source;
import io.tidemark.wire.v1.FeedPage;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One caller's way through the committed log. It holds nothing between pages but a position. It is
 * never silent: it sends empty pages while nothing is committed, and fails if this node cannot
 * tell.
 */
final class Feed implements Source<FeedPage> {
  private static final long HEARTBEAT_NANOS = FeedTicker.HEARTBEAT.toNanos();

  private final Sources sources;
  private final LogReader log;
  private final FeedTicker ticker;
  private final Caller caller;
  private final Set<String> tables;
  private final Consumer<Caller> check;

  /** Completes when it is worth reading again, with the version to read after. */
  private CompletableFuture<TxId> position;

  /** A large page counts against the caller's share until another has followed it. */
  private boolean pageDue;

  /** Where the last page ended; null before the first. */
  private @Nullable TxId delivered;

  private long pageAtNanos;

  /** Since when this node has been unable to move the feed on, if it is now. */
  private @Nullable Long stuckSinceNanos;

  private volatile boolean closed;

  Feed(
      Sources sources,
      LogReader log,
      FeedTicker ticker,
      Caller caller,
      Set<String> tables,
      CompletableFuture<TxId> after,
      Consumer<Caller> check) {
    this.sources = sources;
    this.log = log;
    this.ticker = ticker;
    this.caller = caller;
    this.tables = tables;
    this.position = after;
    this.check = check;
  }

  @Override
  public CompletableFuture<Optional<FeedPage>> next() {
    var page = new CompletableFuture<Optional<FeedPage>>();
    poll(page);
    return page;
  }

  @Override
  public void close() {
    closed = true;
  }

  /** Loops through callbacks, as a chain of futures would grow for as long as the log is quiet. */
  private void poll(CompletableFuture<Optional<FeedPage>> result) {
    var _ =
        Tasks.run(position, caller.account().auditors(), this::read)
            .whenComplete(
                (page, thrown) -> {
                  if (thrown != null) {
                    result.completeExceptionally(thrown);
                  } else if (page.isPresent() || closed) {
                    result.complete(page);
                  } else {
                    poll(result);
                  }
                });
  }

  private Optional<FeedPage> read() {
    check.accept(caller);
    ReplicaStatus replicaStatus = sources.replica().replicaStatus();
    replicaStatus.requireServing();

    TxId after = position.join();
    var page = new FeedPageBuilder(caller.principal(), tables, after);
    // Pages that the caller has not taken count against its share, so its feeds wait for it.
    boolean hasRoom = caller.account().bufferBytes().isWithinShare();
    try (var access = ReadRights.toCommitted(caller, sources)) {
      if (delivered == null) {
        tables.forEach(table -> requireKnown(table, access));
      }
      for (LogEntry entry : hasRoom ? entriesAfter(after, replicaStatus) : List.<LogEntry>of()) {
        if (!page.add(entry, access)) {
          break;
        }
      }
    }
    long nowNanos = System.nanoTime();
    TxId through = page.through();
    boolean moved = !through.equals(delivered);
    boolean behind = through.seqno() < replicaStatus.committed().seqno();
    failIfStuck(moved ? null : obstacle(behind && hasRoom), nowNanos);
    Optional<FeedPage> built = Optional.empty();
    if (moved || pageDue || nowNanos - pageAtNanos >= HEARTBEAT_NANOS / 2) {
      built = Optional.of(page.build());
      delivered = through;
      pageAtNanos = nowNanos;
      pageDue = built.get().getSerializedSize() >= CallContext.UNIT_BYTES / 2;
    }
    if (pageDue || (behind && moved)) {
      position = CompletableFuture.completedFuture(through);
    } else if (behind) {
      position = Tasks.after(FeedTicker.PERIOD).thenApply(_ -> through);
    } else {
      position = ticker.await(through, tables);
    }
    return built;
  }

  /** About a page of the committed entries after a version, as far as the disk has them. */
  static List<LogEntry> committedEntries(LogReader log, TxId after, ReplicaStatus replicaStatus) {
    if (after.seqno() >= replicaStatus.committed().seqno()) {
      return List.of();
    }
    // The disk may still hold a deposed leader's entry where a committed one now belongs.
    return log.read(after.seqno(), FeedPageBuilder.PAGE_BYTES).stream()
        .takeWhile(
            entry ->
                entry.lastSeqno() <= replicaStatus.committed().seqno()
                    && replicaStatus.terms().termAt(entry.lastSeqno()) == entry.term())
        .toList();
  }

  /**
   * A plain table may be followed before its first write, so only a name that an application's
   * prefix claims can be known to be a mistake. A record table that a version has left out is none,
   * though its rows may all be in the archive.
   */
  private void requireKnown(String table, ReadRights access) {
    String prefix = table.substring(0, table.indexOf('.') + 1);
    List<String> siblings =
        access.catalog().tables().stream()
            .map(Table::name)
            .filter(name -> !prefix.isEmpty() && name.startsWith(prefix))
            .toList();
    if (!siblings.isEmpty()
        && !siblings.contains(table)
        && access.catalog().table(table).layout() != Table.Layout.RECORD
        && access.scan(access.catalog().table(table), KeyRange.ALL, 1).isEmpty()) {
      throw new TidemarkException(
          ErrorCode.NOT_FOUND,
          "there is no table %s; those declared under %s are %s"
              .formatted(table, prefix, String.join(", ", siblings)));
    }
  }

  /** Why a read brought nothing, if that is this node's fault. */
  private @Nullable String obstacle(boolean logIsBehind) {
    if (logIsBehind) {
      return "this node's disk has not taken what is committed";
    }
    return sources.replica().hasLease() ? null : "this node has lost touch with a majority";
  }

  private void failIfStuck(@Nullable String obstacle, long nowNanos) {
    if (obstacle == null) {
      stuckSinceNanos = null;
    } else if (stuckSinceNanos == null) {
      stuckSinceNanos = nowNanos;
    } else if (nowNanos - stuckSinceNanos >= HEARTBEAT_NANOS) {
      throw TidemarkException.unavailable(obstacle + "; follow the feed on another");
    }
  }

  private List<LogEntry> entriesAfter(TxId after, ReplicaStatus replicaStatus) {
    try {
      return committedEntries(log, after, replicaStatus);
    } catch (TrimmedException _) {
      TxId oldest = log.base();
      throw TidemarkException.about(
          ErrorCode.TOO_OLD,
          oldest,
          "this node's feed starts after %s; try another node, or scan at a version and follow from it"
              .formatted(oldest));
    }
  }
}
