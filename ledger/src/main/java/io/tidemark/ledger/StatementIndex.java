package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.RecordIndex;
import io.tidemark.api.procedure.RecordIndex.Place;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the node's index says about the entries of one statement's account or bank. */
final class StatementIndex {
  private static final int PLACES_AHEAD = 128;

  private final Reader reader;
  private final RecordIndex index;
  private final List<RecordOwner> owners;
  private final Map<Integer, List<RecordOwner>> ownersByTag = new HashMap<>();
  private final @Nullable Bytes account;
  private final Map<String, Bytes> keysByCurrency = new HashMap<>();

  StatementIndex(
      Reader reader,
      RecordIndex index,
      List<RecordOwner> owners,
      Statements.Query query,
      Set<String> currencies) {
    this.reader = reader;
    this.index = index;
    this.owners = owners;
    account = query.account() == null ? null : Bytes.utf8(query.account());
    for (String currency : currencies) {
      keysByCurrency.put(
          currency, account != null ? account : EntryIndexer.bankKey(query.owner(), currency));
    }
  }

  long through() {
    return index.through();
  }

  long markFrom(long seqno) {
    return index.markFrom(seqno);
  }

  long markBefore(long atMs, long afterSeqno) {
    return index.markBefore(atMs, afterSeqno);
  }

  /** Only an account's rows are listed. A bank's are as easily scanned. */
  boolean listsRows() {
    return account != null;
  }

  /** Gives the account's rows from one place on, as far as the index reaches, and then null. */
  Supplier<@Nullable OwnedRow> rowsFrom(long seqno, int number) {
    return new Supplier<@Nullable OwnedRow>() {
      private final Deque<Place> ahead = new ArrayDeque<>();
      private long fetched = seqno - 1;

      @Override
      public @Nullable OwnedRow get() {
        while (ahead.isEmpty() && fetched < through()) {
          ahead.addAll(index.rowsAfter(Objects.requireNonNull(account), fetched, PLACES_AHEAD));
          fetched = ahead.size() < PLACES_AHEAD ? through() : ahead.getLast().seqno();
          ahead.removeIf(place -> place.seqno() == seqno && place.number() < number);
        }
        return ahead.isEmpty() ? null : rowAt(ahead.removeFirst());
      }
    };
  }

  /**
   * The next transaction with one of the account's rows, or the greatest number if there is none.
   */
  long nextSeqno(long seqno) {
    List<Place> next = index.rowsAfter(Objects.requireNonNull(account), seqno, 1);
    return next.isEmpty() ? Long.MAX_VALUE : next.get(0).seqno();
  }

  /**
   * A mark up to which the bank has no row after a sequence number, or else that number. An
   * account's keys say nothing of its bank's other rows.
   */
  long quietUntil(long seqno) {
    long quiet = seqno;
    for (long step = 1; account == null && quiet < through(); step *= 4) {
      long mark = markFrom(quiet + step);
      Place last = lastRow(mark);
      if (last != null && last.seqno() > seqno) {
        break;
      }
      step = mark - quiet;
      quiet = mark;
    }
    return quiet;
  }

  /** The last row with one of the statement's entries, up to a mark. */
  @Nullable Place lastRow(long mark) {
    return keysByCurrency.values().stream()
        .map(key -> index.lastRow(key, mark))
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(Place::seqno).thenComparingInt(Place::number))
        .orElse(null);
  }

  /** Adds the entries after a mark to sums by currency. */
  void addEntriesAfter(long mark, Map<String, Long> sums) {
    keysByCurrency.forEach(
        (currency, key) -> sums.merge(currency, index.sumAfter(key, mark), Long::sum));
  }

  OwnedRow rowAt(Place place) {
    if (ownersByTag.isEmpty()) {
      for (RecordOwner owner : owners) {
        ownersByTag.computeIfAbsent(Place.tagOf(owner.key()), tag -> new ArrayList<>()).add(owner);
      }
    }
    for (RecordOwner owner : ownersByTag.getOrDefault(place.ownerTag(), List.of())) {
      // A scan, because only a row tells which transaction wrote it.
      List<Row> found = reader.scan(owner.table(), KeyRange.only(place.keyUnder(owner.key())), 1);
      if (!found.isEmpty()) {
        return new OwnedRow(owner, found.get(0));
      }
    }
    throw TidemarkException.unavailable("this node's index names a row that it lacks; ask another");
  }
}
