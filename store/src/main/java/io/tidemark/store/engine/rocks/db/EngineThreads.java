package io.tidemark.store.engine.rocks.db;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.TidemarkException;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.os.Scheduler;
import java.io.IOError;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/** The engine's own threads. */
public final class EngineThreads {
  /** Below the write path, but not so low that a saturated node would never compact. */
  private static final int COMPACTION_NICENESS = 7;

  private EngineThreads() {}

  public static ExecutorService named(String prefix, int count) {
    return Executors.newFixedThreadPool(
        count, Thread.ofPlatform().daemon().name(prefix, 0).factory());
  }

  /** One thread at the priority of compactions. */
  public static ExecutorService yielding(String prefix) {
    ExecutorService thread = named(prefix, 1);
    thread.execute(() -> Scheduler.yieldBy(COMPACTION_NICENESS));
    return thread;
  }

  /** Runs native code that may hang. Nothing but the end of the process can then free its files. */
  static void runWithin(Duration limit, String name, Runnable task) {
    var end =
        CompletableFuture.runAsync(
            task, work -> Thread.ofPlatform().daemon().name(name).start(work));
    try {
      Uninterruptibles.getUninterruptibly(end, limit);
    } catch (ExecutionException _) {
      await(end);
    } catch (TimeoutException e) {
      throw new IOError(
          new IOException("%s has not ended within %d s".formatted(name, limit.toSeconds()), e));
    }
  }

  /** Waits for a task, and throws the engine's own errors as they were. */
  public static void await(Future<?> task) {
    try {
      Futures.getUnchecked(task);
    } catch (UncheckedExecutionException e) {
      throw switch (e.getCause()) {
        case EngineException failure -> failure;
        case FormatException malformed -> malformed;
        case TidemarkException refusal -> refusal;
        case null, default -> e;
      };
    }
  }
}
