package io.tidemark.store.tree;

import io.tidemark.api.Bytes;
import io.tidemark.api.receipt.MerkleHashes;
import io.tidemark.store.data.Stamp;
import java.security.DigestException;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * Some consecutive leaves, with every node that they complete. It ends at a multiple of {@link
 * TreeLimits#tileLeaves} at the latest.
 *
 * <p>One thread adds to it. Others may read as far as a size that was published to them.
 */
final class Tile {
  private static final int HASH = MerkleHashes.BYTES;

  final long from;

  /** By level, the whole subtrees that the leaves before {@link #from} make up. */
  private final byte[] edge = new byte[Long.SIZE * HASH];

  /** In the order of their completion: each leaf, and then the nodes that end with it. */
  private final byte[] nodes;

  private final long[] places;

  /** For each leaf, a running count of the bytes that were read to get to it. */
  private final long[] bytesRead;

  private final MessageDigest sha256 = MerkleHashes.newDigest();

  /** The one that marks an inner node, and its two children. */
  private final byte[] pair = new byte[1 + 2 * HASH];

  private int count;

  /** A tile for the leaves from one index up to another, after those of a tree. */
  Tile(long from, long to, TreeNodes before) {
    this.from = from;
    places = new long[Math.toIntExact(to - from)];
    bytesRead = new long[places.length];
    nodes = new byte[(int) (nodesBefore(to) - nodesBefore(from)) * HASH];
    pair[0] = 1;
    for (int level = 0; from >> level > 0; level++) {
      if ((from >> level) % 2 == 1) {
        System.arraycopy(
            before.node(level, (from >> level) - 1).array(), 0, edge, level * HASH, HASH);
      }
    }
  }

  /** Orders rows as they were committed: by transaction, and then by their number in it. */
  static long place(long seqno, int number) {
    return seqno << Character.SIZE | number;
  }

  static long placeOf(byte[] storedKey) {
    return place(
        Stamp.seqno(storedKey, storedKey.length), Stamp.number(storedKey, storedKey.length));
  }

  static long seqnoOf(long place) {
    return Long.divideUnsigned(place, 1 << Character.SIZE);
  }

  /** The index after its last leaf so far. Only for the thread that adds. */
  long to() {
    return from + count;
  }

  /** The index after its last leaf, once it is full. */
  long limit() {
    return from + places.length;
  }

  void add(byte[] hash, long place, long bytesSoFar) {
    long leaf = to();
    int at = offsetOf(0, leaf);
    System.arraycopy(hash, 0, nodes, at, HASH);
    for (int level = 0; (leaf >> level) % 2 == 1; level++, at += HASH) {
      long lastOnTheLeft = leaf - (1L << level);
      if (lastOnTheLeft < from) {
        System.arraycopy(edge, level * HASH, pair, 1, HASH);
      } else {
        System.arraycopy(nodes, offsetOf(level, lastOnTheLeft), pair, 1, HASH);
      }
      System.arraycopy(nodes, at, pair, 1 + HASH, HASH);
      sha256.update(pair);
      try {
        sha256.digest(nodes, at + HASH, HASH);
      } catch (DigestException e) {
        throw new IllegalStateException("a tile has no room for a node", e);
      }
    }
    places[count] = place;
    bytesRead[count++] = bytesSoFar;
  }

  /** Whether it has this node of a tree that reaches at least to the node's end. */
  boolean has(int level, long index) {
    long end = (index + 1) << level;
    return end > from ? end <= limit() : index % 2 == 0 && index + 1 == from >> level;
  }

  Bytes node(int level, long index) {
    long last = ((index + 1) << level) - 1;
    int at = last < from ? level * HASH : offsetOf(level, last);
    return Bytes.wrap(Arrays.copyOfRange(last < from ? edge : nodes, at, at + HASH));
  }

  long placeAt(long leaf) {
    return places[(int) (leaf - from)];
  }

  /** The first leaf before {@code to} that is at this place or after it, or else {@code to}. */
  long firstAtOrAfter(long place, long to) {
    int found = Arrays.binarySearch(places, 0, (int) (to - from), place);
    return from + (found >= 0 ? found : -found - 1);
  }

  /** The longest stretch that starts at a leaf, and ends at {@code to} or before. */
  TreeStretch stretch(long start, long to, TreeLimits limits) {
    long lastSeqno = seqnoOf(placeAt(start)) + limits.stretchTransactions();
    long lastBytes = bytesRead[(int) (start - from)] + limits.stretchBytes();
    long end = start + 1;
    while (end < to
        && seqnoOf(placeAt(end)) < lastSeqno
        && bytesRead[(int) (end - from)] < lastBytes) {
      end++;
    }
    return TreeStretch.of(start, end, placeAt(start), placeAt(end - 1), this::node);
  }

  private int offsetOf(int level, long lastLeaf) {
    return (int) (nodesBefore(lastLeaf) - nodesBefore(from) + level) * HASH;
  }

  /** How many nodes the leaves before this one complete, counting themselves. */
  private static long nodesBefore(long leaf) {
    return 2 * leaf - Long.bitCount(leaf);
  }
}
