package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.Limits;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.KeptRecord;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.RetiredRecord.Appended;
import io.tidemark.api.procedure.RetiredRecord.Part;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import java.util.ArrayList;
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

  /** The rest of a match fits in the result of a call. */
  private static final int MOST_LEG_BYTES = Limits.QUERY_RESULT_BYTES - Limits.RESULT_BYTES;

  /**
   * A transfer or a capture, which has {@code from}, {@code to} and {@code amount}; or a {@link
   * NettingShare}, which has {@code party} and {@code legs}.
   *
   * @param kind {@code transfer}, {@code capture} or {@code netting}
   * @param moreLegs true if the share is too large for one page, and the next match has more of it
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
      Origin origin,
      @Nullable Boolean moreLegs) {

    private Match withLegs(List<Netting.Leg> all, @Nullable Boolean more) {
      return new Match(
          txid, kind, from, to, amount, currency, hold, party, all, message, reference, origin,
          more);
    }
  }

  /**
   * Some of the matches.
   *
   * @param next the cursor of the rest, if there is {@code more}
   * @param givenUp true on the last page if the archive has given up rows, which were not searched
   */
  public record Page(
      List<Match> payments, @Nullable Bytes next, boolean more, @Nullable Boolean givenUp) {}

  /** A match, to which a netting's further rows are added, and the place before it. */
  private static final class Hit {
    private final SearchCursor before;
    private final Match first;
    private final List<Netting.Leg> legs = new ArrayList<>();
    private long rows = 1;
    private long legBytes;
    private boolean mayGoOn;
    private @Nullable Boolean moreLegs;

    Hit(Match first, SearchCursor before) {
      this.first = first;
      this.before = before;
      if (first.legs() != null) {
        legs.addAll(first.legs());
        legBytes = Json.write(legs).length();
      }
    }

    /** Takes a row if it goes on with this share, as one does that follows any but its last. */
    boolean join(Match row, long number) {
      if (row.legs() == null
          || number != before.number() + rows
          || !mayGoOn
          || !row.withLegs(List.of(), null).equals(first.withLegs(List.of(), null))) {
        return false;
      }
      legBytes += Json.write(row.legs()).length();
      if (legBytes > MOST_LEG_BYTES) {
        moreLegs = true;
        return false;
      }
      legs.addAll(row.legs());
      rows++;
      return true;
    }

    Match match() {
      return first.legs() == null ? first : first.withLegs(legs, moreLegs);
    }
  }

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
    byte[] asked = Bytes.utf8(Objects.toString(bank, "") + '/' + reference).array();
    int question = Long.hashCode(References.hash(asked, 0, asked.length));
    SearchCursor start =
        cursor == null
            ? new SearchCursor(question, kept.version(), retired, retired, 0, false)
            : SearchCursor.decode(cursor, question);
    tx.requireInHistory(start.version());
    return new ReferenceSearch(tx, kept, reference, bank).pageFrom(start);
  }

  private Page pageFrom(SearchCursor start) {
    SearchCursor at = start;
    if (at.passed() >= at.split()) {
      long end = at.version().seqno();
      at = search(new IndexedRows(tx, kept, keys), at, end);
      if (at.passed() < end || at.split() == 0) {
        return page(at.passed() < end ? at : null, at.hasSkipped());
      }
      at = at.at(0, 0);
      if (!hits.isEmpty()) {
        return page(at, false);
      }
    }
    var rows = new IndexedRows(tx, kept, keys);
    long givenUp = rows.givenUp();
    long end = Math.min(at.split(), kept.version().seqno());
    at = search(rows, at.passed() < givenUp ? at.at(givenUp, 0) : at, end);
    return page(at.passed() < end ? at : null, givenUp > 0 || at.hasSkipped());
  }

  /** Adds hits until the page has more than it can hold, or has read enough. */
  private SearchCursor search(IndexedRows rows, SearchCursor start, long end) {
    SearchCursor at = start;
    while (at.passed() < end) {
      Part part;
      try {
        part = rows.read(at.passed(), end);
      } catch (TidemarkException e) {
        // A cursor that release 0.5.0 can read has no room to say that rows were passed over.
        long holeEnd = e.code() == ErrorCode.TOO_OLD && tx.isOnlyRelease() ? rows.givenUp() : 0;
        if (holeEnd <= at.passed()) {
          throw e;
        }
        at = at.skipping(Math.min(holeEnd, end));
        part = new Part(List.of(), at.passed());
      }
      for (Appended each : part.rows()) {
        Row row = each.row();
        bytesRead += (long) ROW_BYTES + row.key().length() + row.value().length();
        long before = row.version().seqno() - 1;
        int number = RecordKey.number(row.key());
        Match match =
            before > at.passed() || number >= at.number() ? match(each.table(), row) : null;
        if (match != null && hits.size() <= Queries.PAGE_ROWS) {
          if (hits.isEmpty() || !hits.get(hits.size() - 1).join(match, number)) {
            hits.add(new Hit(match, at.at(before, number)));
          }
          hits.get(hits.size() - 1).mayGoOn =
              match.legs() != null && NettingShare.mayGoOn(row.key(), row.value());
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
  private Page page(@Nullable SearchCursor rest, boolean hasGivenUp) {
    List<Match> shown = Queries.fitting(hits, Hit::match);
    if (shown.isEmpty() && !hits.isEmpty()) {
      shown = List.of(hits.get(0).match()); // A large netting has a page to itself.
    }
    SearchCursor next = shown.size() < hits.size() ? hits.get(shown.size()).before : rest;
    return next != null
        ? new Page(shown, next.encode(tx.isOnlyRelease()), true, null)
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
              share.origin(),
              null)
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
            paid.origin(),
            null)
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
