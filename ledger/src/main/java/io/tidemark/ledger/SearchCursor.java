package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Where a {@link ReferenceSearch} goes on.
 *
 * @param question tells a cursor of another search
 * @param version that of its first page, at which it ends, and on which it rests
 * @param split what had retired then. The rows after it are listed first
 * @param passed the last transaction that is done. It is below {@code split} in the second part
 * @param number the first row of the next transaction that is not done
 * @param hasSkipped whether it has passed over a hole. The question is then stored inverted
 */
record SearchCursor(
    int question, TxId version, long split, long passed, long number, boolean hasSkipped) {
  private static final int PLACE_BYTES = 5 * Long.BYTES;
  private static final int BYTES = PLACE_BYTES + Integer.BYTES;

  /** Whether bytes have its length and begin with a term, which is smaller than any key's time. */
  static boolean isOne(Bytes bytes) {
    return (bytes.length() == PLACE_BYTES || bytes.length() == BYTES)
        && ByteBuffer.wrap(bytes.array()).getChar() == 0;
  }

  /** A cursor of release 0.5.0 ends before the question. */
  static SearchCursor decode(Bytes bytes, int question) {
    ByteBuffer in = ByteBuffer.wrap(bytes.array());
    boolean hasSkipped = bytes.length() == BYTES && in.getInt(PLACE_BYTES) == ~question;
    if (hasSkipped
        || bytes.length() == PLACE_BYTES
        || (bytes.length() == BYTES && in.getInt(PLACE_BYTES) == question)) {
      long[] parts = new long[5];
      in.asLongBuffer().get(parts);
      if (Arrays.stream(parts).allMatch(part -> part >= 0)) {
        return new SearchCursor(
            question, new TxId(parts[0], parts[1]), parts[2], parts[3], parts[4], hasSkipped);
      }
    }
    throw TidemarkException.badRequest(
        "the cursor is not from this search; repeat the first page's other arguments");
  }

  /** A node of release 0.5.0 refuses a cursor that has its question. */
  Bytes encode(boolean withQuestion) {
    ByteBuffer out =
        ByteBuffer.allocate(BYTES).putInt(PLACE_BYTES, hasSkipped ? ~question : question);
    out.asLongBuffer().put(new long[] {version.term(), version.seqno(), split, passed, number});
    return Bytes.wrap(out.array()).slice(0, withQuestion ? BYTES : PLACE_BYTES);
  }

  SearchCursor at(long nowPassed, long nextNumber) {
    return new SearchCursor(question, version, split, nowPassed, nextNumber, hasSkipped);
  }

  SearchCursor skipping(long holeEnd) {
    return new SearchCursor(question, version, split, holeEnd, 0, true);
  }
}
