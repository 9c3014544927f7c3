package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link Books} that checks each cycle. A cycle keeps a few sums of amounts, each
 * weighted by a hash of its position, so memory does not grow with cycles times banks.
 */
final class CycleCheck {
  private final Map<String, Sums> byName = new TreeMap<>();

  /** By the sequence number of their close. One transaction may close several cycles. */
  private final NavigableMap<Long, Span> spans = new TreeMap<>();

  private long firstWithEntries;
  private boolean hasPages;
  private @Nullable String unfinished;

  /** What one cycle's rows add up to. */
  private static final class Sums {
    /** The currencies whose gains do not cancel out. */
    final Map<String, Long> leftOver = new HashMap<>();

    String previous = "";
    boolean hasPages;
    long gains;
    long atClose;
  }

  /** The transactions after one close, up to and with the next. */
  private static final class Span {
    final List<String> cycles = new ArrayList<>();
    long entries;
  }

  /** Has a cycle compared with the records that come after this call. */
  void noteClose(Row row) {
    if (!CyclePage.isKey(row.key())) {
      spans
          .computeIfAbsent(row.version().seqno(), absent -> new Span())
          .cycles
          .add(row.key().asUtf8());
    }
  }

  /** A cycle that begins before this is not compared with its entries. */
  void lackEntriesThrough(TxId last) {
    firstWithEntries = last.seqno();
  }

  /** The last cycle is {@link Closing}, so some of its pages are missing. */
  void leaveOut(String cycle) {
    unfinished = cycle;
  }

  /** Takes a row of {@link Tables#CYCLES}, and hands on each position's gain. */
  void addRow(Bytes key, Bytes value, ObjLongConsumer<String> gains) {
    Sums sums = byName.computeIfAbsent(CyclePage.cycleOf(key), absent -> new Sums());
    Map<String, Long> inRow = new HashMap<>();
    if (CyclePage.isKey(key)) {
      hasPages = true;
      sums.hasPages = true;
      for (CyclePage.Line line : CyclePage.decode(value).lines()) {
        inRow.put(line.position(), line.gain());
        sums.atClose += Books.weight(line.position()) * line.atClose();
      }
    } else {
      Cycle cycle = Cycle.decode(value);
      sums.previous = cycle.previous() == null ? "" : cycle.previous();
      inRow.putAll(cycle.gains());
    }
    inRow.forEach(
        (position, gain) -> {
          gains.accept(position, gain);
          sums.gains += Books.weight(position) * gain;
          if (gain != 0) {
            sums.leftOver.merge(
                Keys.localPart(position), gain, (a, b) -> a + b == 0 ? null : a + b);
          }
        });
  }

  /** Takes a row of a record table. Those of release 0.1.0 are older than any cycle. */
  void addRecord(Table table, Bytes key, Bytes value) {
    Map.Entry<Long, Span> span =
        spans.ceilingEntry(RecordKey.isStamped(key) ? RecordKey.seqno(key) : 0);
    if (span != null && !table.equals(Tables.FUNDINGS)) {
      for (Entry entry : Entry.in(table, new Row(key, value, TxId.ZERO))) {
        String position = Keys.bankOf(entry.account()) + '/' + entry.currency();
        span.getValue().entries += Books.weight(position) * entry.amount();
      }
    }
  }

  /** If so, the positions at the last close are in that cycle's pages, and are checked here. */
  boolean hasPages() {
    return hasPages;
  }

  List<String> faults() {
    List<String> faults = new ArrayList<>();
    Map<String, Sums> whole = new TreeMap<>(byName);
    whole.keySet().removeIf(name -> name.equals(unfinished));
    Map<String, Sums> last = new TreeMap<>(whole);
    long allGains = 0;
    for (Map.Entry<String, Sums> cycle : whole.entrySet()) {
      new TreeMap<>(cycle.getValue().leftOver)
          .forEach(
              (currency, sum) ->
                  faults.add(
                      "the gains of cycle %s add up to %d %s"
                          .formatted(cycle.getKey(), sum, currency)));
      last.remove(cycle.getValue().previous);
      allGains += cycle.getValue().gains;
    }
    for (Map.Entry<String, Sums> cycle : last.entrySet()) {
      boolean isPaged = unfinished == null ? hasPages : cycle.getValue().hasPages;
      if (isPaged && cycle.getValue().atClose != allGains) {
        faults.add("the cycles do not add up to the positions at the close of " + cycle.getKey());
      }
    }
    long after = 0;
    for (Map.Entry<Long, Span> span : spans.entrySet()) {
      List<String> cycles = span.getValue().cycles;
      long gains =
          cycles.stream().mapToLong(name -> byName.getOrDefault(name, new Sums()).gains).sum();
      if (after >= firstWithEntries
          && !cycles.contains(unfinished)
          && gains != span.getValue().entries) {
        faults.add(
            "the gains of cycle %s differ from the payments and nettings in its statements"
                .formatted(String.join(" and ", cycles)));
      }
      after = span.getKey();
    }
    return faults;
  }
}
