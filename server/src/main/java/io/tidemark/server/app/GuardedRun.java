package io.tidemark.server.app;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import io.tidemark.api.VersionNotYetKnown;
import io.tidemark.store.os.Brake;
import io.tidemark.store.os.ContextLoader;
import io.tidemark.store.os.ForeignFailure;
import io.tidemark.store.os.ProcessorWait;
import io.tidemark.store.os.ThreadCharge;
import java.nio.file.Path;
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
import java.util.concurrent.locks.LockSupport;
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

  /** Reads that have gone on for this many time limits are given up, however starved they were. */
  private static final int MOST_LIMITS_READING = 50;

  private static final long POLL_NANOS = Duration.ofMillis(10).toNanos();

  /** What only the running thread can make. */
  private record Begun(ProcessorWait processorWait, @Nullable Path task, Brake brake) {}

  private final FutureTask<T> result;
  private final BlockingQueue<FutureTask<?>> errands = new LinkedTransferQueue<>();
  private volatile @Nullable Begun begun;
  private boolean isAwaited = true;
  private @Nullable HeapShare heap;

  /** The charged time without the node's reads, and without waits that ended within a poll. */
  private long ownNanos;

  /** The time of the polls that ended in a read, by the clock. */
  private long readingNanos;

  /** Null until the running thread has spent a poll by itself. */
  private @Nullable ThreadCharge charge;

  private boolean wasHeldUp;

  GuardedRun(ClassLoader loader, Function<GuardedRun<?>, T> code) {
    result =
        new FutureTask<>(
            () -> {
              var brake = new Brake();
              begun = new Begun(ProcessorWait.fromNow(), ProcessorWait.ownTask(), brake);
              try (var _ = ContextLoader.use(loader)) {
                return code.apply(this);
              } catch (Throwable thrown) {
                Throwable harmless = ForeignFailure.describable(thrown);
                Throwables.throwIfUnchecked(harmless);
                throw thrown;
              } finally {
                brake.end();
                VersionNotYetKnown.throwIfRaised();
              }
            });
  }

  /** Starts the run and waits for it. Time in which it had no processor is not charged. */
  T await(Duration limit) throws ExecutionException, TimeoutException {
    ProcessorWait readersWait = ProcessorWait.fromNow();
    THREADS.get().execute(this::run);
    boolean wasInterrupted = false;
    try {
      while (true) {
        long startNanos = System.nanoTime();
        FutureTask<?> errand = null;
        try {
          if (result.isDone()) {
            return result.get();
          }
          errand = errands.poll(POLL_NANOS, NANOSECONDS);
          if (errand != null) {
            errand.run();
          }
        } catch (InterruptedException _) {
          wasInterrupted = true;
        }
        Begun run = begun;
        if (run != null && !result.isDone()) {
          long sliceNanos = Math.min(System.nanoTime() - startNanos, SLICE_NANOS);
          charge(run, sliceNanos, errand != null);
          watchHeap(run.brake);
          wasHeldUp =
              readingNanos > MOST_LIMITS_READING * limit.toNanos()
                  || (charge != null && charge.isHeldUp(limit));
          if (wasHeldUp || hasUsedUp(limit, run, readersWait)) {
            leave(); // First, as what it returns after an interrupt may be wrong.
            Thread.ofVirtual().start(() -> windDown(run.brake, limit));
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

  /** After a timeout: whether the node may be to blame for it. */
  boolean wasHeldUp() {
    return wasHeldUp;
  }

  /** After the wait: what the function itself took, or zero if one pause could explain that. */
  long slowNanos() {
    return ownNanos > SLICE_NANOS ? ownNanos : 0;
  }

  private void charge(Begun run, long sliceNanos, boolean endedInRead) {
    if (endedInRead) {
      readingNanos += sliceNanos;
      return;
    }
    if (charge == null) {
      charge = new ThreadCharge(run.brake.threadId(), run.task);
    }
    long charged = charge.sample(sliceNanos);
    if (errands.isEmpty()) { // Otherwise it may be waiting for this thread.
      ownNanos += charged;
    }
  }

  /** A read needs a processor for each of the two threads. */
  private boolean hasUsedUp(Duration limit, Begun run, ProcessorWait readersWait) {
    long leftNanos = limit.toNanos() - ownNanos;
    return readingNanos > leftNanos
        && run.processorWait.chargedInTurnWith(readersWait, readingNanos) > leftNanos;
  }

  private void watchHeap(Brake brake) {
    if (heap == null) {
      heap = new HeapShare(brake);
    }
    heap.look();
  }

  /** Looks after a run that was given up, until it ends or has to be stopped. */
  private void windDown(Brake brake, Duration limit) {
    long polls = limit.toNanos() * (Brake.TIME_LIMITS_BEFORE_A_STOP - 1) / POLL_NANOS;
    for (; polls > 0 && !hasEnded(); polls--) {
      brake.interrupt();
      watchHeap(brake);
      LockSupport.parkNanos(POLL_NANOS);
    }
    brake.stop();
    brake.interrupt();
  }

  /** For the running function: has the waiting thread do this. Throws if that has gone. */
  <R extends @Nullable Object> R onNodesThread(Supplier<R> work) {
    var errand = new FutureTask<R>(work::get);
    ifAwaited(() -> errands.add(errand));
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

  /** For the running function: does this, or throws if the run has been given up. */
  synchronized void ifAwaited(Runnable action) {
    if (!isAwaited) {
      throw new CancellationException("the call is over");
    }
    action.run();
  }

  boolean hasEnded() {
    return result.isDone();
  }

  private void run() {
    result.run();
    errands.add(result); // It does not run twice, and only wakes the waiting thread.
  }

  private synchronized void leave() {
    isAwaited = false;
    errands.forEach(errand -> errand.cancel(false));
  }
}
