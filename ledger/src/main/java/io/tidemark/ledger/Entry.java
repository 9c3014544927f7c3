package io.tidemark.ledger;

import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One movement of an account's balance. A hold moves none until it is captured.
 *
 * @param amount negative if money left
 * @param balance the balance after it, where the entries before it are known
 * @param kind {@code transfer}, {@code capture}, {@code netting}, {@code funding} or {@code
 *     opening}
 * @param counterparty the other account of a transfer or a capture
 * @param sender who sent the request. Another identity may use the same ID for another
 * @param requestId its sender's ID for the request, if that is text
 */
public record Entry(
    TxId txid,
    String account,
    long amount,
    @Nullable Long balance,
    String currency,
    String kind,
    @Nullable String counterparty,
    long atMs,
    String sender,
    @Nullable String requestId,
    @Nullable String message,
    @Nullable String reference) {

  private static final String OPENING = "opening";

  /** The tables whose rows are entries. */
  public static final List<Table> TABLES =
      List.of(Tables.PAYMENTS, Tables.NETTINGS, Tables.FUNDINGS);

  /** One that has no reference. */
  public Entry(
      TxId txid,
      String account,
      long amount,
      @Nullable Long balance,
      String currency,
      String kind,
      @Nullable String counterparty,
      long atMs,
      String sender,
      @Nullable String requestId,
      @Nullable String message) {
    this(
        txid,
        account,
        amount,
        balance,
        currency,
        kind,
        counterparty,
        atMs,
        sender,
        requestId,
        message,
        null);
  }

  /** The entries in a row of one of the {@link #TABLES}. */
  static List<Entry> in(Table table, Row row) {
    if (table.equals(Tables.PAYMENTS)) {
      Payment paid = Payment.decode(row.key(), row.value());
      var shared =
          new Shared(row.version(), paid.origin(), paid.currency(), paid.kind(), paid.reference());
      return List.of(
          shared.entry(paid.from(), -paid.amount(), paid.to(), paid.message()),
          shared.entry(paid.to(), paid.amount(), paid.from(), paid.message()));
    }
    if (table.equals(Tables.NETTINGS)) {
      NettingShare share = NettingShare.decode(row.key(), row.value());
      var shared =
          new Shared(row.version(), share.origin(), share.currency(), "netting", share.reference());
      return share.legs().stream()
          .map(leg -> shared.entry(leg.account(), leg.amount(), null, share.message()))
          .toList();
    }
    Funding funding = Funding.decode(row.key(), row.value());
    var shared =
        new Shared(
            row.version(),
            funding.origin(),
            funding.currency(),
            funding.opening() ? OPENING : "funding",
            null);
    return List.of(shared.entry(funding.account(), funding.amount(), null, funding.reference()));
  }

  boolean opensAccount() {
    return kind.equals(OPENING);
  }

  public Entry withBalance(long after) {
    return new Entry(
        txid,
        account,
        amount,
        after,
        currency,
        kind,
        counterparty,
        atMs,
        sender,
        requestId,
        message,
        reference);
  }

  /** What all the entries of one row have in common. */
  private record Shared(
      TxId txid, Origin origin, String currency, String kind, @Nullable String reference) {
    Entry entry(String account, long amount, @Nullable String other, @Nullable String message) {
      return new Entry(
          txid,
          account,
          amount,
          null,
          currency,
          kind,
          other,
          origin.atMs(),
          origin.sender(),
          origin.requestId(),
          message,
          reference);
    }
  }
}
