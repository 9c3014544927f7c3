package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.TxId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The queries for one payment, and for the list of cycles. */
class LookUpTest extends LedgerFixture {
  @Test
  void aPaymentIsFoundByItsIdOnlyByThoseWhoMayReadIt() {
    transfer(A, "a/1", "b/1", 10);
    TxId id = lastPaymentOfA();
    transfer(A, "a/1", "b/1", 20);

    for (Principal party : List.of(A, B, AUDITOR)) {
      assertThat((PaymentLookUp.Found) find(party, id, null, null))
          .returns(10L, PaymentLookUp.Found::amount)
          .returns("b/1", PaymentLookUp.Found::to);
    }
    assertThat(find(C, id, null, null)).isEqualTo("no_such_payment");
    assertThat(find(C, id, "a", null)).isEqualTo("no_such_payment");
    assertThat(find(OPERATOR, id, "a", null)).isEqualTo("no_such_payment");
    assertThat(find(A, new TxId(0, id.seqno()), null, null)).isEqualTo("no_such_payment");

    store.call(A, Ledger.GRANT, new Grant("c", Grant.Level.READ, "a/1"));
    assertThat(find(C, id, "a", null)).isEqualTo(find(A, id, null, null));
    store.retire(store.seal());
    assertRefused(ErrorCode.TOO_OLD, A, Ledger.PAYMENT, new PaymentLookUp.Query(id, null, null));
  }

  @Test
  void eachPartyCountsOnlyItsOwnPaymentsOfABatch() {
    var toB = new Batch.Call(Ledger.TRANSFER, new Transfer("a/1", "b/1", 1, "EUR", null));
    var toC = new Batch.Call(Ledger.TRANSFER, new Transfer("a/1", "c/1", 2, "EUR", null));
    store.call(A, Ledger.BATCH, new Batch(List.of(toC, toB)));
    TxId id = lastPaymentOfA();

    assertThat((PaymentLookUp.Found) find(A, id, null, 1))
        .returns("b/1", PaymentLookUp.Found::to)
        .returns(2, PaymentLookUp.Found::count);
    assertThat((PaymentLookUp.Found) find(B, id, null, null))
        .returns("b/1", PaymentLookUp.Found::to)
        .returns(1, PaymentLookUp.Found::count);
    assertThat(find(B, id, null, 1)).isEqualTo("no_such_payment");
  }

  @Test
  void onlyARowWithAReferenceHasTheFormatForOne() {
    var legs = List.of(new Netting.Leg("a/1", -1), new Netting.Leg("b/1", 1));
    hold("a/plain", 5, null);
    Map<String, Object> calls =
        Map.of(
            Ledger.TRANSFER, new Transfer("a/1", "b/1", 1, "EUR", null, "r"),
            Ledger.HOLD, new Hold("a/h", "a/1", "b/1", 1, "EUR", null, null, null, "r"),
            Ledger.CAPTURE, new Capture("a/plain", 1L, null, null, "r"),
            Ledger.NET, new Netting("EUR", legs, null, "r"));

    transfer(A, "a/1", "b/1", 10);
    assertThat(store.rows(Tables.PAYMENTS).values())
        .singleElement()
        .returns(Encoder.RECORD_FORMAT, value -> value.byteAt(0));

    calls.forEach((name, arguments) -> store.call(A, name, arguments));
    assertThat((PaymentLookUp.Found) find(B, lastPaymentOfA(), null, null))
        .returns("r", PaymentLookUp.Found::reference);
  }

  @Test
  void aReferenceIsShortTextAndIsAskedForAloneInAQuery() {
    for (String bad : List.of("", "\uD800", "é".repeat(128))) {
      assertThatThrownBy(() -> new Transfer("a/1", "b/1", 1, "EUR", null, bad))
          .hasMessageContaining("reference");
    }
    assertThatThrownBy(() -> new PaymentLookUp.Query(new TxId(1, 1), null, null, "r", null))
        .hasMessageContaining("either");
    var query = new PaymentLookUp.Query(null, null, null, "r", null);
    assertRefused(ErrorCode.BAD_REQUEST, A, Ledger.PAYMENT, query);
  }

  @Test
  void aPaymentOfTheFirstReleaseIsNotSaidToBeAbsent() {
    store.runEarlierRelease();
    var key = Origin.firstKeyAt(Keys.payments("a", "b"), 1);
    store.rows(Tables.PAYMENTS).put(key, new Encoder().finish(null));

    var old = new PaymentLookUp.Query(new TxId(1, 2), null, null);
    assertRefused(ErrorCode.TOO_OLD, A, Ledger.PAYMENT, old);

    // The upgrade's first transaction marks where the earlier release's IDs end.
    store.keepsDatesInOrder = true;
    transfer(B, "b/1", "c/1", 10);
    assertRefused(ErrorCode.TOO_OLD, A, Ledger.PAYMENT, old);
    TxId later = store.version(Tables.PAYMENTS, store.rows(Tables.PAYMENTS).lastKey());
    assertThat(find(A, later, null, null)).isEqualTo("no_such_payment");
    store.rows(Tables.PAYMENTS).remove(key);
  }

  @Test
  void cyclesAreListedNewestFirstInPages() {
    assertThat(cycles(new Cycles.PageQuery(null)).cycles()).isEmpty();
    for (int day = 0; day <= Queries.PAGE_ROWS; day++) {
      store.call(OPERATOR, Ledger.CLOSE, new Close("day-" + day));
    }

    Cycles.Page first = cycles(new Cycles.PageQuery(null));
    Cycles.Page last = cycles(new Cycles.PageQuery(first.next()));
    assertThat(first.cycles())
        .map(Cycles.Listed::cycle)
        .startsWith("day-100", "day-99")
        .endsWith("day-1");
    assertThat(last.cycles())
        .map(Cycles.Listed::txid)
        .containsExactly(first.cycles().get(99).previousTxid());
    assertThat(List.of(first.more(), last.more())).containsExactly(true, false);
  }

  private Cycles.Page cycles(Cycles.PageQuery query) {
    return (Cycles.Page) store.call(C, Ledger.CYCLES, query);
  }

  private Object find(Principal caller, TxId id, String bank, Integer index) {
    return store.call(caller, Ledger.PAYMENT, new PaymentLookUp.Query(id, bank, index));
  }

  private TxId lastPaymentOfA() {
    return store.version(Tables.PAYMENTS, store.rows(Tables.PAYMENTS).lastKey());
  }
}
