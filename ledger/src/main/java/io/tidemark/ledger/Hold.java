package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.json.RefusesNull;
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
 * @param controller {@code app:NAME} if only that application's procedures may capture or release
 *     the hold until it expires; null if its payer and payee may
 * @param reference goes with each capture that brings none of its own
 */
public record Hold(
    String hold,
    String from,
    String to,
    long amount,
    String currency,
    @RefusesNull @Nullable Long expiresAtMs,
    @Nullable String message,
    @RefusesNull @Nullable String controller,
    @Nullable String reference) {

  /** The format of a row that has a controller. Release 0.2.0 cannot read it. */
  private static final byte CONTROLLED_FORMAT = 3;

  /** The format of one that has a reference, after a controller that may be empty. */
  private static final byte REFERENCED_FORMAT = Encoder.REFERENCED_FORMAT;

  public Hold {
    if (controller != null) {
      Applications.requireWellFormed("controller", controller);
    }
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
    References.require(reference);
  }

  /** One that has no reference. */
  public Hold(
      String hold,
      String from,
      String to,
      long amount,
      String currency,
      @Nullable Long expiresAtMs,
      @Nullable String message,
      @Nullable String controller) {
    this(hold, from, to, amount, currency, expiresAtMs, message, controller, null);
  }

  /** A hold with no controller. */
  public Hold(
      String hold,
      String from,
      String to,
      long amount,
      String currency,
      @Nullable Long expiresAtMs,
      @Nullable String message) {
    this(hold, from, to, amount, currency, expiresAtMs, message, null);
  }

  /** Reads a row of {@link Tables#HOLDS}. */
  public static Hold decode(Bytes key, Bytes value) {
    String hold = key.asUtf8();
    Decoder in = decoder(value);
    String from = Keys.bankOf(hold) + '/' + in.name();
    String to = in.name();
    long amount = in.number();
    String currency = in.name();
    long expiresAtMs = in.number();
    String controller = hasController(value) ? in.name() : "";
    String reference = in.reference();
    Long expiry = expiresAtMs == 0 ? null : expiresAtMs;
    return new Hold(
        hold,
        from,
        to,
        amount,
        currency,
        expiry,
        in.rest(),
        controller.isEmpty() ? null : controller,
        reference);
  }

  /** The payee's account in such a row, without decoding the rest. */
  static String payeeIn(Bytes value) {
    Decoder in = decoder(value);
    in.skipName();
    return in.name();
  }

  private static Decoder decoder(Bytes value) {
    return new Decoder(value, hasController(value) ? value.byteAt(0) : Encoder.FORMAT);
  }

  private static boolean hasController(Bytes value) {
    return value.byteAt(0) == CONTROLLED_FORMAT || value.byteAt(0) == REFERENCED_FORMAT;
  }

  Bytes encode() {
    byte format =
        reference != null
            ? REFERENCED_FORMAT
            : controller != null ? CONTROLLED_FORMAT : Encoder.FORMAT;
    Encoder row =
        new Encoder(format)
            .localPart(from)
            .name(to)
            .number(amount)
            .name(currency)
            .number(expiresAtMs == null ? 0 : expiresAtMs);
    if (format != Encoder.FORMAT) {
      row = row.name(controller == null ? "" : controller);
    }
    return (reference == null ? row : row.bytes(Bytes.utf8(reference))).finish(message);
  }

  Hold less(long captured) {
    return new Hold(
        hold, from, to, amount - captured, currency, expiresAtMs, message, controller, reference);
  }

  /** Without what only its two banks may read. */
  Hold withoutText() {
    return new Hold(hold, from, to, amount, currency, expiresAtMs, null, controller);
  }

  /** Whether the hold has a controller, and one of its procedures has called the ledger. */
  boolean isControlledIn(Transaction tx) {
    return controller != null && controller.equals(Applications.calling(tx));
  }

  /** A transaction that is told no gets its ID before the expiry, or runs again. */
  boolean hasExpired(Transaction tx) {
    return expiresAtMs != null && tx.hasPassed(Instant.ofEpochMilli(expiresAtMs));
  }

  boolean expiredAt(Instant now) {
    return expiresAtMs != null && now.toEpochMilli() >= expiresAtMs;
  }
}
