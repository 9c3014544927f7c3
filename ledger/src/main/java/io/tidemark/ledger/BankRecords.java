package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.RecordIndex;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.RetiredRecord;
import io.tidemark.api.procedure.Transaction;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one bank's records on this node, in commit order. They lie under two owners for
 * each other bank, and three of its own, so this merges those. The rows of release 0.1.0 come
 * first, in order of arrival, which is all that their keys tell.
 *
 * <p>Where the node has an index, this leaves out rows that cannot matter to one statement, and
 * sums later ones without reading them. A statement is the same with any index, or none.
 */
final class BankRecords implements EntrySource {
  private static final int MOST_ROWS_AHEAD = 128;

  /**
   * The place after an entry.
   *
   * @param suffix the row's key without its owner
   * @param entry the entry's place in its row
   * @param last the row. A place between rows has none, and its cursor needs a {@link Landmark}
   */
  record Position(Bytes suffix, int entry, @Nullable LastRow last) {
    static final Position START = new Position(Bytes.EMPTY, -1, null);

    Position {
      Require.present("suffix", suffix);
    }

    static Position in(OwnedRow row, int entry) {
      var last = new LastRow(row.owner().table().name(), row.owner().key(), row.row().version());
      return new Position(row.suffix(), entry, last);
    }

    /** Whether it lies past the rows of release 0.1.0, and so has a sequence number. */
    boolean isStamp() {
      return suffix.length() == RecordKey.STAMP_BYTES && RecordKey.isStamped(suffix);
    }

    static Position after(long seqno) {
      return new Position(RecordKey.after(Bytes.EMPTY, seqno).from(), -1, null);
    }
  }

  /** The row that a place follows, and the transaction that wrote it. */
  record LastRow(String table, Bytes owner, TxId txid) {
    LastRow {
      Require.present("table", table);
      Require.present("owner", owner);
      Require.present("txid", txid);
    }

    /** It goes by the key alone, since this version may lack the other bank. */
    RecordOwner ownerIn(String bank) {
      List<String> named =
          Stream.of(owner.asUtf8().split("/", -1)).filter(name -> !name.isEmpty()).toList();
      return RecordOwner.allOf(bank, named).stream()
          .filter(each -> each.table().name().equals(table) && each.key().equals(owner))
          .findAny()
          .orElseThrow(() -> TidemarkException.badRequest("the cursor is not of this bank"));
    }
  }

  /** The next row of one source, and what gives the rest of them. */
  private record Head(OwnedRow first, Supplier<@Nullable OwnedRow> rest) {}

  private final Transaction reader;
  private final List<RecordOwner> owners;
  private final Statements.Query query;
  private final Set<String> currencies;
  private final @Nullable StatementIndex index;
  private final PriorityQueue<Head> queue =
      new PriorityQueue<>(
          Comparator.comparing((Head head) -> head.first.suffix())
              .thenComparing(head -> head.first.owner()));
  private Position position = Position.START;
  private List<Entry> ofHead = List.of();
  private int next;
  private long bytesRead;
  private boolean needsOtherAccounts;

  /** Set while it gives only the rows of release 0.1.0, because retired ones follow those. */
  private @Nullable RetiredRecord beforeRetired;

  /** Whether the queue has the index as its only source, and not the owners. */
  private boolean readsIndex;

  /** The mark from which {@link #skipIndexed} sums; null until it is first called. */
  private @Nullable Long skipMark;

  /** {@code currencies} are all in which the statement can have entries. */
  BankRecords(Transaction tx, Statements.Query query, Set<String> currencies) {
    reader = tx;
    this.query = query;
    this.currencies = currencies;
    owners = RecordOwner.allOf(query.owner(), Queries.banks(tx).banks());
    RecordIndex found = tx.recordIndex(Tables.PAYMENTS);
    index = found == null ? null : indexOf(found);
  }

  List<RecordOwner> owners() {
    return owners;
  }

  StatementIndex indexOf(RecordIndex any) {
    return new StatementIndex(reader, any, owners, query, currencies);
  }

