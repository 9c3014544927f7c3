package io.tidemark.lab.load.check;

import java.util.ArrayList;
import java.util.List;

/** Counts wrong answers and keeps the first few for the report. Thread-safe. */
public final class Violations {
  private static final int EXAMPLES_KEPT = 20;

  private final List<String> examples = new ArrayList<>();
  private long count;

  /** A copy that can be sent to another driver. */
  public record Found(long count, List<String> examples) {}

  public void add(String what) {
    add(new Found(1, List.of(what)));
  }

  public synchronized void add(Found found) {
    count += found.count();
    found.examples().stream().limit(EXAMPLES_KEPT - examples.size()).forEach(examples::add);
  }

  public synchronized Found found() {
    return new Found(count, List.copyOf(examples));
  }
}
