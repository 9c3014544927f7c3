package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.store.data.Versioned;
import org.jspecify.annotations.Nullable;

/** One state of a key, linked to the next. Its value lies in an array that others share. */
public final class KeyState {
  /** The length of a delete. */
  static final int DELETED = -1;

  public final long term;
  public final long seqno;
  public final byte[] array;
  public final int offset;
  public final int length;
  public @Nullable KeyState next;

  KeyState(long term, long seqno, byte[] array, int offset, int length) {
    this.term = term;
    this.seqno = seqno;
    this.array = array;
    this.offset = offset;
    this.length = length;
  }

  public static KeyState of(Versioned value) {
    return new KeyState(value.term(), value.seqno(), value.value(), 0, value.value().length);
  }

  /** The value's length, or {@link #DELETED}. */
  public int length() {
    return length;
  }

  public boolean isDelete() {
    return length == DELETED;
  }
}
