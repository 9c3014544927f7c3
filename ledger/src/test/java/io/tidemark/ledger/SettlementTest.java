package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Shortfall;
import io.tidemark.ledger.Netting.Leg;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SettlementTest extends LedgerFixture {
  @Test
  void aTransferMovesMoneyAndPositionsWithoutReadingAnything() {
    assertThat(transfer(A, "a/1", "b/1", 30)).isEqualTo("ok");
    assertThat(store.readsOfLastCall).isZero();
    assertThat(statement("a/1").balance()).isEqualTo(70);
    assertThat(statement("b/1").balance()).isEqualTo(130);
    assertThat(store.call(A, Ledger.POSITIONS, new Queries.OfBank("a")))
        .isEqualTo(new Queries.Positions("a", Map.of("EUR", -30L)));
  }

  @Test
  void aTransferNeedsFundsAndTwoAccountsInItsCurrency() {
    assertThat(transfer(A, "a/1", "b/1", 101)).isEqualTo("insufficient_funds");
    assertThat(transfer(A, "a/1", "b/usd", 1)).isEqualTo("no_such_account");
    assertThat(transfer(A, "a/none", "b/1", 1)).isEqualTo("no_such_account");
    assertThat(transfer(A, "a/1", "b/1", Long.MAX_VALUE)).isEqualTo("insufficient_funds");
    assertThat(store.rows(Tables.PAYMENTS)).isEmpty();
    assertThat(transfer(A, "a/1", "a/2", 100)).isEqualTo("ok");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'from':'a/1','to':'b/1','amount':-5,'currency':'EUR'}",
        "{'from':'a/1','to':'b/1','amount':1.5,'currency':'EUR'}",
        "{'from':'a/1','to':'b/1','currency':'EUR'}",
        "{'from':'a/1','amount':5,'currency':'EUR'}",
        "{'from':'a/1','to':'a/1','amount':5,'currency':'EUR'}",
        "{'from':'a/1','to':'b/1,USD','amount':5,'currency':'EUR'}",
        "{'from':'a/1','to':'b/1','amount':5,'currency':'eur'}",
      })
  void aMalformedTransferIsRefused(String json) {
    assertRefused(ErrorCode.BAD_REQUEST, A, Ledger.TRANSFER, json.replace('\'', '"'));
  }

  @Test
  void paymentsComeBackInOrderWithTheirMessagesAcrossPages() {
    String message = "x".repeat(4000);
    for (int i = 0; i < 40; i++) {
      store.now = store.now.plusMillis(1);
      store.call(A, Ledger.TRANSFER, new Transfer("a/1", "b/1", 1, "EUR", i + message));
    }
    List<Payment> all = new ArrayList<>();
    Bytes cursor = null;
    do {
      var query = new Queries.Between("a", "b", null, cursor);
      var page = (Queries.Payments) store.call(B, Ledger.PAYMENTS, query);
      all.addAll(page.payments());
      cursor = page.next();
    } while (cursor != null);
    assertThat(all.stream().map(Payment::message))
        .containsExactlyElementsOf(IntStream.range(0, 40).mapToObj(i -> i + message).toList());
    assertThat(all.getLast().origin().atMs()).isEqualTo(store.now.toEpochMilli());
    var recent = new Queries.Between("a", "b", store.now.toEpochMilli(), null);
    assertThat(((Queries.Payments) store.call(A, Ledger.PAYMENTS, recent)).payments()).hasSize(1);
  }

  @Test
  void aNettingIsAllOrNothingAndNeedsFundsOnlyForEachAccountsSum() {
    assertThat(net(new Leg("a/1", -101), new Leg("b/1", 101))).isEqualTo("insufficient_funds");
    assertThat(statement("b/1").balance()).isEqualTo(100);
    assertThat(net(new Leg("a/1", -150), new Leg("a/1", 60), new Leg("b/1", 90))).isEqualTo("ok");
    assertThat(statement("a/1").balance()).isEqualTo(10);
  }

  @Test
  void aNettingTakesTenThousandLegsAndNoMore() {
    List<Leg> legs = new ArrayList<>();
    for (int i = 0; i < Netting.MAX_LEGS; i++) {
      legs.add(
          i % 2 == 0
              ? new Leg(i % 4 == 0 ? "a/1" : "b/1", -7)
              : new Leg(i % 4 == 1 ? "a/1" : "b/1", 7));
    }
    assertThat(net(legs.toArray(Leg[]::new))).isEqualTo("ok");
    legs.addAll(legs.subList(0, 2));
    assertThatThrownBy(() -> new Netting("EUR", legs, null)).hasMessageContaining("limit of 10000");
  }

  @Test
  void legsMustSumToZeroWithoutWrappingAround() {
    assertThatThrownBy(() -> net(new Leg("a/1", -1), new Leg("b/1", 2)))
        .hasMessageContaining("sum to zero");
    Leg huge = new Leg("a/1", Long.MAX_VALUE);
    assertThatThrownBy(() -> net(huge, huge, new Leg("b/1", 2))).hasMessageContaining("overflow");
  }

  @Test
  void openingAgainChangesNothing() {
    transfer(A, "a/1", "b/1", 30);
    assertThat(store.call(ADMIN, Ledger.OPEN, open("a/1", "EUR", 100)))
        .isEqualTo(new Open.Result(0, 1));
    assertThat(store.call(ADMIN, Ledger.OPEN, open("a/1", "EUR", 5))).isEqualTo("account_exists");
    assertThat(store.call(ADMIN, Ledger.OPEN, open("a/1", "USD", 100))).isEqualTo("account_exists");
    assertThat(statement("a/1").balance()).isEqualTo(70);
  }

  @Test
  void theSupplyOfACurrencyCannotOverflow() {
    assertThat(store.call(ADMIN, Ledger.OPEN, open("c/rich", "EUR", Long.MAX_VALUE - 399)))
        .isEqualTo("overflow");
  }

  @Test
  void anAmendmentCanRequireTheRevisionThatWasRead() {
    Amend amend = new Amend(List.of(new Amend.Change("a/1", "new address", 1L)));
    assertThat(store.call(A, Ledger.AMEND, amend)).isEqualTo("ok");
    assertThat(store.call(A, Ledger.AMEND, amend)).isEqualTo("stale_revision");
    assertThat(statement("a/1").details()).isEqualTo("new address");
  }

  private Object net(Leg... legs) {
    return store.call(OPERATOR, Ledger.NET, new Netting("EUR", List.of(legs), "close"));
  }

  @Test
  void tryingANettingSaysWhatItWouldComeToAndChangesNothing() {
    var tooMuch =
        new Netting(
            "EUR",
            List.of(
                new Netting.Leg("a/1", -130),
                new Netting.Leg("c/1", -100),
                new Netting.Leg("b/1", 230)),
            null);
    var covered =
        new Netting("EUR", List.of(new Netting.Leg("a/1", -9), new Netting.Leg("b/1", 9)), null);
    var nowhere =
        new Netting("EUR", List.of(new Netting.Leg("a/1", -9), new Netting.Leg("b/usd", 9)), null);

    assertThat(store.call(OPERATOR, Ledger.CHECK_NET, tooMuch))
        .isEqualTo(
            new Netting.Check(
                false, "insufficient_funds", null, List.of(new Shortfall("a/1,EUR", 30))));
    assertThat(store.call(A, Ledger.CHECK_NET, covered))
        .isEqualTo(new Netting.Check(true, null, null, List.of()));
    assertThat(store.call(A, Ledger.CHECK_NET, nowhere))
        .isEqualTo(
            new Netting.Check(
                false, "no_such_account", nowhere.legs().getLast().account(), List.of()));
    assertRefused(ErrorCode.FORBIDDEN, A, Ledger.CHECK_NET, tooMuch);
    assertThat(statement("a/1").balance()).isEqualTo(100);

    store.call(OPERATOR, Ledger.FREEZE, new Freeze("a", true));
    assertThat(store.call(A, Ledger.CHECK_NET, covered))
        .isEqualTo(new Netting.Check(false, "bank_frozen", "a/1", List.of()));
    assertThat(store.call(OPERATOR, Ledger.CHECK_NET, tooMuch))
        .isEqualTo(
            new Netting.Check(false, "bank_frozen", "a/1", List.of(new Shortfall("a/1,EUR", 30))));
  }
}
