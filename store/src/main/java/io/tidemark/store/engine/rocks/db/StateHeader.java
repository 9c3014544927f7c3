package io.tidemark.store.engine.rocks.db;

import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.EngineException;
import org.jspecify.annotations.Nullable;

/** The record that says how far the state has come and how far back its history reaches. */
public record StateHeader(TxId position, TxId oldest) {
  /** Covers everything in the folder: columns, keys, values and undo records. */
  public static final int FORMAT = 6;

  /** That of release 0.1.0. Each earlier format only lacks parts, and ends at the first flush. */
  private static final int FIRST_FORMAT = 3;

  public static StateHeader decode(byte @Nullable [] stored) {
    if (stored == null) {
      return new StateHeader(TxId.ZERO, TxId.ZERO);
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
        new TxId(in.getNumber(), in.getNumber()), new TxId(in.getNumber(), in.getNumber()));
  }

  public static StateHeader read(RecordReader reading) {
    return decode(reading.get(Column.META, MetaKey.HEAD.key()));
  }

  public void put(AtomicWrites writes) {
    ByteWriter out = new ByteWriter(64).putNumber(FORMAT);
    out.putNumber(position.term()).putNumber(position.seqno());
    out.putNumber(oldest.term()).putNumber(oldest.seqno());
    writes.put(Column.META, MetaKey.HEAD.key(), out);
  }
}
