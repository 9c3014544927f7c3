package io.tidemark.ledger;

import io.tidemark.api.json.RefusesNull;
import org.jspecify.annotations.Nullable;

/**
 * Pays all or part of a hold to its payee.
 *
 * @param amount null for all that is left
 * @param releaseRest true to close the hold and give back what is left; otherwise that stays held
 * @param reference as in a {@link Transfer}; null for the hold's
 */
public record Capture(
    String hold,
    @RefusesNull @Nullable Long amount,
    @Nullable Boolean releaseRest,
    @Nullable String message,
    @Nullable String reference) {
  public Capture {
    Require.owned("hold", hold);
    if (amount != null) {
      Require.atLeast("amount", amount, 1);
    }
    Require.text("message", message);
    References.require(reference);
  }

  /** One that has no reference. */
  public Capture(
      String hold, @Nullable Long amount, @Nullable Boolean releaseRest, @Nullable String message) {
    this(hold, amount, releaseRest, message, null);
  }
}
