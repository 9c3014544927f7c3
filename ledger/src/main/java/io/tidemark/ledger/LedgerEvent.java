package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a bank hears when it follows the ledger's events. Each is dated {@code atMs}. Where there is
 * a {@code sender}, it and the request ID are those of the record's {@link Origin}.
 */
public sealed interface LedgerEvent {
  /** The transaction's date, in milliseconds since 1970. */
  long atMs();

  /** Reads an event's JSON. Returns null for a type that a later release has added. */
  static @Nullable LedgerEvent parse(String type, Bytes json) {
    return switch (type) {
      case Paid.TYPE -> Json.readKnown(json, Paid.class);
      case Netted.TYPE -> Json.readKnown(json, Netted.class);
      case Held.TYPE -> Json.readKnown(json, Held.class);
      case HoldEnded.TYPE -> Json.readKnown(json, HoldEnded.class);
      case Funded.TYPE -> Json.readKnown(json, Funded.class);
      case Limited.TYPE -> Json.readKnown(json, Limited.class);
      case Frozen.TYPE -> Json.readKnown(json, Frozen.class);
      case Closed.TYPE -> Json.readKnown(json, Closed.class);
      case RulesSet.TYPE -> Json.readKnown(json, RulesSet.class);
      default -> null;
    };
  }

  /**
   * A transfer or a capture, for both banks.
   *
   * @param hold the hold that was captured, or null for a transfer
   */
  record Paid(
      String from,
      String to,
      long amount,
      String currency,
      @Nullable String hold,
      @Nullable String message,
      long atMs,
      String sender,
      @Nullable String requestId,
      @Nullable Bytes requestIdBase64,
      @Nullable String reference)
      implements LedgerEvent {
    public static final String TYPE = "payment";

    /** One that has no reference. */
    public Paid(
        String from,
        String to,
        long amount,
        String currency,
        @Nullable String hold,
        @Nullable String message,
        long atMs,
        String sender,
        @Nullable String requestId,
        @Nullable Bytes requestIdBase64) {
      this(
          from,
          to,
          amount,
          currency,
          hold,
          message,
          atMs,
          sender,
          requestId,
          requestIdBase64,
          null);
    }
  }

  /** Up to 64 of one bank's legs of a netting. If it has more, further events follow at once. */
  record Netted(
      String bank,
      String currency,
      List<Netting.Leg> legs,
      @Nullable String message,
      long atMs,
      String sender,
      @Nullable String requestId,
      @Nullable Bytes requestIdBase64,
      @Nullable String reference)
      implements LedgerEvent {
    public static final String TYPE = "netting";

    /** One that has no reference. */
    public Netted(
        String bank,
        String currency,
        List<Netting.Leg> legs,
        @Nullable String message,
        long atMs,
        String sender,
        @Nullable String requestId,
        @Nullable Bytes requestIdBase64) {
      this(bank, currency, legs, message, atMs, sender, requestId, requestIdBase64, null);
    }
  }

  /**
   * A hold was placed, or a part of it was captured. Both banks hear of it.
   *
   * @param amount what is held now
   */
  record Held(
      String hold,
      String from,
      String to,
      long amount,
      String currency,
      @Nullable Long expiresAtMs,
      @Nullable String message,
      @Nullable String controller,
      long atMs,
      @Nullable String reference)
      implements LedgerEvent {
    public static final String TYPE = "hold";

    /** One that has no reference. */
    public Held(
        String hold,
        String from,
        String to,
        long amount,
        String currency,
        @Nullable Long expiresAtMs,
        @Nullable String message,
        @Nullable String controller,
        long atMs) {
      this(hold, from, to, amount, currency, expiresAtMs, message, controller, atMs, null);
    }
  }

  /**
   * A hold has ended, for both banks.
   *
   * @param returned what went back to the payer
   */
  record HoldEnded(
      String hold,
      EndedHold.How how,
      long returned,
      long atMs,
      String sender,
      @Nullable String requestId,
      @Nullable Bytes requestIdBase64)
      implements LedgerEvent {
    public static final String TYPE = "hold_ended";
  }

  /**
   * Money entered an account from outside the network, or left it if the amount is negative.
   *
   * @param opening whether the account was opened with it
   */
  record Funded(
      String account,
      long amount,
      String currency,
      @Nullable String reference,
      boolean opening,
      long atMs,
      String sender,
      @Nullable String requestId,
      @Nullable Bytes requestIdBase64)
      implements LedgerEvent {
    public static final String TYPE = "funding";
  }

  /** An account's credit was set. */
  record Limited(String account, String currency, long credit, long atMs) implements LedgerEvent {
    public static final String TYPE = "limit";
  }

  /** A bank was frozen, or unfrozen. */
  record Frozen(String bank, boolean frozen, long atMs) implements LedgerEvent {
    public static final String TYPE = "freeze";
  }

  /** The policy or the cut-off has changed, which everybody hears. It has the {@link Rules} now. */
  record RulesSet(@Nullable String policy, @Nullable Cutoff cutoff, long atMs)
      implements LedgerEvent {
    public static final String TYPE = "rules";
  }

  /**
   * A cycle was closed, which everybody hears. It has the payments since the close before it.
   *
   * @param previous that earlier cycle, if there was one
   */
  record Closed(String cycle, @Nullable String previous, long atMs) implements LedgerEvent {
    public static final String TYPE = "close";
  }
}
