package io.tidemark.replica.receipt;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A change of members that waits for the signers to be handed over.
 *
 * @param leaving the voter whose key the change takes away, if any
 * @param ready completes once the change can no longer break a pinned policy
 */
record IntendedChange(@Nullable String leaving, long askedNanos, CompletableFuture<Boolean> ready) {
  /** A voter that is still one after this long becomes a signer again. */
  private static final long LIFE_NANOS = Duration.ofSeconds(10).toNanos();

  boolean holdsAt(long nowNanos) {
    return nowNanos - askedNanos < LIFE_NANOS;
  }
}
