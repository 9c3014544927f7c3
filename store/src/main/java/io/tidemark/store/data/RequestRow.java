package io.tidemark.store.data;

import io.tidemark.api.Bytes;
import io.tidemark.api.Role;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The value that remembers a request, under one of the {@link RequestKeys}. The row's version is
 * the transaction's ID.
 *
 * <p>It is a byte for the verdict and the caller's role, eight bytes of fingerprint, and the body.
 * An undated ID's row is kept for good, so it stays short: a longer body is a row of the record,
 * which can be retired, and eight bytes here give that row's sequence number. Release 0.1.0 wrote
 * the same value, with no role and with a body of any length.
 */
public record RequestRow(Bytes value) {
  /** The longest body that lies in the row itself. */
  public static final int LONGEST_BODY = 32;

  private static final int HEAD_BYTES = 1 + Long.BYTES;
  private static final int VERDICT_MASK = 7;
  private static final int BODY_APART = 8;
  private static final int ROLE_SHIFT = 4;

  /**
   * Stands for a request of which release 0.1.0 kept only the payment. No request has this
   * fingerprint, but by a chance of 2^-64.
   */
  public static final RequestRow FORGOTTEN =
      new RequestRow(Bytes.wrap(encode(0, -2, Verdict.RETURNED, new byte[0], 0, 0, 0)));

  /** The row of the transaction with this sequence number. */
  public static RequestRow of(Envelope envelope, Verdict verdict, Bytes body, long seqno) {
    int role = Envelope.codeOf(envelope.caller().role());
    return new RequestRow(
        Bytes.wrap(
            encode(role, envelope.fingerprint(), verdict, body.array(), 0, body.length(), seqno)));
  }

  public static byte[] encode(
      int role, long fingerprint, Verdict verdict, byte[] body, int from, int length, long seqno) {
    var value = new ByteWriter(HEAD_BYTES + (length > LONGEST_BODY ? Long.BYTES : length));
    encode(role, fingerprint, verdict, new ByteSlice().set(body, from, length), seqno, value);
    return value.array();
  }

  /** Appends the value. */
  public static void encode(
      int role, long fingerprint, Verdict verdict, ByteSlice body, long seqno, ByteWriter out) {
    boolean apart = body.length() > LONGEST_BODY;
    out.putByte(role << ROLE_SHIFT | (apart ? BODY_APART : 0) | verdict.code());
    out.putLong(fingerprint);
    if (apart) {
      out.putLong(seqno);
    } else {
      out.put(body);
    }
  }

  public Verdict verdict() {
    return Verdict.ofCode(value.byteAt(0) & VERDICT_MASK);
  }

  /** Whether the request may have been sent in this role. */
  public boolean isFrom(Role role) {
    int stored = (value.byteAt(0) & 0xFF) >>> ROLE_SHIFT;
    return stored == 0 || stored == Envelope.codeOf(role);
  }

  public long fingerprint() {
    return ByteBuffer.wrap(value.array()).getLong(1);
  }

  /** The stored key of the body, or null if {@link #body} has it. */
  public byte @Nullable [] bodyKey() {
    return (value.byteAt(0) & BODY_APART) == 0 ? null : RequestKeys.result(body().asLong());
  }

  public Bytes body() {
    return value.slice(HEAD_BYTES, value.length());
  }
}
