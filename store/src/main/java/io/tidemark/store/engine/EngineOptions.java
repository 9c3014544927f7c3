package io.tidemark.store.engine;

import io.tidemark.api.TidemarkException;
import java.time.Duration;

/**
 * The engine's budgets.
 *
 * @param memoryBytes all caches, indexes, filters and write buffers, none of them on the Java heap
 * @param historyRetention how long a version stays readable without a pin
 * @param historyBytes the disk that history may take; past it the oldest goes, pinned or not
 * @param requestRetention how old a dated request ID may be
 */
public record EngineOptions(
    long memoryBytes, Duration historyRetention, long historyBytes, Duration requestRetention) {
  public static final long LEAST_MEMORY_BYTES = 32L << 20;

  public static final EngineOptions DEFAULT =
      new EngineOptions(1L << 30, Duration.ofMinutes(15), 8L << 30, Duration.ofHours(24));

  public EngineOptions {
    if (memoryBytes < LEAST_MEMORY_BYTES) {
      throw TidemarkException.badRequest("the engine needs at least 32 MiB of memory");
    }
    if (historyRetention.isNegative() || historyBytes < 0 || !requestRetention.isPositive()) {
      throw TidemarkException.badRequest(
          "history limits cannot be negative, and request IDs must be kept for some time");
    }
  }

  public EngineOptions withMemoryBytes(long bytes) {
    return new EngineOptions(bytes, historyRetention, historyBytes, requestRetention);
  }

  public EngineOptions withHistory(Duration retention, long bytes) {
    return new EngineOptions(memoryBytes, retention, bytes, requestRetention);
  }

  public EngineOptions withRequestRetention(Duration retention) {
    return new EngineOptions(memoryBytes, historyRetention, historyBytes, retention);
  }
}
