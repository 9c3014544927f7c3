package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Transaction;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Money set aside for a payee: the request to place a hold, and the stored hold with what is left.
 *
 * @param hold {@code PAYER_BANK/NAME}, chosen by the caller and not used within the request
 *     retention
 * @param expiresAtMs when it can no longer be captured, in milliseconds since 1970; null for never
 * @param message goes with each capture that brings none of its own
 */
public record Hold(
    String hold,
    String from,
    String to,
    long amount,
    String currency,
    @Nullable Long expiresAtMs,
    @Nullable String message) {

  public Hold {
    Require.owned("hold", hold);
    Require.movement(from, to, amount, currency);
    Require.text("message", message);
    if (expiresAtMs != null) {
      Require.atLeast("expires_at_ms", expiresAtMs, 1);
    }
    if (!Keys.bankOf(hold).equals(Keys.bankOf(from))) {
      throw TidemarkException.badRequest(
          "hold must start with the payer's bank, " + Keys.bankOf(from) + "/");
    }
  }

  /** Reads a row of {@link Tables#HOLDS}. */
  public static Hold decode(Bytes key, Bytes value) {
    String hold = key.asUtf8();
    Decoder in = new Decoder(value);
    String from = Keys.bankOf(hold) + '/' + in.name();
    String to = in.name();
    long amount = in.number();
    String currency = in.name();
    long expiresAtMs = in.number();
    return new Hold(
        hold, from, to, amount, currency, expiresAtMs == 0 ? null : expiresAtMs, in.rest());
  }

  Bytes encode() {
    return new Encoder()
        .localPart(from)
        .name(to)
        .number(amount)
        .name(currency)
        .number(expiresAtMs == null ? 0 : expiresAtMs)
        .finish(message);
  }

  Hold less(long captured) {
    return new Hold(hold, from, to, amount - captured, currency, expiresAtMs, message);
  }

  Hold withoutMessage() {
    return new Hold(hold, from, to, amount, currency, expiresAtMs, null);
  }

  /** A transaction that is told no gets its ID before the expiry, or runs again. */
  boolean hasExpired(Transaction tx) {
    return expiresAtMs != null && tx.hasPassed(Instant.ofEpochMilli(expiresAtMs));
  }

  boolean expiredAt(Instant now) {
    return expiresAtMs != null && now.toEpochMilli() >= expiresAtMs;
  }
}
