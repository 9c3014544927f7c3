package io.tidemark.api;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The keys from {@code from} up to but not including {@code to}; a null {@code to} has no end. */
public record KeyRange(Bytes from, @Nullable Bytes to) {
  public static final KeyRange ALL = new KeyRange(Bytes.EMPTY, null);

  /** The keys that start with the prefix. */
  public static KeyRange prefix(Bytes prefix) {
    for (int i = prefix.length() - 1; i >= 0; i--) {
      if (prefix.byteAt(i) != (byte) 0xff) {
        byte[] end = Arrays.copyOf(prefix.array(), i + 1);
        end[i]++;
        return new KeyRange(prefix, Bytes.wrap(end));
      }
    }
    return new KeyRange(prefix, null);
  }

  /** The range that holds this key and no other. */
  public static KeyRange only(Bytes key) {
    return new KeyRange(key, key.successor());
  }

  public boolean contains(Bytes key) {
    return key.compareTo(from) >= 0 && (to == null || key.compareTo(to) < 0);
  }

  /** The keys that are in both ranges. */
  public KeyRange intersect(KeyRange other) {
    return new KeyRange(
        from.compareTo(other.from) >= 0 ? from : other.from,
        to == null || (other.to != null && other.to.compareTo(to) < 0) ? other.to : to);
  }

  /** What is left of this range once {@code last} has been read. */
  public KeyRange after(Bytes last) {
    return last.compareTo(from) < 0 ? this : new KeyRange(last.successor(), to);
  }

  /** What is left of this range once a reverse scan has read {@code last}. */
  public KeyRange before(Bytes last) {
    return intersect(new KeyRange(Bytes.EMPTY, last));
  }

  /** The longest prefix that every key of this range has. Who may read it may read the range. */
  public Bytes enclosingPrefix() {
    // Up to where the two ends differ, any prefix of the lower one encloses the range.
    int length = to == null ? 0 : Math.max(0, Arrays.mismatch(from.array(), to.array()));
    for (; length < from.length(); length++) {
      Bytes end = prefix(from.slice(0, length + 1)).to();
      if (end != null && (to == null || to.compareTo(end) > 0)) {
        break;
      }
    }
    return from.slice(0, length);
  }
}
