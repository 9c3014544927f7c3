package io.tidemark.store.engine.split;

import io.tidemark.store.engine.StateSection;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.function.ToLongFunction;

/** Finds where to cut a section without reading it, from estimates of what its parts hold. */
public final class SplitKeys {
  /** Enough to get past a common prefix of 128 bytes. A poor cut only costs speed. */
  private static final int MOST_HALVINGS = 1024;

  private SplitKeys() {}

  /**
   * A key after the section's start, below which the estimate is about {@code wanted}; or the
   * section's end, if all of it has little more than that.
   */
  public static byte[] find(
      StateSection section, long wanted, ToLongFunction<StateSection> estimate) {
    ToLongFunction<byte[]> below = key -> estimate.applyAsLong(section.endingBefore(key));
    if (below.applyAsLong(section.to()) <= wanted * 3 / 2) {
      return section.to();
    }
    byte[] low = section.from();
    byte[] high = nearestPrefixEnd(section, wanted, below);
    for (int i = 0; i < MOST_HALVINGS; i++) {
      byte[] middle = middle(low, high);
      if (Arrays.compareUnsigned(middle, high) >= 0) {
        break;
      }
      long found = below.applyAsLong(middle);
      if (found < wanted * 2 / 3) {
        low = middle;
      } else if (found > wanted * 3 / 2) {
        high = middle;
      } else {
        return middle;
      }
    }
    return high;
  }

  /**
   * The end of the longest prefix of the section's start that has enough under it. Most cuts share
   * a long prefix with the start, such as a table's name, which halving would find bit by bit.
   */
  private static byte[] nearestPrefixEnd(
      StateSection section, long wanted, ToLongFunction<byte[]> below) {
    byte[] nearest = section.to();
    for (int shortest = 1, longest = section.from().length; shortest <= longest; ) {
      int length = (shortest + longest) >>> 1;
      byte[] end = Arrays.copyOf(section.from(), length + 1);
      end[length] = (byte) 0xFF;
      boolean isEnough =
          Arrays.compareUnsigned(section.from(), end) < 0 && below.applyAsLong(end) >= wanted;
      if (isEnough) {
        nearest = Arrays.compareUnsigned(end, nearest) < 0 ? end : nearest;
        shortest = length + 1;
      } else {
        longest = length - 1;
      }
    }
    return nearest;
  }

  /** The mean of two keys, each taken as the digits of a fraction. It is above the lower one. */
  private static byte[] middle(byte[] low, byte[] high) {
    int length = Math.max(low.length, high.length);
    BigInteger lower = new BigInteger(1, Arrays.copyOf(low, length));
    BigInteger distance = new BigInteger(1, Arrays.copyOf(high, length)).subtract(lower);
    if (distance.bitLength() <= 1) {
      byte[] longer = Arrays.copyOf(low, length + 1);
      longer[length] = (byte) 0x80;
      return longer;
    }
    // A set bit in front keeps the leading zeros.
    byte[] mean = lower.add(distance.shiftRight(1)).setBit(Byte.SIZE * length).toByteArray();
    return Arrays.copyOfRange(mean, 1, mean.length);
  }
}
