package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.RetiredRecord;
import io.tidemark.api.procedure.Transaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds a payment by the ID of its transaction. */
public final class PaymentLookUp {
  /** Each pair of banks that the payment could lie under costs a scan. */
  private static final int MOST_PAIRS = 2_500;

  private PaymentLookUp() {}

  /**
   * Names a transaction.
   *
   * @param bank one of the payment's two banks. Only a caller who reads very many must give it, or
   *     one who has a grant on a single account
   * @param index which of a batch's payments, from 0, among those that the caller may see
   */
  public record Query(TxId txid, @Nullable String bank, @Nullable Integer index) {
    public Query {
      Require.present("txid", txid);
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
      int count) {}

  /** To a stranger, a payment that exists looks like one that does not. */
  static Found find(Transaction tx, Query query) {
    TxId id = query.txid();
    tx.requireReached(id);
    TxId retired = tx.retired().through();
    List<RecordOwner> pairs = pairs(tx, query);
    List<Row> rows = new ArrayList<>();
    if (id.seqno() > retired.seqno()) {
      for (RecordOwner pair : pairs) {
        var ofTransaction = RecordKey.between(pair.key(), id.seqno() - 1, id.seqno());
        rows.addAll(tx.scan(Tables.PAYMENTS, ofTransaction, Integer.MAX_VALUE));
      }
    } else if (id.seqno() > 0) {
      rows.addAll(retiredRows(tx, pairs, id.seqno()));
    }
    List<Payment> visible =
        rows.stream()
            .filter(row -> row.version().equals(id))
            .sorted(Comparator.comparingInt(row -> RecordKey.number(row.key())))
            .map(row -> Payment.decode(row.key(), row.value()))
            .filter(
                paid -> Access.readsAccount(tx, paid.from()) || Access.readsAccount(tx, paid.to()))
            .toList();
    int index = Objects.requireNonNullElse(query.index(), 0);
    if (index >= visible.size()) {
      if (visible.isEmpty() && retired.seqno() == 0) {
        requireLaterThanFirstRelease(tx, pairs, id);
      } else if (visible.isEmpty() && id.seqno() > 0 && id.seqno() <= retired.seqno()) {
        requireNothingOfFirstRelease(tx, pairs, id);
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
        visible.size());
  }

  private static List<Row> retiredRows(Transaction tx, List<RecordOwner> pairs, long seqno) {
    Set<Bytes> owners = pairs.stream().map(RecordOwner::key).collect(Collectors.toSet());
    return StatementEntries.archiveOf(tx).read(seqno - 1, seqno).rows().stream()
        .filter(appended -> appended.table().equals(Tables.PAYMENTS.name()))
        .map(RetiredRecord.Appended::row)
        .filter(row -> owners.contains(RecordOwner.keyOf(row)))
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
    LedgerTime.Start start = LedgerTime.start(tx);
    RetiredRecord record = StatementEntries.archiveOf(tx);
    if ((start == null || id.seqno() < start.seqno())
        && pairs.stream()
            .filter(pair -> Queries.reads(tx, Access.EITHER_BANK, pair.key()))
            .anyMatch(
                pair -> !record.scanKept(Tables.PAYMENTS, pair.firstFormatRows(), 1).isEmpty())) {
      throw mayBeOfFirstRelease(id);
    }
  }

  private static TidemarkException mayBeOfFirstRelease(TxId id) {
    return new TidemarkException(
        ErrorCode.TOO_OLD,
        id + " may be of release 0.1.0, whose payments only a statement or a listing finds");
  }
}
