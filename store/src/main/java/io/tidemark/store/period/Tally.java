package io.tidemark.store.period;

import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts rows by table, and has their applications add them up. */
final class Tally {
  private static final Logger LOG = LoggerFactory.getLogger(Tally.class);
  private static final int MOST_NAMES = 10_000;

  private final Map<String, Long> rows = new TreeMap<>();
  private final Map<String, Map<String, Long>> totals = new HashMap<>();
  private final Set<String> failed = new HashSet<>();

  /**
   * An application that fails costs its table's totals, and never holds up a retirement. But if
   * this node merely lacks its active version, that is {@code UNAVAILABLE} and the row is not
   * counted.
   */
  void add(String table, Row row, Catalog catalog) {
    Table declared = catalog.table(table);
    rows.merge(table, 1L, Long::sum);
    if (!failed.contains(table) && !table.equals(Table.RESTATED.name())) {
      Map<String, Long> sums = sumsOf(table);
      try {
        Application application = catalog.applicationOf(table).orElse(null);
        if (application == null) {
          application = lastToDeclare(table, catalog);
          declared =
              application.tables().stream()
                  .filter(each -> each.name().equals(table))
                  .findAny()
                  .orElseThrow();
        }
        application.total(declared, row, (name, amount) -> add(sums, name, amount));
      } catch (RuntimeException | LinkageError | StackOverflowError e) {
        LOG.warn("A period gets no totals for table {}: {}", table, e.toString());
        failed.add(table);
      }
    }
  }

  /** A name may be any text that a member has sent, or null. */
  private static void add(Map<String, Long> sums, String name, long amount) {
    if (!sums.containsKey(name)) {
      Limits.require("a total's name", Bytes.utf8(name).length(), Limits.KEY_BYTES);
      Limits.require("the number of totals", sums.size() + 1, MOST_NAMES);
    }
    sums.merge(name, amount, Long::sum);
  }

  private static Application lastToDeclare(String table, Catalog catalog) {
    return Optional.ofNullable(catalog.past().lastToLeave(table))
        .flatMap(former -> former.code().get())
        .orElseThrow(
            () -> new IllegalStateException("this node holds no version that declared it"));
  }

  void addAll(Tally other) {
    other.rows.forEach((table, count) -> rows.merge(table, count, Long::sum));
    failed.addAll(other.failed);
    other.totals.forEach(
        (table, sums) -> {
          if (!failed.contains(table)) {
            sums.forEach((name, amount) -> sumsOf(table).merge(name, amount, Long::sum));
          }
          if (sumsOf(table).size() > MOST_NAMES) {
            failed.add(table);
          }
        });
  }

  Map<String, Long> rows() {
    return rows;
  }

  Map<String, Map<String, Long>> totals() {
    Map<String, Map<String, Long>> sorted = new TreeMap<>();
    totals.forEach((table, sums) -> sorted.put(table, new TreeMap<>(sums)));
    sorted.keySet().removeAll(failed);
    return sorted;
  }

  private Map<String, Long> sumsOf(String table) {
    return totals.computeIfAbsent(table, _ -> new HashMap<>());
  }
}
