package io.tidemark.server.front.operation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tidemark.api.Limits;
import io.tidemark.api.Principal;
import io.tidemark.wire.v1.Page;
import io.tidemark.wire.v1.ScanRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * Reads a long scan's next page while the last one is on its way, so that the node does not idle
 * for a round trip after each. Only for committed versions, which never change, and for callers who
 * may read everything, whose rights no write can take away meanwhile.
 */
final class PagePrefetch {
  /** With so many waiting, no more are read: to drop one would double the work of the disk. */
  static final int MOST_PAGES =
      Math.clamp(Runtime.getRuntime().maxMemory() / (32L * Limits.PAGE_BYTES), 8, 48);

  /**
   * A far client gets only one page in a round trip, unless it knows where the one after the next
   * begins. It then asks for two at a time, and the second's reply must tell of a third.
   */
  private static final int PIPELINED_PAGES = 3;

  private record Wanted(Principal reader, ScanRequest request) {}

  private final Cache<Wanted, CompletableFuture<Page>> pages =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MOST_PAGES)
          .expireAfterWrite(Duration.ofSeconds(30))
          .build();

  /** The page that a request asks for, from {@code read} now or a moment ago. */
  CompletableFuture<Page> page(
      Principal reader, ScanRequest request, Function<ScanRequest, CompletableFuture<Page>> read) {
    if (!reader.readsEverything()
        || !request.getOptions().hasAt()
        || request.getLimit() <= Limits.PAGE_ROWS) {
      return read.apply(request);
    }
    CompletableFuture<Page> ahead = pages.asMap().remove(new Wanted(reader, request));
    return (ahead == null
            ? read.apply(request)
            : ahead.exceptionallyCompose(_ -> read.apply(request)))
        .thenApply(
            page -> {
              pages.cleanUp();
              int depth = request.getPipelined() ? PIPELINED_PAGES : 1;
              readAhead(new Wanted(reader, request), page, depth, MOST_PAGES, read);
              return request.getPipelined() ? withAfterNext(reader, request, page) : page;
            });
  }

  /** Sees to it that so many pages after this one are read, while fewer than {@code room} wait. */
  private void readAhead(
      Wanted last,
      Page page,
      int depth,
      int room,
      Function<ScanRequest, CompletableFuture<Page>> read) {
    if (!page.hasNext() || !page.getPoint().getCommitted()) {
      return;
    }
    var next = new Wanted(last.reader(), after(last.request(), page));
    CompletableFuture<Page> ahead = pages.getIfPresent(next);
    if (ahead == null && pages.size() < room) {
      // Composed, so that a refusal is the next page's and not this one's.
      ahead = completedFuture(next.request()).thenCompose(read);
      pages.put(next, ahead);
    }
    if (ahead != null && depth > 1) {
      // A scan's later pages leave room for other scans' next ones.
      var _ =
          ahead.thenAccept(found -> readAhead(next, found, depth - 1, MOST_PAGES * 3 / 4, read));
    }
  }

  private Page withAfterNext(Principal reader, ScanRequest request, Page page) {
    CompletableFuture<Page> ahead =
        page.hasNext() ? pages.getIfPresent(new Wanted(reader, after(request, page))) : null;
    return ahead != null && ahead.state() == Future.State.SUCCESS && ahead.resultNow().hasNext()
        ? page.toBuilder().setAfterNext(ahead.resultNow().getNext()).build()
        : page;
  }

  private static ScanRequest after(ScanRequest request, Page page) {
    var rest = request.getRange().toBuilder();
    return request.toBuilder()
        .setRange(request.getReverse() ? rest.setTo(page.getNext()) : rest.setFrom(page.getNext()))
        .build();
  }
}
