package io.tidemark.client;

import io.grpc.Channel;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.FeedRequest;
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
import org.jspecify.annotations.Nullable;

/**
 * Committed changes in ID order, of the keys that the caller may read. If its node fails or goes
 * quiet, the feed goes on from another without a gap or a repeat. Not thread-safe.
 */
public final class Feed implements AutoCloseable {
  /** A node that cannot move the feed on says so sooner than this. */
  private static final long TRIAL_NANOS = Duration.ofSeconds(6).toNanos();

  private record Source(String node, Channel channel, List<String> allNodes) {}

  private final Dispatcher dispatcher;
  private final FeedRequest wanted;
  private TxId position;
  private @Nullable CompletableFuture<Source> source;
  private @Nullable FeedStream stream;
  private String node = "";
  private long openedAtNanos;
  private long retryAtNanos = System.nanoTime();

  /** What each node has said, in the present round of looking for one that can serve. */
  private final Map<String, TidemarkException> refusals = new LinkedHashMap<>();

  private int failures;
  private long failingSinceNanos;

  Feed(Dispatcher dispatcher, TxId after, FeedRequest.Builder wanted) {
    this.dispatcher = dispatcher;
    this.position = after;
    this.wanted = wanted.build();
  }

  /** Everything up to this version has been returned. Keep it, to resume from later. */
  public TxId position() {
    return position;
  }

  /**
   * Waits for more changes, and returns none if the time runs out, or on reaching a hole in the
   * log. A transaction's changes come together.
   *
   * @throws TidemarkException {@code TOO_OLD} if no node keeps the position any more. {@code
   *     UNAVAILABLE} if none has served the feed for the client's timeout; it may be polled again
   */
  public List<Change> poll(Duration timeout) throws InterruptedException {
    return await(timeout, CommittedTransaction::changes);
  }

  /**
   * Like {@link #poll}, but gives whole transactions. A feed of all tables also has the caller's
   * own that changed nothing, such as declines; an auditor's has everybody's.
   */
  public List<CommittedTransaction> pollTransactions(Duration timeout) throws InterruptedException {
    return await(timeout, List::of);
  }

  private <T> List<T> await(Duration timeout, Function<CommittedTransaction, List<T>> parts)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.NANOSECONDS.convert(timeout);
    TxId before = position;
    List<T> found = new ArrayList<>();
    try {
      do {
        read(deadlineNanos).forEach(transaction -> found.addAll(parts.apply(transaction)));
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
  }

  private List<CommittedTransaction> read(long deadlineNanos) throws InterruptedException {
    if (dispatcher.isClosed()) {
      throw TidemarkException.unavailable("the client is closed");
    }
    if (stream == null) {
      stream = open(deadlineNanos);
    }
    try {
      FeedPage page = stream == null ? null : stream.take(deadlineNanos - System.nanoTime());
      return page == null ? List.of() : accept(page);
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
  private @Nullable FeedStream open(long deadlineNanos) throws InterruptedException {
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
    return FeedStream.open(
        node, found.channel(), wanted.toBuilder().setAfter(Wire.version(position)).build());
  }

  private @Nullable Source findSource(long deadlineNanos) throws InterruptedException {
    if (source == null) {
      long nowNanos = System.nanoTime();
      TimeUnit.NANOSECONDS.sleep(Math.min(retryAtNanos - nowNanos, deadlineNanos - nowNanos));
      if (retryAtNanos - System.nanoTime() > 0) {
        return null;
      }
      source =
          dispatcher.submit(
              new Query<>(
                  Route.avoiding(refusals.keySet()),
                  Request.newBuilder().setStatus(StatusRequest.getDefaultInstance()),
                  (reply, link) -> {
                    link.exchange().heads.requirePassed();
                    return new Source(link.name(), link.channel(), dispatcher.nodeNames());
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

  private List<CommittedTransaction> accept(FeedPage page) {
    TxId through = Wire.txId(page.getThrough());
    boolean moved = through.compareTo(position) > 0;
    if (moved) {
      position = through;
    }
    if (moved || System.nanoTime() - openedAtNanos > TRIAL_NANOS) {
      failures = 0;
      refusals.clear();
    }
    return page.getTransactionsList().stream().map(CommittedTransaction::of).toList();
  }
}
