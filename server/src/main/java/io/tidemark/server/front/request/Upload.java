package io.tidemark.server.front.request;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.stream.SubscriptionOption;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;

/**
 * Collects the body of a single request, outside the heap. The memory is charged to the caller as
 * it is taken, which Armeria's own aggregation has no hook for. Once the body is refused, the rest
 * is read and dropped.
 */
final class Upload implements Subscriber<HttpObject> {
  private static final Duration STALL = Duration.ofSeconds(30);

  private final CallContext callContext;
  private final int maxBytes;
  private final long declaredBytes;
  private final CompletableFuture<HttpData> whole = new CompletableFuture<>();
  private final Consumer<ByteBuffer> admit;
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private int length;
  private @Nullable Future<?> stallCheck;

  private Upload(
      CallContext callContext, int maxBytes, long declaredBytes, Consumer<ByteBuffer> admit) {
    this.admit = admit;
    this.callContext = callContext;
    this.maxBytes = maxBytes;
    this.declaredBytes = declaredBytes;
  }

  /**
   * Fails with a {@link TidemarkException} if the body is too large, has no room, or stalls.
   *
   * @param admit sees the whole body before it enters the heap, and may refuse it
   */
  static CompletableFuture<HttpData> collect(
      ServiceRequestContext context,
      HttpRequest request,
      CallContext callContext,
      int maxBytes,
      Consumer<ByteBuffer> admit) {
    var upload = new Upload(callContext, maxBytes, request.headers().contentLength(), admit);
    request.subscribe(upload, context.eventLoop(), SubscriptionOption.WITH_POOLED_OBJECTS);
    if (!upload.whole.isDone()) {
      upload.watchForStall();
    }
    return upload.whole;
  }

  @Override
  public void onSubscribe(Subscription subscription) {
    subscription.request(Long.MAX_VALUE);
  }

  @Override
  public void onNext(HttpObject part) {
    if (part instanceof HttpData data) {
      try (data) {
        if (!whole.isDone()) {
          append(data);
        }
      } catch (TidemarkException refusal) {
        onError(refusal);
      }
    }
  }

  @Override
  public void onError(Throwable cause) {
    finish();
    whole.completeExceptionally(cause);
  }

  @Override
  public void onComplete() {
    if (whole.isDone()) {
      return;
    }
    try {
      admit.accept(buffer.nioBuffer());
    } catch (TidemarkException refusal) {
      onError(refusal);
      return;
    }
    byte[] body = ByteBufUtil.getBytes(buffer);
    finish();
    whole.complete(HttpData.wrap(body));
  }

  private void append(HttpData data) {
    long needed = (long) length + data.length();
    if (Math.max(needed, declaredBytes) > maxBytes) {
      throw new TidemarkException(
          ErrorCode.TOO_LARGE, "the body is over the limit of " + maxBytes + " bytes");
    }
    if (needed > buffer.capacity()) {
      int capacity =
          (int)
              (declaredBytes >= needed ? declaredBytes : Math.clamp(2L * length, needed, maxBytes));
      // A body that comes in one piece is never half received.
      if (length > 0 || (!data.isEndOfStream() && needed != declaredBytes)) {
        callContext.received(capacity - buffer.capacity());
      }
      buffer =
          length == 0 ? ByteBufAllocator.DEFAULT.directBuffer(capacity) : buffer.capacity(capacity);
    }
    buffer.writeBytes(data.byteBuf(), data.byteBuf().readerIndex(), data.length());
    length += data.length();
  }

  private void watchForStall() {
    int lengthBefore = length;
    Runnable check =
        () -> {
          if (length > lengthBefore) {
            watchForStall();
          } else {
            onError(
                TidemarkException.unavailable(
                    "no more of the body came for " + STALL.toSeconds() + " s; send it again"));
          }
        };
    stallCheck = callContext.mailbox().postLater(check, STALL.toNanos());
  }

  private void finish() {
    buffer.release();
    buffer = Unpooled.EMPTY_BUFFER;
    callContext.releaseInput();
    if (stallCheck != null) {
      stallCheck.cancel(false);
    }
  }
}
