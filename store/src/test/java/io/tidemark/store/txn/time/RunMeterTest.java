package io.tidemark.store.txn.time;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.known.KnownIssue;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.os.ForeignFailure;
import io.tidemark.store.os.ThreadCharge;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.window.WindowLimits;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A call is charged only for its own doing. The test moves the clock far faster than any thread can
 * compute, so to the clock each of them looks starved.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RunMeterTest {
  private static final Duration LIMIT = TransactionOptions.DEFAULT.timeLimit();
  private static final Duration STEP = Duration.ofMillis(250);
  private static final CompletableFuture<Boolean> INITIALISING = new CompletableFuture<>();
  private static final CompletableFuture<Boolean> INITIALISED = new CompletableFuture<>();

  private record App(String name, List<Table> tables, List<Procedure<?>> procedures)
      implements Application {}

  private static final class SlowToInitialise {
    static final boolean READY = INITIALISING.complete(true) && INITIALISED.join();

    static void use() {
      assertThat(READY).isTrue();
    }
  }

  private final AtomicLong nanos = new AtomicLong();
  private final RunningClock clock = new RunningClock(nanos::get);
  private final TransactionOptions options =
      TransactionOptions.DEFAULT.withClocks(InstantSource.system(), clock);
  private final ReadTimer watched = new ReadTimer(options);
  private final CompletableFuture<Boolean> release = new CompletableFuture<>();
  private final CompletableFuture<Prepared.Ending> ending = new CompletableFuture<>();
  private final Object lock = new Object();

  @AfterEach
  void freeTheThreads() {
    release.complete(true);
  }

  @Test
  void aCallThatHasNoProcessorGoesOnAndSucceeds() {
    begin(this::spin);

    pass(LIMIT.multipliedBy(2));

    assertSucceeds();
  }

  @Test
  void soDoesOneThatWaitsForAClassWhichAnotherThreadInitialises() {
    Thread.ofPlatform().start(SlowToInitialise::use);
    INITIALISING.join();
    begin(SlowToInitialise::use);

    pass(LIMIT.multipliedBy(2));
    INITIALISED.complete(true);

    assertSucceeds();
  }

  @Test
  void soDoesOneThatWaitsForTheLockOfAThreadWithoutAProcessor() {
    beginBehindTheLockOf(this::spin);

    pass(LIMIT.multipliedBy(2));

    assertSucceeds();
  }

  @Test
  void aCallThatIsHeldUpWithoutEndIsGivenUpAndMayBeSentAgain() {
    beginBehindTheLockOf(this::spin);

    assertGivenUpWith(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aCallThatBlocksIsBlamed() {
    begin(release::join);

    assertGivenUpWith(ErrorCode.PROCEDURE_FAILED);
  }

  @Test
  void soIsOneThatWaitsForTheLockOfABlockedThread() {
    Thread holder = beginBehindTheLockOf(release::join);
    while (holder.getState() != Thread.State.WAITING) {
      LockSupport.parkNanos(100_000);
    }

    assertGivenUpWith(ErrorCode.PROCEDURE_FAILED);
  }

  @Test
  void soIsOneWhoseLocksOwnerIsBlockedInARead() throws IOException {
    Pipe pipe = Pipe.open();
    try (var source = pipe.source();
        var sink = pipe.sink()) {
      var _ = release.thenRun(() -> call(() -> sink.write(ByteBuffer.allocate(1))));
      Thread holder = beginBehindTheLockOf(() -> call(() -> source.read(ByteBuffer.allocate(1))));
      while (!Arrays.toString(holder.getStackTrace()).contains("read0")) {
        LockSupport.parkNanos(100_000);
      }

      assertGivenUpWith(ErrorCode.PROCEDURE_FAILED);
    }
  }

  @Test
  void aCallThatAwaitsAHelperWithoutAProcessorSucceeds() {
    beginAwaitingAHelperOf(ForkJoinPool.commonPool());

    pass(LIMIT.multipliedBy(2));

    assertSucceeds();
  }

  @Test
  @KnownIssue(value = "A wait for a virtual thread counts as blocking", failsWith = "is overdue")
  void aCallThatAwaitsAVirtualThreadWithoutAProcessorSucceeds() {
    beginAwaitingAHelperOf(Thread::startVirtualThread);

    pass(LIMIT.multipliedBy(2));

    assertSucceeds();
  }

  @Test
  void aCallIsChargedForItsHelpersThoughEachSampleMeetsAnother() throws Exception {
    Thread waiting = Thread.ofPlatform().start(release::join);
    while (waiting.getState() != Thread.State.WAITING) {
      LockSupport.parkNanos(100_000);
    }
    var charge = new ThreadCharge(waiting.threadId(), null);

    try (var jar = new URLClassLoader(ForeignFailure.JAR_LOADER, new URL[0], null)) {
      while (!charge.exceeds(STEP)) {
        var isWorking = new CompletableFuture<Boolean>();
        var helper =
            new Thread(
                () -> {
                  isWorking.complete(true);
                  while (!Thread.currentThread().isInterrupted()) {
                    Thread.onSpinWait();
                  }
                });
        helper.setContextClassLoader(jar);
        helper.start();
        isWorking.join();
        var _ = charge.sample(STEP.toNanos());
        helper.interrupt();
        helper.join();
      }
    }

    assertThat(charge.exceeds(STEP)).isTrue();
  }

  private void beginAwaitingAHelperOf(Executor helpers) {
    var isWorking = new CompletableFuture<Boolean>();
    helpers.execute(
        () -> {
          isWorking.complete(true);
          spin();
        });
    isWorking.join();
    begin(release::join);
  }

  private static void call(Callable<Integer> transfer) {
    assertThat(Futures.getUnchecked(Futures.submit(transfer, Runnable::run))).isOne();
  }

  private void spin() {
    while (!release.isDone()) {
      Thread.onSpinWait();
    }
  }

  private Thread beginBehindTheLockOf(Runnable whileHolding) {
    var isHeld = new CompletableFuture<Boolean>();
    Thread holder =
        Thread.ofPlatform()
            .start(
                () -> {
                  synchronized (lock) {
                    isHeld.complete(true);
                    whileHolding.run();
                  }
                });
    isHeld.join();
    begin(
        () -> {
          synchronized (lock) {
            assertThat(release).isDone();
          }
        });
    return holder;
  }

  private void begin(Runnable body) {
    var hasBegun = new CompletableFuture<Boolean>();
    var procedure =
        new Procedure<>(
            "app.work",
            Integer.class,
            (_, argument) -> {
              hasBegun.complete(true);
              body.run();
              return argument;
            });
    var preparer =
        new Preparer(Catalog.of(List.of(new App("app", List.of(), List.of(procedure)))), options);
    var request =
        Request.of(
            new Principal("north", Role.MEMBER), new Operation.Call("app.work", Bytes.utf8("7")));
    Thread.ofPlatform()
        .start(
            () -> {
              try (Snapshot now =
                  new Store(new MemoryEngine(), WindowLimits.defaults()).snapshot()) {
                ending.complete(preparer.prepare(now, request, "", watched).ending);
              }
            });
    hasBegun.join();
  }

  private void pass(Duration time) {
    for (long steps = time.dividedBy(STEP); steps > 0; steps--) {
      LockSupport.parkNanos(100_000);
      nanos.addAndGet(STEP.toNanos());
      var _ = clock.tick();
    }
  }

  private void assertSucceeds() {
    assertThat(watched.isOverdue(clock.nowNanos(), /* isBusy= */ false)).as("is overdue").isFalse();
    release.complete(true);
    assertThat(ending.join()).isInstanceOf(Prepared.Ending.Ran.class);
    assertThat(watched.isOverdue(clock.nowNanos(), /* isBusy= */ true))
        .as("before it is handed in")
        .isFalse();
  }

  private void assertGivenUpWith(ErrorCode code) {
    while (!watched.isOverdue(clock.nowNanos(), /* isBusy= */ true)) {
      pass(STEP);
    }
    assertThat(watched.overdue("the call").code()).isEqualTo(code);
    release.complete(true);
    assertThat(ending.join())
        .isInstanceOfSatisfying(
            Prepared.Ending.Failed.class,
            failed -> assertThat(failed.error().code()).isEqualTo(code));
  }
}
