package io.tidemark.store.engine.rocks.values;

import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.MetaKey;
import java.util.Comparator;
import java.util.Locale;

/**
 * What the list says of one file. The counts of dead bytes only guide the choice of files to empty.
 *
 * @param keysAt where its frames end
 * @param checksum the CRC-32C of all its bytes
 * @param deadFrameBytes its frames to which no row points
 * @param deadKeyBytes the keys of those frames
 * @param neededThrough the end of the last undo run that points into it
 */
public record ValueFile(
    long number,
    int keysAt,
    int bytes,
    int checksum,
    long deadFrameBytes,
    long deadKeyBytes,
    long neededThrough,
    Origin origin) {
  /**
   * The move that wrote a file. Its rows are as new as their table, but the log has them only as
   * the older versions that they are.
   *
   * @param movedAt the state's position at that move
   * @param oldestSeqno no value that it moved is older
   */
  public record Origin(long movedAt, long oldestSeqno) {
    /** That of a file which no move wrote. */
    static final Origin FLUSH = new Origin(0, 0);
  }

  /** The order in which files are worth emptying. */
  public static final Comparator<ValueFile> DEADEST_FIRST =
      Comparator.comparingDouble(ValueFile::deadShare).reversed();

  static final String PREFIX = "values-";

  static String nameOf(long number) {
    return String.format(Locale.ROOT, "%s%06d.blob", PREFIX, number);
  }

  /**
   * Release 0.5.0 stored neither the dead keys nor the origin. The keys are then taken to have died
   * as the frames have, and the values to be of any age.
   */
  static ValueFile decode(byte[] stored, long lastMovedAt) {
    var in = new ByteReader(stored);
    long number = in.getNumber();
    int keysAt = in.getInt(Integer.MAX_VALUE);
    int bytes = in.getInt(Integer.MAX_VALUE);
    int checksum = (int) in.getNumber();
    long deadFrames = in.getNumber();
    long neededThrough = in.getNumber();
    boolean hasMore = in.remaining() > 0;
    long deadKeys = hasMore ? in.getNumber() : deadFrames * (bytes - keysAt) / keysAt;
    var origin = hasMore ? new Origin(in.getNumber(), in.getNumber()) : new Origin(lastMovedAt, 0);
    return new ValueFile(
        number, keysAt, bytes, checksum, deadFrames, deadKeys, neededThrough, origin);
  }

  public String name() {
    return nameOf(number);
  }

  public long liveFrameBytes() {
    return keysAt - deadFrameBytes;
  }

  /** About what emptying it would give back. */
  public long deadBytes() {
    return liveFrameBytes() == 0 ? bytes : deadFrameBytes + Math.min(deadKeyBytes, bytes - keysAt);
  }

  public double deadShare() {
    return (double) deadBytes() / bytes;
  }

  /** The most that a copy of its live values takes. */
  public long moveBytes() {
    return liveFrameBytes() == 0 ? 0 : bytes - deadFrameBytes;
  }

  /** With more dead frames and keys, which the history needs up to a sequence number. */
  ValueFile with(long frameBytes, long keyBytes, long neededSeqno) {
    return new ValueFile(
        number,
        keysAt,
        bytes,
        checksum,
        deadFrameBytes + frameBytes,
        deadKeyBytes + keyBytes,
        Math.max(neededThrough, neededSeqno),
        origin);
  }

  ValueFile writtenBy(Origin move) {
    return new ValueFile(
        number, keysAt, bytes, checksum, deadFrameBytes, deadKeyBytes, neededThrough, move);
  }

  void put(AtomicWrites writes) {
    var out = new ByteWriter(64).putNumber(number).putNumber(keysAt).putNumber(bytes);
    out.putNumber(Integer.toUnsignedLong(checksum));
    out.putNumber(deadFrameBytes).putNumber(neededThrough).putNumber(deadKeyBytes);
    out.putNumber(origin.movedAt).putNumber(origin.oldestSeqno);
    writes.put(Column.META, MetaKey.VALUE_FILE.key(number), out);
  }
}
