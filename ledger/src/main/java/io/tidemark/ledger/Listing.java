package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Retired;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One owner's rows in a record table, in commit order. A cursor is the part of a key after the
 * owner: the place from which to go on. Whatever commits later sorts after it, so none is missed.
 *
 * <p>That holds only within one history. So a place either follows a row, whose whole ID it holds,
 * or it follows the retired rows, and then the cursor's {@link Seal} says of which history.
 */
record Listing<T>(Transaction reader, Table table, Bytes owner, Function<Row, T> decoder) {
  /** A search looks at no more than this many pages of records that are a little too old. */
  private static final int SKIPPED_PAGES = 40;

  private static final long SEQNO_LIMIT = 1L << 48;

  /** Starts a cursor that holds a time before its place. No key has it after the owner. */
  private static final byte WAITING = (byte) 0xFE;

  private static final int WAITING_BYTES = 1 + Long.BYTES;
  private static final int CHECK_BYTES = 2;

  /** Starts a cursor that holds, before a row's place, how many of its parts have been listed. */
  private static final byte WITHIN = (byte) 0xFD;

  private static final int WITHIN_BYTES = 1 + Long.BYTES;

  /**
   * Some of the records.
   *
   * @param next the cursor after them
   */
  record Page<T>(List<T> records, Bytes next, boolean more) {}

  /** The page at the cursor, or else at the first record from that time, or else the first. */
  Page<T> page(@Nullable Bytes cursor, @Nullable Long sinceMs) {
    var given = SealedCursor.decode(cursor);
    Bytes from = start(given.rest(), given.seal(), sinceMs);
    return pageOf(scan(from, Queries.PAGE_ROWS + 1), given.rest());
  }

  /** The same, but a record that is too large for a result is split, and fills several pages. */
  Page<T> pageInParts(
      @Nullable Bytes cursor, @Nullable Long sinceMs, Function<T, List<T>> splitter) {
    long listed = 0;
    var given = SealedCursor.decode(cursor);
    Bytes place = given.rest();
    if (place != null && place.length() > WITHIN_BYTES && place.byteAt(0) == WITHIN) {
      listed = place.slice(1, WITHIN_BYTES).asLong();
      place = place.slice(WITHIN_BYTES, place.length());
    }
    Bytes from = start(place, given.seal(), sinceMs);
    List<Row> rows = scan(from, Queries.PAGE_ROWS + 1);
    if (rows.isEmpty() || !Queries.fitting(rows.subList(0, 1), decoder).isEmpty()) {
      return pageOf(rows, place);
    }
    Row row = rows.get(0);
    List<T> parts = splitter.apply(decoder.apply(row));
    int first = row.key().equals(from) ? (int) Math.max(0, Math.min(listed, parts.size())) : 0;
    List<T> records = Queries.fitting(parts.subList(first, parts.size()), part -> part);
    int end = first + records.size();
    if (end == parts.size()) {
      return sealedIfLast(records, cursorAt(after(row)), rows.size() > 1);
    }
    Bytes within = Bytes.wrap(new byte[] {WITHIN}).concat(Bytes.ofLong(end));
    return new Page<>(records, within.concat(cursorAt(row.key())), true);
  }

  private Bytes start(@Nullable Bytes cursor, @Nullable Seal seal, @Nullable Long sinceMs) {
    if (cursor != null) {
      return resume(cursor, seal, row -> true);
    }
    return sinceMs != null && sinceMs > 0 ? firstKeySince(sinceMs) : owner;
  }

  private Page<T> pageOf(List<Row> rows, @Nullable Bytes cursor) {
    List<T> records = Queries.page(rows, decoder);
    Bytes next =
        !records.isEmpty()
            ? after(rows.get(records.size() - 1))
            : cursor == null ? afterSkipped() : owner.concat(cursor);
    return sealedIfLast(records, cursorAt(next), records.size() < rows.size());
  }

  private Page<T> sealedIfLast(List<T> records, Bytes next, boolean more) {
    return new Page<>(records, more ? next : SealedCursor.encode(Seal.newest(reader), next), more);
  }

  /** Names the last row that a search passed, so that a later page notices if it was undone. */
  private Bytes afterSkipped() {
    KeyRange kept = RecordKey.after(owner, reader.retired().through().seqno());
    List<Row> last = reader.scan(table, kept, Order.REVERSE, 1);
    return last.isEmpty() ? kept.from() : after(last.get(0));
  }

