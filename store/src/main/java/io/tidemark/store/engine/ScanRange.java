package io.tidemark.store.engine;

import java.util.Arrays;

/**
 * The stored keys from {@code from} up to but not including {@code to}, and the order in which a
 * scan meets them. It lets code be written once for both directions, in terms of <em>edges</em>: an
 * edge is the place just below a key, and a scan runs from its {@link #start} to its {@link #end}.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and made for every scan.
public record ScanRange(byte[] from, byte[] to, boolean reverse) {
  public static ScanRange forward(byte[] from, byte[] to) {
    return new ScanRange(from, to, false);
  }

  public byte[] start() {
    return reverse ? to : from;
  }

  public byte[] end() {
    return reverse ? from : to;
  }

  public boolean isEmpty() {
    return Arrays.compareUnsigned(from, to) >= 0;
  }

  /** Compares two keys, or two edges, by which the scan meets first. */
  public int compare(byte[] one, byte[] other) {
    return reverse ? Arrays.compareUnsigned(other, one) : Arrays.compareUnsigned(one, other);
  }

  /** The edge that the scan crosses just before it meets a key. */
  public byte[] edgeBefore(byte[] key) {
    return reverse ? successor(key) : key;
  }

  /** The edge that the scan crosses just after it has met a key. */
  public byte[] edgeAfter(byte[] key) {
    return reverse ? key : successor(key);
  }

  /** A scan in the same direction between two edges. */
  public ScanRange between(byte[] start, byte[] end) {
    return reverse ? new ScanRange(end, start, true) : new ScanRange(start, end, false);
  }

  private static byte[] successor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }
}
