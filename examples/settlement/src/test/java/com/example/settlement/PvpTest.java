package com.example.settlement;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.example.settlement.Pvp.Deal;
import io.tidemark.api.Json;
import io.tidemark.ledger.Capture;
import io.tidemark.ledger.Fund;
import io.tidemark.ledger.Hold;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Release;
import io.tidemark.ledger.Transfer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PvpTest extends Network {
  private static final long TOMORROW = System.currentTimeMillis() + 86_400_000;

  private final Deal deal = deal("north/1", 11);

  /** North sells 10 euros to south. */
  static Deal deal(String name, long dollars) {
    return new Deal(
        name,
        new Transfer("north/eur", "south/eur", 10, "EUR", null),
        new Transfer("south/usd", "north/usd", dollars, "USD", null),
        TOMORROW);
  }

  @BeforeEach
  void openAccounts() {
    call("operator", Ledger.OPEN, account("north/eur", "EUR", 10));
    call("operator", Ledger.OPEN, account("north/usd", "USD", 0));
    call("operator", Ledger.OPEN, account("south/eur", "EUR", 0));
    call("operator", Ledger.OPEN, account("south/usd", "USD", 22));
  }

  @Test
  void anAcceptedOfferMovesBothCurrenciesOnce() {
    call("north", "pvp.offer", deal);

    assertEquals("", call("south", "pvp.accept", deal));
    assertEquals("no_such_offer", call("south", "pvp.accept", deal));
    assertEquals(10, available("south/eur", "EUR"));
    assertEquals(11, available("north/usd", "USD"));
  }

  @Test
  void theBuyerGetsNothingWithoutPayingThePrice() {
    call("north", "pvp.offer", deal);
    call("operator", Ledger.DEFUND, new Fund("south/usd", 20, "USD", null));

    var capture = new Capture("north/1", null, null, null);
    assertEquals("hold_controlled", call("south", Ledger.CAPTURE, capture));
    assertEquals("no_such_offer", call("south", "pvp.accept", deal("north/1", 1)));
    assertEquals("insufficient_funds", call("south", "pvp.accept", deal));
    assertEquals(0, available("south/eur", "EUR"));
  }

  @Test
  void theSellerCanNeitherTakeItsOfferBackNorForceItOnTheBuyer() {
    call("north", "pvp.offer", deal);

    assertEquals("hold_controlled", call("north", Ledger.RELEASE, new Release("north/1")));
    assertForbidden("north", "pvp.reject", deal);
    assertForbidden("north", "pvp.accept", deal);
    assertEquals("", call("south", "pvp.reject", deal));
    assertEquals(10, available("north/eur", "EUR"));
  }

  @Test
  void aHoldThatTheSellerMadeToLookLikeAnOfferIsNotPaidFor() {
    String terms = Json.write(deal).asUtf8();
    var tooSmall =
        new Hold("north/1", "north/eur", "south/eur", 1, "EUR", TOMORROW, terms, "app:pvp");

    assertEquals("", call("north", Ledger.HOLD, tooSmall));
    assertEquals("no_such_offer", call("south", "pvp.accept", deal));
  }
}
