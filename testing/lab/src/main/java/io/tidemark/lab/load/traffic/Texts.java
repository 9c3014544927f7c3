package io.tidemark.lab.load.traffic;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Messages and account details, cut from one large text so that making one costs a single copy.
 *
 * <p>The text is far longer than any compressor's window, so only the part that is meant to repeat
 * does. Immutable.
 */
public final class Texts {
  static final int LONGEST = 8_192;

  private static final int POOL_CHARS = 16 << 20;
  private static final int BLOCK_CHARS = 100;
  private static final String BOILERPLATE = "Settlement of invoice ".repeat(5);
  private static final String ALPHABET =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+-";

  /** Details run from 0.15 to 3.07 times their mean: 200 B to 4 KB around 1,333 B. */
  private static final double SHORTEST = 200 / 1333.0;

  private static final double SPREAD = (4096 - 200) / 1333.0;
  private static final double CURVE = SPREAD / (1 - SHORTEST) - 1;

  private final String pool;
  private final Traffic traffic;

  public Texts(Traffic traffic, long seed) {
    this.traffic = traffic;
    var random = new SplittableRandom(seed);
    var text = new StringBuilder(POOL_CHARS + BLOCK_CHARS);
    int repeated = (int) Math.round(BLOCK_CHARS * traffic.compressiblePercent / 100);
    while (text.length() < POOL_CHARS) {
      text.append(BOILERPLATE, 0, repeated);
      for (int i = repeated; i < BLOCK_CHARS; i++) {
        text.append(ALPHABET.charAt(random.nextInt(ALPHABET.length())));
      }
    }
    pool = text.toString();
  }

  public String message(RandomGenerator random) {
    boolean isLong = random.nextDouble(100) < traffic.longMessagePercent;
    return ofLength(isLong ? traffic.longMessageBytes : traffic.messageBytes, random);
  }

  /** The details of a new account. */
  public String details(RandomGenerator random) {
    double factor = SHORTEST + SPREAD * Math.pow(random.nextDouble(), CURVE);
    return ofLength((int) Math.round(traffic.detailsBytes * factor), random);
  }

  public String ofLength(int chars, RandomGenerator random) {
    int start = random.nextInt(POOL_CHARS - chars);
    return pool.substring(start, start + chars);
  }
}
