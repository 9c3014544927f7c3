package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.KeptRecord;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.RetiredRecord.Appended;
import io.tidemark.api.procedure.RetiredRecord.Part;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One page of the payments that have a reference. The answer is the same with any index, or none.
 *
 * <p>A search lists what the nodes have, and then what has retired, each in commit order. So the
 * usual search, for a recent payment, gets its answer without waiting for the archive.
 */
public final class ReferenceSearch {
  /** A page that has read this much ends, though it may be empty. */
  private static final int MOST_READ_BYTES = 16 << 20;

  /** What a row is counted as beyond its bytes, and what each read is. */
  private static final int ROW_BYTES = 64;

  private static final int READ_BYTES = 8 << 10;

  /**
   * A transfer or a capture, which has {@code from}, {@code to} and {@code amount}; or a {@link
   * NettingShare}, which has {@code party} and {@code legs}.
   *
   * @param kind {@code transfer}, {@code capture} or {@code netting}
   */
  public record Match(
      TxId txid,
      String kind,
      @Nullable String from,
      @Nullable String to,
      @Nullable Long amount,
      String currency,
      @Nullable String hold,
      @Nullable String party,
      @Nullable List<Netting.Leg> legs,
      @Nullable String message,
      String reference,
      Origin origin) {}

  /**
   * Some of the matches.
   *
   * @param next the cursor of the rest, if there is {@code more}
   * @param givenUp true on the last page if the archive has given up rows, which were not searched
   */
  public record Page(
      List<Match> payments, @Nullable Bytes next, boolean more, @Nullable Boolean givenUp) {}

  /**
   * Where a search goes on.
   *
   * @param version that of its first page, at which it ends
   * @param split what had retired then. The rows after it are listed first
   * @param passed the last transaction that is done. It is below {@code split} in the second part
   * @param number the first row of the next transaction that is not done
   */
  private record Cursor(TxId version, long split, long passed, long number) {
    private static final int BYTES = 5 * Long.BYTES;

    static Cursor decode(Bytes bytes) {
      long[] parts = new long[5];
      if (bytes.length() == BYTES) {
        ByteBuffer.wrap(bytes.array()).asLongBuffer().get(parts);
      }
      if (bytes.length() != BYTES || Arrays.stream(parts).anyMatch(part -> part < 0)) {
        throw TidemarkException.badRequest("the cursor is not from a search by reference");
      }
      return new Cursor(new TxId(parts[0], parts[1]), parts[2], parts[3], parts[4]);
    }

    Bytes encode() {
      ByteBuffer bytes = ByteBuffer.allocate(BYTES);
      bytes.asLongBuffer().put(new long[] {version.term(), version.seqno(), split, passed, number});
      return Bytes.wrap(bytes.array());
    }

    Cursor at(long nowPassed, long nextNumber) {
      return new Cursor(version, split, nowPassed, nextNumber);
    }
  }

  private record Hit(Match match, Cursor before) {}

  private final Transaction tx;
  private final KeptRecord kept;
  private final String reference;
  private final Bytes text;
  private final @Nullable String bank;
  private final List<Bytes> keys;
  private final List<Hit> hits = new ArrayList<>();
  private long bytesRead;

  private ReferenceSearch(
      Transaction tx, KeptRecord kept, String reference, @Nullable String bank) {
    this.tx = tx;
    this.kept = kept;
    this.reference = reference;
    this.text = Bytes.utf8(reference);
    this.bank = bank;
    keys = keys(References.hash(text.array(), 0, text.length()));
  }

  /** To a stranger, a reference that exists looks like one that does not. */
  static Page page(
      Transaction tx, String reference, @Nullable String bank, @Nullable Bytes cursor) {
    KeptRecord kept = tx.keptRecord(Tables.PAYMENTS);
    if (kept == null) {
      throw TidemarkException.badRequest("ask for a reference with a query, and not a call");
    }
    long retired = tx.retired().through().seqno();
    Cursor start =
        cursor == null ? new Cursor(kept.version(), retired, retired, 0) : Cursor.decode(cursor);
    tx.requireReached(start.version);
    return new ReferenceSearch(tx, kept, reference, bank).pageFrom(start);
  }

