package com.example.settlement;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Table;
import io.tidemark.ledger.Batch;
import io.tidemark.ledger.Freeze;
import io.tidemark.ledger.Fund;
import io.tidemark.ledger.Grant;
import io.tidemark.ledger.Hold;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Netting;
import io.tidemark.ledger.Policy;
import io.tidemark.ledger.Transfer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PaymentQueueTest extends Network {
  static Transfer pay(String payer, String payee, long amount) {
    return new Transfer(payer + "/1", payee + "/1", amount, "EUR", null);
  }

  @BeforeEach
  void openAccounts() {
    call("operator", Ledger.POLICY, new Policy("queue.policy"));
    for (String bank : List.of("a", "b", "c", "d")) {
      call("operator", Ledger.OPEN, account(bank + "/1", "EUR", 10));
      call(bank, Ledger.GRANT, new Grant("app:queue", Grant.Level.SPEND, null));
    }
  }

  @Test
  void aPaymentSettlesAtOnceOrWaitsForItsFunds() {
    assertEquals("{\"waiting\":0}", submit("a", "b", 10));
    assertEquals("{\"waiting\":1}", submit("a", "b", 5));
    assertSettles(0);

    call("operator", Ledger.FUND, new Fund("a/1", 5, "EUR", null));
    assertSettles(1);
    assertEquals(25, available("b/1", "EUR"));
  }

  @Test
  void aCircleSettlesThoughNoneOfItsPaymentsCouldAlone() {
    submit("a", "b", 100);
    submit("a", "d", 50);
    submit("b", "c", 105);
    submit("c", "a", 95);

    assertSettles(3);
    assertEquals(5, available("a/1", "EUR"));
    assertEquals(10, available("d/1", "EUR"));
  }

  @Test
  void aMemberCannotOvertakeItsOwnLine() {
    submit("a", "b", 100);
    Transfer small = pay("a", "c", 1);
    var legs = List.of(new Netting.Leg("a/1", -1), new Netting.Leg("c/1", 1));

    Map.of(
            Ledger.TRANSFER, small,
            Ledger.BATCH, new Batch(List.of(new Batch.Call(Ledger.TRANSFER, small))),
            Ledger.NET, new Netting("EUR", legs, null),
            Ledger.HOLD, new Hold("a/h", "a/1", "c/1", 1, "EUR", null, null))
        .forEach((way, arguments) -> assertEquals("payments_waiting", call("a", way, arguments)));
    assertForbidden("a", "queue.cancel", Map.of("account", "a/1"));
    assertEquals("{\"waiting\":2}", submit("a", "c", 1));
    assertSettles(0);

    call("operator", "queue.cancel", Map.of("account", "a/1"));
    assertSettles(1);
  }

  @Test
  void aMemberCannotUseAnothersGrant() {
    assertForbidden("b", "queue.submit", pay("a", "b", 1));
  }

  @Test
  void aPaymentThatCouldNeverSettleIsNotQueued() {
    assertEquals("no_such_account", submit("a", "nobody", 100));
  }

  @Test
  void aBankThatIsFrozenOrWithdrawsItsGrantHoldsUpOnlyItself() {
    submit("a", "b", 100);
    submit("b", "a", 100);
    submit("c", "d", 100);
    submit("d", "c", 100);
    call("c", Ledger.GRANT, new Grant("app:queue", Grant.Level.NONE, null));
    call("operator", Ledger.FREEZE, new Freeze("d", true));

    assertSettles(2);
    assertEquals("payments_waiting", call("c", Ledger.TRANSFER, pay("c", "a", 1)));
  }

  @Test
  void aPaymentToARevokedBankHoldsUpOnlyItsOwnLine() {
    submit("a", "b", 100);
    submit("b", "a", 100);
    submit("c", "d", 20);
    call("operator", Ledger.FUND, new Fund("c/1", 10, "EUR", null));
    store.put(Table.REVOKED, Bytes.utf8("name/d"), Bytes.EMPTY);

    assertSettles(2);
  }

  @Test
  void hugePaymentsThatCancelDoNotStopTheOthers() {
    submit("a", "b", 100);
    submit("b", "a", 100);
    for (int i = 0; i < 2; i++) {
      submit("c", "d", 5_000_000_000_000_000_000L);
      submit("d", "c", 5_000_000_000_000_000_000L);
    }

    assertSettles(6);
  }

  private String submit(String payer, String payee, long amount) {
    return call(payer, "queue.submit", pay(payer, payee, amount));
  }

  private void assertSettles(int payments) {
    assertEquals("{\"settled\":" + payments + "}", call("operator", "queue.resolve", Map.of()));
  }
}
