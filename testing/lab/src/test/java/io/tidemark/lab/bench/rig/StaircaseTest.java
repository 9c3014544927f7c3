package io.tidemark.lab.bench.rig;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaircaseTest {
  private static int search(IntPredicate holds) {
    var stairs = new Staircase(90_000);
    while (!stairs.isDone()) {
      stairs.record(holds.test(stairs.rate()));
    }
    return stairs.capacity();
  }

  @ParameterizedTest
  @ValueSource(ints = {12_000, 89_000, 90_000, 150_000, 157_500, 220_000, 330_000})
  void aSharpLimitIsFoundToThreePercent(int limit) {
    assertThat(search(rate -> rate <= limit)).isBetween((int) (limit / 1.03), limit);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void oneTrialThatFailsByBadLuckCostsAtMostOneMoreStride(int unlucky) {
    var trials = new AtomicInteger();

    int found = search(rate -> trials.incrementAndGet() != unlucky && rate <= 220_000);

    assertThat(found).isBetween((int) (220_000 / 1.03 / 1.03), 220_000);
  }

  @Test
  void theCapacityIsZeroIfNothingHolds() {
    assertThat(search(_ -> false)).isZero();
  }
}
