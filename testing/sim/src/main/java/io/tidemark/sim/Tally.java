package io.tidemark.sim;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Counts what happened, to show that the runs reach the cases that they are meant to. */
final class Tally {
  private final Map<String, Long> counts = new HashMap<>();

  void count(String what) {
    counts.merge(what, 1L, Long::sum);
  }

  void add(Tally other) {
    other.counts.forEach((what, count) -> counts.merge(what, count, Long::sum));
  }

  Map<String, Long> counts() {
    return new TreeMap<>(counts);
  }
}
