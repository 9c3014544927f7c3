package io.tidemark.store.data;

import org.jspecify.annotations.Nullable;

/** A {@link Versioned} value where it lies. Absent if the key has no value. */
public final class VersionSlice extends ByteSlice {
  private long term;
  private long seqno;

  /** A new slice of the value, absent if that is null. */
  public static VersionSlice of(@Nullable Versioned value) {
    var slice = new VersionSlice();
    slice.set(value);
    return slice;
  }

  public void set(@Nullable Versioned value) {
    if (value == null) {
      setAbsent();
    } else {
      set(value.value(), 0, value.value().length);
      setVersion(value.term(), value.seqno());
    }
  }

  public void setVersion(long newTerm, long newSeqno) {
    term = newTerm;
    seqno = newSeqno;
  }

  public long term() {
    return term;
  }

  public long seqno() {
    return seqno;
  }

  /** A copy, or null if the slice is absent. */
  public @Nullable Versioned toVersioned() {
    return isAbsent() ? null : new Versioned(term, seqno, toArray());
  }
}
