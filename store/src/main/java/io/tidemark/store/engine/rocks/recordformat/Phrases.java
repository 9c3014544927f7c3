package io.tidemark.store.engine.rocks.recordformat;

import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.data.Words;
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
 * packed = (count (1), literal bytes, a match's length (1), its place among the phrases (2))*,
 *          count (1), literal bytes
 * </pre>
 */
public final class Phrases {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int MOST_BYTES = 1 << Character.SIZE;
  private static final int MOST_SAMPLE_BYTES = 4096;
  private static final int SLOT_BITS = 14;

  private static final int LONGEST_RUN = 240;
  private static final int SHORT_RUN = 64;
  private static final int MATCH_BYTES = 3;

  private final byte[] text = new byte[MOST_BYTES];
  private final char[] placeOfWord = new char[1 << SLOT_BITS];

  /** It starts with two words of zeros, so that every slot names a word with another before it. */
  private int size = 2 * Long.BYTES;

  private int rows;
  private int nextSample;

  public Phrases() {
    Arrays.fill(placeOfWord, (char) Long.BYTES);
  }

  /** It only grows, so any thread may read what the rows that it knows of refer to. */
  public byte[] text() {
    return text;
  }

  public int size() {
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

  /**
   * Looks at one word after another, and copies each in case it is literal. Every place among the
   * phrases is indexed, so that finds any repeat of 15 bytes.
   */
  void pack(byte[] row, int from, int to, ByteWriter out) {
    // Where the count of the literal bytes goes, and where those start in the row.
    int counter = out.skip(to - from + (to - from) / 32 + 2 * Long.BYTES);
    int literal = from;
    byte[] packed = out.array();
    int at = from;
    while (at <= to - Long.BYTES) {
      long word = (long) WORD.get(row, at);
      WORD.set(packed, counter + 1 + at - literal, word);
      int place = placeOfWord[slotOf(word)];
      int length = 0;
      if (word == (long) WORD.get(text, place)) {
        int back = at < Long.BYTES ? 0 : Math.min(at - literal, sharedBefore(row, at, place));
        length = back + sharedFrom(row, at, Math.min(to - at, LONGEST_RUN), place);
        at -= back;
        place -= back;
      } else if (at - literal < LONGEST_RUN) {
        at += Long.BYTES;
        continue;
      }
      packed[counter] = (byte) (at - literal);
      counter += 1 + at - literal;
      WORD.set(packed, counter, (long) (place << Byte.SIZE | length));
      counter += MATCH_BYTES;
      at += length;
      literal = at;
    }
    WORD.set(packed, counter + 1 + at - literal, Words.head(row, at, Long.BYTES));
    packed[counter] = (byte) (to - literal);
    out.truncate(counter + 1 + to - literal);
  }

  /** Appends what all the rest of the input stands for. */
  static void unpack(ByteReader in, byte[] phrases, ByteWriter out) {
    while (true) {
      int literal = in.getByte();
      copy(in.array(), in.skip(literal), literal, out);
      if (in.remaining() == 0) {
        return;
      }
      int match = (int) Words.head(in.array(), in.skip(MATCH_BYTES), MATCH_BYTES);
      int length = match & 0xFF;
      int place = match >>> Byte.SIZE;
      if (place + length > phrases.length) {
        throw new FormatException("a row refers to a phrase that its file lacks");
      }
      copy(phrases, place, length, out);
    }
  }

  /** Most runs are short, and a copy of a fixed length needs no branch. */
  private static void copy(byte[] source, int from, int length, ByteWriter out) {
    if (length <= SHORT_RUN && from <= source.length - SHORT_RUN) {
      int at = out.skip(SHORT_RUN);
      System.arraycopy(source, from, out.array(), at, SHORT_RUN);
      out.truncate(at + length);
    } else {
      out.put(source, from, length);
    }
  }

  /** Up to a word's worth. */
  private int sharedBefore(byte[] row, int at, int place) {
    long differences =
        (long) WORD.get(row, at - Long.BYTES) ^ (long) WORD.get(text, place - Long.BYTES);
    return Long.numberOfLeadingZeros(differences) / Byte.SIZE;
  }

  /** Their first words are known to be equal. */
  private int sharedFrom(byte[] row, int at, int limit, int place) {
    int most = Math.min(limit, size - place);
    int shared = Long.BYTES;
    for (; shared + Long.BYTES <= most; shared += Long.BYTES) {
      long differences = (long) WORD.get(row, at + shared) ^ (long) WORD.get(text, place + shared);
      if (differences != 0) {
        return shared + Long.numberOfTrailingZeros(differences) / Byte.SIZE;
      }
    }
    while (shared < most && row[at + shared] == text[place + shared]) {
      shared++;
    }
    return shared;
  }

  private static int slotOf(long word) {
    return (int) ((word * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
  }
}
