package io.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapBudgetsTest {
  private static final long MIB = 1 << 20;

  @Test
  void allBudgetsTogetherFitEveryHeap() {
    for (long heap = 256 * MIB; heap <= 16_384 * MIB; heap += MIB) {
      assertThat(new HeapBudgets(heap).totalBytes()).isLessThanOrEqualTo(heap);
    }
  }

  @Test
  void theUsualHeapHasRoomForAllThatTheManualNames() {
    var budgets = new HeapBudgets(3072 * MIB);

    assertThat(budgets.writeBytes()).isEqualTo(256 * MIB);
    assertThat(budgets.readBytes()).isEqualTo(64 * MIB);
    assertThat(budgets.bodyBytes()).isEqualTo(256 * MIB);
    assertThat(budgets.replyBytes()).isEqualTo(256 * MIB);
    assertThat(budgets.window().bytes()).isEqualTo(1024 * MIB);
    assertThat(budgets.mostChunks()).isGreaterThanOrEqualTo(20);
  }
}
