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
import java.util.function.Function;

/**
 * Reads a long scan's next page while the last one is on its way, so that the node does not idle
 * for a round trip after each. Only for committed versions, which never change, and for callers who
 * may read everything, whose rights no write can take away meanwhile.
 */
final class ReadAhead {
  private static final int MOST_PAGES = 8;

  private record Wanted(Principal reader, ScanRequest request) {}

  private final Cache<Wanted, CompletableFuture<Page>> pages =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MOST_PAGES)
          .expireAfterWrite(Duration.ofSeconds(5))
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
    return (ahead == null || ahead.isCompletedExceptionally() ? read.apply(request) : ahead)
        .thenApply(
            page -> {
              if (page.hasNext() && page.getPoint().getCommitted()) {
                ScanRequest next = after(request, page);
                // Composed, so that a refusal is the next page's and not this one's.
                pages.put(new Wanted(reader, next), completedFuture(next).thenCompose(read));
              }
              return page;
            });
  }

  private static ScanRequest after(ScanRequest request, Page page) {
    var rest = request.getRange().toBuilder();
    return request.toBuilder()
        .setRange(request.getReverse() ? rest.setTo(page.getNext()) : rest.setFrom(page.getNext()))
        .build();
  }
}