  /** Whether the cursor is that of a page of only some records, which has met none so far. */
  static boolean isWaiting(@Nullable Bytes cursor) {
    Bytes rest = SealedCursor.decode(cursor).rest();
    return rest != null && rest.length() >= WAITING_BYTES && rest.byteAt(0) == WAITING;
  }

  /**
   * A page of only some records. Its cursor does not show where the others lie, unless a whole
   * {@link Sieve} of them had to be passed. So until it has met a record, the cursor holds the time
   * and the place after the last visible record before that.
   *
   * @param visibleAtOnce whether a row has been visible since it was written. One that follows the
   *     cursor is then new whatever its date. Any other may be old, and only its date tells
   */
  Page<T> page(
      @Nullable Bytes cursor,
      @Nullable Long sinceMs,
      Predicate<Row> visible,
      Predicate<Row> visibleAtOnce) {
    if (cursor == null && sinceMs != null && sinceMs > 0) {
      return sifted(
          firstKeySince(sinceMs),
          visible,
          passed -> passed != null ? cursorAt(passed) : waiting(sinceMs, afterLast(visible)));
    }
    var given = SealedCursor.decode(cursor);
    Bytes start = Objects.requireNonNullElse(given.rest(), Bytes.EMPTY);
    if (!isWaiting(cursor)) {
      return sifted(
          resume(start, given.seal(), visible),
          visible,
          passed -> passed == null ? start : cursorAt(passed));
    }
    long since = start.slice(1, WAITING_BYTES).asLong();
    return sifted(
        resume(start.slice(WAITING_BYTES, start.length()), given.seal(), visible),
        visible.and(row -> atMs(row) >= since || visibleAtOnce.test(row)),
        passed -> passed == null ? start : waiting(since, passed));
  }

  /**
   * @param ifEmpty the cursor of an empty page, from the key at which the search gave up, if it did
   */
  private Page<T> sifted(
      Bytes from, Predicate<Row> shown, Function<@Nullable Bytes, Bytes> ifEmpty) {
    Sieve sieve =
        Sieve.of(
            last -> scan(last == null ? from : last.key().successor(), Queries.PAGE_ROWS), shown);
    List<T> records = Queries.page(sieve.rows(), decoder);
    Row stoppedAt = sieve.stoppedAt();
    Bytes next =
        records.isEmpty()
            ? ifEmpty.apply(stoppedAt == null ? null : after(stoppedAt))
            : cursorAt(after(sieve.rows().get(records.size() - 1)));
    return sealedIfLast(records, next, stoppedAt != null || records.size() < sieve.rows().size());
  }

  /** A key that no visible row follows. */
  private Bytes afterLast(Predicate<Row> visible) {
    KeyRange kept = RecordKey.after(owner, reader.retired().through().seqno());
    Sieve sieve =
        Sieve.of(
            last ->
                reader.scan(
                    table,
                    last == null ? kept : new KeyRange(kept.from(), last.key()),
                    Order.REVERSE,
                    Queries.PAGE_ROWS),
            visible);
    Row stoppedAt = sieve.stoppedAt();
    return !sieve.rows().isEmpty()
        ? after(sieve.rows().get(0))
        : stoppedAt == null ? kept.from() : after(stoppedAt);
  }

  /** Too short to give away what the row holds. */
  private static Bytes check(Row row) {
    var crc = new CRC32C();
    crc.update(row.value().array());
    return Bytes.ofLong(crc.getValue()).slice(Long.BYTES - CHECK_BYTES, Long.BYTES);
  }

  private Bytes waiting(long sinceMs, Bytes from) {
    return Bytes.wrap(new byte[] {WAITING}).concat(Bytes.ofLong(sinceMs)).concat(cursorAt(from));
  }

  private Bytes resume(Bytes cursor, @Nullable Seal seal, Predicate<Row> shown) {
    boolean isPlace =
        cursor.isEmpty() || cursor.byteAt(0) == RecordKey.MARK || Origin.startsWithTime(cursor);
    if (!isPlace || SearchCursor.isOne(cursor)) {
      throw foreignCursor();
    }
    if (seal != null) {
      reader.requireInHistory(seal.txid());
    }
    int checkAt = RecordKey.STAMP_BYTES + Long.BYTES;
    if (cursor.length() >= checkAt && cursor.byteAt(0) == RecordKey.MARK) {
      Bytes key = owner.concat(cursor.slice(0, RecordKey.STAMP_BYTES));
      long term = cursor.slice(RecordKey.STAMP_BYTES, checkAt).asLong();
      Bytes given = cursor.slice(checkAt, cursor.length());
      var txid = new TxId(term, RecordKey.seqno(key));
      reader.requireInHistory(txid);
      if (txid.seqno() > reader.retired().through().seqno()
          && reader.scan(table, KeyRange.only(key), 1).stream()
              .noneMatch(shown.or(row -> check(row).equals(given)))) {
        throw foreignCursor();
      }
    }
    Bytes kept = seal == null ? null : seal.pastRetired(reader, cursor);
    return owner.concat(kept == null ? cursor : kept);
  }

