package io.tidemark.lab.history.check;

import io.tidemark.api.TxId;
import io.tidemark.lab.history.Event.Cell;
import io.tidemark.lab.history.Event.Scope;
import io.tidemark.lab.history.Request;
import io.tidemark.lab.history.check.Authors.Tx;
import io.tidemark.lab.history.check.Violation.Promise;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The state at each committed version, from running the Committed transactions one at a time in ID
 * order. Each must have seen, and decided, what it would have in that order.
 */
final class Model {
  private final NavigableMap<TxId, Map<String, Cell>> registers = new TreeMap<>();
  private final NavigableMap<TxId, Map<String, Cell>> holds = new TreeMap<>();
  private final Consumer<Violation> report;

  Model(Authors authors, Consumer<Violation> report) {
    this.report = report;
    registers.put(TxId.ZERO, Map.of());
    holds.put(TxId.ZERO, Map.of());
    authors.committed().forEach(this::run);
  }

  /** The keys that a request sets to its own name, unless it declines. */
  static Set<String> keysPut(Request request) {
    return switch (request) {
      case Request.Edit edit -> edit.puts();
      case Request.Hold hold -> Set.of(hold.name());
      case Request.Release _ -> Set.of();
    };
  }

  /** The rows of a scope at a committed version. */
  Map<String, Cell> at(TxId version, Scope scope) {
    return (scope == Scope.HOLDS ? holds : registers).floorEntry(version).getValue();
  }

  /** The transactions that changed a register, after one committed version and up to another. */
  List<TxId> editsBetween(TxId after, TxId through) {
    return List.copyOf(registers.subMap(after, false, through, true).keySet());
  }

  private void run(Tx tx) {
    Scope scope = tx.request() instanceof Request.Edit ? Scope.REGISTERS : Scope.HOLDS;
    Map<String, Cell> before = at(tx.id(), scope);
    if (!fits(tx, before)) {
      report.accept(
          new Violation(
              Promise.SERIALIZABLE,
              tx.id() + " does not follow from " + new TreeMap<>(before),
              tx.event()));
    }
    if (tx.declined()) {
      return;
    }
    var after = new HashMap<>(before);
    keysPut(tx.request()).forEach(key -> after.put(key, new Cell(tx.request().name(), tx.id())));
    switch (tx.request()) {
      case Request.Edit edit -> {
        after.keySet().removeAll(edit.deletes());
        Cell count = before.getOrDefault(Request.COUNTER, new Cell("0", TxId.ZERO));
        after.put(
            Request.COUNTER, new Cell(Long.toString(Long.parseLong(count.value()) + 1), tx.id()));
      }
      case Request.Release release -> after.remove(release.hold());
      case Request.Hold _ -> {}
    }
    (scope == Scope.HOLDS ? holds : registers).put(tx.id(), Map.copyOf(after));
  }

  private static boolean fits(Tx tx, Map<String, Cell> state) {
    var absent = new Cell("", TxId.ZERO);
    return switch (tx.request()) {
      case Request.Edit edit ->
          !tx.declined()
              && edit.read().entrySet().stream()
                  .allMatch(
                      seen ->
                          state
                              .getOrDefault(seen.getKey(), absent)
                              .version()
                              .equals(seen.getValue()));
      case Request.Hold _ -> tx.declined() == (state.size() >= Request.FUNDS);
      case Request.Release release -> tx.declined() != state.containsKey(release.hold());
    };
  }
}
