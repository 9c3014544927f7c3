package io.tidemark.store.data.batch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.RequestId;
import io.tidemark.api.TidemarkException;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.RequestRow;
import io.tidemark.store.data.Verdict;
import java.util.Arrays;

/** Where the fields of one transaction's envelope lie in a payload. It copies only when asked. */
final class EnvelopeReader {
  private final Slices names;
  private final ByteSlice slice = new ByteSlice();
  private byte[] payload = Bytes.EMPTY.array();
  private Verdict verdict = Verdict.RETURNED;
  private long millis;
  private int role;
  private int caller;
  private int procedure;
  private int idOffset;
  private int idLength;
  private long fingerprint;
  private int bodyOffset;
  private int bodyLength;

  EnvelopeReader(Slices names) {
    this.names = names;
  }

  /** Reads what follows the tag. */
  void read(int tag, ByteReader in, long batchMillis) {
    payload = in.array();
    verdict = Verdict.ofCode(tag >>> BatchFormat.VERDICT_SHIFT & BatchFormat.VERDICT_MASK);
    millis = batchMillis + in.getSigned();
    role = in.getByte();
    caller = names.resolve(in.getNumber(), in);
    procedure = names.resolve(in.getNumber(), in);
    boolean hasId = (tag & BatchFormat.HAS_REQUEST_ID) != 0;
    idLength = hasId ? in.getLength() : 0;
    idOffset = in.skip(idLength);
    fingerprint = hasId ? in.getLong() : 0;
    if (hasId && !RequestId.isPackedLength(payload[idOffset], idLength)) {
      throw new FormatException("a batch holds a malformed request ID");
    }
    bodyLength = (tag & BatchFormat.HAS_BODY) != 0 ? in.getLength() : 0;
    bodyOffset = in.skip(bodyLength);
  }

  boolean hasRequestId() {
    return idLength > 0;
  }

  int longestRequestKey() {
    return RequestKeys.DATED_CALLER_OFFSET + names.length(caller);
  }

  /** Writes the request's key at the start of an array, and returns its length. */
  int putRequestKey(byte[] key) {
    return RequestKeys.put(
        slice.set(payload, names.offset(caller), names.length(caller)),
        payload,
        idOffset,
        idLength,
        key);
  }

  void appendRequestRow(long seqno, ByteWriter out) {
    RequestRow.encode(
        role, fingerprint, verdict, slice.set(payload, bodyOffset, bodyLength), seqno, out);
  }

  Verdict verdict() {
    return verdict;
  }

  int bodyOffset() {
    return bodyOffset;
  }

  int bodyLength() {
    return bodyLength;
  }

  Envelope copy() {
    try {
      return new Envelope(
          millis,
          new Principal(name(caller), Envelope.roleOf(role)),
          name(procedure),
          Bytes.wrap(Arrays.copyOfRange(payload, idOffset, idOffset + idLength)),
          fingerprint);
    } catch (TidemarkException notAName) {
      throw new FormatException("a batch names a malformed caller");
    }
  }

  private String name(int code) {
    return new String(payload, names.offset(code), names.length(code), US_ASCII);
  }

  long millis() {
    return millis;
  }
}
