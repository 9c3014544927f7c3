package io.tidemark.api.procedure;

import io.tidemark.api.Bytes;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A node's index of an application's record tables, by the keys that its {@link RecordIndexer}
 * gives. With it a query finds one account's payments, or sums those of a month, without reading
 * any others. It costs a transaction nothing, since each node makes it afterwards. So it ends at
 * {@link #through}, and a query must scan the rows after that for itself.
 *
 * <p>A <em>mark</em> is a sequence number at which sums are exact. There is one every thousand rows
 * or so, and {@link #through} is the last.
 */
public interface RecordIndex {
  /**
   * Where a row lies. To stay small it has only a tag of the row's owner, so get the row under each
   * of the owners that it could have, if that owner has this tag.
   */
  record Place(long seqno, int number, int ownerTag) {
    public static int tagOf(Bytes owner) {
      var crc = new CRC32C();
      crc.update(owner.array(), 0, owner.length());
      return (int) crc.getValue() & 0xFFFF;
    }

    public Bytes keyUnder(Bytes owner) {
      return RecordKey.of(owner, seqno, number);
    }
  }

  /** The index has every row up to this sequence number that has not retired. */
  long through();

  /**
   * The rows that are listed under a key after a sequence number, in order. The list ends with the
   * transaction that takes it to {@code limit}.
   */
  List<Place> rowsAfter(Bytes key, long seqno, int limit);

  /** The last row that added to a key, up to a mark. */
  @Nullable Place lastRow(Bytes key, long mark);

  /** What the rows after a mark added to a key. It wraps around at 64 bits. */
  long sumAfter(Bytes key, long mark);

  /** The first mark at or after a sequence number, or else the last. */
  long markFrom(long seqno);

  /**
   * The last mark whose row is dated before a time, or {@code afterSeqno} if none follows that. The
   * rows after {@code afterSeqno} must be in the order of their dates.
   */
  long markBefore(long millis, long afterSeqno);
}
