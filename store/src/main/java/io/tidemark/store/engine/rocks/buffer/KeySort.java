package io.tidemark.store.engine.rocks.buffer;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Sorts the addresses of {@link BufferedRow}s by their keys, keeping equal ones in their order. It
 * sorts plain numbers, each of which packs only those bits of a key in which the keys differ. Keys
 * are mostly digits and shared text, so one number often holds all that tells them apart. Ties are
 * sorted likewise, by their later bytes, and only when the caller is about to read them.
 */
final class KeySort {
  /** How far {@link #advance} goes at least. */
  static final int STEP_ROWS = Prefetch.MOST_ROWS;

  private static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  /** How many words of eight bytes one round looks at. */
  private static final int WORDS = 4;

  /** So few keys are sorted by comparing them. */
  private static final int FEW_KEYS = 8;

  private static final int SAMPLED_KEYS = 4096;
  private static final int ALL_BYTES = Integer.MAX_VALUE;

  private final MemorySegment memory;
  private final Prefetch prefetcher = new Prefetch();
  private final int[] rows;
  private final int[] unsorted;
  private final long[] packed;

  /** For each word of the present round, the bits in which the keys that were read differ. */
  private final long[] differences = new long[WORDS];

  /** Those of them that the round packs. */
  private final long[] masks = new long[WORDS];

  private final Round first;
  private int shortest;
  private int longest;
  private int lengthBits;

  /** Whether a key has shown a difference or a length that the masks do not allow for. */
  private boolean isPlanStale;

  /**
   * What a round leaves to do.
   *
   * @param indexBits the low bits of each packed number, which play no part in a tie
   * @param shared keys that tie share this many bytes, if short ones are padded with zeros
   */
  private record Round(int indexBits, int shared) {
    /** Keys that tie are equal. */
    static final Round LAST = new Round(0, 0);
  }

  /** Puts rows whose keys share their first {@code known} bytes nearly in order, in place. */
  KeySort(MemorySegment memory, int[] rows, int known) {
    this.memory = memory;
    this.rows = rows;
    this.unsorted = new int[rows.length];
    this.packed = new long[rows.length];
    this.first = round(0, rows.length, known);
  }

  /** Puts all rows in order. */
  void finish() {
    for (int sorted = 0; sorted < rows.length; ) {
      sorted = advance(sorted);
    }
  }

  /** Goes on a little from where it last ended, and returns how many rows are in order now. */
  int advance(int from) {
    if (first.indexBits == 0) {
      return rows.length;
    }
    int to = Math.min(from + STEP_ROWS, rows.length);
    prefetcher.touch(memory, rows, from, to, RowFormat.KEY_AT);
    return sortTies(from, to, rows.length, first);
  }

  @CanIgnoreReturnValue
  private int sortTies(int from, int to, int limit, Round round) {
    if (round.indexBits == 0) {
      return to;
    }
    int start = from;
    while (start < to) {
      int end = start + 1;
      while (end < limit && (packed[end] ^ packed[start]) >>> round.indexBits == 0) {
        end++;
      }
      if (end - start > 1) {
        sortTies(start, end, end, round(start, end, round.shared));
      }
      start = end;
    }
    return start;
  }

  /** Sorts keys that share their first {@code known} bytes, as far as one number tells. */
  private Round round(int from, int to, int known) {
    if (to - from <= FEW_KEYS) {
      insertEach(from, to, known);
      return Round.LAST;
    }
    Arrays.fill(differences, 0);
    shortest = Integer.MAX_VALUE;
    longest = 0;
    // A sample nearly always shows every difference, which spares the others a second reading.
    int stride = Math.max(1, (to - from) / SAMPLED_KEYS);
    for (int i = from; i < to; i += stride) {
      pack(rows[from], i, i + 1, known);
    }
    int indexBits = bitsOf(to - from);
    int shared;
    do {
      shared = plan(known, Long.SIZE - 1 - indexBits);
      isPlanStale = false;
      for (int step = from; step < to; step += STEP_ROWS) {
        pack(rows[from], step, prefetchStep(step, to), known);
      }
    } while (isPlanStale);
    for (int i = from; i < to; i++) {
      packed[i] = packed[i] << indexBits | (i - from);
    }
    Arrays.sort(packed, from, to);
    reorder(from, to, indexBits);
    return shared == ALL_BYTES ? Round.LAST : new Round(indexBits, shared);
  }

