package io.tidemark.replica.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import com.google.protobuf.Message;
import io.tidemark.api.TidemarkException;
import io.tidemark.replica.answer.CertifiedCaller;
import io.tidemark.replica.answer.ReadRights;
import io.tidemark.replica.answer.ReadSources;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.replica.tail.CommittedTail;
import io.tidemark.replica.tail.DecodedSpan;
import io.tidemark.replica.tail.FeedPosition;
import io.tidemark.replica.tail.Selection;
import io.tidemark.replica.tail.Viewer;
import io.tidemark.store.Catalog;
import io.tidemark.store.app.Deployment;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One caller's way through the committed log. It holds no rows between pages, only a position. It
 * is never silent: it sends empty pages while there is nothing for the caller, and fails if this
 * node cannot tell. Its steps run one after another, on the threads that {@link FeedLog} picks.
 *
 * @param <P> a page
 */
public final class Feed<P extends Message> {
  private static final long HEARTBEAT_NANOS = CommittedTail.HEARTBEAT.toNanos();

  /** A slow rule must not keep a feed silent, so no page takes up a further span after this. */
  private static final long LONGEST_GATHERING_NANOS = HEARTBEAT_NANOS / 4;

  /** How soon a feed that is stuck or paused looks again. */
  private static final Duration RETRY = Duration.ofMillis(20);

  /** A page of this size may count against its caller's share, which is charged in 32 KiB units. */
  private static final int LARGE_PAGE_BYTES = 16 << 10;

  /** From this size, the next page does not wait until the feed is woken anyway. */
  private static final int HUGE_PAGE_BYTES = 256 << 10;

  /** A feed checks its caller and the catalog when it wakes, so a change of either wakes it. */
  private static final Set<String> ALWAYS_WATCHED =
      Set.of(Revocations.TABLE, Deployment.TABLE.name());

  private final ReadSources sources;
  private final FeedLog log;
  private final FeedHost host;
  private final CertifiedCaller caller;
  private final FeedPages<P> pages;
  private final Viewer viewer;

  /** Completes when it is worth reading again, with the place to read after. */
  private CompletableFuture<FeedPosition> resume;

  /** The catalog from which {@link #selection} follows; null before the first step. */
  private @Nullable Catalog catalog;

  private Selection selection = Selection.NOTHING;

  /** Where the last step ended; null before the first. */
  private @Nullable FeedPosition reached;

  /** A large page counts against the caller's share until another has followed it. */
  private boolean pageDue = true;

  private long pageAtNanos;

  /** Since when this node has been unable to move the feed on, if it is now. */
  private @Nullable Long stuckSinceNanos;

  /** The page that is being made, if a heartbeat has been sent in its place. */
  private volatile @Nullable CompletableFuture<Optional<P>> overdue;

  /** Ends the present wait for a page: with a heartbeat, or with nothing once the page is made. */
  private volatile CompletableFuture<Optional<P>> waiting = completedFuture(Optional.empty());

  Feed(
      ReadSources sources,
      FeedLog log,
      FeedHost host,
      FeedPages<P> pages,
      CompletableFuture<FeedPosition> after) {
    this.sources = sources;
    this.log = log;
    this.host = host;
    this.caller = host.caller();
    this.pages = pages;
    this.resume = after;
    this.viewer = new Viewer(caller.principal());
  }

  /** The next page, or nothing once closed. Call it again only when that has completed. */
  public CompletableFuture<Optional<P>> next() {
    var wait = new CompletableFuture<Optional<P>>();
    waiting = wait;
    CompletableFuture<Optional<P>> page = Objects.requireNonNullElseGet(overdue, this::beginPage);
    var _ = page.whenComplete((_, _) -> wait.complete(Optional.empty()));
    return wait.thenCompose(
        heartbeat -> {
          overdue = heartbeat.isPresent() ? page : null;
          return heartbeat.isPresent() ? completedFuture(heartbeat) : page;
        });
  }

  private CompletableFuture<Optional<P>> beginPage() {
    if (catalog == null) {
      resume = resume.thenCompose(after -> host.run(FeedHost.Lane.START, () -> begin(after)));
    }
    var page = new CompletableFuture<Optional<P>>();
    poll(page);
    return page;
  }

  /** Any thread may call this, at any time. */
  public void close() {
    log.close();
  }

  /** Checks the request, and selects what to read. */
  private FeedPosition begin(FeedPosition after) {
    requireServing(after);
    try (var access = ReadRights.toCommitted(caller, sources)) {
      pages.requireKnown(access);
      var _ = followCatalog(access, after);
    }
    return after;
  }

