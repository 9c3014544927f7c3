package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import org.jspecify.annotations.Nullable;

/** A {@link Listing}'s cursor, and the {@link Seal} that precedes it if it is a last page's. */
record SealedCursor(@Nullable Seal seal, @Nullable Bytes rest) {
  /** Comes before the seal's ID, its key's length and its key. No key has it after the owner. */
  private static final byte SEALED = (byte) 0xFC;

  private static final int SEQNO_AT = 1 + Long.BYTES;
  private static final int LENGTH_AT = SEQNO_AT + Long.BYTES;
  private static final int KEY_AT = LENGTH_AT + 1;

  static SealedCursor decode(@Nullable Bytes cursor) {
    if (cursor == null || cursor.length() < KEY_AT || cursor.byteAt(0) != SEALED) {
      return new SealedCursor(null, cursor);
    }
    long term = cursor.slice(1, SEQNO_AT).asLong();
    long seqno = cursor.slice(SEQNO_AT, LENGTH_AT).asLong();
    int end = KEY_AT + Byte.toUnsignedInt(cursor.byteAt(LENGTH_AT));
    if (term < 0 || seqno < 0 || end > cursor.length()) {
      throw TidemarkException.badRequest("the cursor is not from a listing");
    }
    var seal = new Seal(cursor.slice(KEY_AT, end), new TxId(term, seqno));
    return new SealedCursor(seal, cursor.slice(end, cursor.length()));
  }

  static Bytes encode(@Nullable Seal seal, Bytes rest) {
    return seal == null
        ? rest
        : Bytes.wrap(new byte[] {SEALED})
            .concat(Bytes.ofLong(seal.txid().term()))
            .concat(Bytes.ofLong(seal.txid().seqno()))
            .concat(Bytes.wrap(new byte[] {(byte) seal.key().length()}))
            .concat(seal.key())
            .concat(rest);
  }
}
