package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.ledger.Netting.Leg;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What the network's operator does in a day. */
class OperatorTest extends LedgerFixture {

  @Test
  void aMemberMayDoNoneOfIt() {
    assertRefused(ErrorCode.FORBIDDEN, A, Ledger.LIMIT, new Limit("a/1", 1));
    assertRefused(ErrorCode.FORBIDDEN, A, Ledger.FREEZE, new Freeze("a", false));
    assertRefused(ErrorCode.FORBIDDEN, A, Ledger.CLOSE, new Close("monday"));
    assertRefused(ErrorCode.FORBIDDEN, A, Ledger.FUND, new Fund("a/1", 1, "EUR", null));
    assertRefused(ErrorCode.FORBIDDEN, A, Ledger.DEFUND, new Fund("a/1", 1, "EUR", null));
  }

  @Test
  void moneyEntersAndLeavesOutsideThePositions() {
    assertThat(store.call(OPERATOR, Ledger.FUND, new Fund("a/1", 50, "EUR", "T2"))).isEqualTo("ok");
    assertThat(store.call(OPERATOR, Ledger.FUND, new Fund("a/1", 50, "USD", null)))
        .isEqualTo("no_such_account");
    assertThat(store.call(OPERATOR, Ledger.DEFUND, new Fund("a/1", 20, "EUR", null)))
        .isEqualTo("ok");

    assertThat(statement("a/1").balance()).isEqualTo(130);
    assertThat(store.rows(Tables.POSITIONS)).isEmpty();
    assertThat(store.rows(Tables.SUPPLY).get(Bytes.utf8("EUR")).asLong()).isEqualTo(430);
  }

  @Test
  void neitherCreditNorHeldMoneyCanLeave() {
    store.call(OPERATOR, Ledger.LIMIT, new Limit("a/1", 50));
    hold("a/h", 10, null);
    assertThat(store.call(OPERATOR, Ledger.DEFUND, new Fund("a/1", 91, "EUR", null)))
        .isEqualTo("insufficient_funds");
    assertThat(store.call(OPERATOR, Ledger.DEFUND, new Fund("a/1", 90, "EUR", null)))
        .isEqualTo("ok");
  }

  @Test
  void aFrozenBankIsPaidButPaysInNoWay() {
    hold("a/h", 10, null);
    store.call(OPERATOR, Ledger.FREEZE, new Freeze("a", true));

    assertThat(
            List.of(
                transfer(A, "a/1", "b/1", 1),
                transfer(A, "a/1", "a/2", 1),
                hold("a/other", 1, null),
                store.call(B, Ledger.CAPTURE, new Capture("a/h", null, null, null)),
                net(OPERATOR, new Leg("a/1", -1), new Leg("b/1", 1))))
        .containsOnly("bank_frozen");
    assertThat(transfer(B, "b/1", "a/1", 1)).isEqualTo("ok");
    assertThat(statement("a/1").frozen()).isTrue();

    store.call(ADMIN, Ledger.FREEZE, new Freeze("a", false));
    assertThat(transfer(A, "a/1", "b/1", 1)).isEqualTo("ok");
  }

  @Test
  void aMisspeltBankIsNeitherFrozenNorThawed() {
    for (boolean frozen : List.of(true, false)) {
      assertThat(store.call(OPERATOR, Ledger.FREEZE, new Freeze("A", frozen)))
          .isEqualTo("no_such_bank");
    }
  }

  @Test
  void anOperatorSeesOnlyAFrozenBanksFundsAndHoldsAndNoneOfItsText() {
    store.call(A, Ledger.HOLD, new Hold("a/h", "a/1", "b/1", 10, "EUR", null, "m", null, "r"));
    store.call(OPERATOR, Ledger.LIMIT, new Limit("a/1", 50));
    var query = new Holdings.Query("a", null);
    for (String listing : List.of(Ledger.BALANCES, Ledger.PLACED_HOLDS)) {
      assertRefused(ErrorCode.FORBIDDEN, OPERATOR, listing, query);
    }
    store.call(OPERATOR, Ledger.FREEZE, new Freeze("a", true));

    assertThat(((Holdings.Balances) store.call(OPERATOR, Ledger.BALANCES, query)).balances())
        .containsExactly(
            new Holdings.Balance("a/1", "EUR", 100, 140, 10, 50L),
            new Holdings.Balance("a/2", "EUR", 100, 100, 0, null));
    assertThat(placedHolds(OPERATOR, null).holds())
        .containsExactly(new Hold("a/h", "a/1", "b/1", 10, "EUR", null, null));
    assertThat(placedHolds(A, null).holds()).extracting(Hold::message).containsExactly("m");
    for (String listing : List.of(Ledger.BALANCES, Ledger.PLACED_HOLDS)) {
      assertRefused(ErrorCode.FORBIDDEN, B, listing, query);
    }
  }

