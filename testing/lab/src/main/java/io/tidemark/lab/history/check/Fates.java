package io.tidemark.lab.history.check;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.lab.history.Event;
import io.tidemark.lab.history.check.Frontier.Mark;
import io.tidemark.lab.history.check.Violation.Promise;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * How each issued ID ended, and since when clients could know. A leader's IDs commit in order, so
 * each term has one boundary: Committed up to it, Invalid beyond. Answers that fit no such
 * boundary, or no single log across terms, contradict each other.
 */
final class Fates {
  /** A status that an event gave for an ID. */
  record Claim(TxId id, TxStatus status) {}

  /** The highest ID reported Committed. */
  final Frontier committed = new Frontier();

  /** The ID up to which everything was final, one way or the other. */
  final Frontier settled = new Frontier();

  private final TreeMap<Long, Mark> firstCommitted = new TreeMap<>();
  private final TreeMap<Long, Mark> lastCommitted = new TreeMap<>();
  private final TreeMap<Long, Mark> firstInvalid = new TreeMap<>();

  Fates(List<Event> events, Consumer<Violation> report) {
    for (Event event : events) {
      claim(event).ifPresent(claim -> learn(claim, event));
    }
    lastCommitted.forEach((term, last) -> checkTerm(term, last, report));
  }

  static Optional<Claim> claim(Event event) {
    return Optional.ofNullable(
        switch (event) {
          case Event.Issued issued -> new Claim(issued.id(), issued.status());
          case Event.Told told -> new Claim(told.id(), told.status());
          case Event.Watermark mark -> new Claim(mark.committed(), TxStatus.COMMITTED);
          case Event.Fed fed -> new Claim(fed.through(), TxStatus.COMMITTED);
          case Event.Read read when read.committed() -> new Claim(read.asOf(), TxStatus.COMMITTED);
          default -> null;
        });
  }

  /** Pending here means that the record never says. */
  TxStatus of(TxId id) {
    Mark last = lastCommitted.get(id.term());
    Mark invalid = firstInvalid.get(id.term());
    if (id.equals(TxId.ZERO) || (last != null && id.seqno() <= last.id().seqno())) {
      return TxStatus.COMMITTED;
    }
    return invalid != null && id.seqno() >= invalid.id().seqno()
        ? TxStatus.INVALID
        : TxStatus.PENDING;
  }

  boolean isCommitted(TxId id) {
    return of(id) == TxStatus.COMMITTED;
  }

  private void learn(Claim claim, Event event) {
    TxId id = claim.id();
    var mark = new Mark(id, event);
    if (claim.status() == TxStatus.COMMITTED) {
      firstCommitted.merge(id.term(), mark, Fates::lower);
      lastCommitted.merge(id.term(), mark, Fates::higher);
      committed.advance(id, event);
      settled.advance(id, event);
    } else if (claim.status() == TxStatus.INVALID) {
      firstInvalid.merge(id.term(), mark, Fates::lower);
      // Only a commit in a later term can make an ID Invalid, and that settles the whole term.
      settled.advance(new TxId(id.term(), Long.MAX_VALUE), event);
    }
  }

  private void checkTerm(long term, Mark last, Consumer<Violation> report) {
    Mark invalid = firstInvalid.get(term);
    if (invalid != null && invalid.id().seqno() <= last.id().seqno()) {
      boolean invalidFirst = invalid.event().span().endNanos() < last.event().span().endNanos();
      Promise broken =
          invalidFirst
              ? Promise.STATUS_MOVES_FORWARD
              : last.event() instanceof Event.Read
                  ? Promise.COMMITTED_READS
                  : Promise.COMMITTED_IS_FOR_GOOD;
      report.accept(
          new Violation(
              broken,
              invalid.id() + " is both Committed and Invalid",
              last.event(),
              invalid.event()));
    }
    var next = firstCommitted.higherEntry(term);
    if (next != null && next.getValue().id().seqno() <= last.id().seqno()) {
      report.accept(
          new Violation(
              Promise.COMMITTED_IS_FOR_GOOD,
              "%s and %s cannot both be in one log".formatted(last.id(), next.getValue().id()),
              last.event(),
              next.getValue().event()));
    }
  }

  private static Mark lower(Mark old, Mark fresh) {
    return fresh.id().compareTo(old.id()) < 0 ? fresh : old;
  }

  private static Mark higher(Mark old, Mark fresh) {
    return fresh.id().compareTo(old.id()) > 0 ? fresh : old;
  }
}
