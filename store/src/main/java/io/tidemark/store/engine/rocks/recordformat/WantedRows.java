package io.tidemark.store.engine.rocks.recordformat;

import io.tidemark.store.data.Stamp;
import io.tidemark.store.engine.ScanRange;
import java.util.Arrays;

/** The rows of a range that were appended after one sequence number, up to and with another. */
public record WantedRows(ScanRange range, long after, long through) {
  /** Above every row's stamp. */
  private static final long BEYOND = Long.MAX_VALUE;

  public WantedRows {
    through = Math.min(through, Place.seqnoOf(BEYOND) - 1);
    after = Math.clamp(after, 0, through);
  }

  public WantedRows within(ScanRange part) {
    return new WantedRows(part, after, through);
  }

  /** The least {@link Place#stamp} that is wanted of a marked owner. */
  long leastStamp(byte[] owner, int length) {
    return Math.max(stampAt(range.from(), owner, length), Place.stamp(after + 1, 0));
  }

  /** The stamp just after the last that is wanted of a marked owner. */
  long endStamp(byte[] owner, int length) {
    return Math.min(stampAt(range.to(), owner, length), Place.stamp(through + 1, 0));
  }

  /** Whether all rows of a marked owner lie below an edge. */
  static boolean liesBelow(byte[] owner, byte[] edge) {
    return stampAt(edge, owner, owner.length) == BEYOND;
  }

  /** The least stamp with which a marked owner's key is not below an edge. */
  static long stampAt(byte[] edge, byte[] owner, int length) {
    int order = Arrays.compareUnsigned(edge, 0, Math.min(edge.length, length), owner, 0, length);
    if (order != 0) {
      return order < 0 ? 0 : BEYOND;
    }
    int keyLength = length - 1 + Stamp.BYTES;
    byte[] key = edge.length < keyLength ? Arrays.copyOf(edge, keyLength) : edge;
    long seqno = Stamp.seqno(key, keyLength);
    if (seqno < 0 || seqno >= Place.seqnoOf(BEYOND)) {
      return BEYOND;
    }
    return Place.stamp(seqno, Stamp.number(key, keyLength)) + (edge.length > keyLength ? 1 : 0);
  }
}