  /**
   * A place from which the first entry that is not older than this time is its {@linkplain Edges
   * edge}.
   *
   * @param fromSeqno from where entries count for that
   */
  Position before(long atMs, long fromSeqno) {
    long low = Math.max(0, fromSeqno - 1);
    if (Edges.isInOrder(LedgerTime.start(reader), atMs)) {
      low = Math.max(low, Listing.firstSeqnoKept(reader, atMs));
      long retired = reader.retired().through().seqno();
      if (low < retired) {
        return Position.after(Math.max(low, Math.min(retired, Seal.lastSeqnoBefore(reader, atMs))));
      }
      OwnedRow older = rowBefore(atMs, low);
      if (older != null) {
        return Position.in(older, -1);
      }
    }
    return fromSeqno > 0
        ? Position.after(low)
        : new Position(Origin.firstKeyAt(Bytes.EMPTY, atMs), -1, null);
  }

  /** A row after {@code low} that is older than the time, and has few such after it. */
  private @Nullable OwnedRow rowBefore(long atMs, long low) {
    OwnedRow found = null;
    if (index != null) {
      long mark = index.markBefore(atMs, low);
      RecordIndex.Place last = mark == low ? null : index.lastRow(mark);
      found = last == null || last.seqno() <= low ? null : index.rowAt(last);
      if (mark < index.through()) {
        return found;
      }
    }
    long seqno = found == null ? low : RecordKey.seqno(found.suffix());
    RecordOwner latest = null;
    for (RecordOwner owner : owners) {
      long own = Listing.seqnoBefore(reader, owner.table(), owner.key(), seqno, atMs);
      latest = own > seqno ? owner : latest;
      seqno = own;
    }
    if (latest == null) {
      return found;
    }
    KeyRange ofTransaction = RecordKey.between(latest.key(), seqno - 1, seqno);
    return new OwnedRow(latest, reader.scan(latest.table(), ofTransaction, 1).get(0));
  }

  /**
   * Goes to a place among the rows that have not retired. Call it before the methods that follow.
   *
   * @param kept a later suffix, if no entry is known to lie between the place and that
   * @param withOtherAccounts whether an account's statement needs its bank's other entries too
   */
  void seek(Position place, @Nullable Bytes kept, boolean withOtherAccounts) {
    beforeRetired = null;
    startAt(place, kept == null ? place : new Position(kept, -1, null), withOtherAccounts);
  }

  /** Goes to a place among the rows of release 0.1.0, and will end after those. */
  void seekInFirstFormat(Position place, RetiredRecord following) {
    beforeRetired = following;
    startAt(place, place, true);
  }

  private void startAt(Position place, Position start, boolean withOtherAccounts) {
    position = place;
    needsOtherAccounts = withOtherAccounts;
    enqueueFrom(start.suffix, start.last == null ? null : start.last.ownerIn(query.owner()));
    open(hasNext() && head().suffix().equals(start.suffix) ? start.entry + 1 : 0);
  }

  /** Once it has passed one of the index's marks, it moves past all that the index has. */
  @Override
  public boolean skipIndexed(Map<String, Long> sums) {
    if (index == null || !isIndexed(head().suffix())) {
      return false;
    }
    long seqno = RecordKey.seqno(head().suffix());
    long mark = skipMark == null ? index.markFrom(seqno) : skipMark;
    if (seqno <= mark) {
      skipMark = mark;
      return false;
    }
    skipMark = Long.MAX_VALUE;
    index.addEntriesAfter(mark, sums);
    RecordIndex.Place last = index.lastRow(index.through());
    if (last != null && last.seqno() > mark) {
      // The cursor names the last row that was summed, so a version that lacks it is noticed.
      OwnedRow row = index.rowAt(last);
      position = Position.in(row, Entry.in(row.owner().table(), row.row()).size() - 1);
    }
    enqueueFrom(Position.after(index.through()).suffix, null);
    open(0);
    return true;
  }