  /**
   * Chooses which of the differences to pack, and returns how many bytes keys then share if they
   * tie.
   */
  private int plan(int known, int mostBits) {
    int shared = known + WORDS * Long.BYTES;
    int freeBits = mostBits;
    for (int word = 0; word < WORDS; word++) {
      // The last differences that do not fit are left to the next round.
      for (masks[word] = differences[word];
          Long.bitCount(masks[word]) > freeBits;
          masks[word] &= masks[word] - 1) {
        int last = Long.numberOfLeadingZeros(Long.lowestOneBit(masks[word]));
        shared = Math.min(shared, known + word * Long.BYTES + last / Byte.SIZE);
      }
      freeBits -= Long.bitCount(masks[word]);
    }
    // Of two keys that are equal but for the padding, the shorter comes first.
    boolean isLast = shared >= longest && bitsOf(longest - shortest) <= freeBits;
    lengthBits = isLast ? bitsOf(longest - shortest) : 0;
    return isLast ? ALL_BYTES : shared;
  }

  /** Fetches the keys of a step's rows, and returns where the step ends. */
  private int prefetchStep(int from, int limit) {
    int to = Math.min(from + STEP_ROWS, limit);
    prefetcher.touch(memory, rows, from, to, RowFormat.KEY_AT + WORDS * Long.BYTES);
    return to;
  }

  /**
   * Makes each key's number: its bits under the masks, and then its length if wanted. It also notes
   * the bits in which the keys differ from that of one row, and how long they are.
   */
  private void pack(int model, int from, int to, int known) {
    long first0 = wordOf(model, known);
    long first1 = wordOf(model, known + Long.BYTES);
    long first2 = wordOf(model, known + 2 * Long.BYTES);
    long first3 = wordOf(model, known + 3 * Long.BYTES);
    for (int i = from; i < to; i++) {
      int row = rows[i];
      int length = lengthOf(row);
      // Written out, because setting up so short a loop costs more than its body.
      long word0 = word(row, length, known);
      long word1 = word(row, length, known + Long.BYTES);
      long word2 = word(row, length, known + 2 * Long.BYTES);
      long word3 = word(row, length, known + 3 * Long.BYTES);
      note(length, word0 ^ first0, word1 ^ first1, word2 ^ first2, word3 ^ first3);
      long number = append(append(0, word0, masks[0]), word1, masks[1]);
      number = append(append(number, word2, masks[2]), word3, masks[3]);
      packed[i] = number << lengthBits | ((length - shortest) & ((1L << lengthBits) - 1));
    }
  }

  private void note(int length, long bits0, long bits1, long bits2, long bits3) {
    long[] seen = differences;
    long unseen = (bits0 & ~seen[0]) | (bits1 & ~seen[1]) | (bits2 & ~seen[2]) | (bits3 & ~seen[3]);
    if (unseen != 0 || length < shortest || length > longest) {
      seen[0] |= bits0;
      seen[1] |= bits1;
      seen[2] |= bits2;
      seen[3] |= bits3;
      shortest = Math.min(shortest, length);
      longest = Math.max(longest, length);
      isPlanStale = true;
    }
  }

  private static long append(long number, long word, long mask) {
    return number << Long.bitCount(mask) | Long.compress(word, mask);
  }

  private void reorder(int from, int to, int indexBits) {
    System.arraycopy(rows, from, unsorted, from, to - from);
    for (int i = from; i < to; i++) {
      rows[i] = unsorted[from + (int) (packed[i] & ((1L << indexBits) - 1))];
    }
  }

  private void insertEach(int from, int to, int known) {
    for (int i = from + 1; i < to; i++) {
      int row = rows[i];
      int at = i;
      for (; at > from && follows(rows[at - 1], row, known); at--) {
        rows[at] = rows[at - 1];
      }
      rows[at] = row;
    }
  }

  private boolean follows(int row, int other, int known) {
    int length = lengthOf(row);
    int otherLength = lengthOf(other);
    for (int at = known; at < Math.max(length, otherLength); at += Long.BYTES) {
      int order = Long.compareUnsigned(wordOf(row, at), wordOf(other, at));
      if (order != 0) {
        return order > 0;
      }
    }
    return length > otherLength;
  }

  private int lengthOf(int row) {
    return RowFormat.keyLength(memory, row);
  }

  private long wordOf(int row, int at) {
    return word(row, lengthOf(row), at);
  }

  /** Eight bytes of a key, with zeros for those beyond its end. */
  private long word(long row, int keyLength, int at) {
    int start = Math.min(at, keyLength);
    int halfBits = Math.min(keyLength - start, Long.BYTES) * (Byte.SIZE / 2);
    // In two halves, because a shift by 64 would shift nothing.
    return memory.get(WORD, row + RowFormat.KEY_AT + start) & ~(-1L >>> halfBits >>> halfBits);
  }

  private static int bitsOf(int number) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(number);
  }
}
