package io.tidemark.store.engine.rocks;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.tidemark.api.TidemarkException;
import io.tidemark.store.engine.EngineException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** The engine's own threads. */
final class Workers {
  private Workers() {}

  static ExecutorService named(String prefix, int count) {
    return Executors.newFixedThreadPool(
        count, Thread.ofPlatform().daemon().name(prefix, 0).factory());
  }

  /** Waits for a task, and throws the engine's own errors as they were. */
  static void await(Future<?> task) {
    try {
      Futures.getUnchecked(task);
    } catch (UncheckedExecutionException e) {
      throw switch (e.getCause()) {
        case EngineException failure -> failure;
        case TidemarkException refusal -> refusal;
        case null, default -> e;
      };
    }
  }
}
