package io.tidemark.server.front.request;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.stream.SubscriptionOption;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;

/**
 * Collects the body of a single request. The memory is charged to the caller as it is taken, which
 * Armeria's own aggregation has no hook for. Once the body is refused, the rest is read and
 * dropped.
 */
final class Upload implements Subscriber<HttpObject> {
  private static final Duration STALL = Duration.ofSeconds(30);
  private static final byte[] NONE = new byte[0];

  private final CallContext callContext;
  private final int maxBytes;
  private final long declaredBytes;
  private final CompletableFuture<HttpData> whole = new CompletableFuture<>();
  private byte[] buffer = NONE;
  private int length;
  private @Nullable Future<?> stallCheck;

  private Upload(CallContext callContext, int maxBytes, long declaredBytes) {
    this.callContext = callContext;
    this.maxBytes = maxBytes;
    this.declaredBytes = declaredBytes;
  }

  /** Fails with a {@link TidemarkException} if the body is too large, has no room, or stalls. */
  static CompletableFuture<HttpData> collect(
      ServiceRequestContext context, HttpRequest request, CallContext callContext, int maxBytes) {
    var upload = new Upload(callContext, maxBytes, request.headers().contentLength());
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
    callContext.releaseInput();
    whole.completeExceptionally(cause);
  }

  @Override
  public void onComplete() {
    byte[] body = length >= buffer.length ? buffer : Arrays.copyOf(buffer, length);
    finish();
    whole.complete(HttpData.wrap(body));
  }

  private void append(HttpData data) {
    long needed = (long) length + data.length();
    if (Math.max(needed, declaredBytes) > maxBytes) {
      throw new TidemarkException(
          ErrorCode.TOO_LARGE, "the body is over the limit of " + maxBytes + " bytes");
    }
    if (needed > buffer.length) {
      long capacity =
          declaredBytes >= needed ? declaredBytes : Math.clamp(2L * length, needed, maxBytes);
      callContext.received((int) capacity - buffer.length);
      buffer = Arrays.copyOf(buffer, (int) capacity);
    }
    data.byteBuf().getBytes(data.byteBuf().readerIndex(), buffer, length, data.length());
    length += data.length();
    if (!data.isEndOfStream() && length != declaredBytes) {
      callContext.requireRoom();
    }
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
    buffer = NONE;
    if (stallCheck != null) {
      stallCheck.cancel(false);
    }
  }
}
