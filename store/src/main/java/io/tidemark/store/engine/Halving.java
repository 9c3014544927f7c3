package io.tidemark.store.engine;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Binary search by a test that is false up to some index, and true from there on. */
public final class Halving {
  private Halving() {}

  /** The index of the first item that passes the test, or the list's size if none does. */
  public static <T> int firstMatch(List<T> items, Predicate<T> test) {
    return firstMatch(items.size(), index -> test.test(items.get(index)));
  }

  /** The first index below {@code count} that passes the test, or {@code count} if none does. */
  public static int firstMatch(int count, IntPredicate test) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
