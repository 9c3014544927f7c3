package io.tidemark.store.engine.rocks.values;

import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.MetaKey;
import java.util.Comparator;
import java.util.Locale;

/**
 * What the list says of one file.
 *
 * @param keysAt where its frames end
 * @param checksum the CRC-32C of all its bytes
 * @param deadBytes its frames to which no row points. They only guide the choice of files to empty
 * @param neededThrough the end of the last undo run that points into it
 */
public record ValueFile(
    long number, int keysAt, int bytes, int checksum, long deadBytes, long neededThrough) {
  /** The order in which files are worth emptying. */
  public static final Comparator<ValueFile> DEADEST_FIRST =
      Comparator.comparingDouble(file -> (double) file.liveBytes() / file.keysAt());

  static final String PREFIX = "values-";

  static String nameOf(long number) {
    return String.format(Locale.ROOT, "%s%06d.blob", PREFIX, number);
  }

  static ValueFile decode(byte[] stored) {
    var in = new ByteReader(stored);
    return new ValueFile(
        in.getNumber(),
        in.getInt(Integer.MAX_VALUE),
        in.getInt(Integer.MAX_VALUE),
        (int) in.getNumber(),
        in.getNumber(),
        in.getNumber());
  }

  public String name() {
    return nameOf(number);
  }

  public long liveBytes() {
    return keysAt - deadBytes;
  }

  /** The most that a copy of its live values takes. */
  public long moveBytes() {
    return liveBytes() == 0 ? 0 : bytes - deadBytes;
  }

  /** With more dead frames, which the history needs up to a sequence number. */
  ValueFile with(long diedBytes, long neededSeqno) {
    return new ValueFile(
        number,
        keysAt,
        bytes,
        checksum,
        deadBytes + diedBytes,
        Math.max(neededThrough, neededSeqno));
  }

  void put(AtomicWrites writes) {
    var out = new ByteWriter(48).putNumber(number).putNumber(keysAt).putNumber(bytes);
    out.putNumber(Integer.toUnsignedLong(checksum)).putNumber(deadBytes).putNumber(neededThrough);
    writes.put(Column.META, MetaKey.VALUE_FILE.key(number), out);
  }
}
