package io.tidemark.ledger;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.api.Shortfall;
import io.tidemark.api.TidemarkException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Debits and credits that sum to zero and take effect together or not at all. An account may have
 * several legs, and needs funds only for their sum.
 *
 * @param reference as in a {@link Transfer}. Every party has it
 */
public record Netting(
    String currency, List<Leg> legs, @Nullable String message, @Nullable String reference) {
  public static final int MAX_LEGS = 10_000;

  public Netting {
    Require.currency(currency);
    legs = Require.items("legs", legs, MAX_LEGS);
    Require.text("message", message);
    requireBalanced(legs);
    References.require(reference);
  }

  /** One that has no reference. */
  public Netting(String currency, List<Leg> legs, @Nullable String message) {
    this(currency, legs, message, null);
  }

  /** A credit to the account if the amount is positive, and a debit if it is negative. */
  public record Leg(String account, long amount) {
    public Leg {
      Require.owned("account", account);
      if (amount == 0) {
        throw TidemarkException.badRequest("the leg for " + account + " has an amount of 0");
      }
    }
  }

  /**
   * What a netting would come to now.
   *
   * @param reason why it would be declined
   * @param account the first account that gives that reason, unless the reason is a lack of funds
   * @param shortfalls the accounts that would lack funds, as in a decline
   */
  public record Check(
      boolean settles,
      @Nullable String reason,
      @Nullable String account,
      @JsonProperty("short") List<Shortfall> shortfalls) {}

  /** Once debits and credits each fit in 64 bits, so does the sum of any of the legs. */
  private static void requireBalanced(List<Leg> legs) {
    long credits = 0;
    long debits = 0;
    try {
      for (Leg leg : legs) {
        credits = Math.addExact(credits, Math.max(leg.amount(), 0));
        debits = Math.subtractExact(debits, Math.min(leg.amount(), 0));
      }
    } catch (ArithmeticException e) {
      throw TidemarkException.badRequest("the legs overflow 64 bits");
    }
    if (credits != debits) {
      throw TidemarkException.badRequest(
          "the legs must sum to zero, but credit %d and debit %d".formatted(credits, debits));
    }
  }
}
