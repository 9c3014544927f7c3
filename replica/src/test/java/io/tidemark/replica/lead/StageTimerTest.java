package io.tidemark.replica.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replica.status.WriteStage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StageTimerTest {
  @AfterEach
  void stopListening() {
    WriteStage.SEQUENCE.publishTo(_ -> {});
  }

  @Test
  void aQueueThatTakesSeveralStepsReportsEachStepsOwnMeanWait() {
    List<Long> waits = new ArrayList<>();
    Thread test = Thread.currentThread();
    WriteStage.SEQUENCE.publishTo(
        nanos -> {
          if (Thread.currentThread().equals(test)) {
            waits.add(nanos);
          }
        });
    var timer = new StageTimer();

    timer.onWaiting(100, 0);
    timer.onWaiting(100, 10);
    timer.onTaken(1, 10);
    timer.onWaiting(2, 20);
    timer.onTaken(2, 20);
    timer.onWaiting(2, 30);
    timer.onTaken(0, 30);

    assertThat(waits).containsExactly(10L, (30L + 10L) / 2);
  }
}
