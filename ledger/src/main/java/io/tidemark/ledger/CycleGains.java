package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.ledger.CyclePage.Line;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Stores and finds what each position gained in a cycle. A small network's gains are in the cycle's
 * own row, with a counter for each position at the last close. A large one's are in {@link
 * CyclePage}s, so that its close writes one key for hundreds of positions. No position is ever
 * deleted, so a network that has pages keeps them.
 */
final class CycleGains {
  /** With the longest names and amounts, so many gains fill less than half a value. */
  static final int MOST_IN_ONE_ROW = 5_000;

  private CycleGains() {}

  /** Writes the rows of a cycle that ends now. */
  static void store(Transaction tx, String cycle, @Nullable String previous) {
    List<Row> counters = scanAll(tx, Tables.CLOSED_POSITIONS, KeyRange.ALL);
    List<Line> paged = previous == null ? List.of() : pagedLines(tx, previous, null);
    Map<String, Long> before = new HashMap<>();
    counters.forEach(row -> before.put(row.key().asUtf8(), row.value().asLong()));
    paged.forEach(line -> before.put(line.position(), line.atClose()));
    List<Line> lines = new ArrayList<>();
    for (Row row : scanAll(tx, Tables.POSITIONS, KeyRange.ALL)) {
      String position = row.key().asUtf8();
      long now = row.value().asLong();
      lines.add(new Line(position, gain(before.getOrDefault(position, 0L), now), now));
    }
    Map<String, Long> inOwnRow = new TreeMap<>();
    // Release 0.4.0 would misread pages.
    if (!paged.isEmpty() || (lines.size() > MOST_IN_ONE_ROW && tx.isOnlyRelease())) {
      counters.forEach(row -> tx.delete(Tables.CLOSED_POSITIONS, row.key()));
      CyclePage.cut(lines).forEach(page -> tx.put(Tables.CYCLES, page.keyIn(cycle), page.encode()));
    } else {
      for (Line line : lines) {
        inOwnRow.put(line.position(), line.gain());
        if (line.gain() != 0) {
          Bytes key = Bytes.utf8(line.position());
          tx.put(Tables.CLOSED_POSITIONS, key, Bytes.ofLong(line.atClose()));
        }
      }
    }
    var own = new Cycle(tx.now().toEpochMilli(), previous, inOwnRow);
    tx.put(Tables.CYCLES, Bytes.utf8(cycle), own.encode());
  }

  /** A closed cycle's gains by position. If a bank is named, other banks' may be missing. */
  static Map<String, Long> of(Transaction tx, String name, Cycle cycle, @Nullable String bank) {
    Map<String, Long> gains = new HashMap<>(cycle.gains());
    pagedLines(tx, name, bank).forEach(line -> gains.put(line.position(), line.gain()));
    return gains;
  }

  /** Gives the value that each of a bank's positions had when the last cycle closed. */
  static ToLongFunction<String> positionsAtLastClose(Transaction tx, String bank) {
    String last = Cycles.lastClosed(tx);
    List<Line> lines = last == null ? List.of() : pagedLines(tx, last, bank);
    if (lines.isEmpty()) {
      return position -> Tables.counter(tx.get(Tables.CLOSED_POSITIONS, Bytes.utf8(position)));
    }
    Map<String, Long> values = new HashMap<>();
    lines.forEach(line -> values.put(line.position(), line.atClose()));
    return position -> values.getOrDefault(position, 0L);
  }

  /** The lines of all of a cycle's pages, or of the one that can have a bank. */
  private static List<Line> pagedLines(Transaction tx, String cycle, @Nullable String bank) {
    List<Row> pages =
        bank == null
            ? scanAll(tx, Tables.CYCLES, CyclePage.allOf(cycle))
            : tx.scan(Tables.CYCLES, CyclePage.fromBank(cycle, bank), 1);
    return pages.stream().flatMap(page -> CyclePage.decode(page.value()).lines().stream()).toList();
  }

  private static List<Row> scanAll(Transaction tx, Table table, KeyRange range) {
    List<Row> rows = new ArrayList<>();
    List<Row> page;
    do {
      page =
          tx.scanPage(table, rows.isEmpty() ? range : range.after(rows.get(rows.size() - 1).key()));
      rows.addAll(page);
    } while (page.size() == Limits.PAGE_ROWS);
    return rows;
  }

  /** Each position fits in 64 bits, but its swing in one cycle may not. */
  private static long gain(long before, long now) {
    try {
      return Math.subtractExact(now, before);
    } catch (ArithmeticException tooLarge) {
      throw Bound.OVERFLOW;
    }
  }
}
