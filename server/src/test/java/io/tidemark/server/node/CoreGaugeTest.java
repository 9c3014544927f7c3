package io.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.thread.CoreUsage;
import org.junit.jupiter.api.Test;

/** A node that may keep four cores busy. Each period lasts 100 units. */
class CoreGaugeTest {
  private final CoreGauge gauge = new CoreGauge(4);

  @Test
  void oneFullPeriodCountsForLittleAndALastingLoadInFull() {
    assertThat(after(20, new CoreUsage(200, 200, 200, 0))).isEqualTo(50);
    assertThat(after(1, new CoreUsage(400, 400, 0, 0))).isLessThan(65);
    assertThat(after(20, new CoreUsage(400, 400, 0, 0))).isEqualTo(100);
    assertThat(after(10, new CoreUsage(0, 0, 400, 0))).isLessThan(10);
  }

  @Test
  void whatOthersTakeOfItsCoresCounts() {
    assertThat(after(30, new CoreUsage(100, 360, 40, 0))).isEqualTo(90);
  }

  @Test
  void aQuotaThatIsUsedUpCountsOnAnIdleMachine() {
    assertThat(after(30, new CoreUsage(400, 400, 6000, 0))).isEqualTo(100);
  }

  @Test
  void anAuditThatFillsTheIdleCoresDoesNotCountAsCompactionsDo() {
    assertThat(after(30, new CoreUsage(400, 400, 0, 250))).isEqualTo(50);
    assertThat(after(30, new CoreUsage(400, 400, 0, 100))).isEqualTo(100);
  }

  private int after(int periods, CoreUsage each) {
    for (int i = 0; i < periods; i++) {
      gauge.add(each, 100);
    }
    return gauge.percent();
  }
}
