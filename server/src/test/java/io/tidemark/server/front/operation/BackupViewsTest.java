package io.tidemark.server.front.operation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.store.engine.MemoryEngine;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class BackupViewsTest {
  private final Queue<Runnable> ticks = new ArrayDeque<>();
  private final BackupViews views = new BackupViews(ticks::add);
  private long renewals;

  @Test
  void anInterruptedBackupsVersionIsHeldForTenMinutesAndNoLonger() {
    interruptOne();

    while (!ticks.isEmpty()) {
      ticks.remove().run();
    }

    assertThat(BackupViews.TICK.multipliedBy(renewals)).hasMinutes(10);
    assertThat(views.resume(TxId.ZERO)).isEmpty();
  }

  @Test
  void theLastFewCanEachBeResumedOnce() {
    for (int i = 0; i <= BackupViews.MOST_INTERRUPTED; i++) {
      interruptOne();
    }

    for (int i = 0; i < BackupViews.MOST_INTERRUPTED; i++) {
      assertThat(views.resume(TxId.ZERO)).isPresent();
    }
    assertThat(views.resume(TxId.ZERO)).isEmpty();
  }

  private void interruptOne() {
    views.keep(views.open(new MemoryEngine().view(), () -> renewals++));
  }
}
