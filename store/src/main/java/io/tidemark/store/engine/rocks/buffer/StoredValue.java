package io.tidemark.store.engine.rocks.buffer;

import com.google.common.primitives.Bytes;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Versioned;

/** A value as RocksDB and the hot cache hold it: term, sequence number, then the user's bytes. */
public final class StoredValue {
  private StoredValue() {}

  public static void append(Versioned value, ByteWriter out) {
    out.putNumber(value.term()).putNumber(value.seqno());
    out.put(value.value(), 0, value.value().length);
  }

  public static byte[] encode(Versioned value) {
    byte[] head = new ByteWriter(32).putNumber(value.term()).putNumber(value.seqno()).toArray();
    return Bytes.concat(head, value.value());
  }

  public static long seqnoOf(byte[] stored) {
    ByteReader in = new ByteReader(stored);
    var _ = in.getNumber();
    return in.getNumber();
  }

  public static Versioned decode(byte[] stored) {
    return decode(stored, 0, stored.length);
  }

  public static Versioned decode(byte[] array, int offset, int length) {
    ByteReader in = new ByteReader(array).reset(array, offset, length);
    return new Versioned(in.getNumber(), in.getNumber(), in.getBytes(in.remaining()));
  }
}
