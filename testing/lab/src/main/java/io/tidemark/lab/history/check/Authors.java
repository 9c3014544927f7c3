package io.tidemark.lab.history.check;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.lab.history.Event;
import io.tidemark.lab.history.Request;
import io.tidemark.lab.history.check.Violation.Promise;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Which request each ID names, as the replies to writes and the rows that were read both say. */
final class Authors {
  /** A transaction, and the first event that told of it. */
  record Tx(TxId id, Request request, boolean declined, Event event) {}

  /** Every attempt, by the name of its request, in the order in which they ended. */
  final Map<String, List<Event.Attempt>> attempts = new LinkedHashMap<>();

  /** Every transaction that clients learned of, whatever its fate. */
  final NavigableMap<TxId, Tx> transactions = new TreeMap<>();

  private final Fates fates;
  private final Consumer<Violation> report;

  Authors(List<Event> events, Fates fates, Consumer<Violation> report) {
    this.fates = fates;
    this.report = report;
    for (Event.Attempt attempt : Checker.only(Event.Attempt.class, events)) {
      attempts.computeIfAbsent(attempt.request().name(), _ -> new ArrayList<>()).add(attempt);
      if (attempt instanceof Event.Issued issued) {
        learn(new Tx(issued.id(), issued.request(), issued.declined(), issued));
      }
    }
    for (Event.Read read : Checker.only(Event.Read.class, events)) {
      read.rows().forEach((key, cell) -> learnFromRow(key, cell, read));
    }
  }

  /** The Committed transactions, in their order. */
  List<Tx> committed() {
    return transactions.values().stream().filter(tx -> fates.isCommitted(tx.id())).toList();
  }

  private void learnFromRow(String key, Event.Cell cell, Event.Read read) {
    if (key.equals(Request.COUNTER)) {
      return;
    }
    List<Event.Attempt> sent = attempts.get(cell.value());
    if (sent == null || !Model.keysPut(sent.getFirst().request()).contains(key)) {
      report.accept(
          new Violation(Promise.SERIALIZABLE, "nobody wrote " + cell + " to " + key, read));
    } else {
      learn(new Tx(cell.version(), sent.getFirst().request(), false, read));
    }
  }

  private void learn(Tx tx) {
    Tx known = transactions.putIfAbsent(tx.id(), tx);
    if (known == null) {
      return;
    }
    if (!known.request().name().equals(tx.request().name())) {
      report.accept(
          new Violation(
              Promise.SERIALIZABLE,
              tx.id() + " names two transactions",
              known.event(),
              tx.event()));
    } else if (known.declined() != tx.declined() && hasOutcome(known) && hasOutcome(tx)) {
      report.accept(
          new Violation(
              Promise.EXACTLY_ONCE,
              tx.id() + " both declined and paid",
              known.event(),
              tx.event()));
    }
  }

  private static boolean hasOutcome(Tx tx) {
    return !(tx.event() instanceof Event.Issued issued && issued.status() == TxStatus.INVALID);
  }
}
