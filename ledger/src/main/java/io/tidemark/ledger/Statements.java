package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Transaction;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statement of an account or a bank over a span, a page at a time. No balance is stored with an
 * entry, since a payment reads none. So the last page counts back from the present balance, by the
 * sum of all later entries. The node's index has that sum but for the newest, which are read.
 */
public final class Statements {
  /** A page looks at no more entries than this, however few of them are asked for. */
  private static final int MOST_SEEN = 20_000;

  /** Nor does it read more than this, which with long messages comes first. */
  private static final int MOST_READ_BYTES = 12 << 20;

  /** The room in a result for the cursor and the balances. */
  private static final int SPARE_BYTES = 12 << 10;

  /** A page's entries, unless the query says otherwise. They then fit in the result of a call. */
  private static final int DEFAULT_LIMIT = 100;

  public static final int MAX_LIMIT = 10_000;

  private Statements() {}

  /**
   * Asks for the statement of either an {@code account} or a {@code bank}. Its span is a closed
   * {@code cycle}, or all that has followed one, or lies between two times, either of which may be
   * left open.
   *
   * @param since starts with the first entry that is dated at or after this time
   * @param until ends before the first such entry, so that adjacent spans neither miss nor share
   *     any
   * @param cursor the {@code next} of the page before
   * @param limit the most entries in a page. With one, a page may be too large for a call
   * @param afterCycle starts just after this cycle's close
   */
  public record Query(
      @Nullable String account,
      @Nullable String bank,
      @Nullable String cycle,
      @Nullable Instant since,
      @Nullable Instant until,
      @Nullable Bytes cursor,
      @Nullable Integer limit,
      @Nullable String afterCycle) {
    public Query(
        @Nullable String account,
        @Nullable String bank,
        @Nullable String cycle,
        @Nullable Instant since,
        @Nullable Instant until,
        @Nullable Bytes cursor,
        @Nullable Integer limit) {
      this(account, bank, cycle, since, until, cursor, limit, null);
    }

    public Query {
      if (limit != null) {
        Require.atLeast("limit", limit, 1);
        Limits.require("limit", limit, MAX_LIMIT);
      }
      if ((account == null) == (bank == null)) {
        throw TidemarkException.badRequest("give either account or bank");
      }
      if (account != null) {
        Require.owned("account", account);
      } else {
        Require.name("bank", bank);
      }
      if (cycle != null) {
        Require.cycle(cycle);
        if (since != null || until != null) {
          throw TidemarkException.badRequest("give a cycle or times, not both");
        }
      }
      if (afterCycle != null) {
        Require.cycle(afterCycle);
        if (cycle != null || since != null || until != null) {
          throw TidemarkException.badRequest("give after_cycle with no cycle or times");
        }
      }
      if (since != null && until != null && until.isBefore(since)) {
        throw TidemarkException.badRequest("until is before since");
      }
    }

    /** The same question, for the page at this cursor. */
    public Query at(@Nullable Bytes next) {
      return new Query(account, bank, cycle, since, until, next, limit, afterCycle);
    }

    /** The bank, or the account's. */
    public String owner() {
      return bank != null ? bank : Keys.bankOf(Objects.requireNonNull(account));
    }
  }

  /**
   * Some entries, in commit order. There may be none although more pages follow.
   *
   * @param next also on the last page, from where a later query gets what has happened since
   * @param opening on the last page: the balance before the span, by currency
   * @param closing on the last page: the balance after it
   * @param provisional true if entries from before {@code until} may be missing from the version
   *     that was read, or the cycle's close is not Committed yet, and otherwise null. A later query
   *     from the last {@code next} gets them
   */
  public record Page(
      List<Entry> entries,
      Bytes next,
      boolean more,
      @Nullable Map<String, Long> opening,
      @Nullable Map<String, Long> closing,
      @Nullable Boolean provisional) {}

  private enum Part {
    BEFORE,
    WITHIN,
    AFTER
  }

