package io.tidemark.server.front.operation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tidemark.wire.v1.DigestReply;
import io.tidemark.wire.v1.DigestRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Hashes a comparison's next part while the last one's answer is on its way. A node would otherwise
 * idle after each part for a round trip to the farthest node, and until the slowest had answered.
 */
final class DigestPrefetch {
  /** Larger parts make the wait between two of them a small share anyway. */
  private static final long MOST_PART_BYTES = 64 << 20;

  private static final int MOST_CALLERS = 16;

  interface Hasher {
    /** It should end early once {@code isUnwanted} says so. */
    CompletableFuture<DigestReply> hash(DigestRequest request, BooleanSupplier isUnwanted);
  }

  private record Ahead(
      DigestRequest request, CompletableFuture<DigestReply> reply, AtomicBoolean isUnwanted) {}

  /** By caller. One that nobody has asked for soon says too little of what the disk has now. */
  private final Cache<String, Ahead> parts =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MOST_CALLERS)
          .expireAfterWrite(Duration.ofSeconds(10))
          .build();

  /** The part that a request asks for, from {@code hasher} now or a moment ago. */
  CompletableFuture<DigestReply> part(String caller, DigestRequest request, Hasher hasher) {
    Ahead ahead = parts.asMap().remove(caller);
    CompletableFuture<DigestReply> reply;
    if (ahead != null && ahead.request.equals(request)) {
      reply = ahead.reply.exceptionallyCompose(_ -> hasher.hash(request, () -> false));
    } else {
      if (ahead != null) {
        ahead.isUnwanted.set(true);
      }
      reply = hasher.hash(request, () -> false);
    }
    return reply.thenApply(
        part -> {
          if (part.hasLastKey() && isOfComparison(request)) {
            begin(caller, request.toBuilder().setAfterKey(part.getLastKey()).build(), hasher);
          }
          return part;
        });
  }

  private void begin(String caller, DigestRequest next, Hasher hasher) {
    var isUnwanted = new AtomicBoolean();
    // Composed, so that a refusal is the next part's and not this one's.
    var reply = completedFuture(next).thenCompose(part -> hasher.hash(part, isUnwanted::get));
    parts.put(caller, new Ahead(next, reply, isUnwanted));
  }

  private static boolean isOfComparison(DigestRequest request) {
    return request.hasAt()
        && !request.hasRecordFilesAfter()
        && request.getMostBytes() <= MOST_PART_BYTES;
  }
}
