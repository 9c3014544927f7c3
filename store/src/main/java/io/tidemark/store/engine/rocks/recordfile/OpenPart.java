package io.tidemark.store.engine.rocks.recordfile;

import com.google.common.hash.HashCode;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;

/** How much of the open file belongs to a flush. Whatever follows that is dropped at a start. */
record OpenPart(long number, long after, Sums.Prefix prefix) {
  /** Takes all the rest of the input. */
  static OpenPart decode(ByteReader in) {
    return new OpenPart(
        in.getNumber(),
        in.getNumber(),
        new Sums.Prefix(
            in.getInt(Integer.MAX_VALUE),
            (int) in.getSigned(),
            HashCode.fromBytes(in.getBytes(in.remaining()))));
  }

  ByteWriter encode(ByteWriter out) {
    byte[] hash = prefix.hash().asBytes();
    out.putNumber(number).putNumber(after).putNumber(prefix.bytes()).putSigned(prefix.checksum());
    return out.put(hash, 0, hash.length);
  }

  String name() {
    return GrowingFile.nameAfter(after);
  }
}
