package io.tidemark.store.engine.rocks.recordfile;

import com.google.common.hash.HashCode;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.MetaKey;
import java.nio.ByteBuffer;

/** A file that has its index and its final name, and never changes. */
record FinishedFile(long number, RecordFileId id, long bytes) implements RecordFile {
  /** The CRC-32C of any bytes that end with their own, as every finished file does. */
  static final int CHECKSUM = 0x48674BC7;

  static FinishedFile decode(byte[] key, byte[] value) {
    var in = new ByteReader(value);
    long bytes = in.getNumber();
    var id =
        new RecordFileId(
            in.getNumber(),
            in.getNumber(),
            in.getInt(Integer.MAX_VALUE),
            HashCode.fromBytes(in.getBytes(in.remaining())));
    return new FinishedFile(ByteBuffer.wrap(key).getLong(1), id, bytes);
  }

  void put(AtomicWrites writes) {
    byte[] hash = id.hash().asBytes();
    ByteWriter out = new ByteWriter(80).putNumber(bytes);
    out.putNumber(id.after()).putNumber(id.through()).putNumber(id.rowBytes());
    writes.put(Column.META, MetaKey.RECORD_FILE.key(number), out.put(hash, 0, hash.length));
  }

  void delete(AtomicWrites writes) {
    writes.delete(Column.META, MetaKey.RECORD_FILE.key(number));
  }

  @Override
  public long after() {
    return id.after();
  }

  @Override
  public String name() {
    return id.fileName();
  }
}
