package io.tidemark.client;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.FeedRequest;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.StatusRequest;
import io.tidemark.wire.v1.TidemarkGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Committed changes in ID order, of the keys that the caller may read. If its node fails or goes
 * quiet, the feed goes on from another without a gap or a repeat. Not thread-safe.
 */
public final class Feed implements AutoCloseable {
  /** A node sends a page every 2 or 3 s at least, so one that sends no byte for longer is lost. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(4).toNanos();

  /** A node that cannot move the feed on says so sooner than this. */
  private static final long TRIAL_NANOS = Duration.ofSeconds(6).toNanos();

  private record Source(String node, Channel channel) {}

  private final Dispatcher dispatcher;
  private final List<String> tables;
  private TxId position;
  private @Nullable BlockingClientCall<FeedRequest, FeedPage> stream;
  private String node = "";
  private long openedAtNanos;
  private volatile long heardAtNanos;

  /** What each node has said, in the present round of looking for one that can serve. */
  private final Map<String, TidemarkException> refusals = new LinkedHashMap<>();

  private int failures;
  private long failingSinceNanos;

  Feed(Dispatcher dispatcher, TxId after, List<String> tables) {
    this.dispatcher = dispatcher;
    this.position = after;
    this.tables = List.copyOf(tables);
  }

  /** Everything up to this version has been returned. Keep it, to resume from later. */
  public TxId position() {
    return position;
  }

  /**
   * Waits for more changes, and returns none if the time runs out. A transaction's changes come
   * together.
   *
   * @throws TidemarkException {@code TOO_OLD} if no node keeps the position any more. {@code
   *     UNAVAILABLE} if none has served the feed for the client's timeout; it may be polled again
   */
  public List<Change> poll(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    List<Change> changes = new ArrayList<>();
    do {
      read(deadlineNanos).forEach(transaction -> changes.addAll(transaction.changes()));
    } while (changes.isEmpty() && deadlineNanos - System.nanoTime() > 0);
    return changes;
  }

  /**
   * Like {@link #poll}, but gives whole transactions. A feed of all tables also has the caller's
   * own that changed nothing, such as declines; an auditor's has everybody's.
   */
  public List<CommittedTransaction> pollTransactions(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    List<CommittedTransaction> transactions;
    do {
      transactions = read(deadlineNanos);
    } while (transactions.isEmpty() && deadlineNanos - System.nanoTime() > 0);
    return transactions;
  }

  @Override
  public void close() {
    if (stream != null) {
      stream.cancel("closed", null);
      stream = null;
    }
  }

  private List<CommittedTransaction> read(long deadlineNanos) throws InterruptedException {
    if (stream == null) {
      stream = open();
    }
    long waitNanos = Math.min(Math.max(0, deadlineNanos - System.nanoTime()), SILENCE_NANOS / 4);
    try {
      FeedPage page = stream.read(waitNanos, TimeUnit.NANOSECONDS);
      if (page != null) {
        return accept(page);
      }
      failed(TidemarkException.unavailable(node + " ended the feed"));
    } catch (TimeoutException e) {
      if (System.nanoTime() - heardAtNanos > SILENCE_NANOS) {
        failed(TidemarkException.unavailable(node + " has gone silent"));
      }
    } catch (StatusException e) {
      failed(Session.error(e.getStatus(), e.getTrailers()));
    }
    return List.of();
  }

  private void failed(TidemarkException error) throws InterruptedException {
    close();
    if (!error.code().retryable() && error.code() != ErrorCode.TOO_OLD) {
      throw error;
    }
    refusals.put(node, error);
    if (failures == 0) {
      failingSinceNanos = System.nanoTime();
    } else if (error.code().retryable()
        && System.nanoTime() - failingSinceNanos > dispatcher.timeout().toNanos()) {
      failures = 0;
      throw error;
    }
    TimeUnit.NANOSECONDS.sleep(Retries.waitNanos(failures++, error, ThreadLocalRandom.current()));
  }

  private BlockingClientCall<FeedRequest, FeedPage> open() {
    Source source =
        dispatcher.call(
            new Query<>(
                Route.avoiding(refusals.keySet()),
                Request.newBuilder().setStatus(StatusRequest.getDefaultInstance()),
                (reply, link) -> new Source(link.name(), link.channel())));
    TidemarkException earlier = refusals.get(source.node());
    if (earlier != null) {
      boolean gone = refusals.values().stream().allMatch(e -> e.code() == ErrorCode.TOO_OLD);
      refusals.clear();
      if (gone) {
        throw earlier;
      }
    }
    node = source.node();
    openedAtNanos = System.nanoTime();
    heardAtNanos = openedAtNanos;
    return ClientCalls.blockingV2ServerStreamingCall(
        Session.watched(source.channel(), () -> heardAtNanos = System.nanoTime()),
        TidemarkGrpc.getFeedMethod(),
        CallOptions.DEFAULT,
        FeedRequest.newBuilder().setAfter(Wire.version(position)).addAllTables(tables).build());
  }

  private List<CommittedTransaction> accept(FeedPage page) {
    heardAtNanos = System.nanoTime();
    TxId through = Wire.txId(page.getThrough());
    boolean moved = through.compareTo(position) > 0;
    if (moved) {
      position = through;
    }
    if (moved || heardAtNanos - openedAtNanos > TRIAL_NANOS) {
      failures = 0;
      refusals.clear();
    }
    return page.getTransactionsList().stream().map(CommittedTransaction::of).toList();
  }
}
