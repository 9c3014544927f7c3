package io.tidemark.store.txn.flat;

import com.google.common.math.LongMath;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.store.data.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The arithmetic of adds, and the reasons for which they fail. */
final class Counters {
  private Counters() {}

  static boolean overflows(long first, long second) {
    long sum = first + second;
    return ((first ^ sum) & (second ^ sum)) < 0;
  }

  static long sum(long first, long second) {
    if (overflows(first, second)) {
      throw Bound.OVERFLOW;
    }
    return first + second;
  }

  /** The number in a key's value, which is zero if it has none. Any other value is refused. */
  @CanIgnoreReturnValue
  static long numberIn(byte @Nullable [] value, byte[] key) {
    if (value != null && value.length != Long.BYTES) {
      throw TidemarkException.badRequest(
          "cannot add to " + KeyAccess.describe(key) + ": its value is not an 8-byte counter");
    }
    return value == null ? 0 : (long) ByteWriter.LONG.get(value, 0);
  }

  /** Throws the reason, if the adds cannot be made to a key that holds {@code base}. */
  static void requireWithin(List<Bound> bounds, byte[] key, byte @Nullable [] base, long delta) {
    Decline decline = breach(bounds, base == null, numberIn(base, key), delta);
    if (decline != null) {
      throw decline;
    }
  }

  /** That reason, or null. An overflow comes last. */
  static @Nullable Decline breach(List<Bound> bounds, boolean isAbsent, long before, long delta) {
    long total = LongMath.saturatedAdd(before, delta);
    for (Bound bound : bounds) {
      if (isAbsent && bound.absent() != null) {
        return bound.absent();
      }
      if (total < bound.min() || total > bound.max()) {
        return bound.outside();
      }
    }
    return overflows(before, delta) ? Bound.OVERFLOW : null;
  }
}