  @Override
  public boolean hasNext() {
    return !queue.isEmpty();
  }

  @Override
  public @Nullable Entry peek() {
    return ofHead.isEmpty() ? null : ofHead.get(next);
  }

  @Override
  public void advance() {
    position = Position.in(head(), next);
    if (++next >= ofHead.size()) {
      dropHead();
      open(0);
    }
  }

  @Override
  public long bytesRead() {
    return bytesRead;
  }

  @Override
  public Position position() {
    return position;
  }

  /** Moves to this entry of the first row, or else to the start of the next row. */
  private void open(int entry) {
    for (next = entry; hasNext(); next = 0) {
      ofHead = Entry.in(head().owner().table(), head().row());
      if (next == 0 || next < ofHead.size()) {
        return;
      }
      dropHead();
    }
  }

  private OwnedRow head() {
    return queue.element().first;
  }

  private void dropHead() {
    enqueue(queue.remove().rest);
    if (!readsIndex && hasNext() && isListed(head().suffix())) {
      enqueueFrom(head().suffix(), null); // The rows of 0.1.0 are over.
    } else {
      leaveIndexAtItsEnd();
    }
  }

  /**
   * Starts afresh at a suffix. Rows that have just that suffix are left out before {@code last}.
   */
  private void enqueueFrom(Bytes suffix, @Nullable RecordOwner last) {
    queue.clear();
    readsIndex = isListed(suffix);
    if (readsIndex && index != null) {
      enqueue(index.rowsFrom(RecordKey.seqno(suffix), RecordKey.number(suffix)));
      leaveIndexAtItsEnd();
      return;
    }
    for (RecordOwner owner : owners) {
      Bytes key = owner.key().concat(suffix);
      // Rows of 0.1.0 under several owners can have one suffix. Those that sort first were read.
      enqueue(new Scan(owner, last != null && owner.compareTo(last) < 0 ? key.successor() : key));
    }
  }

  private void leaveIndexAtItsEnd() {
    if (readsIndex && index != null && queue.isEmpty()) {
      enqueueFrom(Position.after(index.through()).suffix, null);
    }
  }

  private void enqueue(Supplier<@Nullable OwnedRow> rows) {
    OwnedRow first = rows.get();
    if (first != null) {
      bytesRead += readsIndex ? first.row().value().length() : 0;
      queue.add(new Head(first, rows));
    }
  }

  /** Whether the index lists all the rows that are needed from this suffix on, up to its end. */
  private boolean isListed(Bytes suffix) {
    return !needsOtherAccounts && index != null && index.listsRows() && isIndexed(suffix);
  }

  private boolean isIndexed(Bytes suffix) {
    return index != null
        && suffix.length() == RecordKey.STAMP_BYTES
        && RecordKey.isStamped(suffix)
        && RecordKey.seqno(suffix) <= index.through();
  }

  /** One owner's rows. The more of them a page takes, the further it reads ahead. */
  private final class Scan implements Supplier<@Nullable OwnedRow> {
    private final RecordOwner owner;
    private final Deque<Row> rows = new ArrayDeque<>();
    private Bytes from;
    private int ahead = 2;
    private boolean ended;

    Scan(RecordOwner owner, Bytes from) {
      this.owner = owner;
      this.from = from;
    }

    @Override
    public @Nullable OwnedRow get() {
      if (rows.isEmpty() && !ended) {
        var rest = new KeyRange(from, RecordKey.after(owner.key(), 0).to());
        rows.addAll(
            beforeRetired == null
                ? reader.scan(owner.table(), rest, ahead)
                : beforeRetired.scanKept(
                    owner.table(), rest.intersect(owner.firstFormatRows()), ahead));
        rows.forEach(row -> bytesRead += row.value().length());
        ended = rows.size() < ahead;
        from = ended ? from : rows.getLast().key().successor();
        ahead = Math.min(2 * ahead, MOST_ROWS_AHEAD);
      }
      return rows.isEmpty() ? null : new OwnedRow(owner, rows.removeFirst());
    }
  }
}
