package io.tidemark.client;

import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.tidemark.api.TidemarkException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One node's feed. It gathers pages while its reader is away, up to a bound, so that a reader who
 * comes seldom and does not wait still keeps up.
 */
final class FeedStream<P extends Message> extends ClientCall.Listener<P> {
  /** A node sends a page every 2 or 3 s at least, so one that sends no byte for longer is lost. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(4).toNanos();

  /** No further page is asked for while this much waits. */
  private static final int GATHERED_BYTES = 1 << 20;

  private final String node;
  private final ClientCall<?, P> call;
  private final Predicate<P> isEmpty;
  private final Consumer<P> onArrival;
  private final AtomicLong heardAtNanos;
  private List<P> gathered = new ArrayList<>();
  private long gatheredBytes;
  private @Nullable TidemarkException end;
  private boolean isGivenUp;

  private FeedStream(
      String node,
      ClientCall<?, P> call,
      Predicate<P> isEmpty,
      Consumer<P> onArrival,
      AtomicLong heardAtNanos) {
    this.onArrival = onArrival;
    this.node = node;
    this.call = call;
    this.isEmpty = isEmpty;
    this.heardAtNanos = heardAtNanos;
  }

  /**
   * Starts the call. {@code isEmpty} tells the pages that hold nothing but a position, and {@code
   * onArrival} sees each page on the loop, before it can be taken.
   */
  static <R, P extends Message> FeedStream<P> open(
      String node,
      Channel channel,
      MethodDescriptor<R, P> method,
      R request,
      Predicate<P> isEmpty,
      Consumer<P> onArrival) {
    var heardAtNanos = new AtomicLong(System.nanoTime());
    ClientCall<R, P> call =
        Session.watched(channel, () -> heardAtNanos.set(System.nanoTime()))
            .newCall(method, CallOptions.DEFAULT);
    var stream = new FeedStream<>(node, call, isEmpty, onArrival, heardAtNanos);
    call.start(stream, new Metadata());
    call.request(1);
    call.sendMessage(request);
    call.halfClose();
    return stream;
  }

  /**
   * The pages that have come; none if nothing does in time.
   *
   * @throws TidemarkException once the stream has ended or gone silent, and all of it is taken
   */
  synchronized List<P> take(long waitNanos) throws InterruptedException {
    if (gathered.isEmpty() && end == null && !isGivenUp) {
      TimeUnit.NANOSECONDS.timedWait(this, Math.min(waitNanos, SILENCE_NANOS / 4));
    }
    if (gathered.isEmpty()) {
      if (end == null && System.nanoTime() - heardAtNanos.get() > SILENCE_NANOS) {
        end = TidemarkException.unavailable(node + " has gone silent");
      }
      if (end != null) {
        throw end;
      }
      return List.of();
    }
    List<P> pages = gathered;
    gathered = new ArrayList<>();
    if (gatheredBytes >= GATHERED_BYTES) {
      heardAtNanos.set(System.nanoTime());
      call.request(1);
    }
    gatheredBytes = 0;
    return pages;
  }

  /** Ends any wait for pages, as the reader is about to turn to another node. */
  synchronized void giveUp() {
    isGivenUp = true;
    notifyAll();
  }

  void cancel() {
    call.cancel("closed", null);
  }

  @Override
  public void onMessage(P page) {
    onArrival.accept(page);
    gather(page);
  }

  private synchronized void gather(P page) {
    if (!gathered.isEmpty() && isEmpty.test(gathered.get(gathered.size() - 1))) {
      gathered.remove(gathered.size() - 1); // The new page has a later position.
    }
    gathered.add(page);
    gatheredBytes += isEmpty.test(page) ? 0 : page.getSerializedSize();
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
