package io.tidemark.cli.ledger;

import io.tidemark.api.Json;
import io.tidemark.cli.user.Text;
import io.tidemark.ledger.Entry;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prints a statement line by line, as text, CSV or JSON, and counts an account's balance on. */
final class StatementPrinter {

  private static final List<String> HEADER =
      List.of(
          "txid",
          "time",
          "kind",
          "account",
          "counterparty",
          "amount",
          "balance",
          "currency",
          "sender",
          "request_id",
          "message",
          "reference");

  private final PrintWriter out;
  private final boolean ofAccount;
  private final boolean csv;
  private final boolean json;
  private final Map<String, Long> balances = new TreeMap<>();
  private Map<String, Long> opening = Map.of();
  private boolean headed;
  private boolean hasEntries;

  /**
   * The last line of a bank's statement in JSON, and of an account's that has no entry to show a
   * balance.
   */
  private record Totals(Map<String, Long> opening, Map<String, Long> closing) {}

  StatementPrinter(PrintWriter out, boolean ofAccount, boolean csv, boolean json) {
    this.out = out;
    this.ofAccount = ofAccount;
    this.csv = csv;
    this.json = json;
  }

  /** For an account, this comes before the entries. */
  void opening(Map<String, Long> before) {
    opening = before;
    balances.putAll(before);
    totals("opening", before);
  }

  boolean hasOpened() {
    return !opening.isEmpty();
  }

  void entry(Entry found) {
    hasEntries = true;
    Entry entry =
        ofAccount
            ? found.withBalance(balances.merge(found.currency(), found.amount(), Long::sum))
            : found;
    if (json) {
      out.println(Json.write(entry).asUtf8());
    } else {
      line(
          text(entry.txid().toString()),
          Instant.ofEpochMilli(entry.atMs()),
          entry.kind(),
          text(entry.account()),
          text(entry.counterparty()),
          entry.amount(),
          entry.balance(),
          entry.currency(),
          text(entry.sender()),
          text(entry.requestId()),
          text(entry.message()),
          text(entry.reference()));
    }
  }

  void closing(Map<String, Long> after) {
    totals("closing", after);
    if (json && !(ofAccount && hasEntries)) {
      out.println(Json.write(new Totals(opening, after)).asUtf8());
    }
  }

  /** An account's balance after the entries so far. */
  Map<String, Long> balances() {
    return balances;
  }

  private void totals(String kind, Map<String, Long> amounts) {
    if (!json) {
      amounts.forEach(
          (currency, sum) -> line("", "", kind, "", "", "", sum, currency, "", "", "", ""));
    }
  }

  /** An identifier, or text that another bank chose. */
  private String text(@Nullable String text) {
    return csv || text == null ? SpreadsheetText.cell(text) : Text.printable(text);
  }

  private void line(@Nullable Object... cells) {
    if (!headed) {
      headed = true;
      if (csv) {
        out.println(String.join(",", HEADER));
      } else {
        line(HEADER.stream().map(name -> name.toUpperCase(Locale.ROOT)).toArray());
      }
    }
    Object[] shown = Stream.of(cells).map(cell -> Objects.toString(cell, "")).toArray();
    if (csv) {
      out.println(SpreadsheetText.row(2, shown));
    } else {
      out.println(
          "%-12s  %-24s  %-8s  %-20s  %-20s  %14s  %14s  %-8s  %-12s  %-36s  %-20s  %s"
              .formatted(shown)
              .stripTrailing());
    }
  }
}
