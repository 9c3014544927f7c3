package io.tidemark.server.front.operation;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.log.LogEntry;
import io.tidemark.log.TrimmedException;
import io.tidemark.server.archive.Reading;
import io.tidemark.store.AppendedSpan;
import io.tidemark.store.Snapshot;
import io.tidemark.store.StoredTable;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.GetRequest;
import io.tidemark.wire.v1.ScanRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Pages of record tables. A forward scan of one owner's rows from an ID on goes through retired
 * periods by reading the archived log, a few megabytes for each page, so many of its pages may be
 * empty.
 */
final class RecordScans {
  private static final int LOG_BYTES = 8 << 20;

  /** Each retired row in a get may cost a chunk of the archive. */
  private static final int MOST_KEYS = 16;

  private final Sources sources;
  private final boolean waitsForArchive;

  /** Unless it may wait for the archive, it throws {@link ArchiveNeeded} for a retired row. */
  RecordScans(Sources sources, boolean waitsForArchive) {
    this.sources = sources;
    this.waitsForArchive = waitsForArchive;
  }

  /** Whether the request needs this class, or is refused by it. */
  static boolean covers(Table table, ScanRequest request) {
    boolean hasSpan = request.hasAppendedAfter() || request.hasAppendedThrough();
    if (hasSpan && table.layout() != Table.Layout.RECORD) {
      throw TidemarkException.badRequest(
          table.name() + " is no record table, so it has no appends");
    }
    return table.layout() == Table.Layout.RECORD;
  }

  /**
   * Whether the range lies in one owner's rows and starts at an ID, and so may need the archive.
   */
  static boolean followsOneOwner(KeyRange range) {
    int mark = RecordKey.markIn(range.from().array(), 0);
    return mark >= 0
        && range.from().length() >= mark + RecordKey.STAMP_BYTES
        && range.equals(range.intersect(RecordKey.after(range.from().slice(0, mark), -1)));
  }

  /** Whether a get is small enough to be answered from the archive, and may need to be. */
  static boolean mayReplay(GetRequest request) {
    return request.getKeysCount() <= MOST_KEYS
        && request.getKeysList().stream()
            .anyMatch(name -> RecordKey.isStamped(Wire.bytes(name.getKey())));
  }

  /** A key's row in any table, retired or not. */
  @Nullable Row row(Snapshot snapshot, Table table, Bytes key) {
    if (table.layout() != Table.Layout.RECORD
        || !RecordKey.isStamped(key)
        || RecordKey.seqno(key) > snapshot.retired().through().seqno()) {
      return snapshot.row(table, key);
    }
    var only = KeyRange.only(key);
    long seqno = RecordKey.seqno(key);
    List<Row> found = new ArrayList<>();
    // Rows that 0.1.0 put are never retired, and one may have a key like this.
    new StoredTable(table).scanKept(snapshot, only, 1, Long.MAX_VALUE, found::add);
    if (found.isEmpty() && seqno > 0) {
      var _ = replay(table, only, seqno - 1, seqno, found::add);
    }
    return found.isEmpty() ? null : found.getFirst();
  }

  void read(Snapshot snapshot, Table table, KeyRange range, ScanRequest request, PageWriter page) {
    long after =
        request.hasAppendedAfter() ? seqno(request.getAppendedAfter()) : AppendedSpan.START;
    long through =
        request.hasAppendedThrough() ? seqno(request.getAppendedThrough()) : Long.MAX_VALUE;
    TxId retired = snapshot.retired().through();
    if (request.getSkipArchived()) {
      page.leftOut(retired);
    } else if (!request.getReverse() && followsOneOwner(range) && retired.seqno() > 0) {
      int mark = RecordKey.markIn(range.from().array(), 0);
      long first = seqno(RecordKey.seqno(range.from().slice(0, mark + RecordKey.STAMP_BYTES)));
      long archivedAfter = Math.max(Math.max(after, first - 1), 0);
      if (archivedAfter < retired.seqno()) {
        if (archivedAfter >= through) {
          return;
        }
        long last =
            replay(table, range, archivedAfter, Math.min(through, retired.seqno()), page::take);
        Bytes next = RecordKey.of(range.from().slice(0, mark), last + 1, 0);
        if (last < through && range.contains(next)) {
          page.goOnFrom(next);
        }
        return;
      }
    }
    if (after >= through) {
      return;
    }
    var span = new AppendedSpan(table, after, through, request.getSkipArchived());
    Order order = Order.of(request.getReverse());
    if (request.getSpanIdsList().stream()
        .anyMatch(id -> id.getSeqno() == after || id.getSeqno() == through)) {
      span.scanWithFrozen(snapshot, range, order, page::take, page::passOver);
    } else {
      span.scan(snapshot, range, order, page::take);
    }
  }

  /** Shows each row that the next part of the log appends, and returns where that part ends. */
  long replayAll(long after, BiConsumer<String, Row> visitor) {
    return replay(
        key -> Family.ofKey(key) == Family.RECORD,
        after,
        Long.MAX_VALUE,
        (key, row) -> {
          visitor.accept(Space.ofKey(key).name(), row);
          return true;
        });
  }

  /** Adds the range's rows from the next part of the log, and returns where that part ends. */
  private long replay(Table table, KeyRange range, long after, long through, Predicate<Row> page) {
    return replay(
        Space.of(table)::contains,
        after,
        through,
        (_, row) -> !range.contains(row.key()) || page.test(row));
  }

  /** Both tests are given stored keys, in arrays that may be longer. */
  private long replay(
      Predicate<byte[]> isWanted, long after, long through, BiPredicate<byte[], Row> wantsMore) {
    var reader = new BatchReader();
    long last = after;
    for (LogEntry entry : committedAfter(after)) {
      byte[] payload = entry.kind() == LogEntry.Kind.DATA ? entry.payload() : Bytes.EMPTY.array();
      reader.open(new TxBatch(entry.term(), entry.firstSeqno(), entry.count(), payload));
      while (reader.next() && reader.seqno() <= through) {
        if (reader.seqno() > after && isWanted.test(reader.keyArray())) {
          var row =
              new Row(
                  Space.userKey(reader.copyKey()),
                  Bytes.wrap(Objects.requireNonNull(reader.copyValue())),
                  new TxId(entry.term(), reader.seqno()));
          if (!wantsMore.test(reader.keyArray(), row)) {
            return last; // A full page says where to go on by itself.
          }
        }
      }
      last = Math.min(entry.lastSeqno(), through);
    }
    return last;
  }

  private List<LogEntry> committedAfter(long seqno) {
    if (!waitsForArchive) {
      throw new ArchiveNeeded();
    }
    try {
      // The disk may still hold a deposed leader's entry where a committed one now belongs.
      var terms = sources.replica().replicaStatus().terms();
      List<LogEntry> entries =
          sources.archive().log(() -> terms, Reading.APPENDS).read(seqno, LOG_BYTES).stream()
              .takeWhile(entry -> terms.termAt(entry.lastSeqno()) == entry.term())
              .toList();
      if (entries.isEmpty()) {
        throw TidemarkException.unavailable("this node's disk has not taken what is committed");
      }
      return entries;
    } catch (TrimmedException gone) {
      throw new TidemarkException(
          ErrorCode.TOO_OLD, "these rows are retired, and the archive's log starts later");
    }
  }

  /** Sequence numbers are unsigned on the wire, and no store gets near the upper half. */
  private static long seqno(long unsigned) {
    return unsigned < 0 ? Long.MAX_VALUE : unsigned;
  }
}
