package io.tidemark.store.window;

import io.tidemark.store.data.Space;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The spaces that some spans lie in. Most writes are to tables that nobody scans, and this rules
 * them out by a byte or two, where a search of the spans would compare many whole keys.
 */
public final class SpaceFilter {
  /** Past this many spaces a search of the spans is as quick, so every key passes. */
  private static final int MOST_SPACES = 8;

  private final List<byte[]> prefixes = new ArrayList<>(2);

  public void add(Span span) {
    byte[] from = span.from().array();
    if (!mayHold(from, 0, from.length)) {
      prefixes.add(Arrays.copyOf(from, Space.prefixLength(from, 0)));
    }
  }

  /** False only if the stored key at this place is in none of the spaces. */
  public boolean mayHold(byte[] bytes, int offset, int length) {
    if (prefixes.size() > MOST_SPACES) {
      return true;
    }
    for (int i = 0; i < prefixes.size(); i++) {
      byte[] prefix = prefixes.get(i);
      int lastOfName = prefix.length - 2; // Where names are likeliest to differ.
      if (length >= prefix.length
          && bytes[offset + lastOfName] == prefix[lastOfName]
          && Arrays.equals(prefix, 0, prefix.length, bytes, offset, offset + prefix.length)) {
        return true;
      }
    }
    return false;
  }
}
