package io.tidemark.api.procedure;

import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One query's way to the {@linkplain Retired retired} rows of an application's record tables, which
 * are only in the archive. Any call may wait for that, and fails with {@code UNAVAILABLE} while it
 * is down, or with {@code TOO_OLD} for rows that its retention has given up.
 */
public interface RetiredRecord {
  /** A row, with the name of its table. */
  record Appended(String table, Row row) {}

  /** All the application's rows of some transactions, in commit order, and the last of those. */
  record Part(List<Appended> rows, long through) {}

  /** The rows after one sequence number, as far as another or for a few megabytes. */
  Part read(long after, long through);

  /**
   * An index of the retired rows that follow a sequence number, as far as its {@link
   * RecordIndex#through}. Ask it about no earlier ones. Where there is none, {@link #read} them.
   */
  @Nullable RecordIndex indexAfter(long seqno);

  /**
   * How far the archive has given rows up, if all of those are dated before this time. Else 0. A
   * query that has asked with {@code Long.MAX_VALUE}, and then gets {@code TOO_OLD} at a later hole
   * that was given up, learns the end of that hole by asking so again.
   */
  long givenUpBefore(long millis);

  /** Scans the rows that the node still has, where {@link Reader#scan} would refuse the range. */
  List<Row> scanKept(Table table, KeyRange range, int limit);

  /** Whether the query has waited so long, or read so much, that it should return a cursor. */
  boolean isTimeUp();
}
