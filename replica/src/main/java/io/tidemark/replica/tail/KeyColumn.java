package io.tidemark.replica.tail;

import com.google.common.primitives.Ints;
import io.tidemark.api.Bytes;
import java.util.Arrays;

/** Keys that lie end to end in one array. One thread adds them all before any other reads. */
final class KeyColumn {
  private byte[] bytes = {};
  private int[] ends = {};
  private int size;

  void add(byte[] source, int from, int to) {
    int start = start(size);
    int end = start + to - from;
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
    }
    System.arraycopy(source, from, bytes, start, to - from);
    ends = Ints.ensureCapacity(ends, size + 1, size);
    ends[size++] = end;
  }

  int size() {
    return size;
  }

  /** The array that holds all keys, which must not be changed. */
  byte[] array() {
    return bytes;
  }

  int start(int place) {
    return place == 0 ? 0 : ends[place - 1];
  }

  int end(int place) {
    return ends[place];
  }

  Bytes get(int place) {
    return Bytes.wrap(Arrays.copyOfRange(bytes, start(place), end(place)));
  }

  long heapBytes() {
    return bytes.length + (long) Integer.BYTES * ends.length;
  }
}