  private static TidemarkException foreignCursor() {
    return TidemarkException.badRequest(
        "the cursor is not from this listing; repeat the first page's other arguments");
  }

  private Bytes cursorAt(Bytes key) {
    return key.slice(owner.length(), key.length());
  }

  /**
   * Where a search for this time begins: after the retired rows, if they are all older. If not, it
   * is zero, and the scan says that it reaches into the archive.
   */
  static long firstSeqnoKept(Reader reader, long atMs) {
    Retired retired = reader.retired();
    return atMs - disorderMs(reader, atMs) > retired.sealedAt().toEpochMilli()
        ? retired.through().seqno()
        : 0;
  }

  /** How far the dates of the records around this time may be out of order. */
  private static long disorderMs(Reader reader, long atMs) {
    return Edges.isInOrder(LedgerTime.start(reader), atMs) ? 0 : LedgerTime.OLD_DISORDER_MILLIS;
  }

  /**
   * The owner's last record that is older than this time, or {@code low} if that is later. The
   * records after {@code low} must be in the order of their dates.
   */
  static long seqnoBefore(Transaction reader, Table table, Bytes owner, long low, long atMs) {
    return new Listing<>(reader, table, owner, row -> row).bisect(low, atMs);
  }

  /**
   * The place after a row. The term sorts after the key as any suffix would, and says which
   * transaction wrote it. The check lets a reader return there who may not see the row, or no
   * longer, though it may not try cursors of its own making to learn where such rows lie.
   */
  private static Bytes after(Row row) {
    return RecordKey.isStamped(row.key()) && row.version().seqno() == RecordKey.seqno(row.key())
        ? row.key().concat(Bytes.ofLong(row.version().term())).concat(check(row))
        : row.key().successor();
  }

  private Bytes firstKeySince(long sinceMs) {
    long keptAfter = firstSeqnoKept(reader, sinceMs);
    LedgerTime.Start start = LedgerTime.start(reader);
    if (start != null && Edges.isInOrder(start, sinceMs)) {
      long low = Math.max(keptAfter, start.seqno() - 1);
      return RecordKey.after(owner, bisect(low, sinceMs)).from();
    }
    Bytes byTime =
        keptAfter > 0
            ? RecordKey.after(owner, keptAfter).from()
            : Origin.firstKeyAt(owner, sinceMs);
    List<Row> first = scan(byTime, 1);
    if (first.isEmpty() || first.get(0).key().byteAt(owner.length()) != RecordKey.MARK) {
      return byTime;
    }
    Bytes from =
        RecordKey.after(owner, bisect(keptAfter, sinceMs - LedgerTime.OLD_DISORDER_MILLIS)).from();
    for (int pages = 0; pages < SKIPPED_PAGES; pages++) {
      List<Row> rows = scan(from, Queries.PAGE_ROWS);
      for (Row row : rows) {
        if (atMs(row) >= sinceMs) {
          return row.key();
        }
        from = row.key().successor();
      }
      if (rows.size() < Queries.PAGE_ROWS) {
        return from;
      }
    }
    return RecordKey.after(owner, bisect(keptAfter, sinceMs)).from();
  }

  /** The sequence number of a record older than this time, whose next record is not older. */
  private long bisect(long keptAfter, long atMs) {
    long low = keptAfter;
    long high = SEQNO_LIMIT;
    // The first probe is at the low end, which settles it if no later record is older.
    for (long middle = low; low < high; middle = (low + high) >>> 1) {
      List<Row> next = scan(RecordKey.after(owner, middle).from(), 1);
      if (next.isEmpty() || atMs(next.get(0)) >= atMs) {
        high = middle;
      } else {
        low = RecordKey.seqno(next.get(0).key());
      }
    }
    return low;
  }

  private long atMs(Row row) {
    return Origin.decode(row.key(), owner.length(), Origin.decoder(row.value())).atMs();
  }

  private List<Row> scan(Bytes from, int limit) {
    return reader.scan(table, new KeyRange(from, KeyRange.prefix(owner).to()), limit);
  }
}
