package io.tidemark.client;

import io.tidemark.api.Bytes;
import io.tidemark.api.RequestId;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Makes request IDs that carry their date, so that the store need not keep them for good: UUIDs of
 * version 7. After the time come bits drawn once for the process, and a counter that starts at
 * random.
 */
final class RequestIds {
  private static final long PROCESS = new SecureRandom().nextLong();
  private static final AtomicLong COUNTER = new AtomicLong(new SecureRandom().nextLong());

  private RequestIds() {}

  static Bytes next(long nowMs) {
    return RequestId.uuid7(nowMs, PROCESS, COUNTER.incrementAndGet());
  }
}
