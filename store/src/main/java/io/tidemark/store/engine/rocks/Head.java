package io.tidemark.store.engine.rocks;

import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.EngineException;
import org.jspecify.annotations.Nullable;

/** The record that says how far the state has come and how far back its history reaches. */
record Head(TxId position, TxId oldest) {
  /** Covers everything in the folder: columns, keys, values and undo records. */
  static final int FORMAT = 3;

  static byte[] key() {
    return new byte[] {'h'};
  }

  static Head decode(byte @Nullable [] stored) {
    if (stored == null) {
      return new Head(TxId.ZERO, TxId.ZERO);
    }
    ByteReader in = new ByteReader(stored);
    long format = in.getNumber();
    if (format != FORMAT) {
      throw new EngineException(
          EngineException.Kind.UNKNOWN_FORMAT,
          "the stored state has format %d, and this release reads format %d"
              .formatted(format, FORMAT),
          null);
    }
    return new Head(
        new TxId(in.getNumber(), in.getNumber()), new TxId(in.getNumber(), in.getNumber()));
  }

  static Head read(Reading reading) {
    return decode(reading.get(Column.META, key()));
  }

  void put(Writes writes) {
    ByteWriter out = new ByteWriter(64).putNumber(FORMAT);
    out.putNumber(position.term()).putNumber(position.seqno());
    out.putNumber(oldest.term()).putNumber(oldest.seqno());
    writes.put(Column.META, key(), out);
  }
}
