package io.tidemark.replica.tail;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.RowChange;
import io.tidemark.store.txn.audit.PackedCall;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** A committed write to a table. Its value stays in the log entry until somebody needs it. */
public final class LoggedRow {
  public static final Comparator<LoggedRow> LOG_ORDER =
      (one, other) ->
          one.seqno() != other.seqno()
              ? Long.compare(one.seqno(), other.seqno())
              : Integer.compare(one.number, other.number);

  private final LoggedTransaction transaction;
  private final long seqno;
  private final int number;
  private final String table;
  private final Bytes key;
  private final boolean deleted;
  private final boolean appended;
  private final byte[] valueArray;
  private final int valueOffset;
  private final int valueLength;

  LoggedRow(
      LoggedTransaction transaction,
      int number,
      String table,
      Bytes key,
      boolean deleted,
      boolean appended,
      byte[] valueArray,
      int valueOffset,
      int valueLength) {
    this.transaction = transaction;
    seqno = transaction.id().seqno();
    this.number = number;
    this.table = table;
    this.key = key;
    this.deleted = deleted;
    this.appended = appended;
    this.valueArray = valueArray;
    this.valueOffset = valueOffset;
    this.valueLength = valueLength;
  }

  /** This row of the audit trail as JSON, given the rows that its transaction appended. */
  LoggedRow asAct(List<LoggedRow> appendedRows) {
    Row json =
        PackedCall.toJson(
            new Row(key, asChange().value(), transaction.id()),
            (name, wanted) ->
                appendedRows.stream()
                    .filter(row -> row.key.equals(wanted) && row.table.equals(name))
                    .findFirst()
                    .orElseThrow()
                    .asChange()
                    .value());
    byte[] value = json.value().array();
    return new LoggedRow(
        transaction, number, table, key, deleted, appended, value, 0, value.length);
  }

  public LoggedTransaction transaction() {
    return transaction;
  }

  public long seqno() {
    return seqno;
  }

  /** The place just after this row. It is the same on every node. */
  public FeedPosition position() {
    return new FeedPosition(transaction.id(), number);
  }

  public boolean follows(FeedPosition position) {
    long passed = position.id().seqno();
    return seqno > passed || (seqno == passed && number > position.rows());
  }

  public String table() {
    return table;
  }

  public Bytes key() {
    return key;
  }

  public boolean isDeleted() {
    return deleted;
  }

  boolean isAppended() {
    return appended;
  }

  /** The value, which is shared and must not be changed. */
  public ByteBuffer value() {
    return ByteBuffer.wrap(valueArray, valueOffset, valueLength);
  }

  public RowChange asChange() {
    byte[] value = Arrays.copyOfRange(valueArray, valueOffset, valueOffset + valueLength);
    return new RowChange(key, Bytes.wrap(value), deleted, transaction.millis(), appended);
  }
}
