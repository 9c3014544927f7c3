package io.tidemark.cli.ledger;

import io.tidemark.ledger.Open;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Watches the titles and columns that an import passes over for what could bear on a balance, and
 * its rows for totals.
 */
final class UnreadParts {
  private static final String SIGNS = ", which could be a balance's sign or unit";

  /**
   * A reason to stop, unless the operator has checked it.
   *
   * @param name what {@code --ignore} calls the title, column or row
   */
  record Doubt(long line, String name, String cause) {}

  private final SheetHeader header;
  private final boolean minorUnits;
  private final Map<Integer, UnusedColumn> columns = new TreeMap<>();
  private final Set<String> currencies = new HashSet<>();
  private final SumRows sums = new SumRows();
  private @Nullable Doubt inDetails;

  UnreadParts(SheetHeader header, boolean minorUnits) {
    this.header = header;
    this.minorUnits = minorUnits;
    for (int i = 0; i < header.headings().size(); i++) {
      if (!header.isRead(i) && !header.isIgnored(i)) {
        columns.put(i, new UnusedColumn(header.headings().get(i)));
      }
    }
  }

  void add(long line, Open.NewAccount account, IntFunction<String> cells) {
    currencies.add(account.currency());
    sums.add(line, account, !cells.apply(header.headings().indexOf("account")).contains("/"));
    columns.forEach((index, column) -> column.add(cells.apply(index), account));
    String details = account.details();
    if (inDetails == null && details != null && UnusedColumn.saysDebit(details, account)) {
      inDetails =
          new Doubt(line, "details", "the details are " + UnusedColumn.quoted(details) + SIGNS);
    }
  }

  /** The headings of the columns that are passed over, and that the operator has not named. */
  List<String> unnamedColumns() {
    return columns.keySet().stream()
        .map(header.headings()::get)
        .filter(name -> !name.isEmpty())
        .toList();
  }

  /** Call it after the last row. */
  List<Doubt> doubts() {
    List<Doubt> doubts = new ArrayList<>();
    for (int line = 1; line <= header.titles().size(); line++) {
      String unit = statedUnit(header.titles().get(line - 1));
      String name = SheetHeader.lineName(line);
      if (unit != null && !header.ignored().contains(name)) {
        doubts.add(new Doubt(line, name, "the title " + unit));
      }
    }
    columns.forEach(
        (index, column) -> {
          String heading = header.headings().get(index);
          String suspect = column.suspect();
          // A heading with nothing under it may be a remark on the whole sheet.
          String cause =
              suspect != null
                  ? "holds " + UnusedColumn.quoted(suspect) + SIGNS
                  : column.isEmpty() && !column.holdsNames() ? statedUnit(heading) : null;
          if (cause != null) {
            String shown = heading.isEmpty() ? "without a heading" : UnusedColumn.quoted(heading);
            doubts.add(
                new Doubt(
                    header.firstLine(),
                    header.columnName(index),
                    "the column " + shown + " " + cause));
          }
        });
    if (inDetails != null) {
      doubts.add(inDetails);
    }
    for (long line : sums.lines()) {
      String name = SheetHeader.lineName(line);
      if (!header.ignored().contains(name)) {
        doubts.add(
            new Doubt(
                line,
                name,
                "the balance is the sum of other rows, so this could be a row of totals"));
      }
    }
    return doubts;
  }

  private @Nullable String statedUnit(String text) {
    String words = new PlainWords(currencies, minorUnits).firstOther(text);
    return words == null
        ? null
        : "says "
            + UnusedColumn.quoted(words)
            + ", which could state the balances' scale, sign or unit";
  }
}