  /** Loops through callbacks, as a chain of futures would grow for as long as the log is quiet. */
  private void poll(CompletableFuture<Optional<P>> result) {
    var _ =
        resume
            .thenCompose(
                after ->
                    log.read(
                        after,
                        selection,
                        found -> step(after, found),
                        read -> beatDuring(read, after)))
            .whenComplete(
                (page, thrown) -> {
                  if (thrown != null) {
                    result.completeExceptionally(thrown);
                  } else if (page.isPresent() || log.isClosed()) {
                    result.complete(page);
                  } else {
                    poll(result);
                  }
                });
  }

  /** Repeats the reader's place for as long as a read waits for its turn, or for the archive. */
  private void beatDuring(CompletableFuture<?> read, FeedPosition after) {
    var _ =
        host.after(CommittedTail.HEARTBEAT.dividedBy(2))
            .thenRun(
                () -> {
                  // In this order, since a later wait follows a page that has passed this place.
                  CompletableFuture<Optional<P>> wait = waiting;
                  if (!read.isDone() && !log.isClosed()) {
                    beat(wait, after);
                    beatDuring(read, after);
                  }
                });
  }

  private void beat(CompletableFuture<Optional<P>> wait, FeedPosition after) {
    var _ =
        host.run(FeedHost.Lane.TAIL, () -> heartbeatAt(after))
            .whenComplete(
                (page, refusal) -> {
                  if (refusal == null) {
                    wait.complete(Optional.of(page));
                  } else {
                    wait.completeExceptionally(refusal);
                  }
                });
  }

  /** Like any page, it is refused to a caller who has been revoked meanwhile. */
  private P heartbeatAt(FeedPosition after) {
    requireServing(after);
    try (var _ = ReadRights.toCommitted(caller, sources)) {
      return pages.empty(after);
    }
  }

  /** Passes over what was found, and returns a page if one is to be sent now. */
  private Optional<P> step(FeedPosition after, FeedLog.Found found) {
    requireServing(after);
    FeedPosition through = gather(after, found);
    long nowNanos = host.nanoTime();
    boolean moved = !through.equals(reached);
    reached = through;
    boolean behind = through.passedSeqno() < found.committed().seqno();
    String obstacle = moved ? null : obstacle(behind && found.origin() != FeedLog.Origin.PAUSED);
    failIfStuck(obstacle, nowNanos);

    // Most of a live span is other members' rows, and telling each feed so would cost a page.
    boolean tellsProgress =
        found.origin() == FeedLog.Origin.OWN_READ || caller.principal().readsEverything();
    Optional<P> page = Optional.empty();
    if (pages.bytes() > 0
        || pageDue
        || (moved && tellsProgress)
        || nowNanos - pageAtNanos >= HEARTBEAT_NANOS / 2) {
      page = Optional.of(pages.finish(through));
      pageAtNanos = nowNanos;
      pageDue = page.get().getSerializedSize() >= LARGE_PAGE_BYTES;
    }

    boolean holdsMuch =
        pageDue && (page.orElseThrow().getSerializedSize() >= HUGE_PAGE_BYTES || !host.hasRoom());
    if (holdsMuch || (behind && moved && found.origin() == FeedLog.Origin.OWN_READ)) {
      resume = completedFuture(through);
    } else if (obstacle != null || found.origin() == FeedLog.Origin.PAUSED) {
      resume = host.after(RETRY).thenApply(_ -> through);
    } else {
      resume = log.tail().await(through, selection, Sets.union(ALWAYS_WATCHED, viewer.consulted()));
    }
    return page;
  }

  /** The rights are taken after the spans were read, so that they are never older than those. */
  private FeedPosition gather(FeedPosition after, FeedLog.Found found) {
    try (var access = ReadRights.toCommitted(caller, sources)) {
      if (followCatalog(access, after)) {
        return after; // The spans lack a table that is now needed, and are read again.
      }
      if (found.origin() != FeedLog.Origin.TAIL) {
        viewer.forget(); // A grant may have ended far ahead of these spans.
      }
      Viewer.Sight sight = viewer.lookAt(found.spans(), access, access.watermark().seqno());
      FeedPosition through = after;
      long pageBytes = Math.clamp(host.pageBytes(), 1, FeedPages.PAGE_BYTES);
      long startNanos = host.nanoTime();
      for (DecodedSpan span : found.spans()) {
        through = pages.add(span, through, sight, access, pageBytes);
        if (pages.bytes() >= pageBytes
            || through.passedSeqno() < span.through().seqno()
            || host.nanoTime() - startNanos >= LONGEST_GATHERING_NANOS) {
          break;
        }
      }
      return through;
    }
  }

  /** Takes up a new version of an application, and says whether that changed the selection. */
  private boolean followCatalog(ReadRights access, FeedPosition after) {
    Selection before = selection;
    if (!access.catalog().latest().equals(catalog)) {
      selection = pages.selection(access, after);
      catalog = access.catalog().latest();
      viewer.forget();
    }
    return !selection.equals(before);
  }

  private void requireServing(FeedPosition after) {
    host.requireAdmitted();
    log.requireServing(after, sources.replica().replicaStatus());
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
}
