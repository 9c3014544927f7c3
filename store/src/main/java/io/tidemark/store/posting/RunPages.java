package io.tidemark.store.posting;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.RecordIndex.Place;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.FormatException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The format of a run's file. It is made of 4 KiB pages, each with a checksum and a length.
 *
 * <ol>
 *   <li><em>Data pages</em> have the postings in the order of their key's hash, their key and their
 *       sequence number. A page is a series of groups: a key, its total so far, its postings, and a
 *       zero. A posting is one more than the step in sequence number, the row's number, its owner's
 *       tag, and its amount.
 *   <li><em>Fence pages</em> have the hash with which each data page starts.
 *   <li>The last page is the {@link Trailer}.
 * </ol>
 */
final class RunPages {
  static final int PAGE_BYTES = 4096;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  static final int CONTENT_BYTES = PAGE_BYTES - HEADER_BYTES;
  static final int FENCES_IN_PAGE = CONTENT_BYTES / Integer.BYTES;
  private static final int FORMAT = 1;

  private RunPages() {}

  /**
   * Describes a file.
   *
   * @param merges how often its postings have been merged
   */
  record Trailer(int indexerVersion, long after, long through, int merges, Anchor anchor) {
    void encode(int dataPages, ByteWriter out) {
      byte[] key = anchor.storedKey().array();
      out.putNumber(dataPages).putNumber(FORMAT).putSigned(indexerVersion);
      out.putNumber(after).putNumber(through).putNumber(merges);
      out.putSized(key, 0, key.length).putNumber(anchor.term()).putLong(anchor.valueHash());
    }

    /** Reads what follows the number of data pages. */
    static Trailer decode(ByteReader in) {
      if (in.getNumber() != FORMAT) {
        throw new FormatException("an index file has another format");
      }
      return new Trailer(
          (int) in.getSigned(),
          in.getNumber(),
          in.getNumber(),
          in.getInt(Byte.MAX_VALUE),
          new Anchor(Bytes.wrap(in.getBytes(in.getLength())), in.getNumber(), in.getLong()));
    }
  }

  static int hash(byte[] array, int offset, int length) {
    var crc = new CRC32C();
    crc.update(array, offset, length);
    return (int) crc.getValue();
  }

  static Place place(long seqno, int numberAndTag) {
    return new Place(seqno, numberAndTag >>> Character.SIZE, numberAndTag & 0xFFFF);
  }

  /** Appends the page with this number to a buffer. */
  static void frame(ByteWriter content, int number, ByteBuffer out) {
    int end = out.position() + PAGE_BYTES;
    out.putInt(checksum(content.array(), 0, content.size(), number)).putInt(content.size());
    out.put(content.array(), 0, content.size()).position(end);
  }

  /** Points the reader at a page's content, or throws {@link FormatException}. */
  static ByteReader unframe(byte[] pages, int offset, int number, ByteReader into) {
    ByteBuffer header = ByteBuffer.wrap(pages, offset, HEADER_BYTES);
    int checksum = header.getInt();
    int length = header.getInt();
    if (length <= 0
        || length > CONTENT_BYTES
        || checksum != checksum(pages, offset + HEADER_BYTES, length, number)) {
      throw new FormatException("page " + number + " fails its checksum");
    }
    return into.reset(pages, offset + HEADER_BYTES, length);
  }

  private static int checksum(byte[] array, int offset, int length, int number) {
    return hash(array, offset, length) + number;
  }
}
