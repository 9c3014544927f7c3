package io.tidemark.store.history;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.View;
import java.util.Iterator;
import java.util.stream.Stream;

/**
 * Every row of a view, and its encoding. They are in key order, but see {@link RecordInStretches}.
 */
final class Rows implements AutoCloseable {
  private final View view;
  private final Iterator<Family> families;
  private Family family;
  private Cursor cursor;

  /**
   * Starts after a stored key, or at the first row if that is empty.
   *
   * @param withFrozen whether to give the request IDs of release 0.1.0 too
   */
  Rows(View view, Bytes after, boolean withFrozen) {
    byte[] from = after.isEmpty() ? new byte[1] : after.successor().array();
    this.view = view;
    this.families =
        Stream.of(Family.values())
            .filter(one -> one.code() >= (from[0] & 0xFF))
            .filter(one -> withFrozen || one != Family.REQUESTS)
            .iterator();
    if (!families.hasNext() || (from.length > 1 && from[1] == (byte) 0xFF)) {
      throw TidemarkException.badRequest("that is not a key from which to go on");
    }
    this.family = families.next();
    this.cursor = scan(family.code() == from[0] ? after : Bytes.EMPTY);
  }

  /** Appends the next row, if any: sized key, term, sequence number and sized value. */
  boolean appendNext(ByteWriter out) {
    while (true) {
      if (cursor.next()) {
        Versioned value = cursor.value();
        out.putSized(cursor.key(), 0, cursor.key().length);
        out.putNumber(value.term()).putNumber(value.seqno());
        out.putSized(value.value(), 0, value.value().length);
        return true;
      }
      if (!families.hasNext()) {
        return false;
      }
      cursor.close();
      family = families.next();
      cursor = scan(Bytes.EMPTY);
    }
  }

  /** The stored key of the row just appended. */
  Bytes key() {
    return Bytes.wrap(cursor.key());
  }

  /** Reads back one row that {@link #appendNext} wrote. */
  static Row read(ByteReader in) {
    Bytes key = Bytes.wrap(in.getBytes(in.getLength()));
    TxId written = new TxId(in.getNumber(), in.getNumber());
    return new Row(key, Bytes.wrap(in.getBytes(in.getLength())), written);
  }

  @Override
  public void close() {
    cursor.close();
  }

  private Cursor scan(Bytes after) {
    if (family == Family.RECORD) {
      return new RecordInStretches(view, after);
    }
    byte[] from = after.isEmpty() ? new byte[] {family.code()} : after.successor().array();
    return view.scan(from, new byte[] {family.code(), (byte) 0xFF});
  }
}
