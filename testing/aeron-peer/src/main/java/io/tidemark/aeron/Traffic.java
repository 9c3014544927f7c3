package io.tidemark.aeron;

import java.util.SplittableRandom;
import org.agrona.collections.LongArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;

/** Writes requests of the reference mix. */
final class Traffic {
  static final int SMALLEST = Wire.BODY + 8 + 200, LARGEST = Wire.BODY + 8 * Wire.BANKS + 2400;
  private static final int NOISE = 1 << 20, ACCOUNTS = Tuning.ACCOUNTS;
  private static final double LOW = Math.pow(0.5, 0.2), HIGH = Math.pow(ACCOUNTS + 0.5, 0.2);

  final UnsafeBuffer request = new UnsafeBuffer(new byte[LARGEST]);
  private final byte[] noise = new byte[NOISE + 2400];
  private final SplittableRandom random;

  /** The IDs of holds known to be open, two longs each. */
  private final LongArrayQueue holds = new LongArrayQueue(Long.MIN_VALUE);

  private final boolean settles;
  private long second, nextSettlement = 10;

  Traffic(SplittableRandom random, boolean settles) {
    this.random = random;
    this.settles = settles;
    random.nextBytes(noise);
  }

  void opened(long low, long high) {
    holds.addLong(low);
    holds.addLong(high);
  }

  /**
   * Fills {@link #request} with one that is due in the given second of the run, and returns its
   * length.
   */
  int next(long second) {
    this.second = second;
    int draw = random.nextInt(100), at = Wire.BODY, legs = 0;
    byte kind =
        draw < 70
            ? Wire.TRANSFER
            : draw < 82
                ? Wire.HOLD
                : draw < 92
                    ? Wire.CAPTURE
                    : draw < 94 ? Wire.RELEASE : draw < 98 ? Wire.NETTING : Wire.REWRITE;
    if ((kind == Wire.CAPTURE || kind == Wire.RELEASE) && holds.isEmpty()) kind = Wire.HOLD;
    boolean settlement = settles && second >= nextSettlement, hot = random.nextInt(20) == 0;
    if (settlement) {
      kind = Wire.NETTING;
      nextSettlement = second + 10;
    }
    int amount = random.nextInt(82) == 0 ? Integer.MAX_VALUE : 1 + random.nextInt(1000);
    switch (kind) {
      case Wire.TRANSFER -> {
        boolean out = random.nextBoolean();
        at = put(put(put(at, account(hot && out)), account(hot && !out)), amount);
      }
      case Wire.HOLD -> at = put(put(at, account(hot)), amount);
      case Wire.CAPTURE, Wire.RELEASE -> {
        request.putLong(at, holds.pollLong());
        request.putLong(at + 8, holds.pollLong());
        at = kind == Wire.CAPTURE ? put(at + 16, account(hot)) : at + 16;
      }
      case Wire.NETTING -> {
        legs = settlement ? Wire.BANKS : random.nextInt(3, 21);
        for (int i = 0, sum = 0; i < legs; i++) {
          int change = i < legs - 1 ? random.nextInt(-1000, 1001) : -sum;
          sum += change;
          at = put(put(at, settlement ? i : account(hot && i == 0)), change);
        }
      }
      default -> at = put(at, account(hot));
    }
    int tail = kind == Wire.REWRITE ? Wire.VALUE_BYTES : random.nextInt(20) == 0 ? 2400 : 200;
    request.putBytes(at, noise, random.nextInt(NOISE), tail);
    request.putShort(0, (short) (at + tail));
    request.putByte(Wire.KIND, kind);
    request.putByte(Wire.LEGS, (byte) legs);
    request.putLong(Wire.ID, random.nextLong());
    request.putLong(Wire.ID + 8, random.nextLong());
    return at + tail;
  }

  private int put(int at, int value) {
    request.putInt(at, value);
    return at + 4;
  }

  /**
   * One of 8 hot accounts, which move; or Zipf 0.8 by its continuous inverse, drifting and
   * scattered.
   */
  private int account(boolean hot) {
    double x = LOW + (HIGH - LOW) * random.nextDouble();
    long rank =
        hot
            ? ACCOUNTS / 2 + second / 10 * 8 + random.nextInt(8)
            : Math.round(x * x * x * x * x) + second;
    return (int) (rank * 2654435761L % ACCOUNTS);
  }
}
