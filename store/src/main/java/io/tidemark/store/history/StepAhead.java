package io.tidemark.store.history;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Makes a sequence's next few items on a thread of its own, while the caller works on the last. */
public final class StepAhead<T> implements AutoCloseable {
  private static final int ITEMS_AHEAD = 8;

  /** Makes one item, or null at the end. It is not called again after that, or after a failure. */
  public interface Step<T> {
    @Nullable T next() throws IOException;
  }

  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("step-ahead").factory());
  private final Deque<Future<Optional<T>>> ahead = new ArrayDeque<>();
  private final Step<T> step;
  private boolean ended;

  public StepAhead(Step<T> step) {
    this.step = step;
  }

  /** The next item, or null at the end. A step's failure is thrown in its turn. */
  public @Nullable T next() throws IOException {
    while (ahead.size() < ITEMS_AHEAD) {
      ahead.add(thread.submit(this::makeNext));
    }
    try {
      return Uninterruptibles.getUninterruptibly(ahead.remove()).orElse(null);
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(cause);
    }
  }

  @Override
  public void close() {
    thread.close();
  }

  private Optional<T> makeNext() throws IOException {
    if (ended) {
      return Optional.empty();
    }
    ended = true; // It stays so if the step throws.
    T item = step.next();
    ended = item == null;
    return Optional.ofNullable(item);
  }
}
