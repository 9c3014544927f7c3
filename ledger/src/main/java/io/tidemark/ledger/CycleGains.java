package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Row;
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
 * deleted, so a network that has pages keeps them. Pages beyond one transaction's follow the close,
 * as {@link Closing} describes.
 */
final class CycleGains {
  /** With the longest names and amounts, so many gains fill less than half a value. */
  static final int MOST_IN_ONE_ROW = 5_000;

  /** More than one bank can have, as there are 17,576 codes for currencies. */
  private static final int MOST_IN_ONE_STEP = 2 * Limits.PAGE_ROWS;

  /** Some positions' lines, and the rows of {@link Tables#CLOSED_POSITIONS} that went into them. */
  private record Reckoned(List<Line> lines, List<Row> counters) {}

  private CycleGains() {}

  /** Writes the rows of a cycle that ends now. */
  static void store(Transaction tx, String cycle, @Nullable String previous) {
    List<Row> first = scan(tx, Tables.POSITIONS, KeyRange.ALL, MOST_IN_ONE_STEP);
    Map<String, Long> inOwnRow = new TreeMap<>();
    if (first.size() > MOST_IN_ONE_ROW) {
      storePages(tx, cycle, previous, Bytes.EMPTY, first);
    } else {
      for (Line line : reckon(tx, null, KeyRange.ALL, first).lines) {
        inOwnRow.put(line.position(), line.exactGain());
        if (line.gain() != 0) {
          Bytes key = Bytes.utf8(line.position());
          tx.put(Tables.CLOSED_POSITIONS, key, Bytes.ofLong(line.atClose()));
        }
      }
    }
    var own = new Cycle(tx.now().toEpochMilli(), previous, inOwnRow);
    tx.put(Tables.CYCLES, Bytes.utf8(cycle), own.encode());
  }

  /** Writes the next pages of a cycle that has closed. */
  static void storeMore(Transaction tx, Closing closing) {
    Bytes from = Bytes.utf8(closing.from());
    List<Row> next = scan(tx, Tables.POSITIONS, new KeyRange(from, null), MOST_IN_ONE_STEP);
    tx.delete(Tables.RULES, Closing.KEY);
    storePages(tx, closing.cycle(), previousOf(tx, closing), from, next);
  }

  /** A closed cycle's gains by position. If a bank is named, other banks' may be missing. */
  static Map<String, Long> of(Transaction tx, String name, Cycle cycle, @Nullable String bank) {
    Map<String, Long> gains = new HashMap<>(cycle.gains());
    for (Line line : linesOf(tx, name, bank)) {
      if (bank == null || Keys.bankOf(line.position()).equals(bank)) {
        gains.put(line.position(), line.exactGain());
      }
    }
    return gains;
  }

  /** Gives the value that each of a bank's positions had when the last cycle closed. */
  static ToLongFunction<String> positionsAtLastClose(Transaction tx, String bank) {
    String last = Cycles.lastClosed(tx);
    List<Line> lines = last == null ? List.of() : linesOf(tx, last, bank);
    if (lines.isEmpty()) {
      return position -> Tables.counter(tx.get(Tables.CLOSED_POSITIONS, Bytes.utf8(position)));
    }
    Map<String, Long> values = new HashMap<>();
    lines.forEach(line -> values.put(line.position(), line.atClose()));
    return position -> values.getOrDefault(position, 0L);
  }

  /** Stores the pages of these positions, but for a last bank that may have more. */
  private static void storePages(
      Transaction tx, String cycle, @Nullable String previous, Bytes from, List<Row> positions) {
    Bytes to = null;
    if (positions.size() >= MOST_IN_ONE_STEP) {
      to = Keys.bank(Keys.bankOf(positions.get(positions.size() - 1).key().asUtf8()));
      new Closing(cycle, to.asUtf8()).store(tx);
    }
    var range = new KeyRange(from, to);
    Reckoned reckoned =
        reckon(
            tx,
            previous,
            range,
            positions.stream().filter(row -> range.contains(row.key())).toList());
    reckoned.counters.forEach(row -> tx.delete(Tables.CLOSED_POSITIONS, row.key()));
    if (from.isEmpty()) {
      reckoned.lines.forEach(Line::exactGain); // Only the close itself can still be declined.
    }
    CyclePage.cut(from.isEmpty() ? reckoned.lines : withoutIdle(reckoned.lines))
        .forEach(page -> tx.put(Tables.CYCLES, page.keyIn(cycle), page.encode()));
  }

