package io.tidemark.lab.load.traffic;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A shape of traffic drawn from a seed, so that nothing is tuned to the reference shape alone. It
 * is given as options, which can be printed, overridden one by one, and used again.
 */
final class Variation {
  private final SplittableRandom random;
  private final Map<String, String> options = new LinkedHashMap<>();

  private Variation(long seed) {
    random = new SplittableRandom(seed);
  }

  /** The value of each option that this seed decides. The same seed always gives the same. */
  static Map<String, String> draw(long seed, boolean contended) {
    var shape = new Variation(seed);
    int home = shape.whole("--home-share", 30, 80);
    int region = shape.whole("--largest-bank-region", contended ? 2 : 0, 2);
    shape.whole("--largest-bank", 5, Math.min(40, (region == 0 ? home : 100 - home) - 5));
    shape.hundredths("--skew", 50, 110);
    shape.whole("--hot", 0, 20);
    shape.oneOf("--request-ids", List.of("ascending", "random", "text"));
    shape.whole("--reads", 5, 40);
    shape.whole("--read-keys", 1, 20);
    shape.whole("--wide-reads", 0, 30);
    shape.whole("--followed", 0, 20);
    // The other kinds of write weigh 98, so 33 makes these two 25% of all, and 53 makes them 35%.
    int rewrites = shape.whole("--rewrites", 0, 8);
    shape.whole("--revisions", contended ? 33 - rewrites : 0, 53 - rewrites);
    shape.whole("--rewrite-bytes", Generator.LEAST_REWRITE_BYTES, 4096);
    shape.whole("--message-bytes", 50, 900);
    shape.whole("--clump", 1, 16);
    shape.hundredths("--pulse", 100, 200);
    return shape.options;
  }

  @CanIgnoreReturnValue
  private int whole(String option, int least, int most) {
    int value = random.nextInt(least, most + 1);
    options.put(option, Integer.toString(value));
    return value;
  }

  private void hundredths(String option, int least, int most) {
    options.put(option, Double.toString(random.nextInt(least, most + 1) / 100.0));
  }

  private void oneOf(String option, List<String> values) {
    options.put(option, values.get(random.nextInt(values.size())));
  }
}