  private Page pageFrom(Cursor start) {
    Cursor at = start;
    if (at.passed >= at.split) {
      long end = Math.min(at.version.seqno(), kept.version().seqno());
      at = search(new IndexedRows(tx, kept, keys), at, end);
      if (at.passed < end || at.split == 0) {
        return page(at.passed < end ? at : null, false);
      }
      at = at.at(0, 0);
      if (!hits.isEmpty()) {
        return page(at, false);
      }
    }
    var rows = new IndexedRows(tx, kept, keys);
    long givenUp = rows.givenUp();
    long end = Math.min(at.split, kept.version().seqno());
    at = search(rows, at.passed < givenUp ? at.at(givenUp, 0) : at, end);
    return page(at.passed < end ? at : null, givenUp > 0);
  }

  /** Adds hits until the page has more than it can hold, or has read enough. */
  private Cursor search(IndexedRows rows, Cursor start, long end) {
    Cursor at = start;
    while (at.passed < end) {
      Part part = rows.read(at.passed, end);
      for (Appended each : part.rows()) {
        Row row = each.row();
        bytesRead += (long) ROW_BYTES + row.key().length() + row.value().length();
        long before = row.version().seqno() - 1;
        int number = RecordKey.number(row.key());
        Match match = before > at.passed || number >= at.number ? match(each.table(), row) : null;
        if (match != null && hits.size() <= Queries.PAGE_ROWS) {
          hits.add(new Hit(match, at.at(before, number)));
        }
      }
      at = at.at(part.through(), 0);
      bytesRead += READ_BYTES;
      if (hits.size() > Queries.PAGE_ROWS || bytesRead > MOST_READ_BYTES || rows.isTimeUp()) {
        break;
      }
    }
    return at;
  }

  /** {@code rest} is null if nothing is left to search. */
  private Page page(@Nullable Cursor rest, boolean hasGivenUp) {
    List<Match> shown = Queries.fitting(hits, Hit::match);
    Cursor next = shown.size() < hits.size() ? hits.get(shown.size()).before : rest;
    return next != null
        ? new Page(shown, next.encode(), true, null)
        : new Page(shown, null, false, hasGivenUp ? true : null);
  }

  /** Those under which lie all the rows that the caller may read, and hardly any others. */
  private List<Bytes> keys(long hash) {
    if (bank != null && Queries.reads(tx, Access.BANK, Keys.bank(bank))) {
      return List.of(References.bankKey(bank, hash));
    }
    if (tx.caller().readsEverything() || Access.runsNetwork(tx.caller())) {
      Stream<Table> payments =
          Stream.of(Tables.PAYMENTS).filter(any -> tx.caller().readsEverything());
      return Stream.concat(payments, Stream.of(Tables.NETTINGS))
          .map(table -> References.tableKey(table, hash))
          .toList();
    }
    // The sender of a netting has a share of it, though it may have no account.
    Stream<String> whole =
        Stream.concat(Queries.banks(tx).banks().stream(), Stream.of(tx.caller().name()))
            .filter(each -> Queries.reads(tx, Access.BANK, Keys.bank(each)));
    Stream<String> inPart =
        bank != null && Access.readsSomeAccount(tx, bank) ? Stream.of(bank) : Stream.empty();
    return Stream.concat(whole, inPart)
        .distinct()
        .map(each -> References.bankKey(each, hash))
        .toList();
  }

  private @Nullable Match match(String table, Row row) {
    if (!text.equals(Origin.referenceIn(row.value()))) {
      return null;
    }
    if (table.equals(Tables.NETTINGS.name())) {
      NettingShare share = NettingShare.decode(row.key(), row.value());
      return (bank == null || bank.equals(share.party()))
              && Queries.reads(tx, Tables.NETTINGS.readRule(), Keys.bank(share.party()))
          ? new Match(
              row.version(),
              "netting",
              null,
              null,
              null,
              share.currency(),
              null,
              share.party(),
              share.legs(),
              share.message(),
              reference,
              share.origin())
          : null;
    }
    Payment paid = Payment.decode(row.key(), row.value());
    return paid.concerns(bank) && (isListedFor(paid.from()) || isListedFor(paid.to()))
        ? new Match(
            row.version(),
            paid.kind(),
            paid.from(),
            paid.to(),
            paid.amount(),
            paid.currency(),
            paid.hold(),
            null,
            null,
            paid.message(),
            reference,
            paid.origin())
        : null;
  }

  /** A grant on one account counts only if its bank is named, as only then is its key searched. */
  private boolean isListedFor(String account) {
    String owner = Keys.bankOf(account);
    return Objects.equals(owner, bank)
        ? Access.readsAccount(tx, account)
        : Queries.reads(tx, Access.BANK, Keys.bank(owner));
  }
}
