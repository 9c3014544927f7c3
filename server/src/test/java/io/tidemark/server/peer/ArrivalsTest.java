package io.tidemark.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ArrivalsTest {
  private static final long MILLI = 1_000_000;

  private final Arrivals arrivals = new Arrivals(0);

  @Test
  void eachMessageIsNewOnceHoweverItsCopiesAreOrdered() {
    List<Long> numbers = LongStream.rangeClosed(1, 1000).boxed().toList();
    List<Long> copies = new ArrayList<>(numbers);
    copies.addAll(numbers);
    Collections.shuffle(copies, new Random(1));

    var taken = copies.stream().filter(number -> arrivals.add(number, 0)).sorted();
    assertThat(taken).containsExactlyElementsOf(numbers);
  }

  @Test
  void aMessageTooOldToTellIsLetThrough() {
    assertThat(arrivals.add(5000, 0)).isTrue();
    assertThat(arrivals.add(5000 - 1024, 0)).isTrue();
    assertThat(arrivals.add(5000, 0)).isFalse();
  }

  @Test
  void aRareLossDoesNotMakeALinkLossy() {
    run(1, 20_000, 2_000);
    assertThat(arrivals.isLossy(20_000 * MILLI)).isFalse();
  }

  @Test
  void aLinkIsLossyUntilAWhileAfterItsFrequentLossesEnd() {
    run(1, 2_000, 100);
    assertThat(arrivals.isLossy(2_000 * MILLI)).isTrue();
    run(2_001, 15_000, Integer.MAX_VALUE);
    assertThat(arrivals.isLossy(15_000 * MILLI)).isFalse();
  }

  /** One message a millisecond, of which every so many come a round trip late. */
  private void run(long fromMillis, long toMillis, int lostEvery) {
    for (long now = fromMillis; now <= toMillis; now++) {
      if (now % lostEvery != 1) {
        arrivals.add(now, now * MILLI);
      }
      if (now % lostEvery == 65) {
        arrivals.add(now - 64, now * MILLI);
      }
    }
  }
}
