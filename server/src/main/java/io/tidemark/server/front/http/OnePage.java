package io.tidemark.server.front.http;

import io.tidemark.server.front.request.Source;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Ends a stream with its first page that has news, so that a client can poll it. Empty pages are
 * passed over for a second, which loses nothing, as each page's position includes those before it.
 */
final class OnePage<T> implements Source<T> {
  private final Source<T> stream;
  private final Predicate<T> hasNews;
  private final long deadlineNanos = System.nanoTime() + Duration.ofSeconds(1).toNanos();
  private volatile boolean isGiven;

  OnePage(Source<T> stream, Predicate<T> hasNews) {
    this.stream = stream;
    this.hasNews = hasNews;
  }

  @Override
  public CompletableFuture<Optional<T>> next() {
    return isGiven
        ? CompletableFuture.completedFuture(Optional.empty())
        : stream.next().thenCompose(this::giveOrWait);
  }

  private CompletableFuture<Optional<T>> giveOrWait(Optional<T> page) {
    isGiven = page.map(hasNews::test).orElse(true) || System.nanoTime() - deadlineNanos >= 0;
    return isGiven ? CompletableFuture.completedFuture(page) : next();
  }

  @Override
  public void close() {
    stream.close();
  }
}
