package io.tidemark.store.txn.flat;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.txn.Result;

/**
 * A {@link Bound} as bytes, in a run and in a client transaction. Release 0.2.0 reads the latter,
 * so the format is fixed. The limits count from the ends of the range, where most of them are.
 *
 * <pre>
 * bound = length, min, max, reason if outside, reason if absent or nothing, whether named
 * </pre>
 */
public final class BoundCodec {
  private BoundCodec() {}

  public static void put(Bound bound, ByteWriter out) {
    long min = bound.min() - Long.MIN_VALUE;
    long max = Long.MAX_VALUE - bound.max();
    String outside = spell(bound.outside());
    String absent = bound.absent() == null ? "" : spell(bound.absent());
    int limitBytes = ByteWriter.numberBytes(min) + ByteWriter.numberBytes(max);
    // A reason is a name and perhaps a call's number, so its length takes one byte.
    out.putNumber(limitBytes + outside.length() + absent.length() + 3L);
    out.putNumber(min).putNumber(max).putName(outside).putName(absent);
    out.putByte(bound.named() ? 1 : 0);
  }

  public static Bound get(ByteReader in) {
    var _ = in.getLength();
    long min = in.getNumber() + Long.MIN_VALUE;
    long max = Long.MAX_VALUE - in.getNumber();
    Decline outside = declineFor(reason(in));
    String absent = reason(in);
    return new Bound(
        min, max, outside, absent.isEmpty() ? null : declineFor(absent), in.getByte() != 0);
  }

  private static String reason(ByteReader in) {
    return Bytes.wrap(in.getBytes(in.getLength())).asUtf8();
  }

  private static String spell(Decline decline) {
    return Result.Declined.spell(decline.reason(), decline.call());
  }

  private static Decline declineFor(String spelt) {
    if (spelt.equals(Bound.OVERFLOW.reason())) {
      return Bound.OVERFLOW;
    }
    Result.Declined parsed = Result.Declined.parse(spelt);
    return new Decline(parsed.reason()).inCall(parsed.call());
  }
}
