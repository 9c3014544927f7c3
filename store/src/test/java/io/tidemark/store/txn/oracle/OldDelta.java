package io.tidemark.store.txn.oracle;

import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import java.nio.ByteBuffer;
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
final class OldDelta {
  /** Anything shorter is not worth a search. */
  private static final int SHORTEST_COPY = 32;

  /** Bounds the passes over the source at fifteen. */
  private static final int DEEPEST = 4;

  private final byte[] target;
  private final byte[] source;
  private final ByteWriter out;

  private OldDelta(byte[] target, byte[] source, ByteWriter out) {
    this.target = target;
    this.source = source;
    this.out = out;
  }

  private record Match(int from, int to, int sourceFrom) {
    int length() {
      return to - from;
    }
  }

  static void put(byte[] target, byte[] source, ByteWriter out) {
    out.putNumber(target.length);
    if (Math.min(target.length, source.length) < SHORTEST_COPY) {
      putBytes(target, 0, target.length, out);
    } else {
      new OldDelta(target, source, out).putPart(0, target.length, DEEPEST);
    }
  }

  /** Throws an unchecked exception if the input is no delta of at most that many bytes. */
  static byte[] get(ByteReader in, byte[] source, int mostBytes) {
    byte[] target = new byte[in.getInt(mostBytes)];
    for (int at = 0; at < target.length; ) {
      int piece = in.getInt(Integer.MAX_VALUE);
      int length = piece / 2;
      if (piece % 2 == 0) {
        System.arraycopy(in.array(), in.skip(length), target, at, length);
      } else {
        System.arraycopy(source, in.getInt(source.length), target, at, length);
      }
      at += length;
    }
    return target;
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
    long probe = ByteBuffer.wrap(target).getLong(middle);
    ByteBuffer words = ByteBuffer.wrap(source);
    Match best = new Match(0, 0, 0);
    for (int at = 0; at <= source.length - Long.BYTES && best.length() <= (to - from) / 2; at++) {
      if (words.getLong(at) == probe) {
        int mismatch = Arrays.mismatch(target, middle, to, source, at, source.length);
        int after = mismatch < 0 ? to - middle : mismatch;
        int before = 0;
        while (before < Math.min(middle - from, at)
            && target[middle - before - 1] == source[at - before - 1]) {
          before++;
        }
        if (before + after > best.length()) {
          best = new Match(middle - before, middle + after, at - before);
        }
        at += after - Long.BYTES; // So that bytes which repeat take one pass too.
      }
    }
    return best;
  }
}
