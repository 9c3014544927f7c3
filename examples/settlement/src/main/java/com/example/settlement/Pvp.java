package com.example.settlement;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.ledger.Capture;
import io.tidemark.ledger.Hold;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Release;
import io.tidemark.ledger.Tables;
import io.tidemark.ledger.Transfer;
import java.util.List;

/**
 * Payment versus payment: both currencies of a deal change hands, or neither does.
 *
 * <p>The seller's offer is a hold that only this application controls. So the buyer cannot capture
 * it without paying, and the seller cannot take it back before it expires. The hold's message has
 * the terms, which the buyer so hears with the ledger's {@code hold} event.
 */
public final class Pvp implements Application {
  /**
   * The terms, which both sides must state alike.
   *
   * @param deal {@code SELLER/NAME}, which also names the hold
   * @param sold what the seller pays
   * @param price what the buyer pays for it
   */
  public record Deal(String deal, Transfer sold, Transfer price, long expiresAtMs) {
    public Deal {
      if (deal == null || sold == null || price == null) {
        throw TidemarkException.badRequest("a deal needs deal, sold and price");
      }
    }
  }

  @Override
  public String name() {
    return "pvp";
  }

  @Override
  public List<Table> tables() {
    return List.of();
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of(
        new Procedure<>("pvp.offer", Deal.class, Pvp::offer),
        new Procedure<>("pvp.accept", Deal.class, Pvp::accept),
        new Procedure<>("pvp.reject", Deal.class, Pvp::reject));
  }

  private static Object offer(Transaction tx, Deal deal) {
    requirePayer(tx, deal.sold());
    return tx.call(Ledger.HOLD, holdFor(deal));
  }

  private static Object accept(Transaction tx, Deal deal) {
    requireOfferedToCaller(tx, deal);
    tx.call(Ledger.TRANSFER, deal.price());
    return tx.call(Ledger.CAPTURE, new Capture(deal.deal(), null, null, deal.sold().message()));
  }

  private static Object reject(Transaction tx, Deal deal) {
    requireOfferedToCaller(tx, deal);
    return tx.call(Ledger.RELEASE, new Release(deal.deal()));
  }

  /** Any member can place a hold that names this controller, so every field of it is compared. */
  private static void requireOfferedToCaller(Transaction tx, Deal deal) {
    requirePayer(tx, deal.price());
    Bytes key = Bytes.utf8(deal.deal());
    Bytes stored = tx.get(Tables.HOLDS, key);
    if (stored == null || !Hold.decode(key, stored).equals(holdFor(deal))) {
      throw new Decline("no_such_offer");
    }
  }

  private static Hold holdFor(Deal deal) {
    Transfer sold = deal.sold();
    String terms = Json.write(deal).asUtf8();
    return new Hold(
        deal.deal(),
        sold.from(),
        sold.to(),
        sold.amount(),
        sold.currency(),
        deal.expiresAtMs(),
        terms,
        "app:pvp",
        sold.reference());
  }

  private static void requirePayer(Transaction tx, Transfer leg) {
    if (!tx.caller().owns(Bytes.utf8(leg.from()))) {
      throw TidemarkException.forbidden(leg.from() + " is not yours");
    }
  }
}
