package io.tidemark.store.engine;

import io.tidemark.api.procedure.RecordKey;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.Versioned;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The rows that consecutive transactions appended to any record table, in commit order.
 *
 * @param through the sequence number of the last of those transactions
 */
public record AppendedRows(List<Appended> rows, long through) {
  private static final int ROW_OVERHEAD_BYTES = 64;
  private static final ScanRange RECORD =
      ScanRange.forward(
          new byte[] {Family.RECORD.code()}, new byte[] {Family.RECORD.code(), RecordKey.MARK});

  /** A row, under its stored key. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared as a whole.
  public record Appended(byte[] key, Versioned stored) {
    public long seqno() {
      return stored.seqno();
    }

    private int number() {
      return Stamp.number(key, key.length);
    }

    private long bytes() {
      return (long) key.length + stored.value().length + ROW_OVERHEAD_BYTES;
    }
  }

  /**
   * Reads those after one sequence number, and up to another at most. The span is shortened if they
   * outgrow {@code mostBytes} or the segments end, but not to less than one transaction.
   */
  public static AppendedRows read(View state, long after, long limit, long mostBytes) {
    long files = state.inCommitOrderAfter();
    try (Cursor inOrder = state.scanInCommitOrder(after, limit).orElse(null)) {
      return inOrder == null
          ? readAndSort(state, after, files > after ? Math.min(limit, files) : limit, mostBytes)
          : readInOrder(inOrder, limit, mostBytes);
    }
  }

  private static AppendedRows readInOrder(Cursor cursor, long limit, long mostBytes) {
    List<Appended> rows = new ArrayList<>();
    for (long bytes = 0; cursor.next(); ) {
      var row = new Appended(cursor.key(), cursor.value());
      if (RequestKeys.RESULTS.contains(row.key)) {
        continue;
      }
      bytes += row.bytes();
      if (bytes > mostBytes && !rows.isEmpty() && rows.getFirst().seqno() < row.seqno()) {
        rows.removeIf(each -> each.seqno() == row.seqno());
        return new AppendedRows(rows, row.seqno() - 1);
      }
      rows.add(row);
    }
    return new AppendedRows(rows, limit);
  }

  /** Segments give their rows in key order, so the span is halved whenever those take too much. */
  private static AppendedRows readAndSort(View state, long after, long limit, long mostBytes) {
    List<Appended> rows = new ArrayList<>();
    long through = limit;
    long bytes = 0;
    try (Cursor cursor = state.scanAppended(RECORD, after, limit)) {
      while (cursor.next()) {
        var row = new Appended(cursor.key(), cursor.value());
        if (row.seqno() <= through && !RequestKeys.RESULTS.contains(row.key)) {
          rows.add(row);
          bytes += row.bytes();
        }
        while (bytes > mostBytes && through > after + 1) {
          long half = after + (through - after) / 2;
          rows.removeIf(each -> each.seqno() > half);
          bytes = rows.stream().mapToLong(Appended::bytes).sum();
          through = half;
        }
      }
    }
    rows.sort(Comparator.comparingLong(Appended::seqno).thenComparingInt(Appended::number));
    return new AppendedRows(rows, through);
  }
}
