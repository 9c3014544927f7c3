package io.tidemark.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tidemark.api.Bytes;
import io.tidemark.api.RequestId;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The request behind a payment, a netting or a funding. It starts the record's value. Version 0.1.0
 * kept it in the key instead, after the owner, and those rows are still read.
 *
 * @param atMs the transaction's {@linkplain LedgerTime date}, in milliseconds since 1970. Releases
 *     up to 0.2.0 gave the time at which the request arrived, which is only roughly in commit order
 * @param sender who sent the request
 * @param requestId its ID, if that is text
 * @param requestIdBase64 its ID otherwise
 */
public record Origin(
    long atMs, String sender, @Nullable String requestId, @Nullable Bytes requestIdBase64) {
  private static final int KEY_TIME_BYTES = 6;

  /** The date follows the format byte. Release 0.2.0 reads it as any other number. */
  private static final int DATE_OFFSET = 1;

  /** Appends a record whose value was started by {@link #encode}. */
  static void append(Transaction tx, Table table, Bytes owner, Bytes value) {
    tx.appendDated(table, owner, value, DATE_OFFSET);
  }

  /** Starts the value of a record. The sender is left out if it is the key's first bank. */
  static Encoder encode(Transaction tx, String bank) {
    return encode(tx, bank, null);
  }

  /** The same for a payment or a netting, whose reference follows if it has one. */
  static Encoder encode(Transaction tx, String bank, @Nullable String reference) {
    String sender = tx.caller().name();
    Encoder out =
        new Encoder(reference == null ? Encoder.RECORD_FORMAT : Encoder.REFERENCED_FORMAT)
            .blank(LedgerTime.DATE_BYTES)
            .name(sender.equals(bank) ? "" : sender)
            .bytes(RequestId.pack(tx.requestId()));
    return reference == null ? out : out.bytes(Bytes.utf8(reference));
  }

  /** A decoder for the value of a record, in any format. */
  static Decoder decoder(Bytes value) {
    byte format = value.byteAt(0);
    boolean isOther = format == Encoder.FORMAT || format == Encoder.REFERENCED_FORMAT;
    return new Decoder(value, isOther ? format : Encoder.RECORD_FORMAT);
  }

  /** The reference in the value of any record, without decoding the rest. */
  static @Nullable Bytes referenceIn(Bytes value) {
    if (value.byteAt(0) != Encoder.REFERENCED_FORMAT) {
      return null;
    }
    Decoder in = decoder(value);
    in.number();
    in.skipName();
    in.skipName();
    return in.bytes();
  }

  /** Reads a record's origin, and leaves its {@link #decoder} at what follows. */
  static Origin decode(Bytes key, int ownerLength, Decoder in) {
    String bank = requireNonNull(Keys.segment(key, 0));
    if (key.byteAt(ownerLength) == RecordKey.MARK) {
      return of(in.number(), in.name(), bank, RequestId.unpack(in.bytes()));
    }
    long atMs = timeOf(key.slice(ownerLength, ownerLength + KEY_TIME_BYTES));
    int senderAt = ownerLength + KEY_TIME_BYTES;
    String sender = requireNonNull(Keys.segment(key, senderAt));
    return of(atMs, sender, bank, key.slice(senderAt + sender.length() + 1, key.length()));
  }

  /** Sorts before the owner's rows of 0.1.0 from this time on, and before all its later ones. */
  static Bytes firstKeyAt(Bytes owner, long atMs) {
    long time = Math.min(Math.max(0, atMs), 1L << (KEY_TIME_BYTES * Byte.SIZE - 1));
    ByteBuffer key = ByteBuffer.allocate(owner.length() + KEY_TIME_BYTES).put(owner.array());
    return Bytes.wrap(key.putChar((char) (time >>> Integer.SIZE)).putInt((int) time).array());
  }

  /** Whether bytes could follow the owner in a key of 0.1.0. No text begins so. */
  static boolean startsWithTime(Bytes suffix) {
    return suffix.length() >= KEY_TIME_BYTES && Byte.toUnsignedInt(suffix.byteAt(0)) < ' ';
  }

  private static long timeOf(Bytes suffix) {
    ByteBuffer time = ByteBuffer.wrap(suffix.array());
    return ((long) time.getChar() << Integer.SIZE) | Integer.toUnsignedLong(time.getInt());
  }

  private static Origin of(long atMs, String sender, String bank, Bytes requestId) {
    String text = requestId.asUtf8();
    boolean isText = Arrays.equals(text.getBytes(UTF_8), requestId.array());
    return new Origin(
        atMs, sender.isEmpty() ? bank : sender, isText ? text : null, isText ? null : requestId);
  }
}
