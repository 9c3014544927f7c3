package io.tidemark.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.wire.v1.PackedRows;
import io.tidemark.wire.v1.Page;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;

/** The rows of a page, to and from {@link PackedRows}. */
public final class Pages {
  private Pages() {}

  /** A page's rows, in whichever form it has them. */
  public static Iterator<Row> rows(Page page) {
    return page.hasPacked()
        ? new Unpacker(page.getPacked())
        : page.getRowsList().stream().map(Wire::row).iterator();
  }

  /** Packs rows that come in key order. */
  public static final class Packer {
    /** One array for a whole page would be copied as it grows, and be dear for the collector. */
    private static final int MOST_CHUNK_BYTES = 64 << 10;

    private final PackedRows.Builder packed = PackedRows.newBuilder();
    private final List<ByteString> fullChunks = new ArrayList<>();
    private byte[] chunk = new byte[1024];
    private int size;
    private byte[] previous = {};

    public void add(Row row) {
      byte[] key = row.key().array();
      int shared = Math.max(0, Arrays.mismatch(previous, key));
      append(key, shared);
      append(row.value().array(), 0);
      packed
          .addSharedKeyBytes(shared)
          .addKeyBytes(key.length - shared)
          .addValueBytes(row.value().length())
          .addTerms(row.version().term())
          .addSeqnos(row.version().seqno());
      previous = key;
    }

    public PackedRows finish() {
      ByteString last = UnsafeByteOperations.unsafeWrap(chunk, 0, size);
      return packed.setData(ByteString.copyFrom(fullChunks).concat(last)).build();
    }

    private void append(byte[] bytes, int from) {
      for (int at = from; at < bytes.length; ) {
        if (size == chunk.length) {
          fullChunks.add(UnsafeByteOperations.unsafeWrap(chunk));
          chunk = new byte[Math.min(2 * size, MOST_CHUNK_BYTES)];
          size = 0;
        }
        int length = Math.min(bytes.length - at, chunk.length - size);
        System.arraycopy(bytes, at, chunk, size, length);
        size += length;
        at += length;
      }
    }
  }

  private static final class Unpacker implements Iterator<Row> {
    private final PackedRows packed;
    private final ByteBuffer data;
    private byte[] key = {};
    private int index;

    Unpacker(PackedRows packed) {
      this.packed = packed;
      this.data = packed.getData().asReadOnlyByteBuffer();
    }

    @Override
    public boolean hasNext() {
      return index < packed.getSeqnosCount();
    }

    @Override
    public Row next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      int shared = packed.getSharedKeyBytes(index);
      key = Arrays.copyOf(key, shared + packed.getKeyBytes(index));
      byte[] value = new byte[packed.getValueBytes(index)];
      data.get(key, shared, key.length - shared).get(value);
      var version = new TxId(packed.getTerms(index), packed.getSeqnos(index));
      index++;
      return new Row(Bytes.wrap(key), Bytes.wrap(value), version);
    }
  }
}
