package io.tidemark.store.engine.rocks.recordfile;

import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.FormatException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Text that one file's rows are likely to repeat, such as a table's name or a message's markup. It
 * is taken from a sample of those rows, and a later row refers to it in place of the same bytes.
 *
 * <p>Unlike a compressed block, this lets one row be read by itself, and costs less than writing
 * and hashing the bytes that it saves. The choice of matches decides a file's hash, so it is part
 * of the format, and cannot be left to a library that may improve.
 *
 * <pre>
 * packed = (sized literal bytes, a match's length, its place among the phrases (2))*,
 *          sized literal bytes
 * </pre>
 */
final class Phrases {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int MOST_BYTES = 1 << Character.SIZE;
  private static final int MOST_SAMPLE_BYTES = 4096;
  private static final int SLOT_BITS = 14;

  /** Every place among the phrases is indexed, so this step finds repeats of 13 bytes or more. */
  private static final int STEP = 6;

  private final byte[] text = new byte[MOST_BYTES];
  private final char[] placeOfWord = new char[1 << SLOT_BITS];
  private int size;
  private int rows;
  private int nextSample;

  /** It only grows, so any thread may read what the rows that it knows of refer to. */
  byte[] text() {
    return text;
  }

  int size() {
    return size;
  }

  /** Is shown each row after it was packed. It samples the first ones, and then ever fewer. */
  void learn(byte[] row, int from, int to) {
    if (rows++ < nextSample) {
      return;
    }
    nextSample = rows + rows / 4;
    int length = Math.min(to - from, Math.min(MOST_SAMPLE_BYTES, MOST_BYTES - size));
    System.arraycopy(row, from, text, size, length);
    // Backwards, so that a word's first place wins, which has the longest match.
    for (int place = size + length - Long.BYTES; place >= size; place--) {
      placeOfWord[slotOf((long) WORD.get(text, place))] = (char) place;
    }
    size += length;
  }

  void pack(byte[] row, int from, int to, ByteWriter out) {
    int literal = from;
    for (int at = from; at <= to - Long.BYTES; ) {
      long word = (long) WORD.get(row, at);
      int place = placeOfWord[slotOf(word)];
      if (word != (long) WORD.get(text, place) || place + Long.BYTES > size) {
        at += STEP;
        continue;
      }
      while (at > literal && place > 0 && row[at - 1] == text[place - 1]) {
        at--;
        place--;
      }
      int most = Math.min(to - at, size - place);
      int differs = Arrays.mismatch(row, at, at + most, text, place, place + most);
      int length = differs < 0 ? most : differs;
      out.putSized(row, literal, at - literal).putNumber(length);
      out.putByte(place >>> Byte.SIZE).putByte(place);
      at += length;
      literal = at;
    }
    out.putSized(row, literal, to - literal);
  }

  /** Appends what all the rest of the input stands for. */
  static void unpack(ByteReader in, byte[] phrases, ByteWriter out) {
    while (true) {
      int literal = in.getLength();
      out.put(in.array(), in.skip(literal), literal);
      if (in.remaining() == 0) {
        return;
      }
      int length = in.getInt(phrases.length);
      int place = in.getByte() << Byte.SIZE | in.getByte();
      if (place + length > phrases.length) {
        throw new FormatException("a row refers to a phrase that its file lacks");
      }
      out.put(phrases, place, length);
    }
  }

  private static int slotOf(long word) {
    return (int) ((word * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
  }
}
