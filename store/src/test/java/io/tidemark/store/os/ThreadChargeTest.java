package io.tidemark.store.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A call waits for helpers. Their steps are measured in processor time, so load changes nothing.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ThreadChargeTest {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final ClassLoader JAR = new ClassLoader(ForeignFailure.JAR_LOADER, null) {};
  private static final Duration STEP = Duration.ofMillis(2);
  private static final int SAMPLES = 20;

  private final CompletableFuture<Boolean> result = new CompletableFuture<>();
  private final Thread call = Thread.ofPlatform().start(result::join);
  private final ThreadCharge charge = new ThreadCharge(call.threadId(), null);

  @BeforeEach
  void awaitTheWait() {
    while (call.getState() != Thread.State.WAITING) {
      LockSupport.parkNanos(100_000);
    }
  }

  @AfterEach
  void endTheCall() {
    result.complete(true);
  }

  @Test
  void stepsOnEverNewThreadsAreCharged() {
    for (int i = 0; i < SAMPLES; i++) {
      sampleDuringAStep(task -> helper(task).start(), STEP);
    }

    assertChargedAtLeastHalfOf(STEP.multipliedBy(SAMPLES));
  }

  @Test
  void soAreStepsThatThreadsOfAPoolTakeInTurn() {
    try (ExecutorService one = Executors.newSingleThreadExecutor(ThreadChargeTest::helper);
        ExecutorService other = Executors.newSingleThreadExecutor(ThreadChargeTest::helper)) {
      for (int i = 0; i < SAMPLES; i++) {
        sampleDuringAStep(List.of(one, other).get(i % 2), STEP);
      }
    }

    assertChargedAtLeastHalfOf(STEP.multipliedBy(SAMPLES));
  }

  @Test
  void soAreThreadsThatBeginAndEndBetweenTwoSamples() throws InterruptedException {
    int stepsInAStretch = 8;
    Duration stretch = STEP.multipliedBy(stepsInAStretch);
    for (int i = 0; i < SAMPLES; i++) {
      for (int step = 1; step < stepsInAStretch; step++) {
        Thread unseen = helper(ThreadChargeTest::computeAStep);
        unseen.start();
        unseen.join();
      }
      sampleDuringAStep(task -> helper(task).start(), stretch);
    }

    assertChargedAtLeastHalfOf(stretch.multipliedBy(SAMPLES));
  }

  @Test
  void newThreadsThatHardlyGetAProcessorCostLittle() {
    Duration stretch = Duration.ofHours(1);
    for (int i = 0; i < SAMPLES; i++) {
      sampleDuringAStep(task -> helper(task).start(), stretch);
    }

    assertThat(charge.exceeds(stretch.dividedBy(2))).isFalse();
  }

  private void assertChargedAtLeastHalfOf(Duration work) {
    assertThat(charge.exceeds(work.dividedBy(2))).as("is charged").isTrue();
  }

  /** The step is nearly over at the sample, and ends if the sampler stays to watch it. */
  private void sampleDuringAStep(Executor helpers, Duration stretch) {
    Thread sampler = Thread.currentThread();
    var hasComputed = new CompletableFuture<Thread>();
    var isSampled = new CompletableFuture<Boolean>();
    helpers.execute(
        () -> {
          computeAStep();
          hasComputed.complete(Thread.currentThread());
          while (!isSampled.isDone() && sampler.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
          }
        });
    Thread helper = hasComputed.join();
    var _ = charge.sample(stretch.toNanos());
    isSampled.complete(true);
    while (helper.getState() == Thread.State.RUNNABLE) {
      LockSupport.parkNanos(100_000);
    }
  }

  private static void computeAStep() {
    long endNanos = THREADS.getCurrentThreadCpuTime() + STEP.toNanos();
    while (THREADS.getCurrentThreadCpuTime() < endNanos) {
      Thread.onSpinWait();
    }
  }

  private static Thread helper(Runnable task) {
    Thread thread = Thread.ofPlatform().daemon().unstarted(task);
    thread.setContextClassLoader(JAR);
    return thread;
  }
}
