package io.tidemark.ledger;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * The record of how a hold ended, which both its banks read. Each capture is a {@link Payment}.
 *
 * @param returned what went back to the payer
 * @param txid the transaction that ended it, in a listing. Elsewhere the row has it
 */
public record EndedHold(Origin origin, String hold, How how, long returned, @Nullable TxId txid) {

  /** Rows store the position of each, so add new ones at the end. */
  public enum How {
    @JsonProperty("captured")
    CAPTURED,
    @JsonProperty("released")
    RELEASED,
    @JsonProperty("expired")
    EXPIRED
  }

  /** Reads a row of {@link Tables#ENDED_HOLDS}. */
  public static EndedHold decode(Bytes key, Bytes value) {
    return decode(key, value, null);
  }

  static EndedHold decode(Bytes key, Bytes value, @Nullable TxId txid) {
    String payer = requireNonNull(Keys.segment(key, 0));
    String payee = requireNonNull(Keys.segment(key, payer.length() + 1));
    Decoder in = Origin.decoder(value);
    Origin origin = Origin.decode(key, payer.length() + payee.length() + 2, in);
    return new EndedHold(
        origin, payer + '/' + in.name(), How.values()[(int) in.number()], in.number(), txid);
  }

  @SuppressWarnings("EnumOrdinal") // The enum says so.
  static void append(Transaction tx, Hold hold, How how, long returned) {
    String payer = Keys.bankOf(hold.from());
    Encoder out = Origin.encode(tx, payer).localPart(hold.hold());
    Origin.append(
        tx,
        Tables.ENDED_HOLDS,
        Keys.payments(payer, Keys.bankOf(hold.to())),
        out.number(how.ordinal()).number(returned).finish(null));
  }
}
