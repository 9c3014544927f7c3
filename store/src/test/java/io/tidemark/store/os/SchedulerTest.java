package io.tidemark.store.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/** Real threads' priorities, where the process may raise them. */
class SchedulerTest {
  @Test
  void raisingPassesOverThreadsThatHaveYieldedAndThoseStartedLater() throws Exception {
    try (ExecutorService first = thread("serving-0");
        ExecutorService spare = thread("serving-1")) {
      first.submit(() -> Scheduler.yieldBy(-1 - niceness())).get();
      assumeTrue(first.submit(SchedulerTest::niceness).get() == -1);
      spare.submit(() -> Scheduler.yieldBy(7 - niceness())).get();

      Scheduler.raise("serving", -5);

      assertThat(first.submit(SchedulerTest::niceness).get()).isEqualTo(-5);
      assertThat(spare.submit(SchedulerTest::niceness).get()).isEqualTo(7);
      assertThat(first.submit(SchedulerTest::nicenessOfANewThread).get()).isZero();
    }
  }

  private static ExecutorService thread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
  }

  private static int nicenessOfANewThread() {
    return CompletableFuture.supplyAsync(SchedulerTest::niceness, Thread.ofPlatform()::start)
        .join();
  }

  /** The nineteenth field. No name here has a blank. */
  private static int niceness() {
    try {
      return Integer.parseInt(
          Files.readString(Path.of("/proc/thread-self/stat")).split(" ", -1)[18]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