  @Test
  void aFreezeThatIsOnlyPendingShowsAnOperatorNothing() {
    store.commitNoMore(OPERATOR);
    store.call(OPERATOR, Ledger.FREEZE, new Freeze("a", true));

    for (String listing : List.of(Ledger.BALANCES, Ledger.PLACED_HOLDS)) {
      assertRefused(ErrorCode.FORBIDDEN, OPERATOR, listing, new Holdings.Query("a", null));
    }
  }

  @Test
  void aBanksHoldsComeInPagesAndNoCursorLeadsToAnotherBanks() {
    store.call(OPERATOR, Ledger.FUND, new Fund("a/1", 50, "EUR", null));
    for (int i = 0; i < 130; i++) {
      hold("a/h" + i, 1, null);
    }
    store.call(B, Ledger.HOLD, new Hold("b/h", "b/1", "c/1", 1, "EUR", null, null));

    var first = placedHolds(A, null);
    var last = placedHolds(A, first.next());
    assertThat(first.more()).isTrue();
    assertThat(first.holds()).hasSize(100).doesNotContainAnyElementsOf(last.holds());
    assertThat(last.more()).isFalse();
    assertThat(last.holds()).hasSize(30);
    assertThat(placedHolds(A, Bytes.utf8("~")).holds()).isEmpty();
  }

  @Test
  void onlyTheOperatorPaysARevokedBank() {
    hold("a/h", 10, null);
    store.revoke("b");

    assertThat(
            List.of(
                transfer(A, "a/1", "b/1", 1),
                hold("a/other", 1, null),
                store.call(A, Ledger.CAPTURE, new Capture("a/h", null, null, null)),
                net(A, new Leg("a/1", -1), new Leg("b/1", 1))))
        .containsOnly("bank_revoked");
    assertThat(net(OPERATOR, new Leg("a/1", -1), new Leg("b/1", 1))).isEqualTo("ok");
  }

  @Test
  void creditLetsABalanceFallBelowZeroByThatMuch() {
    store.call(OPERATOR, Ledger.LIMIT, new Limit("a/1", 50));
    assertThat(transfer(A, "a/1", "b/1", 151)).isEqualTo("insufficient_funds");
    assertThat(transfer(A, "a/1", "b/1", 140)).isEqualTo("ok");
    assertThat(statement("a/1"))
        .isEqualTo(new Queries.Statement("a/1", "EUR", -40, 10, 0, 1, null, 50L, null));
    assertThat(store.call(OPERATOR, Ledger.LIMIT, new Limit("a/none", 5)))
        .isEqualTo("no_such_account");
  }

  @Test
  void creditThatIsCutBelowItsUseOnlyStopsDebits() {
    store.call(OPERATOR, Ledger.LIMIT, new Limit("a/1", 50));
    hold("a/h", 5, null);
    transfer(A, "a/1", "b/1", 140);
    assertThat(store.call(OPERATOR, Ledger.LIMIT, new Limit("a/1", 0))).isEqualTo("ok");

    assertThat(transfer(A, "a/1", "b/1", 1)).isEqualTo("insufficient_funds");
    assertThat(transfer(B, "b/1", "a/1", 1)).isEqualTo("ok");
    assertThat(store.call(A, Ledger.RELEASE, new Release("a/h"))).isEqualTo("ok");
    assertThat(net(OPERATOR, new Leg("a/1", -1), new Leg("a/1", 3), new Leg("b/1", -2)))
        .isEqualTo("ok");
    assertThat(statement("a/1").balance()).isEqualTo(-37);
  }

