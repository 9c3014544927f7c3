package io.tidemark.store.history;

import com.google.common.primitives.Ints;
import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Versioned;

/**
 * Consecutive rows as digests and backups encode them: sized key, term, sequence number and sized
 * value.
 */
final class EncodedRows {
  private final ByteWriter bytes = new ByteWriter(4096);

  /** Where each row starts, and then where the last one ends. */
  private int[] starts = new int[64];

  private int count;

  /** Reads back one row. */
  static Row read(ByteReader in) {
    Bytes key = Bytes.wrap(in.getBytes(in.getLength()));
    TxId written = new TxId(in.getNumber(), in.getNumber());
    return new Row(key, Bytes.wrap(in.getBytes(in.getLength())), written);
  }

  /** Passes over one row. */
  static void skip(ByteReader in) {
    var _ = in.skip(in.getLength());
    var _ = in.getNumber();
    var _ = in.getNumber();
    var _ = in.skip(in.getLength());
  }

  void add(byte[] key, Versioned value) {
    bytes.putSized(key, 0, key.length).putNumber(value.term()).putNumber(value.seqno());
    bytes.putSized(value.value(), 0, value.value().length);
    starts = Ints.ensureCapacity(starts, count + 2, count);
    starts[++count] = bytes.size();
  }

  int count() {
    return count;
  }

  int sizeBytes() {
    return bytes.size();
  }

  void copyTo(ByteWriter out, int row) {
    out.put(bytes.array(), starts[row], starts[row + 1] - starts[row]);
  }

  Bytes key(int row) {
    ByteReader in = new ByteReader().reset(bytes.array(), starts[row], bytes.size() - starts[row]);
    return Bytes.wrap(in.getBytes(in.getLength()));
  }
}