  /**
   * What a cursor holds. Its reader could forge it only to mislead itself.
   *
   * @param question tells a cursor of another statement
   * @param end the cycle's closing ID, if the span is a cycle
   * @param untilAfter the sequence number from which entries count for the {@linkplain Edges edge}
   *     of {@code until}
   * @param foldsOpenings whether the span's opening balances count as before it, with no entry
   * @param within the sums of the span's entries so far, by currency
   * @param after the same for those after the span
   * @param seal the newest, if the page was the last
   * @param landmark the latest, unless the cursor has a later ID
   */
  private record Place(
      int question,
      BankRecords.Position position,
      Part part,
      @Nullable TxId end,
      long untilAfter,
      boolean foldsOpenings,
      Map<String, Long> within,
      Map<String, Long> after,
      @Nullable Seal seal,
      @Nullable Landmark landmark) {
    Place {
      Require.present("position", position);
      Require.present("part", part);
      within = new TreeMap<>(Require.present("within", within));
      after = new TreeMap<>(Require.present("after", after));
    }

    /** The newest ID in it. All are of one history, so that one speaks for the others. */
    TxId restsOn() {
      BankRecords.LastRow last = position.last();
      return Stream.of(
              end,
              last == null ? null : last.txid(),
              seal == null ? null : seal.txid(),
              landmark == null ? null : landmark.txid())
          .filter(Objects::nonNull)
          .max(Comparator.naturalOrder())
          .orElse(TxId.ZERO);
    }

    Place at(
        BankRecords.Position next,
        Part nextPart,
        @Nullable Seal newest,
        @Nullable Landmark latest) {
      return new Place(
          question, next, nextPart, end, untilAfter, foldsOpenings, within, after, newest, latest);
    }
  }

  static Page page(Transaction tx, Query query) {
    // A cursor shows where the bank's other entries lie, so a grant on one account is not enough.
    Bytes bank = Queries.readable(tx, Tables.AVAILABLE.readRule(), Keys.bank(query.owner()));
    Place resumed = query.cursor() == null ? null : resume(query);
    if (resumed != null) {
      // This comes first, as a version of another history may lack the account or the cycle.
      tx.requireInHistory(resumed.restsOn());
    }
    Row follows = query.afterCycle() == null ? null : Cycles.find(tx, query.afterCycle());
    // An empty statement's cursor of release 0.5.0 has no ID, and only its place tells its close.
    if (resumed != null
        && follows != null
        && resumed.restsOn().compareTo(follows.version()) < 0
        && !resumed.position.equals(BankRecords.Position.after(follows.version().seqno()))) {
      throw TidemarkException.badRequest(
          "the cursor follows an earlier close of this cycle, which is gone; ask again without it");
    }
    Map<String, Long> balances = balances(tx, query, bank);
    var kept = new BankRecords(tx, query, balances.keySet());
    Place place = resumed == null ? start(tx, query, follows, kept) : resumed;
    long sinceMs = place.part == Part.BEFORE && query.since() != null ? millis(query.since()) : 0;
    var all =
        new StatementEntries(
            tx, kept, place.position, place.seal, hasEdgeOutOfOrder(tx, query, place), sinceMs);
    Part part = place.part;
    List<Entry> entries = new ArrayList<>();
    int limit = Objects.requireNonNullElse(query.limit(), DEFAULT_LIMIT);
    int room =
        (query.limit() == null ? Limits.RESULT_BYTES : Limits.QUERY_RESULT_BYTES) - SPARE_BYTES;
    for (int seen = 0; seen < MOST_SEEN; seen++) {
      EntrySource records = all.next();
      if (records == null || (seen > 0 && records.bytesRead() > MOST_READ_BYTES)) {
        break;
      }
      Entry entry = records.peek();
      if (entry == null) {
        records.advance();
        continue;
      }
      // Any of the bank's entries can end a part, so its accounts' statements add up to its own.
      part = partOf(entry, part, query, place.end, place.untilAfter);
      if (part == Part.AFTER && records.skipIndexed(place.after)) {
        continue;
      }
      boolean folded = place.foldsOpenings && entry.opensAccount();
      if (part == Part.WITHIN && !folded && isAskedFor(entry, query)) {
        room -= Json.write(entry).length() + 1;
        if (entries.size() == limit || (room < 0 && !entries.isEmpty())) {
          break;
        }
        entries.add(entry);
        place.within.merge(entry.currency(), entry.amount(), Long::sum);
      } else if (part == Part.AFTER && isAskedFor(entry, query)) {
        place.after.merge(entry.currency(), entry.amount(), Long::sum);
      }
      records.advance();
    }
    boolean more = all.hasMore();
    Seal seal = more ? null : Seal.newest(tx);
    TxId newest = place.at(all.position(), part, seal, null).restsOn();
    Bytes next =
        Json.write(place.at(all.position(), part, seal, Landmark.latestAfter(tx, newest, follows)));
    Instant until = query.until();
    TxId close = follows == null ? place.end : follows.version();
    boolean hasEnded =
        close != null
            ? tx.isCommitted(close)
            : until == null || tx.reaches(Instant.ofEpochMilli(millis(until)));
    Boolean provisional = hasEnded ? null : true;
    if (more) {
      return new Page(entries, next, true, null, null, provisional);
    }
    Map<String, Long> closing = less(balances, place.after);
    if (query.bank() != null && (place.end != null || until != null)) {
      // The bank may have got such a currency after the span, and a final statement never changes.
      closing
          .entrySet()
          .removeIf(each -> each.getValue() == 0 && !place.within.containsKey(each.getKey()));
    }
    return new Page(entries, next, false, less(closing, place.within), closing, provisional);
  }

