package io.tidemark.server.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.store.os.Scheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GuardTest {
  private static final ClassLoader LOADER = ClassLoader.getSystemClassLoader();

  private final AtomicLong nanos = new AtomicLong();
  private final Guard strict = new Guard("f", Duration.ofMillis(100), nanos::get);
  private final Guard patient = new Guard("f", Duration.ofMinutes(1), nanos::get);
  private final CompletableFuture<Boolean> release = new CompletableFuture<>();

  @AfterEach
  void freeTheThreads() {
    release.complete(true);
  }

  @Test
  void aFunctionIsTriedAgainAfterItsSuspensionUntilItKeepsTooManyThreads() {
    for (int stuck = 0; stuck <= Guard.MOST_STUCK; stuck++) {
      assertThatThrownBy(() -> strict.call(LOADER, _ -> release.join()))
          .hasMessageContaining(stuck < Guard.MOST_STUCK ? "overran" : "not run for now");
      nanos.addAndGet(Suspensions.FIRST.toNanos() << stuck);
    }
  }

  @Test
  void readsAreMadeByTheCallersThread() {
    Thread reader = patient.call(LOADER, run -> run.onNodesThread(Thread::currentThread));

    assertThat(reader).isSameAs(Thread.currentThread());
  }

  @Test
  void aRunThatWasGivenUpCanReadNoMore() {
    var late = new CompletableFuture<Throwable>();
    assertThatThrownBy(
            () ->
                strict.call(
                    LOADER,
                    run ->
                        release.join()
                            && late.complete(catchThrowable(() -> run.onNodesThread(() -> 1)))))
        .hasMessageContaining("overran");

    release.complete(true);

    assertThat(late.join()).isInstanceOf(CancellationException.class);
  }

  @Test
  void whatTheStoreThrowsIsPassedOnAndBlamesNobody() {
    var passing = TidemarkException.unavailable("the state is being replaced");

    assertThatThrownBy(
            () ->
                patient.call(
                    LOADER,
                    run ->
                        run.onNodesThread(
                            () -> {
                              throw passing;
                            })))
        .isSameAs(passing);

    assertThat(patient.fault()).isEmpty();
  }

  private static final class Circular extends RuntimeException {
    private static final long serialVersionUID = 1L;

    @Override
    public String getMessage() {
      return "it failed with " + this;
    }
  }

  @Test
  void anExceptionThatCannotBeDescribedIsReplacedByOneThatNamesIt() {
    for (var thrown : List.of(new Circular(), new IllegalStateException("outer", new Circular()))) {
      assertThatThrownBy(
              () ->
                  patient.call(
                      LOADER,
                      _ -> {
                        throw thrown;
                      }))
          .isInstanceOf(TidemarkException.class)
          .cause()
          .hasMessageContainingAll(thrown.getClass().getName(), "StackOverflowError")
          .hasNoCause();
    }
  }

  @Test
  void aFunctionThatHasAllocatedLittleIsNotBlamedForAFullHeap() {
    assertThat(refusalAfter(2 * MemoryAllowance.SUSPECT_BYTES)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(patient.fault()).isEmpty();

    assertThat(refusalAfter(Runtime.getRuntime().maxMemory() / 2))
        .isEqualTo(ErrorCode.PROCEDURE_FAILED);
  }

  private ErrorCode refusalAfter(long allocatedBytes) {
    Function<GuardedRun<?>, Boolean> stopped =
        _ -> {
          throw HeapShare.refusal(allocatedBytes);
        };
    return catchThrowableOfType(TidemarkException.class, () -> patient.call(LOADER, stopped))
        .code();
  }

  @Test
  void aJarsExceptionIsAskedForItsMessageOnlyOnce(@TempDir Path folder) throws Exception {
    String source =
        """
        public class Fickle extends RuntimeException {
          private final java.util.Iterator<String> words = java.util.List.of("no").iterator();
          public String getMessage() { return words.next(); }
        }
        """;
    try (var loader = ApplicationLoaderTest.load(folder, "Fickle", source)) {
      var fickle = (RuntimeException) loader.loadClass("Fickle").getConstructor().newInstance();

      assertThatThrownBy(
              () ->
                  patient.call(
                      LOADER,
                      _ -> {
                        throw new IllegalStateException("outer", fickle);
                      }))
          .hasMessage("f threw java.lang.IllegalStateException")
          .hasStackTraceContaining("Fickle: no");
    }
  }

  @Test
  void aFunctionThatIsAlwaysSlowIsSuspendedToo() {
    var guard = new Guard("f", GuardedApplication.TIME_LIMIT, nanos::get);
    Duration each = GuardedApplication.TIME_LIMIT.dividedBy(10);
    int calls = 0;
    while (calls < 20
        && catchThrowable(
                () ->
                    guard.call(
                        LOADER,
                        _ -> {
                          sleepBesidesPauses(each);
                          nanos.addAndGet(each.toNanos());
                          return true;
                        }))
            == null) {
      calls++;
    }

    assertThat(calls).as("calls before the first refusal").isLessThan(20);
  }

  /** A guard does not charge a pause of the process, so a part that meets one is slept again. */
  private static void sleepBesidesPauses(Duration time) {
    Duration part = time.dividedBy(4);
    for (int slept = 0; slept < 4; ) {
      long startNanos = System.nanoTime();
      Uninterruptibles.sleepUninterruptibly(part);
      slept += System.nanoTime() - startNanos < 2 * part.toNanos() ? 1 : 0;
    }
  }

  /** It has the lowest priority, on a processor that another thread keeps busy. */
  @Test
  void aFunctionThatOnlyWaitsForAProcessorIsNotSuspended() throws Exception {
    var guard = new Guard("f", GuardedApplication.TIME_LIMIT, nanos::get);
    long busyNanos = GuardedApplication.TIME_LIMIT.toNanos() * 3 / 2;
    try (ExecutorService hog = onFirstProcessor();
        ExecutorService caller = onFirstProcessor()) {
      Function<GuardedRun<?>, Boolean> starved =
          _ -> {
            Scheduler.yieldBy(19);
            long endNanos = System.nanoTime() + busyNanos;
            hog.execute(() -> spinUntil(endNanos));
            spinUntil(endNanos);
            return true;
          };

      assertThat(caller.submit(() -> guard.call(LOADER, starved)).get()).isTrue();
    }

    assertThat(guard.<String>call(LOADER, _ -> "ran")).isEqualTo("ran");
  }

  private static void spinUntil(long endNanos) {
    while (System.nanoTime() < endNanos) {
      Thread.onSpinWait();
    }
  }

  /** The threads that its one thread starts keep to that processor too. */
  private static ExecutorService onFirstProcessor() throws Exception {
    ExecutorService thread = Executors.newSingleThreadExecutor();
    Path id = thread.submit(() -> Path.of("/proc/thread-self").toRealPath().getFileName()).get();
    String pin = "taskset -pc $(taskset -pc $0 | grep -oP ': \\K\\d+') $0";
    assertThat(new ProcessBuilder("sh", "-c", pin, id.toString()).start().waitFor()).isZero();
    return thread;
  }

  @Test
  void aFailureAmongManyArgumentsIsThatOfItsOwn() {
    List<Integer> numbers = List.of(1, 2, 0, 3);
    List<Object> results = new ArrayList<>();
    while (results.size() < numbers.size()) {
      try {
        results.addAll(
            patient.callForFirstOf(LOADER, numbers.subList(results.size(), 4), n -> 6 / n));
      } catch (TidemarkException e) {
        assertThat(e).hasCauseInstanceOf(ArithmeticException.class);
        results.add("failed");
      }
    }

    assertThat(results).containsExactly(6, 3, "failed", 2);
  }
}
