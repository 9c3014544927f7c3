package io.tidemark.ledger;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link Policy} is asked about: money that is about to move, or to be set aside. Nothing
 * of the payment has been written yet, and its funds have not been checked.
 *
 * @param hold the hold that is placed or captured
 * @param application the application whose procedure called the ledger; null if a client did
 */
public record ProposedPayment(
    Kind kind,
    String from,
    String to,
    long amount,
    String currency,
    @Nullable String hold,
    @Nullable String message,
    @Nullable String application,
    @Nullable String reference) {

  /** One that has no reference. */
  public ProposedPayment(
      Kind kind,
      String from,
      String to,
      long amount,
      String currency,
      @Nullable String hold,
      @Nullable String message,
      @Nullable String application) {
    this(kind, from, to, amount, currency, hold, message, application, null);
  }

  /** Which of the ledger's procedures makes the payment. */
  public enum Kind {
    @JsonProperty("transfer")
    TRANSFER,
    @JsonProperty("hold")
    HOLD,
    @JsonProperty("capture")
    CAPTURE,

    /**
     * A part of a netting. Its debits are matched with its credits in the order of the legs. So
     * legs of -10 for A, 4 for B and 6 for C are shown as 4 from A to B, and 6 from A to C.
     */
    @JsonProperty("netting")
    NETTING
  }
}
