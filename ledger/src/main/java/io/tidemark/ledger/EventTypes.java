package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.EventType;
import io.tidemark.api.procedure.RowChange;
import io.tidemark.ledger.LedgerEvent.Closed;
import io.tidemark.ledger.LedgerEvent.Frozen;
import io.tidemark.ledger.LedgerEvent.Funded;
import io.tidemark.ledger.LedgerEvent.Held;
import io.tidemark.ledger.LedgerEvent.HoldEnded;
import io.tidemark.ledger.LedgerEvent.Limited;
import io.tidemark.ledger.LedgerEvent.Netted;
import io.tidemark.ledger.LedgerEvent.Paid;
import io.tidemark.ledger.LedgerEvent.RulesSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes each {@link LedgerEvent} from the row that its procedure wrote anyway. */
final class EventTypes {
  static final List<EventType> ALL =
      List.of(
          EventType.of(Paid.TYPE, Tables.PAYMENTS, EventTypes::paid),
          EventType.of(Netted.TYPE, Tables.NETTINGS, EventTypes::netted),
          EventType.of(
                  Held.TYPE, Tables.HOLDS, row -> held(Hold.decode(row.key(), row.value()), row))
              .shownBy(Access.EITHER_BANK, EventTypes::banksOfOpenHold),
          // Under release 0.3.0, any member could write a plain table of that name.
          EventType.of(
                  Held.TYPE,
                  Tables.PASSING_HOLDS,
                  row -> held(PassingHold.decode(row.value()), row))
              .shownBy(Access.EITHER_BANK, row -> row.appended() ? row.key() : null),
          EventType.of(HoldEnded.TYPE, Tables.ENDED_HOLDS, EventTypes::holdEnded),
          EventType.of(Funded.TYPE, Tables.FUNDINGS, EventTypes::funded),
          EventType.of(Limited.TYPE, Tables.CREDIT, EventTypes::limited),
          EventType.of(Frozen.TYPE, Tables.FROZEN, EventTypes::frozen),
          EventType.of(RulesSet.TYPE, Tables.RULES, EventTypes::rulesSet)
              .shownBy(
                  (caller, key, state) -> true,
                  row -> row.key().equals(Closing.KEY) ? null : row.key()),
          // The event leaves out the banks' gains, which are what a cycle's row must keep secret.
          EventType.of(Closed.TYPE, Tables.CYCLES, EventTypes::closed)
              .shownBy(
                  (caller, key, state) -> true,
                  row -> CyclePage.isKey(row.key()) ? null : row.key()));

  private EventTypes() {}

  private static Paid paid(RowChange row) {
    Payment paid = Payment.decode(row.key(), row.value());
    Origin by = paid.origin();
    return new Paid(
        paid.from(),
        paid.to(),
        paid.amount(),
        paid.currency(),
        paid.hold(),
        paid.message(),
        by.atMs(),
        by.sender(),
        by.requestId(),
        by.requestIdBase64(),
        paid.reference());
  }

  private static Netted netted(RowChange row) {
    NettingShare share = NettingShare.decode(row.key(), row.value());
    Origin by = share.origin();
    return new Netted(
        share.party(),
        share.currency(),
        share.legs(),
        share.message(),
        by.atMs(),
        by.sender(),
        by.requestId(),
        by.requestIdBase64(),
        share.reference());
  }

  /** The delete of a hold makes no event, as the record of how it ended does. */
  private static @Nullable Bytes banksOfOpenHold(RowChange row) {
    if (row.deleted()) {
      return null;
    }
    Hold hold = Hold.decode(row.key(), row.value());
    return Keys.payments(Keys.bankOf(hold.from()), Keys.bankOf(hold.to()));
  }

  private static Held held(Hold hold, RowChange row) {
    return new Held(
        hold.hold(),
        hold.from(),
        hold.to(),
        hold.amount(),
        hold.currency(),
        hold.expiresAtMs(),
        hold.message(),
        hold.controller(),
        row.atMs(),
        hold.reference());
  }

  private static HoldEnded holdEnded(RowChange row) {
    EndedHold ended = EndedHold.decode(row.key(), row.value());
    Origin by = ended.origin();
    return new HoldEnded(
        ended.hold(),
        ended.how(),
        ended.returned(),
        by.atMs(),
        by.sender(),
        by.requestId(),
        by.requestIdBase64());
  }

  private static Funded funded(RowChange row) {
    Funding funding = Funding.decode(row.key(), row.value());
    Origin by = funding.origin();
    return new Funded(
        funding.account(),
        funding.amount(),
        funding.currency(),
        funding.reference(),
        funding.opening(),
        by.atMs(),
        by.sender(),
        by.requestId(),
        by.requestIdBase64());
  }

  private static Limited limited(RowChange row) {
    long credit = row.deleted() ? 0 : Credit.decode(row.value()).credit();
    return new Limited(Keys.accountOf(row.key()), Keys.currencyOf(row.key()), credit, row.atMs());
  }

  private static Frozen frozen(RowChange row) {
    return new Frozen(Keys.bankOf(row.key().asUtf8()), !row.deleted(), row.atMs());
  }

  private static RulesSet rulesSet(RowChange row) {
    Rules rules = row.deleted() ? Rules.NONE : Rules.decode(row.value());
    return new RulesSet(rules.policy(), rules.cutoff(), row.atMs());
  }

  private static Closed closed(RowChange row) {
    return new Closed(row.key().asUtf8(), Cycle.decode(row.value()).previous(), row.atMs());
  }
}
