package io.tidemark.store.engine.rocks.recordformat;

import io.tidemark.api.procedure.RecordKey;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.Words;
import java.util.Arrays;

/**
 * One row as a file of the record has it. It is reused from row to row.
 *
 * <pre>
 * row = term, sequence number less the one that the file follows, number within its transaction,
 *       its text, packed by {@link Phrases}
 * </pre>
 *
 * A row's <em>text</em> is its marked owner, and then its value. A <em>marked owner</em> is a
 * stored key up to and with the mark that begins its stamp, so it includes the table.
 */
public final class RecordRow {
  private final ByteWriter unpacked = new ByteWriter(0);
  private long term;
  private long seqno;
  private int number;
  private byte[] array = {};
  private int start;
  private int ownerEnd;
  private int end;

  /** The sequence number in a frame's body. */
  public static long seqnoIn(ByteReader body, long fileAfter) {
    body.skipNumbers(1);
    return fileAfter + body.getNumber();
  }

  public void setId(long term, long seqno, int number) {
    this.term = term;
    this.seqno = seqno;
    this.number = number;
  }

  public void setText(byte[] array, int start, int ownerEnd, int end) {
    this.array = array;
    this.start = start;
    this.ownerEnd = ownerEnd;
    this.end = end;
  }

  public void decode(ByteReader body, long fileAfter, byte[] phrases) {
    setId(body.getNumber(), fileAfter + body.getNumber(), body.getInt(Character.MAX_VALUE));
    unpacked.truncate(0);
    Phrases.unpack(body, phrases, unpacked);
    int mark = Words.indexOf(unpacked.array(), RecordKey.MARK, 0, unpacked.size());
    if (mark < 0) {
      throw new FormatException("a row has no owner");
    }
    setText(unpacked.array(), 0, mark + 1, unpacked.size());
  }

  public void encode(long fileAfter, Phrases phrases, ByteWriter out) {
    out.putNumber(term).putNumber(seqno - fileAfter).putNumber(number);
    phrases.pack(array, start, end, out);
  }

  /** Tells a file's phrases and table of this row, whose frame ends at an offset. */
  public void addTo(Phrases phrases, RowTable table, int endOffset) {
    phrases.learn(array, start, end);
    table.add(array, start, ownerEnd, Place.stamp(seqno, number), endOffset);
  }

  public long seqno() {
    return seqno;
  }

  public byte[] key() {
    return Place.key(array, start, ownerEnd, Place.stamp(seqno, number));
  }

  public Versioned value() {
    return new Versioned(term, seqno, Arrays.copyOfRange(array, ownerEnd, end));
  }

  /** The value in the form of {@code StoredValue}. */
  public byte[] storedValue() {
    ByteWriter version = new ByteWriter(2 * Long.BYTES + 4).putNumber(term).putNumber(seqno);
    byte[] stored = Arrays.copyOf(version.array(), version.size() + end - ownerEnd);
    System.arraycopy(array, ownerEnd, stored, version.size(), end - ownerEnd);
    return stored;
  }
}
