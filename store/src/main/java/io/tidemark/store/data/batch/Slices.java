package io.tidemark.store.data.batch;

import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.FormatException;
import java.util.Arrays;

/** Numbered stretches of a payload: the key prefixes or the names that it has spelt out. */
public final class Slices {
  private int[] offsets = new int[16];
  private int[] lengths = new int[16];
  private int count;

  public void clear() {
    count = 0;
  }

  public int count() {
    return count;
  }

  public int offset(int index) {
    return offsets[index];
  }

  public int length(int index) {
    return lengths[index];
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
    if (count == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * count);
      lengths = Arrays.copyOf(lengths, 2 * count);
    }
    lengths[count] = in.getLength();
    offsets[count] = in.skip(lengths[count]);
    count++;
  }
}
