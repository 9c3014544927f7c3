package io.tidemark.client;

import com.google.protobuf.Message;
import io.grpc.Channel;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.StatusRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows a stream of pages from node to node. If its node fails, goes quiet or is slow, it opens
 * the stream on another, at the position of the last page that it has handed on. Not thread-safe.
 *
 * @param <P> a page
 * @param <C> a position
 */
final class FeedFailover<P extends Message, C> implements AutoCloseable {
  interface Opener<P extends Message, C> {
    FeedStream<P> open(String node, Channel channel, FeedHeads heads, C after);
  }

  /** A node that cannot move the feed on says so sooner than this. */
  private static final long TRIAL_NANOS = Duration.ofSeconds(6).toNanos();

  /** A feed stays on a node for this long, however slow that is. */
  private static final long LEAST_STAY_NANOS = Duration.ofMillis(250).toNanos();

  /** And for this long if another has refused it, which is likely to be the one preferred. */
  private static final long STAY_AFTER_REFUSAL_NANOS = Duration.ofSeconds(30).toNanos();

  private record Source(String node, Channel channel, FeedHeads heads, List<String> allNodes) {}

  private final Dispatcher dispatcher;
  private final Opener<P, C> opener;
  private final Function<P, C> positionOf;
  private C position;
  private @Nullable CompletableFuture<Source> source;
  private @Nullable FeedStream<P> stream;

  /** Completes when the feed leaves its node, or should. */
  private CompletableFuture<Void> seat = new CompletableFuture<>();

  private String node = "";
  private long openedAtNanos;
  private long retryAtNanos = System.nanoTime();

  /** What each node has said, in the present round of looking for one that can serve. */
  private final Map<String, TidemarkException> refusals = new LinkedHashMap<>();

  private int failures;
  private long failingSinceNanos;

  FeedFailover(Dispatcher dispatcher, C after, Opener<P, C> opener, Function<P, C> positionOf) {
    this.dispatcher = dispatcher;
    this.position = after;
    this.opener = opener;
    this.positionOf = positionOf;
  }

  C position() {
    return position;
  }

  /** Waits for a page that has any parts, and returns the parts of all pages that have come. */
  <T> List<T> poll(Duration timeout, Function<P, Stream<T>> parts) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.NANOSECONDS.convert(timeout);
    C before = position;
    List<T> found = List.of();
    try {
      do {
        found = decode(read(deadlineNanos), parts);
      } while (found.isEmpty() && deadlineNanos - System.nanoTime() > 0);
    } catch (TidemarkException e) {
      // The caller may need nothing beyond the new position. If it does, the next poll says this.
      if (e.code() != ErrorCode.TOO_OLD || position.equals(before)) {
        throw e;
      }
    }
    return found;
  }

  @Override
  public void close() {
    if (stream != null && !dispatcher.isClosed()) {
      stream.cancel();
    }
    stream = null;
    source = null;
    seat.complete(null);
  }

  /** Moves on only if all pages can be decoded. Otherwise the next poll asks for them again. */
  private <T> List<T> decode(List<P> pages, Function<P, Stream<T>> parts) {
    List<T> found = new ArrayList<>();
    try {
      pages.forEach(page -> parts.apply(page).forEach(found::add));
    } catch (RuntimeException | Error e) {
      close();
      throw e;
    }
    pages.forEach(page -> accept(positionOf.apply(page)));
    return found;
  }

  private List<P> read(long deadlineNanos) throws InterruptedException {
    if (dispatcher.isClosed()) {
      throw TidemarkException.unavailable("the client is closed");
    }
    if (stream != null && seat.isDone()) {
      close(); // Pages that it has gathered are fetched again, as the position has not passed them.
    }
    if (stream == null) {
      stream = open(deadlineNanos);
    }
    try {
      return stream == null ? List.of() : stream.take(deadlineNanos - System.nanoTime());
    } catch (TidemarkException error) {
      failed(error);
      return List.of();
    }
  }

  private void failed(TidemarkException error) {
    close();
    if (!error.code().retryable() && error.code() != ErrorCode.TOO_OLD) {
      throw HeadKeeper.vet(error, dispatcher.heads());
    }
    refusals.put(node, error);
    long nowNanos = System.nanoTime();
    if (failures == 0) {
      failingSinceNanos = nowNanos;
    } else if (error.code().retryable() && hasFailedForLong()) {
      failures = 0;
      throw error;
    }
    retryAtNanos = nowNanos + Retries.waitNanos(failures++, error, ThreadLocalRandom.current());
  }

  private boolean hasFailedForLong() {
    return System.nanoTime() - failingSinceNanos
        > TimeUnit.NANOSECONDS.convert(dispatcher.timeout());
  }

  /**
   * Null if no node has been found by the deadline. The search then goes on until the next call.
   */
  private @Nullable FeedStream<P> open(long deadlineNanos) throws InterruptedException {
    Source found = findSource(deadlineNanos);
    if (found == null) {
      return null;
    }
    TidemarkException earlier = refusals.get(found.node());
    if (earlier != null) {
      boolean gone = refusals.values().stream().allMatch(e -> e.code() == ErrorCode.TOO_OLD);
      var unasked = found.allNodes().stream().filter(name -> !refusals.containsKey(name)).toList();
      refusals.clear();
      if (gone && unasked.isEmpty()) {
        throw earlier;
      }
      if (gone && hasFailedForLong()) {
        failures = 0;
        throw TidemarkException.unavailable(
            "only %s may still have this position, and did not answer. The others say: %s"
                .formatted(String.join(" or ", unasked), earlier.getMessage()));
      }
    }
    node = found.node();
    openedAtNanos = System.nanoTime();
    FeedStream<P> opened = opener.open(node, found.channel(), found.heads(), position);
    var unused = seat.thenRun(opened::giveUp);
    return opened;
  }

  private @Nullable Source findSource(long deadlineNanos) throws InterruptedException {
    if (source == null) {
      long nowNanos = System.nanoTime();
      TimeUnit.NANOSECONDS.sleep(Math.min(retryAtNanos - nowNanos, deadlineNanos - nowNanos));
      if (retryAtNanos - System.nanoTime() > 0) {
        return null;
      }
      seat.complete(null);
      var taken = new CompletableFuture<Void>();
      seat = taken;
      long stayNanos = refusals.isEmpty() ? LEAST_STAY_NANOS : STAY_AFTER_REFUSAL_NANOS;
      source =
          dispatcher.submit(
              new Query<Source>(
                  Route.ofFeed(refusals.keySet()),
                  Request.newBuilder().setStatus(StatusRequest.getDefaultInstance()),
                  (reply, link) -> {
                    link.exchange().heads.requirePassed();
                    dispatcher.feedSeats().add(link, stayNanos, taken);
                    return new Source(
                        link.name(),
                        link.channel(),
                        new FeedHeads(dispatcher, link),
                        dispatcher.nodeNames());
                  }));
    }
    CompletableFuture<Source> search = source;
    try {
      search.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      return null;
    } catch (ExecutionException e) {
      // It is thrown below, as the error that it is.
    }
    source = null;
    return dispatcher.await(search);
  }

  private void accept(C through) {
    boolean moved = !through.equals(position);
    position = through;
    if (moved || System.nanoTime() - openedAtNanos > TRIAL_NANOS) {
      failures = 0;
      refusals.clear();
    }
  }
}