  @Test
  void eachCycleKeepsWhatItsOwnPaymentsGained() {
    transfer(A, "a/1", "b/1", 30);
    store.call(OPERATOR, Ledger.CLOSE, new Close("2027-01-04/1"));
    transfer(B, "b/1", "a/1", 5);
    store.call(OPERATOR, Ledger.CLOSE, new Close("2027-01-04/2"));
    transfer(A, "a/1", "b/1", 1);

    assertThat(store.call(OPERATOR, Ledger.CLOSE, new Close("2027-01-04/1")))
        .isEqualTo("cycle_closed");
    assertThat(gains(OPERATOR, "2027-01-04/1"))
        .isEqualTo(Map.of("a", Map.of("EUR", -30L), "b", Map.of("EUR", 30L)));
    assertThat(gains(A, "2027-01-04/2")).isEqualTo(Map.of("a", Map.of("EUR", 5L)));
    assertRefused(ErrorCode.FORBIDDEN, A, Ledger.CYCLE, new Cycles.Query("2027-01-04/2", "b"));
    assertThat(store.call(A, Ledger.CYCLE, new Cycles.Query("2027-01-04", null)))
        .isEqualTo("no_such_cycle");
  }

  @Test
  void cyclesHavePagesFromTheFirstCloseOfALargeNetworkOn() {
    int day = 0;
    for (int idle : List.of(0, CycleGains.MOST_IN_ONE_ROW, 0)) {
      for (int i = 0; i < idle; i++) {
        store.rows(Tables.POSITIONS).put(Keys.position("idle" + i, "EUR"), Bytes.ofLong(0));
      }
      transfer(A, "a/1", "b/1", ++day);
      store.call(OPERATOR, Ledger.CLOSE, new Close("day" + day));

      assertThat(gains(B, "day" + day)).isEqualTo(Map.of("b", Map.of("EUR", (long) day)));
      assertThat(store.rows(Tables.CYCLES).keySet().stream().anyMatch(CyclePage::isKey))
          .isEqualTo(day > 1);
      assertThat(store.rows(Tables.CLOSED_POSITIONS)).hasSize(day > 1 ? 0 : 2);
    }
  }

  @Test
  void aCloseIsDeclinedWhileAGainIsTooLargeToRecord() {
    long most = Long.MAX_VALUE;
    store.call(ADMIN, Ledger.OPEN, open("a/g", "XAU", most));
    store.call(ADMIN, Ledger.OPEN, open("b/g", "XAU", 0));
    store.call(A, Ledger.TRANSFER, new Transfer("a/g", "b/g", most, "XAU", null));
    store.call(OPERATOR, Ledger.CLOSE, new Close("1"));
    store.call(B, Ledger.TRANSFER, new Transfer("b/g", "a/g", most, "XAU", null));
    store.call(OPERATOR, Ledger.DEFUND, new Fund("a/g", most, "XAU", null));
    store.call(OPERATOR, Ledger.FUND, new Fund("b/g", most, "XAU", null));
    store.call(B, Ledger.TRANSFER, new Transfer("b/g", "a/g", 5, "XAU", null));

    assertThat(store.call(OPERATOR, Ledger.CLOSE, new Close("2"))).isEqualTo("overflow");

    store.call(A, Ledger.TRANSFER, new Transfer("a/g", "b/g", 5, "XAU", null));
    assertThat(store.call(OPERATOR, Ledger.CLOSE, new Close("2"))).isEqualTo("ok");
    assertThat(gains(A, "2")).isEqualTo(Map.of("a", Map.of("XAU", most)));
  }

  private Map<String, Map<String, Long>> gains(Principal caller, String cycle) {
    return ((Cycles.Closed) store.call(caller, Ledger.CYCLE, new Cycles.Query(cycle, null)))
        .positions();
  }

  private Holdings.PlacedHolds placedHolds(Principal caller, Bytes cursor) {
    return (Holdings.PlacedHolds)
        store.call(caller, Ledger.PLACED_HOLDS, new Holdings.Query("a", cursor));
  }

  private Object net(Principal caller, Leg... legs) {
    return store.call(caller, Ledger.NET, new Netting("EUR", List.of(legs), null));
  }
}
