package io.tidemark.api.procedure;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What must hold for an {@link Transaction#add} to take effect. Otherwise the whole transaction
 * becomes the given decline. A sum that does not fit in 64 bits declines with {@link #OVERFLOW}.
 *
 * @param min the lowest value that the counter may be left with
 * @param max the highest
 * @param outside the outcome if it would be left outside those
 * @param absent the outcome if the key does not exist, or null to count from zero
 * @param named whether a decline tells the caller if this counter was short, and by how much
 */
public record Bound(long min, long max, Decline outside, @Nullable Decline absent, boolean named) {
  public static final Decline OVERFLOW = new Decline("overflow");

  /** Any value; an absent counter starts at zero. */
  public static final Bound NONE = new Bound(Long.MIN_VALUE, Long.MAX_VALUE, OVERFLOW, null);

  public Bound {
    Objects.requireNonNull(outside, "a bound needs the decline for a counter that is outside it");
  }

  public Bound(long min, long max, Decline outside, @Nullable Decline absent) {
    this(min, max, outside, absent, false);
  }

  public static Bound atLeast(long min, Decline otherwise) {
    return new Bound(min, Long.MAX_VALUE, otherwise, null);
  }

  public Bound mustExist(Decline otherwise) {
    return new Bound(min, max, outside, Objects.requireNonNull(otherwise), named);
  }

  /**
   * This bound, with a {@link io.tidemark.api.Shortfall} in the decline if the counter falls below
   * it. That shows the counter's value, so use it only where the caller may know.
   */
  public Bound namingShortfall() {
    return new Bound(min, max, outside, absent, true);
  }
}