  /** The lines of a range of positions at the last close, or at one that happens now. */
  private static Reckoned reckon(
      Transaction tx, @Nullable String previous, KeyRange range, List<Row> positions) {
    List<Row> counters = scanAll(tx, Tables.CLOSED_POSITIONS, range);
    Map<String, Long> before = new HashMap<>();
    Map<String, Long> moved = new HashMap<>();
    for (Row row : counters) {
      String position = Closing.movedPositionOf(row.key());
      if (position == null) {
        before.put(row.key().asUtf8(), row.value().asLong());
      } else {
        moved.put(position, row.value().asLong());
      }
    }
    if (previous != null) {
      storedLines(tx, previous, range).forEach(line -> before.put(line.position(), line.atClose()));
    }
    List<Line> lines = new ArrayList<>();
    for (Row row : positions) {
      String position = row.key().asUtf8();
      long atClose = row.value().asLong() - moved.getOrDefault(position, 0L);
      lines.add(new Line(position, atClose - before.getOrDefault(position, 0L), atClose));
    }
    return new Reckoned(lines, counters);
  }

  /** After the close, nothing tells these from positions that have only begun since. */
  private static List<Line> withoutIdle(List<Line> lines) {
    return lines.stream().filter(line -> line.gain() != 0 || line.atClose() != 0).toList();
  }

  /** A cycle's lines, stored or not. If a bank is named, other banks' may be missing. */
  private static List<Line> linesOf(Transaction tx, String cycle, @Nullable String bank) {
    KeyRange wanted = bank == null ? KeyRange.ALL : KeyRange.prefix(Keys.bank(bank));
    List<Line> lines = new ArrayList<>(storedLines(tx, cycle, wanted));
    Closing closing = Closing.in(tx);
    if (closing != null
        && closing.cycle().equals(cycle)
        && (bank == null || closing.awaits(bank))) {
      KeyRange rest = bank == null ? new KeyRange(Bytes.utf8(closing.from()), null) : wanted;
      List<Row> positions = scanAll(tx, Tables.POSITIONS, rest);
      lines.addAll(withoutIdle(reckon(tx, previousOf(tx, closing), rest, positions).lines));
    }
    return lines;
  }

  private static @Nullable String previousOf(Transaction tx, Closing closing) {
    return Cycle.decode(Cycles.find(tx, closing.cycle()).value()).previous();
  }

  /** The lines of the pages that can have some of a range of positions. */
  private static List<Line> storedLines(Transaction tx, String cycle, KeyRange positions) {
    KeyRange rest = CyclePage.from(cycle, positions.from());
    Bytes to = positions.to();
    List<Row> pages = new ArrayList<>();
    if (to == null) {
      pages.addAll(scanAll(tx, Tables.CYCLES, rest));
    } else {
      KeyRange beyond = CyclePage.from(cycle, to);
      pages.addAll(scanAll(tx, Tables.CYCLES, new KeyRange(rest.from(), beyond.from())));
      pages.addAll(tx.scan(Tables.CYCLES, beyond, 1));
    }
    return pages.stream().flatMap(page -> CyclePage.decode(page.value()).lines().stream()).toList();
  }

  private static List<Row> scanAll(Transaction tx, Table table, KeyRange range) {
    return scan(tx, table, range, Integer.MAX_VALUE);
  }

  /** Reads whole pages of rows, until it has {@code enough}. */
  private static List<Row> scan(Transaction tx, Table table, KeyRange range, int enough) {
    List<Row> rows = new ArrayList<>();
    List<Row> page;
    do {
      page =
          tx.scanPage(table, rows.isEmpty() ? range : range.after(rows.get(rows.size() - 1).key()));
      rows.addAll(page);
    } while (page.size() == Limits.PAGE_ROWS && rows.size() < enough);
    return rows;
  }
}
