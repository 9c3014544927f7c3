package io.tidemark.store.data;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Index;
import java.io.ByteArrayOutputStream;

/**
 * A row's place in an index. Its encoding is the index key, a zero byte, and the row's key. Within
 * the index key, the bytes 0 and 1 are written as 1 1 and 1 2, so encoded entries sort by index key
 * first, whatever its length.
 */
public record IndexEntry(Bytes indexKey, Bytes rowKey) {
  private static final byte END = 0;
  private static final byte ESCAPE = 1;

  /** The place of a row that a scan of the index gave. This runs the application's extractor. */
  public static IndexEntry of(Index index, Row row) {
    Bytes indexKey = index.extractor().indexKey(row.key(), row.value());
    if (indexKey == null) {
      throw TidemarkException.badRequest("the row to go on after is not in index " + index.name());
    }
    return new IndexEntry(indexKey, row.key());
  }

  /** Also takes the start of a range of entries, whose row key is then empty. */
  public static IndexEntry decode(Bytes encoded) {
    byte[] bytes = encoded.array();
    var indexKey = new ByteArrayOutputStream();
    int at = 0;
    for (; at < bytes.length && bytes[at] != END; at++) {
      indexKey.write(bytes[at] == ESCAPE && at + 1 < bytes.length ? bytes[++at] - 1 : bytes[at]);
    }
    return new IndexEntry(
        Bytes.wrap(indexKey.toByteArray()),
        encoded.slice(Math.min(at + 1, bytes.length), bytes.length));
  }

  public Bytes encode() {
    var out = new ByteArrayOutputStream(2 * indexKey.length() + 1 + rowKey.length());
    for (byte b : indexKey.array()) {
      if (b == END || b == ESCAPE) {
        out.write(ESCAPE);
        out.write(b + 1);
      } else {
        out.write(b);
      }
    }
    out.write(END);
    out.writeBytes(rowKey.array());
    return Bytes.wrap(out.toByteArray());
  }
}
