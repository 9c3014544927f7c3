package io.tidemark.lab.history.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TxId;
import io.tidemark.lab.history.Event;
import io.tidemark.lab.history.check.Authors.Tx;
import io.tidemark.lab.history.check.Violation.Promise;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A request takes effect once at most, never when refused, and never without a majority. */
record WriteChecks(List<Event> events, Fates fates, Authors authors, Consumer<Violation> report) {
  void run() {
    Map<String, List<Tx>> byRequest =
        authors.transactions.values().stream()
            .collect(groupingBy(tx -> tx.request().name(), LinkedHashMap::new, toList()));
    authors.attempts.forEach(
        (name, attempts) -> checkRequest(name, attempts, byRequest.getOrDefault(name, List.of())));
    Checker.only(Event.NoMajority.class, events).forEach(this::checkOutage);
  }

  private void checkRequest(String name, List<Event.Attempt> attempts, List<Tx> runs) {
    List<Tx> committed = runs.stream().filter(tx -> fates.isCommitted(tx.id())).toList();
    if (committed.size() > 1) {
      flag(Promise.EXACTLY_ONCE, name + " was Committed twice", committed.stream().map(Tx::event));
    }
    long lastOffers = runs.stream().filter(tx -> !wasOfferedAgain(tx, attempts)).count();
    if (lastOffers > attempts.stream().filter(WriteChecks::mayHaveRun).count()) {
      flag(
          Promise.NO_MAJORITY_NO_COMMIT,
          "a refused attempt at " + name + " took effect",
          Stream.concat(attempts.stream(), runs.stream().map(Tx::event)));
    }
    for (Event.Attempt attempt : attempts) {
      if (attempt instanceof Event.Refused refused
          && refused.code().equals(ErrorCode.CONFLICT.name())) {
        // A conflict tells the client to start afresh, and it would then pay twice.
        committed.stream()
            .filter(tx -> fates.committed.reached(tx.id(), refused).isPresent())
            .forEach(
                tx ->
                    flag(
                        Promise.EXACTLY_ONCE,
                        name + " conflicted after it was Committed",
                        Stream.of(tx.event(), refused)));
      }
    }
  }

  /**
   * Whether this may be an offer that a deposed leader never answered, and that its node made
   * again. Then it is not Committed, and its attempt ended as unknown or got another ID. No reply
   * names it, unless to another attempt as a duplicate.
   */
  private boolean wasOfferedAgain(Tx run, List<Event.Attempt> attempts) {
    List<Event.Issued> naming =
        Checker.only(Event.Issued.class, List.copyOf(attempts)).stream()
            .filter(reply -> reply.id().equals(run.id()))
            .toList();
    return !fates.isCommitted(run.id())
        && attempts.stream()
            .filter(attempt -> naming.stream().allMatch(reply -> mayDuplicate(reply, attempt)))
            .anyMatch(
                attempt ->
                    attempt instanceof Event.Unknown
                        || (attempt instanceof Event.Issued issued
                            && issued.id().term() > run.id().term()));
  }

  private static boolean mayDuplicate(Event.Issued reply, Event.Attempt original) {
    return reply.duplicate()
        && mayHaveRun(original)
        && original.span().startNanos() < reply.span().endNanos();
  }

  private static boolean mayHaveRun(Event.Attempt attempt) {
    return switch (attempt) {
      case Event.Issued issued -> !issued.duplicate();
      case Event.Unknown _ -> true;
      case Event.Refused _ -> false;
    };
  }

  /**
   * Nothing first sent during an outage may be reported Committed, however indirectly, during it.
   */
  private void checkOutage(Event.NoMajority outage) {
    long endNanos = outage.span().endNanos();
    var end = new Event.Note(new Event.Span("", endNanos, endNanos), "the outage ends");
    for (Tx tx : authors.committed()) {
      TxId id = tx.id();
      boolean sentDuring =
          authors.attempts.getOrDefault(tx.request().name(), List.of()).stream()
              .allMatch(attempt -> attempt.span().startNanos() > outage.span().startNanos());
      if (sentDuring) {
        fates
            .committed
            .reached(id, end)
            .ifPresent(
                mark ->
                    flag(
                        Promise.NO_MAJORITY_NO_COMMIT,
                        id + " was Committed without a majority",
                        Stream.of(outage, tx.event(), mark.event())));
      }
    }
  }

  private void flag(Promise promise, String what, Stream<Event> evidence) {
    report.accept(new Violation(promise, what, evidence.toList()));
  }
}
