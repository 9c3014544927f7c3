package io.tidemark.client;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.FeedRequest;
import io.tidemark.wire.v1.TidemarkGrpc;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One node's feed. It gathers pages while its reader is away, up to a bound, so that a reader who
 * comes seldom and does not wait still keeps up.
 */
final class FeedStream extends ClientCall.Listener<FeedPage> {
  /** A node sends a page every 2 or 3 s at least, so one that sends no byte for longer is lost. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(4).toNanos();

  /** No further page is asked for while this much waits. */
  private static final int GATHERED_BYTES = 1 << 20;

  private final String node;
  private final ClientCall<FeedRequest, FeedPage> call;
  private FeedPage.@Nullable Builder gathered;
  private long gatheredBytes;
  private @Nullable TidemarkException end;
  private volatile long heardAtNanos = System.nanoTime();

  private FeedStream(String node, Channel channel) {
    this.node = node;
    call =
        Session.watched(channel, () -> heardAtNanos = System.nanoTime())
            .newCall(TidemarkGrpc.getFeedMethod(), CallOptions.DEFAULT);
  }

  static FeedStream open(String node, Channel channel, FeedRequest request) {
    var stream = new FeedStream(node, channel);
    stream.call.start(stream, new Metadata());
    stream.call.request(1);
    stream.call.sendMessage(request);
    stream.call.halfClose();
    return stream;
  }

  /**
   * All that has come, as one page, or null if nothing does in time.
   *
   * @throws TidemarkException once the stream has ended or gone silent, and all of it is taken
   */
  synchronized @Nullable FeedPage take(long waitNanos) throws InterruptedException {
    if (gathered == null && end == null) {
      TimeUnit.NANOSECONDS.timedWait(this, Math.min(waitNanos, SILENCE_NANOS / 4));
    }
    if (gathered == null) {
      if (end == null && System.nanoTime() - heardAtNanos > SILENCE_NANOS) {
        end = TidemarkException.unavailable(node + " has gone silent");
      }
      if (end != null) {
        throw end;
      }
      return null;
    }
    FeedPage page = gathered.build();
    gathered = null;
    if (gatheredBytes >= GATHERED_BYTES) {
      heardAtNanos = System.nanoTime();
      call.request(1);
    }
    gatheredBytes = 0;
    return page;
  }

  void cancel() {
    call.cancel("closed", null);
  }

  @Override
  public synchronized void onMessage(FeedPage page) {
    gathered =
        gathered == null
            ? page.toBuilder()
            : gathered.addAllTransactions(page.getTransactionsList()).setThrough(page.getThrough());
    gatheredBytes += page.getTransactionsCount() == 0 ? 0 : page.getSerializedSize();
    if (gatheredBytes < GATHERED_BYTES) {
      call.request(1);
    }
    notifyAll();
  }

  @Override
  public synchronized void onClose(Status status, Metadata trailers) {
    end =
        status.isOk()
            ? TidemarkException.unavailable(node + " ended the feed")
            : Session.error(status, trailers);
    notifyAll();
  }
}
