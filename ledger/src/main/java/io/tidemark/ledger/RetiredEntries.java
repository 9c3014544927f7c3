package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.RecordIndex;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.RetiredRecord;
import io.tidemark.ledger.BankRecords.Position;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A bank's entries that are only in the archive. With the archive's indexes, it reads only an
 * account's own transactions, or the stretches between marks in which a bank has a row. It ends at
 * the last retired transaction, or when the query's time is up.
 */
final class RetiredEntries implements EntrySource {
  private final RetiredRecord record;
  private final long endSeqno;
  private final Map<Bytes, List<RecordOwner>> ownersByKey;
  private final Function<RecordIndex, StatementIndex> indexOf;
  private final boolean needsOtherAccounts;
  private final Deque<OwnedRow> rows = new ArrayDeque<>();
  private List<Entry> ofFirstRow = List.of();
  private int next;
  private Position position;
  private long bytesRead;

  /** Every row up to this sequence number has been fetched, summed or ruled out. */
  private long passed;

  private boolean hasMoved;

  /** No entry that is dated earlier matters; 0 once the first entry has been met. */
  private long sinceMs;

  private @Nullable Map<String, Long> sums;

  RetiredEntries(
      RetiredRecord record,
      long endSeqno,
      BankRecords bank,
      Position start,
      boolean needsOtherAccounts) {
    this.record = record;
    this.endSeqno = endSeqno;
    this.needsOtherAccounts = needsOtherAccounts;
    ownersByKey = bank.owners().stream().collect(Collectors.groupingBy(RecordOwner::key));
    indexOf = bank::indexOf;
    position = start;
    passed = Math.max(0, RecordKey.seqno(start.suffix()) - 1);
    if (start.last() != null) {
      resumeWithin(start);
    }
  }

  /** Lets it jump to a time. The dates from its position on must be in order. */
  void skipBefore(long atMs) {
    sinceMs = atMs;
  }

  @Override
  public boolean hasNext() {
    while (rows.isEmpty()) {
      position = Position.after(passed);
      if (passed >= endSeqno || (hasMoved && record.isTimeUp())) {
        return false;
      }
      moveOn();
      hasMoved = true;
      open(0);
    }
    sinceMs = 0;
    return true;
  }

  @Override
  public Entry peek() {
    return ofFirstRow.get(next);
  }

  @Override
  public void advance() {
    position = Position.in(rows.getFirst(), next);
    if (++next == ofFirstRow.size()) {
      rows.removeFirst();
      open(0);
    }
  }

  @Override
  public boolean skipIndexed(Map<String, Long> later) {
    sums = later;
    return false;
  }

  @Override
  public long bytesRead() {
    return bytesRead;
  }

  @Override
  public Position position() {
    return position;
  }

  private void resumeWithin(Position start) {
    fetch(passed, passed + 1);
    rows.removeIf(row -> row.suffix().compareTo(start.suffix()) < 0);
    open(start.entry() + 1);
  }

  private void moveOn() {
    RecordIndex found = record.indexAfter(passed);
    if (found == null) {
      fetch(passed, endSeqno);
      return;
    }
    StatementIndex index = indexOf.apply(found);
    long early = sinceMs == 0 ? passed : index.markBefore(sinceMs, passed);
    long limit = sums == null ? index.through() : index.markFrom(passed);
    if (early > passed) {
      passed = early;
    } else if (sums != null && limit == passed) {
      index.addEntriesAfter(passed, sums);
      passed = index.through();
    } else if (index.listsRows() && !needsOtherAccounts) {
      long own = index.nextSeqno(passed);
      passed = Math.min(own - 1, limit);
      if (own <= limit) {
        fetch(passed, own);
      }
    } else {
      long quiet = index.quietUntil(passed);
      if (quiet > passed) {
        passed = quiet;
      } else {
        fetch(passed, index.markFrom(passed + 1));
      }
    }
  }

  private void fetch(long after, long through) {
    RetiredRecord.Part part = record.read(after, through);
    for (RetiredRecord.Appended appended : part.rows()) {
      Row row = appended.row();
      for (RecordOwner owner : ownersByKey.getOrDefault(RecordOwner.keyOf(row), List.of())) {
        if (owner.table().name().equals(appended.table())) {
          rows.add(new OwnedRow(owner, row));
          bytesRead += row.value().length();
        }
      }
    }
    passed = part.through();
  }

  /** Moves to this entry of the first row, or else to the first entry of a later row. */
  private void open(int entry) {
    for (next = entry; !rows.isEmpty(); next = 0) {
      ofFirstRow = Entry.in(rows.getFirst().owner().table(), rows.getFirst().row());
      if (next < ofFirstRow.size()) {
        return;
      }
      rows.removeFirst();
    }
  }
}
