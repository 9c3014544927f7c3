package io.tidemark.store.engine.rocks.owner;

import com.google.common.primitives.Longs;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.engine.ScanRange;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The part of a scan of the record that lies within the rows of the owner with whom it starts. No
 * owner holds the mark, so an owner's rows are the last keys that begin with its name.
 *
 * @param marked what those keys begin with: the table, the owner and the mark
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record OwnerRange(byte[] marked, ScanRange range) {
  /** Null if the scan starts between two owners' rows. */
  public static @Nullable OwnerRange startOf(ScanRange scan) {
    byte[] marked = markedOwner(scan);
    if (marked.length == 0) {
      return null;
    }
    byte[] edge = marked;
    if (!scan.reverse()) {
      edge = Arrays.copyOf(marked, marked.length - 1);
      edge[edge.length - 1]++;
    }
    byte[] end = scan.compare(edge, scan.end()) < 0 ? edge : scan.end();
    return new OwnerRange(marked, scan.between(scan.start(), end));
  }

  /** Whether this is all of the scan that it was taken from. */
  public boolean covers(ScanRange scan) {
    return scan.compare(range.end(), scan.end()) == 0;
  }

  /** No row in the range has an earlier sequence number. */
  public long leastSeqno() {
    return seqnoAt(range.from());
  }

  /** No row in the range has a later sequence number. */
  public long greatestSeqno() {
    return seqnoAt(range.to());
  }

  /** The edge below the owner's rows of one transaction, and above its earlier ones. */
  public byte[] edgeAt(long seqno) {
    return ByteBuffer.allocate(marked.length - 1 + Stamp.BYTES).put(marked).putLong(seqno).array();
  }

  private long seqnoAt(byte[] edge) {
    int length = marked.length;
    int order = Arrays.compareUnsigned(edge, 0, Math.min(edge.length, length), marked, 0, length);
    if (order != 0) {
      return order < 0 ? 0 : Long.MAX_VALUE;
    }
    long seqno = Longs.fromByteArray(Arrays.copyOfRange(edge, length, length + Long.BYTES));
    return seqno < 0 ? Long.MAX_VALUE : seqno;
  }

  private static byte[] markedOwner(ScanRange scan) {
    byte[] start = scan.start();
    int mark = RecordKey.markIn(start, 0);
    if (mark >= 0 || !scan.reverse() || start[start.length - 1] == 0) {
      return Arrays.copyOf(start, mark + 1);
    }
    byte[] marked = Arrays.copyOf(start, start.length + 1);
    marked[start.length - 1]--;
    marked[start.length] = RecordKey.MARK;
    return marked;
  }
}
