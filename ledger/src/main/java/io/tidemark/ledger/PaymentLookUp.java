package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.KeptRecord;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.RetiredRecord;
import io.tidemark.api.procedure.Transaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds a payment by the ID of its transaction, or payments by their reference. */
public final class PaymentLookUp {
  /** In a call, each pair of banks that the payment could lie under costs a scan. */
  private static final int MOST_PAIRS = 2_500;

  private PaymentLookUp() {}

  /**
   * Names a transaction or a reference.
   *
   * @param bank one of the payment's two banks. A caller who has a grant on a single account must
   *     give it, and so must one who reads very many banks and asks with a call
   * @param index which of a batch's payments, from 0, among those that the caller may see
   * @param cursor the {@code next} of a reference's page before
   */
  public record Query(
      @Nullable TxId txid,
      @Nullable String bank,
      @Nullable Integer index,
      @Nullable String reference,
      @Nullable Bytes cursor) {
    public Query(TxId txid, @Nullable String bank, @Nullable Integer index) {
      this(txid, bank, index, null, null);
    }

    /** Asks for a page of the payments that have a reference: the first, if the cursor is null. */
    public static Query byReference(String reference, @Nullable Bytes cursor) {
      return new Query(null, null, null, reference, cursor);
    }

    public Query {
      References.require(reference);
      if (reference == null ? txid == null || cursor != null : txid != null || index != null) {
        throw TidemarkException.badRequest(
            "give either txid, perhaps with index, or reference, perhaps with cursor");
      }
      if (bank != null) {
        Require.name("bank", bank);
      }
      if (index != null) {
        Require.atLeast("index", index, 0);
      }
    }
  }

  /**
   * A {@link Payment}.
   *
   * @param count how many payments of this transaction the caller may see. Only a batch has several
   */
  public record Found(
      TxId txid,
      String from,
      String to,
      long amount,
      String currency,
      @Nullable String hold,
      @Nullable String message,
      Origin origin,
      int count,
      @Nullable String reference) {

    /** One that has no reference. */
    public Found(
        TxId txid,
        String from,
        String to,
        long amount,
        String currency,
        @Nullable String hold,
        @Nullable String message,
        Origin origin,
        int count) {
      this(txid, from, to, amount, currency, hold, message, origin, count, null);
    }
  }

  static Object find(Transaction tx, Query query) {
    return query.reference() != null
        ? ReferenceSearch.page(tx, query.reference(), query.bank(), query.cursor())
        : find(tx, Require.present("txid", query.txid()), query);
  }

  /** To a stranger, a payment that exists looks like one that does not. */
  private static Found find(Transaction tx, TxId id, Query query) {
    tx.requireReached(id);
    TxId retired = tx.retired().through();
    List<Payment> visible =
        rowsOf(tx, id.seqno(), query).stream()
            .filter(row -> row.version().equals(id))
            .sorted(Comparator.comparingInt(row -> RecordKey.number(row.key())))
            .map(row -> Payment.decode(row.key(), row.value()))
            .filter(paid -> paid.concerns(query.bank()))
            .filter(
                paid -> Access.readsAccount(tx, paid.from()) || Access.readsAccount(tx, paid.to()))
            .toList();
    int index = Objects.requireNonNullElse(query.index(), 0);
    if (index >= visible.size()) {
      LedgerTime.Start start = LedgerTime.start(tx);
      boolean mayBeOld = visible.isEmpty() && (start == null || id.seqno() < start.seqno());
      if (mayBeOld && retired.seqno() == 0) {
        requireLaterThanFirstRelease(tx, pairs(tx, query), id);
      } else if (mayBeOld && id.seqno() > 0 && id.seqno() <= retired.seqno()) {
        requireNothingOfFirstRelease(tx, pairs(tx, query), id);
      }
      throw Declines.NO_SUCH_PAYMENT;
    }
    Payment paid = visible.get(index);
    return new Found(
        id,
        paid.from(),
        paid.to(),
        paid.amount(),
        paid.currency(),
        paid.hold(),
        paid.message(),
        paid.origin(),
        visible.size(),
        paid.reference());
  }

  /** The payments under a sequence number, among them all that the caller may read. */
  private static List<Row> rowsOf(Transaction tx, long seqno, Query query) {
    KeptRecord kept = tx.keptRecord(Tables.PAYMENTS);
    if (seqno == 0 || (kept != null && seqno > kept.version().seqno())) {
      return List.of();
    }
    if (seqno <= tx.retired().through().seqno()) {
      return paymentsIn(StatementEntries.archiveOf(tx).read(seqno - 1, seqno));
    }
    if (kept != null) {
      return paymentsIn(kept.read(seqno - 1, seqno));
    }
    List<Row> rows = new ArrayList<>();
    for (RecordOwner pair : pairs(tx, query)) {
      var ofTransaction = RecordKey.between(pair.key(), seqno - 1, seqno);
      rows.addAll(tx.scan(Tables.PAYMENTS, ofTransaction, Integer.MAX_VALUE));
    }
    return rows;
  }

  private static List<Row> paymentsIn(RetiredRecord.Part part) {
    return part.rows().stream()
        .filter(appended -> appended.table().equals(Tables.PAYMENTS.name()))
        .map(RetiredRecord.Appended::row)
        .toList();
  }

  private static List<RecordOwner> pairs(Transaction tx, Query query) {
    List<String> banks = Queries.banks(tx).banks();
    List<String> searched =
        query.bank() != null
            ? List.of(query.bank())
            : banks.stream()
                .filter(bank -> Queries.reads(tx, Access.BANK, Keys.bank(bank)))
                .toList();
    if (searched.size() > 1 && searched.size() * banks.size() > MOST_PAIRS) {
      throw TidemarkException.badRequest(
          "you may read many banks, so give one of the payment's as bank");
    }
    return searched.stream()
        .flatMap(bank -> RecordOwner.allOf(bank, banks).stream())
        .filter(owner -> owner.table().equals(Tables.PAYMENTS))
        .distinct()
        .toList();
  }

  /** The keys that release 0.1.0 wrote have no ID, so not finding one of those proves nothing. */
  private static void requireLaterThanFirstRelease(
      Transaction tx, List<RecordOwner> pairs, TxId id) {
    List<RecordOwner> own =
        pairs.stream().filter(pair -> Queries.reads(tx, Access.EITHER_BANK, pair.key())).toList();
    if (own.stream()
            .anyMatch(pair -> !tx.scan(Tables.PAYMENTS, pair.firstFormatRows(), 1).isEmpty())
        && own.stream()
            .allMatch(
                pair ->
                    tx.scan(Tables.PAYMENTS, RecordKey.between(pair.key(), 0, id.seqno()), 1)
                        .isEmpty())) {
      throw mayBeOfFirstRelease(id);
    }
  }

  /** The same for a retired ID, where no later row is at hand to show that it is younger. */
  private static void requireNothingOfFirstRelease(
      Transaction tx, List<RecordOwner> pairs, TxId id) {
    RetiredRecord record = StatementEntries.archiveOf(tx);
    if (pairs.stream()
        .filter(pair -> Queries.reads(tx, Access.EITHER_BANK, pair.key()))
        .anyMatch(pair -> !record.scanKept(Tables.PAYMENTS, pair.firstFormatRows(), 1).isEmpty())) {
      throw mayBeOfFirstRelease(id);
    }
  }

  private static TidemarkException mayBeOfFirstRelease(TxId id) {
    return new TidemarkException(
        ErrorCode.TOO_OLD,
        id + " may be of release 0.1.0, whose payments only a statement or a listing finds");
  }
}
