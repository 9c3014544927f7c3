package io.tidemark.server.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;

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
    return new AtOnce(helpers, mostWithinHeap());
  }

  private static int mostWithinHeap() {
    return Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_FOR_EACH, 1, 8);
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
    Iterator<T> unasked = subjects.iterator();
    try (var underWay = new UnderWay<R>(helpers)) {
      for (T subject : subjects) {
        while (unasked.hasNext() && underWay.count() < most) {
          T next = unasked.next();
          underWay.begin(() -> request.make(next));
        }
        taker.take(subject, underWay.take());
      }
    }
  }
}
