package io.tidemark.server.archive;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;

/** Makes several requests at once, since one at a time would wait for each round trip. */
public record AtOnce(Executor helpers, int most) {
  /** Each request holds a few copies of its 8 MiB. */
  private static final long HEAP_FOR_EACH = 384 << 20;

  interface Request<T, R> {
    R make(T subject) throws IOException;
  }

  interface Taker<T, R> {
    void take(T subject, R result) throws IOException;
  }

  /** As many as this process's heap allows. */
  public static AtOnce withinHeap(Executor helpers) {
    return new AtOnce(helpers, Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_FOR_EACH, 1, 8));
  }

  AtOnce atMost(int requests) {
    return new AtOnce(helpers, Math.min(most, requests));
  }

  <T, R> List<R> map(List<T> subjects, Request<T, R> request) throws IOException {
    List<R> results = new ArrayList<>();
    forEach(subjects, request, (_, result) -> results.add(result));
    return results;
  }

  /** Hands the results over in order, on this thread. It throws only once none is under way. */
  <T, R> void forEach(List<T> subjects, Request<T, R> request, Taker<T, R> taker)
      throws IOException {
    Queue<FutureTask<R>> underWay = new ArrayDeque<>();
    Iterator<T> unasked = subjects.iterator();
    try {
      for (T subject : subjects) {
        while (unasked.hasNext() && underWay.size() < most) {
          T next = unasked.next();
          var task = new FutureTask<>(() -> request.make(next));
          helpers.execute(task);
          underWay.add(task);
        }
        taker.take(subject, resultOf(underWay.remove()));
      }
    } finally {
      for (FutureTask<R> task : underWay) {
        try {
          var _ = resultOf(task);
        } catch (IOException _) {
          // The first failure is the one that is thrown.
        }
      }
    }
  }

  private static <R> R resultOf(FutureTask<R> task) throws IOException {
    try {
      return task.get();
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      throw cause instanceof IOException own ? own : new IOException(cause.getMessage(), cause);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the node is stopping");
    }
  }
}
