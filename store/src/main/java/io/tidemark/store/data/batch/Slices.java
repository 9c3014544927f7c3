package io.tidemark.store.data.batch;

import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.data.Words;
import java.util.Arrays;

/** Numbered stretches of a payload: the key prefixes or the names that it has spelt out. */
public final class Slices {
  /** So much of each is kept as words, which are quicker to copy. */
  static final int SHORT_BYTES = 2 * Long.BYTES;

  // For each: its offset above its length, and its first two words.
  private static final int PLACE = 0;
  private static final int FIRST = 1;
  private static final int SECOND = 2;
  private static final int WORDS = 3;

  private long[] known = new long[16 * WORDS];
  private int count;

  public void clear() {
    count = 0;
  }

  public int count() {
    return count;
  }

  public int offset(int index) {
    return (int) (known[index * WORDS + PLACE] >>> Integer.SIZE);
  }

  public int length(int index) {
    return (int) known[index * WORDS + PLACE];
  }

  /** Writes {@link #SHORT_BYTES}, which begin with as much of it as fits. */
  void copyStart(int index, byte[] target, int at) {
    long[] words = known;
    Words.WORD.set(target, at, words[index * WORDS + FIRST]);
    Words.WORD.set(target, at + Long.BYTES, words[index * WORDS + SECOND]);
  }

  /** Checks an index that was read. If it is the next unused one, reads the bytes that it adds. */
  public int resolve(long index, ByteReader in) {
    if (index < 0 || index >= count) {
      add(index, in);
    }
    return (int) index;
  }

  private void add(long index, ByteReader in) {
    if (index != count) {
      throw new FormatException("a batch uses a table or a name before it spells it out");
    }
    if (count * WORDS == known.length) {
      known = Arrays.copyOf(known, 2 * known.length);
    }
    int length = in.getLength();
    int offset = in.skip(length);
    known[count * WORDS + PLACE] = (long) offset << Integer.SIZE | length;
    known[count * WORDS + FIRST] = length == 0 ? 0 : Words.head(in.array(), offset, length);
    known[count * WORDS + SECOND] =
        length <= Long.BYTES ? 0 : Words.head(in.array(), offset + Long.BYTES, length - Long.BYTES);
    count++;
  }
}
