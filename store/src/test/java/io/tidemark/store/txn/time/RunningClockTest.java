package io.tidemark.store.txn.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.os.Scheduler;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.RunClock;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.window.WindowLimits;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A procedure is charged for the time in which its node runs, and not for a pause. */
class RunningClockTest {
  private static final long PAST_THE_LIMIT_NANOS = Duration.ofSeconds(6).toNanos();

  private record App(String name, List<Table> tables, List<Procedure<?>> procedures)
      implements Application {}

  private long nanos;
  private final RunningClock clock = new RunningClock(() -> nanos);

  private Result query(Runnable meanwhile) {
    return query(clock::nowNanos, meanwhile);
  }

  private static Result query(RunClock timedBy, Runnable meanwhile) {
    var procedure =
        Procedure.query(
            "app.ask",
            Integer.class,
            (_, argument) -> {
              meanwhile.run();
              return argument;
            });
    var preparer =
        new Preparer(
            Catalog.of(List.of(new App("app", List.of(), List.of(procedure)))),
            TransactionOptions.DEFAULT.withClocks(InstantSource.system(), timedBy));
    try (Snapshot now = new Store(new MemoryEngine(), WindowLimits.defaults()).snapshot()) {
      var call = new Operation.Call("app.ask", Bytes.utf8("7"));
      return preparer.query(now, now, new Principal("north", Role.MEMBER), call);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aQueryOutlastsAPauseWhicheverThreadWakesFirst(boolean tickerFirst) {
    Result result =
        query(
            () -> {
              nanos += PAST_THE_LIMIT_NANOS;
              if (tickerFirst) {
                var _ = clock.tick();
              }
            });

    assertThat(result.body().asUtf8()).isEqualTo("7");
  }

  @Test
  void aQueryThatRunsForAsLongIsRefused() {
    Runnable running =
        () -> {
          while (nanos < PAST_THE_LIMIT_NANOS) {
            nanos += clock.tick();
          }
        };

    assertThatThrownBy(() -> query(running)).hasMessageContaining("past its limit");
  }

  /** It needs 20 ms, at the lowest priority, on a processor that another thread keeps busy. */
  @Test
  void aQueryThatWaitsAsLongForAProcessorIsNotBlamed() throws Exception {
    assertThat(starved(RunningClockTest::query).body().asUtf8()).isEqualTo("7");
  }

  @Test
  void anEmbeddedTransactionThatWaitsForAProcessorIsNotBlamed() throws Exception {
    assertThat(starved(RunningClockTest::runEmbedded)).isInstanceOf(Prepared.Ending.Ran.class);
  }

  private static Prepared.Ending runEmbedded(RunClock timedBy, Runnable body) {
    var options = TransactionOptions.DEFAULT.withClocks(InstantSource.system(), timedBy);
    var request =
        Request.of(new Principal("owner", Role.ADMIN), new Operation.Inline(_ -> body.run()));
    try (Snapshot now = new Store(new MemoryEngine(), WindowLimits.defaults()).snapshot()) {
      return new Preparer(Catalog.of(List.of()), options).prepareEmbedded(now, request, "").ending;
    }
  }

  private <T> T starved(BiFunction<RunClock, Runnable, T> run) throws Exception {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    var working = new CountDownLatch(1);
    var done = new AtomicBoolean();
    try (ExecutorService hog = Executors.newSingleThreadExecutor();
        ExecutorService reader = Executors.newSingleThreadExecutor()) {
      for (ExecutorService thread : List.of(hog, reader)) {
        thread.submit(RunningClockTest::keepToOneProcessor).get();
      }
      Runnable work =
          () -> {
            Scheduler.yieldBy(19);
            working.countDown();
            long endNanos = threads.getCurrentThreadCpuTime() + Duration.ofMillis(20).toNanos();
            while (threads.getCurrentThreadCpuTime() < endNanos) {
              Thread.onSpinWait();
            }
            done.set(true);
          };
      Future<T> answer = reader.submit(() -> run.apply(clock, work));
      working.await();
      // The node's clock runs 25 times as fast as the real one.
      hog.execute(
          () -> {
            for (long startNanos = System.nanoTime(); !done.get(); ) {
              nanos = 25 * (System.nanoTime() - startNanos);
              var _ = clock.tick();
            }
          });

      return answer.get();
    }
  }

  private static int keepToOneProcessor() throws IOException, InterruptedException {
    String thread = Path.of("/proc/thread-self").toRealPath().getFileName().toString();
    String first = "taskset -pc $0 | grep -oP ': \\K\\d+'";
    return new ProcessBuilder("sh", "-c", "taskset -pc $(" + first + ") $0", thread)
        .start()
        .waitFor();
  }
}
