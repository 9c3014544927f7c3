package io.tidemark.server.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.TidemarkException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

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

  @Test
  void aFunctionThatIsAlwaysSlowIsSuspendedToo() {
    var guard = new Guard("f", GuardedApplication.TIME_LIMIT, System::nanoTime);
    Duration each = GuardedApplication.TIME_LIMIT.dividedBy(10);
    int calls = 0;
    while (calls < 20
        && catchThrowable(
                () ->
                    guard.call(
                        LOADER,
                        _ -> {
                          Uninterruptibles.sleepUninterruptibly(each);
                          return true;
                        }))
            == null) {
      calls++;
    }

    assertThat(calls).as("calls before the first refusal").isLessThan(20);
  }

  @Test
  void aFailureAmongManyArgumentsIsThatOfItsOwn() {
    List<Integer> numbers = List.of(1, 2, 0, 3);
    List<Object> results = new ArrayList<>();
    while (results.size() < numbers.size()) {
      try {
        results.addAll(
            patient.callForFirstOf(LOADER, numbers.subList(results.size(), 4), n -> 6 / n));
      } catch (ArithmeticException e) {
        results.add("failed");
      }
    }

    assertThat(results).containsExactly(6, 3, "failed", 2);
  }
}
