package io.tidemark.store.engine.rocks.values;

import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.rocks.buffer.StoredValue;
import org.jspecify.annotations.Nullable;

/**
 * Where one version of a large value lies. In a row, an undo record or a cache it takes the form of
 * a <em>stand-in</em>: a value with the right sequence number, and a term that no transaction has.
 * In the cache the user's bytes follow the place. In a write buffer a stand-in means whatever
 * RocksDB holds under the key, and its place is out of date if that value has moved since.
 *
 * @param frameBytes what it takes in its file
 * @param valueBytes the length of the user's bytes
 */
public record ValuePlace(
    long term, long seqno, long file, int offset, int frameBytes, int valueBytes) {
  /** No stored stand-in is longer, without the user's bytes. */
  public static final int MOST_BYTES = 56;

  private static final long STAND_IN_TERM = -1;

  public static boolean isStandIn(long term) {
    return term == STAND_IN_TERM;
  }

  /** Null unless the {@link StoredValue} is a stand-in. */
  public static @Nullable ValuePlace ofStored(byte @Nullable [] stored) {
    if (stored == null) {
      return null;
    }
    var in = new ByteReader(stored);
    return isStandIn(in.getNumber()) ? read(in.getNumber(), in) : null;
  }

  /** Null unless the value is a stand-in. */
  public static @Nullable ValuePlace of(@Nullable Versioned value) {
    return value != null && isStandIn(value.term())
        ? read(value.seqno(), new ByteReader(value.value()))
        : null;
  }

  public Versioned standIn() {
    return new Versioned(STAND_IN_TERM, seqno, append(new ByteWriter(MOST_BYTES)).toArray());
  }

  /** Appends the stand-in as a {@link StoredValue}. */
  public void appendStored(ByteWriter out) {
    var _ = append(out.putNumber(STAND_IN_TERM).putNumber(seqno));
  }

  /** The stand-in as the cache stores it. */
  public byte[] storedWith(byte[] value) {
    var out = new ByteWriter(MOST_BYTES + value.length);
    appendStored(out);
    return out.put(value, 0, value.length).toArray();
  }

  ValuePlace movedTo(long newFile, int newOffset) {
    return new ValuePlace(term, seqno, newFile, newOffset, frameBytes, valueBytes);
  }

  private ByteWriter append(ByteWriter out) {
    out.putNumber(term).putNumber(file).putNumber(offset);
    return out.putNumber(frameBytes).putNumber(valueBytes);
  }

  private static ValuePlace read(long seqno, ByteReader in) {
    return new ValuePlace(
        in.getNumber(),
        seqno,
        in.getNumber(),
        in.getInt(Integer.MAX_VALUE),
        in.getInt(Integer.MAX_VALUE),
        in.getInt(Integer.MAX_VALUE));
  }
}
