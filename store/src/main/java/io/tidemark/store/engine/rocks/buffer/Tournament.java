package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.api.Check;
import io.tidemark.store.data.Words;
import java.util.Arrays;
import java.util.List;

/**
 * Merges sorted sources, and gives equal keys in the order of their sources. It is a tree of
 * matches that remember their losers, so a key takes one match for each round.
 *
 * <p>Matches use offset-value coding. A key is cut into columns of five bytes. Its <em>code</em> is
 * one number: the first column in which it differs from the key that beat it, and what it has
 * there. Of two keys that follow the same one, the greater code comes first, and the other's code
 * stays true. So most matches read no key, and take no branch that the processor could mispredict.
 *
 * <pre>
 * entry = column (11 bits), its bytes (40), how many it has (3), source (9)
 * </pre>
 */
public final class Tournament<S extends Tournament.Source> {
  /** Keys in order. The present one may be overwritten by {@link #next}. */
  public interface Source {
    /** Whether it is on a key. */
    boolean isValid();

    void next();

    /** Holds the key. */
    byte[] array();

    int keyOffset();

    int keyLength();
  }

  private static final int COLUMN_BYTES = 5;
  private static final int UNUSED_BITS = Long.SIZE - COLUMN_BYTES * Byte.SIZE;
  private static final int LENGTH_BITS = 3;
  private static final int VALUE_BITS = COLUMN_BYTES * Byte.SIZE + LENGTH_BITS;
  private static final int SOURCE_BITS = 9;
  private static final int SOURCE_MASK = (1 << SOURCE_BITS) - 1;

  /** The column of a key that differs in none. The longest stored key has about 1,300. */
  private static final long SAME = (1 << 11) - 1;

  /** The entry of a source that has ended, which loses every match. */
  private static final long ENDED = -1;

  private final List<S> sources;

  /** Flips a column's value where keys ascend, so that the first key has the greatest code. */
  private final long flip;

  /** The loser of each match, numbered as in a binary heap. */
  private final long[] losers;

  private long winner = ENDED;
  private byte[] lastKey = new byte[64];

  /** Takes up to 512 sources on their first keys, which descend if {@code reverse} is set. */
  public Tournament(List<S> sources, boolean reverse) {
    Check.that(sources.size() <= SOURCE_MASK + 1, "a merge has few sources", sources.size(), 0);
    this.sources = sources;
    this.flip = reverse ? 0 : (1L << VALUE_BITS) - 1;
    this.losers = new long[sources.size()];
    if (!sources.isEmpty()) {
      winner = playUpTo(1);
    }
  }

  public boolean isValid() {
    return winner != ENDED;
  }

  /** The source whose key is next in order. */
  public S winner() {
    return sources.get(indexOf(winner));
  }

  /** Whether the winner's key is that of the winner before it. */
  public boolean repeatsKey() {
    return winner >> (VALUE_BITS + SOURCE_BITS) == SAME;
  }

  /** Moves the winner on, and plays its matches again. */
  public void next() {
    int index = indexOf(winner);
    S source = sources.get(index);
    int length = source.keyLength();
    if (lastKey.length < length) {
      lastKey = new byte[2 * length];
    }
    Words.append(source.array(), source.keyOffset(), lastKey, 0, length);
    source.next();
    long entry =
        source.isValid() ? entry(index, differingColumn(source, lastKey, 0, length)) : ENDED;
    for (int match = (index + losers.length) / 2; match > 0; match /= 2) {
      entry = play(match, entry);
    }
    winner = entry;
  }

  /** Plays the first matches below one, as if each key followed one that differs from its start. */
  private long playUpTo(int match) {
    int index = match - losers.length;
    if (index >= 0) {
      return sources.get(index).isValid() ? entry(index, 0) : ENDED;
    }
    losers[match] = playUpTo(2 * match);
    return play(match, playUpTo(2 * match + 1));
  }

  /** An entry meets the last loser of a match. Returns the winner. */
  private long play(int match, long entry) {
    long rival = losers[match];
    if ((rival ^ entry) >>> SOURCE_BITS == 0 && entry != ENDED) {
      return breakTie(match, entry, rival);
    }
    losers[match] = Math.min(rival, entry);
    return Math.max(rival, entry);
  }

  /**
   * Decides by the keys' later columns. The winner keeps its code, and the loser gets a new one.
   */
  private long breakTie(int match, long entry, long rival) {
    S other = sources.get(indexOf(rival));
    long column =
        differingColumn(
            sources.get(indexOf(entry)), other.array(), other.keyOffset(), other.keyLength());
    long own = entry(indexOf(entry), column);
    long others = entry(indexOf(rival), column);
    losers[match] = Math.min(own, others);
    return own > others ? entry : rival;
  }

  private static long differingColumn(Source source, byte[] array, int offset, int length) {
    int from = source.keyOffset();
    int at =
        Arrays.mismatch(
            source.array(), from, from + source.keyLength(), array, offset, offset + length);
    // A key that begins the other differs from it in how long its last column is.
    boolean begins = at == Math.min(length, source.keyLength());
    return at < 0 ? SAME : (begins ? at - 1 : at) / COLUMN_BYTES;
  }

  private long entry(int index, long column) {
    long value = 0;
    if (column != SAME) {
      S source = sources.get(index);
      byte[] array = source.array();
      int start = source.keyOffset() + (int) column * COLUMN_BYTES;
      int rest = source.keyOffset() + source.keyLength() - start;
      value = rest <= 0 ? 0 : Long.reverseBytes(Words.head(array, start, rest)) >>> UNUSED_BITS;
      value = (value << LENGTH_BITS | Math.min(rest, COLUMN_BYTES + 1)) ^ flip;
    }
    return (column << VALUE_BITS | value) << SOURCE_BITS | (SOURCE_MASK - index);
  }

  private static int indexOf(long entry) {
    return SOURCE_MASK - (int) (entry & SOURCE_MASK);
  }
}