  /**
   * Whether an edge that lies ahead is among the dates of an earlier release. Another account's
   * entry can then decide on which side of it this account's fall.
   */
  private static boolean hasEdgeOutOfOrder(Transaction tx, Query query, Place place) {
    LedgerTime.Start start = LedgerTime.start(tx);
    Instant edge =
        place.part == Part.BEFORE && query.since() != null ? query.since() : query.until();
    return place.part != Part.AFTER && edge != null && !Edges.isInOrder(start, millis(edge));
  }

  /** The present balances by currency. */
  private static Map<String, Long> balances(Transaction tx, Query query, Bytes bank) {
    if (query.account() != null) {
      var account = Queries.account(tx, new Queries.OfAccount(query.account()));
      return Map.of(account.currency(), account.balance());
    }
    Map<String, Long> balances = new TreeMap<>();
    for (var table : List.of(Tables.FUNDED, Tables.POSITIONS)) {
      for (Row row : tx.scan(table, KeyRange.prefix(bank), Integer.MAX_VALUE)) {
        balances.merge(Keys.currencyOf(row.key()), row.value().asLong(), Long::sum);
      }
    }
    if (balances.isEmpty()) {
      throw Declines.NO_SUCH_ACCOUNT;
    }
    return balances;
  }

  private static Place start(
      Transaction tx, Query query, @Nullable Row follows, BankRecords records) {
    var position = BankRecords.Position.START;
    TxId end = null;
    TxId previous = null;
    if (query.cycle() != null) {
      Row close = Cycles.find(tx, query.cycle());
      previous = Cycles.previousClose(tx, close);
      position = previous == null ? position : BankRecords.Position.after(previous.seqno());
      end = close.version();
    } else if (follows != null) {
      position = BankRecords.Position.after(follows.version().seqno());
    } else if (query.since() != null) {
      position = records.before(millis(query.since()), Edges.countsFrom(tx, query.since()));
    }
    return new Place(
        question(query),
        position,
        Part.BEFORE,
        end,
        Edges.countsFrom(tx, query.until()),
        foldsOpenings(query, previous),
        Map.of(),
        Map.of(),
        null,
        null);
  }

  /** An account's statement from its start, and the first cycle, open with the opening balances. */
  private static boolean foldsOpenings(Query query, @Nullable TxId previousClose) {
    return query.cycle() != null
        ? previousClose == null
        : query.account() != null && query.since() == null && query.afterCycle() == null;
  }

  private static Place resume(Query query) {
    try {
      Place place = Json.read(Objects.requireNonNull(query.cursor()), Place.class);
      if (place.question == question(query)) {
        return place;
      }
    } catch (TidemarkException malformed) {
      // The next message says more to the caller than one about the cursor's insides.
    }
    throw TidemarkException.badRequest(
        "the cursor is not from this statement; repeat the first page's other arguments");
  }

  private static int question(Query query) {
    var asked =
        new Query(
            query.account(),
            query.bank(),
            query.cycle(),
            query.since(),
            query.until(),
            null,
            null,
            query.afterCycle());
    return Json.write(asked).asUtf8().hashCode();
  }

  private static boolean isAskedFor(Entry entry, Query query) {
    return query.account() == null
        ? Keys.bankOf(entry.account()).equals(query.bank())
        : entry.account().equals(query.account());
  }

  private static Part partOf(
      Entry entry, Part soFar, Query query, @Nullable TxId end, long untilAfter) {
    if (soFar == Part.AFTER
        || (end != null && entry.txid().seqno() > end.seqno())
        || (query.until() != null
            && entry.txid().seqno() >= untilAfter
            && entry.atMs() >= millis(query.until()))) {
      return Part.AFTER;
    }
    boolean early = query.since() != null && entry.atMs() < millis(query.since());
    return soFar == Part.BEFORE && early ? Part.BEFORE : Part.WITHIN;
  }

  static long millis(Instant time) {
    try {
      return Math.max(0, time.toEpochMilli());
    } catch (ArithmeticException e) {
      throw TidemarkException.badRequest("the time " + time + " is out of range");
    }
  }

  private static Map<String, Long> less(Map<String, Long> balances, Map<String, Long> sums) {
    Map<String, Long> result = new TreeMap<>(balances);
    sums.forEach((currency, sum) -> result.merge(currency, -sum, Long::sum));
    return result;
  }
}
