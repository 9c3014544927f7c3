package io.tidemark.api.procedure;

import io.tidemark.api.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's time. A transaction is <em>dated</em> when it gets its ID, and no transaction has an
 * earlier date than the one before it. So the transactions of a span of time are a range of IDs.
 *
 * <p>Dates are milliseconds since 1970. They normally agree with the wall clocks, but do not follow
 * a clock that is set back. Deadlines go by {@link Transaction#now}, and not by dates.
 */
public final class LedgerTime {
  /** The server's table with the rows {@link #LATEST} and {@link #START}. */
  public static final Table TABLE = Table.of("sys.time", Table.Layout.LARGE);

  /** The key of the latest date. It changes all the time, so a call that reads it loses races. */
  public static final Bytes LATEST = Bytes.utf8("latest");

  /** The key of the {@link Start}, which is written once. */
  public static final Bytes START = Bytes.utf8("start");

  /** The room that a date takes in a row of {@link Transaction#appendDated}. */
  public static final int DATE_BYTES = 7;

  /**
   * Releases up to 0.2.0 dated a transaction when its run began. With sound clocks, their dates are
   * out of order by less than this.
   */
  public static final long OLD_DISORDER_MILLIS = 5_000;

  private LedgerTime() {}

  /** The first transaction that was dated in order. Those before it are of an earlier release. */
  public record Start(long seqno, long millis) {
    public Bytes encode() {
      return Bytes.ofLong(seqno).concat(Bytes.ofLong(millis));
    }
  }

  /** Null if no transaction up to this version was dated in order. */
  public static @Nullable Start start(Reader version) {
    Bytes value = version.get(TABLE, START);
    return value == null
        ? null
        : new Start(
            value.slice(0, Long.BYTES).asLong(), value.slice(Long.BYTES, value.length()).asLong());
  }

  /** The latest date at this version, or zero if the version is before the {@link Start}. */
  public static long latestMillis(Reader version) {
    Bytes value = version.get(TABLE, LATEST);
    return value == null ? 0 : value.asLong();
  }

  /** Reads the date that {@link Transaction#appendDated} had put at this offset of a value. */
  public static long readDate(Bytes value, int offset) {
    long doubled = 0;
    for (int i = DATE_BYTES - 1; i >= 0; i--) {
      doubled = doubled << 7 | (value.byteAt(offset + i) & 0x7f);
    }
    return doubled >>> 1;
  }

  /** Writes a date as a zigzag varint (protobuf's sint64) that is padded to {@link #DATE_BYTES}. */
  public static void writeDate(byte[] value, int offset, long millis) {
    long rest = millis << 1;
    for (int i = 0; i < DATE_BYTES - 1; i++, rest >>>= 7) {
      value[offset + i] = (byte) (rest | 0x80);
    }
    value[offset + DATE_BYTES - 1] = (byte) (rest & 0x7f);
  }
}
