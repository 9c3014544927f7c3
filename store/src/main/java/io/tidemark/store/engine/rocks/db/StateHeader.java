package io.tidemark.store.engine.rocks.db;

import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.EngineException;
import org.jspecify.annotations.Nullable;

/**
 * The record that says how far the state has come and how far back its history reaches.
 *
 * @param hasRecordFiles until it has, the folder keeps the format of release 0.2.0
 * @param isNewestFormat until it is, release 0.4.0 can read the folder
 */
public record StateHeader(
    TxId position, TxId oldest, boolean hasRecordFiles, boolean isNewestFormat) {
  /** Covers everything in the folder: columns, keys, values and undo records. */
  public static final int FORMAT = 6;

  private static final int FORMAT_WITHOUT_VALUE_FILES = 5;
  private static final int FORMAT_WITHOUT_RECORD_FILES = 4;

  /** That of release 0.1.0, which only lacks columns. It becomes the newer at the first flush. */
  private static final int FIRST_FORMAT = 3;

  public static StateHeader decode(byte @Nullable [] stored) {
    if (stored == null) {
      return new StateHeader(TxId.ZERO, TxId.ZERO, false, false);
    }
    ByteReader in = new ByteReader(stored);
    long format = in.getNumber();
    if (format < FIRST_FORMAT || format > FORMAT) {
      throw new EngineException(
          EngineException.Kind.UNKNOWN_FORMAT,
          "the stored state has format %d, and this release reads formats %d to %d"
              .formatted(format, FIRST_FORMAT, FORMAT),
          null);
    }
    return new StateHeader(
        new TxId(in.getNumber(), in.getNumber()),
        new TxId(in.getNumber(), in.getNumber()),
        format >= FORMAT_WITHOUT_VALUE_FILES,
        format == FORMAT);
  }

  public static StateHeader read(RecordReader reading) {
    return decode(reading.get(Column.META, MetaKey.HEAD.key()));
  }

  /** The same format, at a position with no history before it. */
  public StateHeader beginningAt(TxId start) {
    return new StateHeader(start, start, hasRecordFiles, isNewestFormat);
  }

  public void put(AtomicWrites writes) {
    int earlier = hasRecordFiles ? FORMAT_WITHOUT_VALUE_FILES : FORMAT_WITHOUT_RECORD_FILES;
    ByteWriter out = new ByteWriter(64).putNumber(isNewestFormat ? FORMAT : earlier);
    out.putNumber(position.term()).putNumber(position.seqno());
    out.putNumber(oldest.term()).putNumber(oldest.seqno());
    writes.put(Column.META, MetaKey.HEAD.key(), out);
  }
}
