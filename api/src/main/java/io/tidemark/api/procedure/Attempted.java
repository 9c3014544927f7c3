package io.tidemark.api.procedure;

import org.jspecify.annotations.Nullable;

/**
 * How a {@linkplain Transaction#attempt attempted call} ended.
 *
 * @param result what the procedure returned; null if it returned nothing or declined
 * @param declineReason why it declined, such as {@code insufficient_funds}; null if it did not
 */
public record Attempted(@Nullable Object result, @Nullable String declineReason) {
  /** Whether the call declined, and so left no write. */
  public boolean declined() {
    return declineReason != null;
  }

  /** Whether the call declined for the same reason as {@code decline} gives. */
  public boolean declinedWith(Decline decline) {
    return decline.reason().equals(declineReason);
  }
}
