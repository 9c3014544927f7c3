package io.tidemark.server.archive;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;

/** Requests that one thread has begun on others. Closing waits until none is under way. */
final class UnderWay<R> implements AutoCloseable {
  private final Executor helpers;
  private final Queue<FutureTask<R>> tasks = new ArrayDeque<>();

  UnderWay(Executor helpers) {
    this.helpers = helpers;
  }

  void begin(Callable<R> request) {
    var task = new FutureTask<>(request);
    helpers.execute(task);
    tasks.add(task);
  }

  /** How many results have yet to be taken. */
  int count() {
    return tasks.size();
  }

  /** Waits for the oldest request. */
  R take() throws IOException {
    try {
      return tasks.remove().get();
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      throw cause instanceof IOException own ? own : new IOException(cause.getMessage(), cause);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the node is stopping");
    }
  }

  List<R> takeAll() throws IOException {
    List<R> results = new ArrayList<>();
    while (count() > 0) {
      results.add(take());
    }
    return results;
  }

  @Override
  public void close() {
    while (count() > 0) {
      try {
        var _ = take();
      } catch (IOException _) {
        // The first failure is the one that is thrown.
      }
    }
  }
}
