package io.tidemark.store.engine.rocks;

import io.tidemark.store.data.Versioned;
import org.jspecify.annotations.Nullable;

/** One state of a key, linked to the next. Its value lies in an array that others share. */
final class Write {
  /** The length of a delete. */
  static final int DELETED = -1;

  final long term;
  final long seqno;
  final byte[] array;
  final int offset;
  final int length;
  @Nullable Write next;

  Write(long term, long seqno, byte[] array, int offset, int length) {
    this.term = term;
    this.seqno = seqno;
    this.array = array;
    this.offset = offset;
    this.length = length;
  }

  static Write of(Versioned value) {
    return new Write(value.term(), value.seqno(), value.value(), 0, value.value().length);
  }

  boolean isDelete() {
    return length == DELETED;
  }
}
