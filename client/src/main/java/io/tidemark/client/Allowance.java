package io.tidemark.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the calls that a client holds at once, in number and in bytes. Thread-safe. */
final class Allowance {
  private static final long MAX_BYTES = 256 << 20;
  private static final Duration RETRY_AFTER = Duration.ofMillis(50);

  private final int maxCalls;
  private final AtomicInteger calls = new AtomicInteger();
  private final AtomicLong bytes = new AtomicLong();

  Allowance(int maxCalls) {
    this.maxCalls = maxCalls;
  }

  /** Takes room for the operation, or refuses it. */
  void acquire(Operation<?> operation) {
    Limits.require("the size of the request", operation.bytes, Limits.REQUEST_BYTES);
    if (!force(operation) && !operation.isUpkeep()) {
      release(operation);
      throw TidemarkException.overloaded(
          "this client already holds %d calls or %d MiB; nothing was sent"
              .formatted(maxCalls, MAX_BYTES >> 20),
          RETRY_AFTER);
    }
  }

  /** Takes room whether or not there is any, and says whether there was. */
  @CanIgnoreReturnValue
  boolean force(Operation<?> operation) {
    int heldCalls = calls.incrementAndGet();
    long heldBytes = bytes.addAndGet(operation.bytes);
    return heldCalls <= maxCalls && heldBytes <= MAX_BYTES;
  }

  void release(Operation<?> operation) {
    calls.decrementAndGet();
    bytes.addAndGet(-operation.bytes);
  }
}
