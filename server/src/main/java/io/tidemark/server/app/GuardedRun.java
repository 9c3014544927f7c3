package io.tidemark.server.app;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import io.tidemark.api.VersionNotYetKnown;
import io.tidemark.store.os.ContextLoader;
import io.tidemark.store.os.ProcessorWait;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of an application's function, on a thread that the node can do without. The node's own
 * thread waits, and makes the function's reads for it. So a run that is given up is never inside
 * the store, and cannot reach a snapshot that has since been closed.
 */
final class GuardedRun<T extends @Nullable Object> {
  /** No one wait is charged more, so a pause of the whole process costs a run next to nothing. */
  private static final long SLICE_NANOS = Duration.ofMillis(50).toNanos();

  /** Each of the node's threads starts its own, which thereby inherit its priority. */
  private static final ThreadLocal<Executor> THREADS =
      ThreadLocal.withInitial(
          () ->
              new ThreadPoolExecutor(
                  0,
                  Integer.MAX_VALUE,
                  10,
                  SECONDS,
                  new SynchronousQueue<>(),
                  Thread.ofPlatform().daemon().name("application").factory()));

  private final FutureTask<T> result;
  private final BlockingQueue<FutureTask<?>> errands = new LinkedTransferQueue<>();

  /** Null until the run has begun. */
  private volatile @Nullable ProcessorWait processorWait;

  private volatile boolean hasEnded;
  private boolean isAwaited = true;

  GuardedRun(ClassLoader loader, Function<GuardedRun<?>, T> code) {
    result =
        new FutureTask<>(
            () -> {
              processorWait = ProcessorWait.fromNow();
              try (var _ = ContextLoader.use(loader)) {
                return code.apply(this);
              } finally {
                VersionNotYetKnown.throwIfRaised();
              }
            });
  }

  /** Starts the run and waits for it. Time in which it had no processor is not charged. */
  T await(Duration limit) throws ExecutionException, TimeoutException {
    THREADS.get().execute(this::run);
    boolean wasInterrupted = false;
    try {
      for (long chargedNanos = 0; ; ) {
        long startNanos = System.nanoTime();
        try {
          if (result.isDone()) {
            return result.get();
          }
          FutureTask<?> errand = errands.poll(SLICE_NANOS, NANOSECONDS);
          if (errand != null) {
            errand.run();
          }
        } catch (InterruptedException _) {
          wasInterrupted = true;
        }
        ProcessorWait wait = processorWait;
        if (wait != null && !result.isDone()) {
          chargedNanos += Math.min(System.nanoTime() - startNanos, SLICE_NANOS);
          if (wait.exceeds(chargedNanos, limit)) {
            throw new TimeoutException();
          }
        }
      }
    } finally {
      leave();
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** For the running function: has the waiting thread do this. Throws if that has gone. */
  <R extends @Nullable Object> R onNodesThread(Supplier<R> work) {
    var errand = new FutureTask<R>(work::get);
    synchronized (this) {
      if (!isAwaited) {
        throw new CancellationException("the call is over");
      }
      errands.add(errand);
    }
    try {
      return errand.get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the call was interrupted");
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    }
  }

  boolean hasEnded() {
    return hasEnded;
  }

  private void run() {
    result.run();
    hasEnded = true;
    errands.add(result); // It does not run twice, and only wakes the waiting thread.
  }

  private synchronized void leave() {
    isAwaited = false;
    result.cancel(true);
    errands.forEach(errand -> errand.cancel(false));
  }
}
