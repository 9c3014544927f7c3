package io.tidemark.cli.ledger;

import java.util.ArrayList;
import java.util.List;

/** Counts the rows that could not be imported, and keeps the first hundred. */
final class BadRows {
  /** The line of a problem that no one row has. */
  static final long WHOLE_FILE = 0;

  private static final int KEPT = 100;

  record BadRow(long line, String why) {}

  private final List<BadRow> first = new ArrayList<>();
  private long count;

  void add(long line, String why) {
    if (count++ < KEPT) {
      first.add(new BadRow(line, why));
    }
  }

  long count() {
    return count;
  }

  List<BadRow> first() {
    return List.copyOf(first);
  }
}
