package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Retired;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one bank's records, in commit order. They lie under two owners for each other
 * bank, and three of its own, so this merges those. The rows of release 0.1.0 come first, in order
 * of arrival, which is all that their keys tell.
 */
final class BankRecords {
  private static final int MOST_ROWS_AHEAD = 128;

  /**
   * The place after an entry.
   *
   * @param suffix the row's key without its owner
   * @param entry the entry's place in its row
   * @param last the row, unless this is a place between rows
   */
  record Position(Bytes suffix, int entry, @Nullable LastRow last) {
    static final Position START = new Position(Bytes.EMPTY, -1, null);

    Position {
      Require.present("suffix", suffix);
    }

    static Position after(long seqno) {
      return new Position(RecordKey.after(Bytes.EMPTY, seqno).from(), -1, null);
    }
  }

  /** Lets a later query check that it sees the same history. */
  record LastRow(String table, Bytes owner, TxId txid) {
    LastRow {
      Require.present("table", table);
      Require.present("owner", owner);
      Require.present("txid", txid);
    }
  }

  private final Reader reader;
  private final List<Source> sources = new ArrayList<>();
  private final PriorityQueue<Source> queue =
      new PriorityQueue<>(
          Comparator.comparing((Source source) -> source.suffix)
              .thenComparing(source -> source.owner));
  private Position position = Position.START;
  private List<Entry> ofHead = List.of();
  private int next;
  private long bytesRead;

  BankRecords(Reader reader, String bank) {
    this.reader = reader;
    RecordOwner.allOf(bank, Queries.banks(reader).banks())
        .forEach(owner -> sources.add(new Source(owner)));
  }

  /**
   * A place from which the first entry that is not older than this time is its {@linkplain Edges
   * edge}.
   *
   * @param fromSeqno from where entries count for that
   */
  Position before(long atMs, long fromSeqno) {
    long low = Math.max(0, fromSeqno - 1);
    long seqno = low;
    if (Edges.isInOrder(LedgerTime.start(reader), atMs)) {
      low = Math.max(low, Listing.firstSeqnoKept(reader, atMs));
      requireKept(Position.after(low));
      seqno = low;
      for (Source source : sources) {
        seqno = Listing.seqnoBefore(reader, source.owner.table(), source.owner.key(), seqno, atMs);
      }
    }
    // Just before the record that was found, so that a cursor names it and notices if it is undone.
    return fromSeqno > 0
        ? Position.after(Math.max(low, seqno - 1))
        : new Position(Origin.firstKeyAt(Bytes.EMPTY, atMs), -1, null);
  }

  /**
   * Call it once, before the methods that follow.
   *
   * @param seal up to which no entry follows the place, if that is known
   */
  void seek(Position place, @Nullable Seal seal) {
    Bytes kept = seal == null ? null : seal.pastRetired(reader, place.suffix);
    Position start = kept == null ? place : new Position(kept, -1, null);
    requireKept(start);
    position = place;
    RecordOwner last = start.last == null ? null : requireSeen(start, start.last);
    for (Source source : sources) {
      Bytes key = source.owner.key().concat(start.suffix);
      // Rows of 0.1.0 under several owners can have one suffix. Those that sort first were read.
      source.from = last != null && source.owner.compareTo(last) < 0 ? key.successor() : key;
      enqueue(source);
    }
    open(start.entry + 1);
  }

  boolean hasNext() {
    return !queue.isEmpty();
  }

  Entry peek() {
    return ofHead.get(next);
  }

  void advance() {
    Source source = queue.element();
    var last =
        new LastRow(source.owner.table().name(), source.owner.key(), source.head().version());
    position = new Position(source.suffix, next, last);
    if (++next == ofHead.size()) {
      dropHead();
      open(0);
    }
  }

  /** The size of the rows that it has fetched, those that lie ahead included. */
  long bytesRead() {
    return bytesRead;
  }

  Position position() {
    return position;
  }

  /** A scan would refuse too, but its advice is for those who read tables. */
  private void requireKept(Position start) {
    Retired retired = reader.retired();
    long through = retired.through().seqno();
    if (through > 0 && start.suffix.compareTo(Position.after(through).suffix) < 0) {
      throw TidemarkException.about(
          ErrorCode.TOO_OLD,
          retired.through(),
          "entries up to %s (%s) are only in the archive. Give a later since or cycle, or use 'tidemark ledger statement', which reads the archive"
              .formatted(retired.through(), retired.sealedAt()));
    }
  }

  private RecordOwner requireSeen(Position start, LastRow last) {
    RecordOwner owner =
        sources.stream()
            .map(source -> source.owner)
            .filter(each -> each.table().name().equals(last.table) && each.key().equals(last.owner))
            .findAny()
            .orElseThrow(() -> TidemarkException.badRequest("the cursor is not of this bank"));
    Listing.requireSeen(reader, owner.table(), owner.key().concat(start.suffix), last.txid);
    return owner;
  }

  /** Moves to this entry of the first row, or else to the first entry of a later row. */
  private void open(int entry) {
    for (next = entry; hasNext(); next = 0) {
      ofHead = Entry.in(queue.element().owner.table(), queue.element().head());
      if (next < ofHead.size()) {
        return;
      }
      dropHead();
    }
  }

  private void dropHead() {
    Source source = queue.remove();
    source.rows.removeFirst();
    enqueue(source);
  }

  private void enqueue(Source source) {
    if (source.rows.isEmpty() && !source.ended) {
      var rest = new KeyRange(source.from, RecordKey.after(source.owner.key(), 0).to());
      source.rows.addAll(reader.scan(source.owner.table(), rest, source.ahead));
      source.rows.forEach(row -> bytesRead += row.value().length());
      source.ended = source.rows.size() < source.ahead;
      source.from = source.ended ? source.from : source.rows.getLast().key().successor();
      source.ahead = Math.min(2 * source.ahead, MOST_ROWS_AHEAD);
    }
    if (!source.rows.isEmpty()) {
      source.suffix = source.owner.suffixOf(source.head());
      queue.add(source);
    }
  }

  /** One owner's rows. The more of them a page takes, the further it reads ahead. */
  private static final class Source {
    final RecordOwner owner;
    final Deque<Row> rows = new ArrayDeque<>();
    Bytes from = Bytes.EMPTY;
    Bytes suffix = Bytes.EMPTY;
    int ahead = 2;
    boolean ended;

    Source(RecordOwner owner) {
      this.owner = owner;
    }

    Row head() {
      return rows.getFirst();
    }
  }
}
