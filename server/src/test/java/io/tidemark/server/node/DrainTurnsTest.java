package io.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class DrainTurnsTest {
  private static final long MILLI = 1_000_000;

  private final List<Long> turnMillis = new ArrayList<>();
  private long nowNanos;
  private long workedUntilNanos;
  private int busyPercent;
  private int drains;
  private boolean hasRoom = true;
  private boolean isBehind;
  private final DrainTurns turns = new DrainTurns(this::prepare, this::drain, () -> nowNanos);

  @Test
  void aBusyDrainWorksInShortTurnsAndIsStillShownFiveTimesASecond() {
    busyPercent = 25;
    runForASecond();
    runForASecond();

    assertThat(Collections.max(turnMillis)).isBetween(2L, 5L);
    assertThat(drains).isEqualTo(5);
  }

  @Test
  void anIdleDrainWakesOnlyToDrain() {
    runForASecond();

    assertThat(turnMillis).hasSize(5);
    assertThat(drains).isEqualTo(5);
  }

  @Test
  void anEngineThatCanPrepareNoMoreIsDrainedAtOnceAndWithoutRestWhileItIsBehind() {
    var _ = turns.step();
    hasRoom = false;
    isBehind = true;

    assertThat(turns.step()).isZero();
    assertThat(drains).isEqualTo(2);
  }

  private void runForASecond() {
    turnMillis.clear();
    drains = 0;
    for (long endNanos = nowNanos + 1000 * MILLI; nowNanos < endNanos; ) {
      long restNanos = turns.step();
      nowNanos += restNanos;
    }
  }

  private boolean prepare() {
    long workNanos = (nowNanos - workedUntilNanos) * busyPercent / 100;
    workedUntilNanos = nowNanos;
    nowNanos += workNanos;
    turnMillis.add(workNanos / MILLI);
    return hasRoom;
  }

  private boolean drain() {
    var _ = prepare();
    drains++;
    return isBehind;
  }
}
