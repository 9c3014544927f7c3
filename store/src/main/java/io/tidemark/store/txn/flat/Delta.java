package io.tidemark.store.txn.flat;

import io.tidemark.api.Limits;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.ByteWriter;
import java.util.Arrays;

/**
 * Encodes bytes as pieces of a source that the reader has too. A value that a procedure writes is
 * mostly its arguments, or mostly the value before it.
 *
 * <pre>
 * delta = length, piece*
 * piece = 2 × length, bytes | 2 × length + 1, offset in the source
 * </pre>
 *
 * <p>It looks only for long pieces: the middle of the bytes is sought in the source, the match is
 * widened, and the same is done on each side of it. So unrelated bytes cost one pass.
 */
final class Delta {
  /** Anything shorter is not worth a search. */
  private static final int SHORTEST_COPY = 32;

  /** Bounds the passes over the source at fifteen. */
  private static final int DEEPEST = 4;

  private static final long EACH_BYTE = 0x01010101_01010101L;

  private final byte[] target;
  private final byte[] source;
  private final ByteWriter out;

  private Delta(byte[] target, byte[] source, ByteWriter out) {
    this.target = target;
    this.source = source;
    this.out = out;
  }

  private record Match(int from, int to, int sourceFrom) {
    int length() {
      return to - from;
    }
  }

  static boolean isWorthTrying(byte[] target, byte[] source) {
    return Math.min(target.length, source.length) >= SHORTEST_COPY;
  }

  static void put(byte[] target, byte[] source, ByteWriter out) {
    out.putNumber(target.length);
    if (!isWorthTrying(target, source)) {
      putBytes(target, 0, target.length, out);
    } else {
      new Delta(target, source, out).putPart(0, target.length, DEEPEST);
    }
  }

  /**
   * Points {@code target} at the bytes: where they lie if they are one piece, and else at a copy.
   * Throws an unchecked exception if the input is no delta of a value.
   */
  static void get(ByteReader in, ByteSlice source, ByteSlice target) {
    int length = in.getInt(Limits.VALUE_BYTES);
    int piece = length == 0 ? 0 : in.getInt(Integer.MAX_VALUE);
    if (piece == 2 * length) {
      target.set(in.array(), in.skip(length), length);
    } else {
      target.set(join(length, piece, in, source), 0, length);
    }
  }

  private static byte[] join(int targetLength, int firstPiece, ByteReader in, ByteSlice source) {
    byte[] target = new byte[targetLength];
    int at = 0;
    for (int piece = firstPiece; ; piece = in.getInt(Integer.MAX_VALUE)) {
      int length = piece / 2;
      if (piece % 2 == 0) {
        System.arraycopy(in.array(), in.skip(length), target, at, length);
      } else {
        int from = source.offset() + in.getInt(source.length() - length);
        System.arraycopy(source.array(), from, target, at, length);
      }
      at += length;
      if (at == targetLength) {
        return target;
      }
    }
  }

  private void putPart(int from, int to, int depth) {
    Match match = depth == 0 || to - from < SHORTEST_COPY ? new Match(0, 0, 0) : find(from, to);
    if (match.length() >= SHORTEST_COPY) {
      putPart(from, match.from(), depth - 1);
      out.putNumber(2L * match.length() + 1).putNumber(match.sourceFrom());
      putPart(match.to(), to, depth - 1);
    } else {
      putBytes(target, from, to, out);
    }
  }

  private static void putBytes(byte[] target, int from, int to, ByteWriter out) {
    if (from < to) {
      out.putNumber(2L * (to - from)).put(target, from, to - from);
    }
  }

  /** The longest match through the middle of this part that one pass finds. */
  private Match find(int from, int to) {
    int middle = (from + to) / 2;
    long probe = wordAt(target, middle);
    Match best = new Match(0, 0, 0);
    int at = indexOf(probe, 0);
    while (at >= 0) {
      int mismatch = Arrays.mismatch(target, middle, to, source, at, source.length);
      int after = mismatch < 0 ? to - middle : mismatch;
      int before = sharedBefore(middle, at, Math.min(middle - from, at));
      if (before + after > best.length()) {
        best = new Match(middle - before, middle + after, at - before);
      }
      // It goes on after the match, so that bytes which repeat take one pass too.
      at = best.length() > (to - from) / 2 ? -1 : indexOf(probe, at + after - Long.BYTES + 1);
    }
    return best;
  }

  /** Where these eight bytes next lie in the source, or -1. It tries eight places at a time. */
  private int indexOf(long probe, int from) {
    long first = (probe >>> 56) * EACH_BYTE;
    long last = (probe & 0xFF) * EACH_BYTE;
    int at = from;
    for (; at + 2 * Long.BYTES <= source.length; at += Long.BYTES) {
      // A byte of this is zero where both ends of the probe match.
      long ends = (wordAt(source, at) ^ first) | (wordAt(source, at + Long.BYTES - 1) ^ last);
      if (((ends - EACH_BYTE) & ~ends & EACH_BYTE << 7) != 0) {
        int found = indexOf(probe, at, at + Long.BYTES);
        if (found >= 0) {
          return found;
        }
      }
    }
    return indexOf(probe, at, source.length - Long.BYTES + 1);
  }

  private int indexOf(long probe, int from, int to) {
    for (int at = from; at < to; at++) {
      if (wordAt(source, at) == probe) {
        return at;
      }
    }
    return -1;
  }

  /** How many bytes the target and the source share just before these places. */
  private int sharedBefore(int targetAt, int sourceAt, int most) {
    int shared = 0;
    while (shared + Long.BYTES <= most
        && wordAt(target, targetAt - shared - Long.BYTES)
            == wordAt(source, sourceAt - shared - Long.BYTES)) {
      shared += Long.BYTES;
    }
    while (shared < most && target[targetAt - shared - 1] == source[sourceAt - shared - 1]) {
      shared++;
    }
    return shared;
  }

  private static long wordAt(byte[] bytes, int at) {
    return (long) ByteWriter.LONG.get(bytes, at);
  }
}
