package io.tidemark.api.receipt;

import io.tidemark.api.Bytes;
import io.tidemark.api.history.TreeHead;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The hashes of RFC 9162's tree, and the checks of its two kinds of proof. */
public final class MerkleHashes {
  public static final int BYTES = 32;

  private MerkleHashes() {}

  public static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java has SHA-256", e);
    }
  }

  public static Bytes sha256(Bytes data) {
    return Bytes.wrap(newDigest().digest(data.array()));
  }

  public static Bytes leaf(Bytes data) {
    return sha256(Bytes.wrap(new byte[] {0}).concat(data));
  }

  public static Bytes node(Bytes left, Bytes right) {
    return sha256(Bytes.wrap(new byte[] {1}).concat(left).concat(right));
  }

  /** Whether the path leads from the leaf at this index to the tree's root (section 2.1.3.2). */
  public static boolean provesInclusion(Bytes leaf, long index, List<Bytes> path, TreeHead tree) {
    if (index < 0 || index >= tree.size()) {
      return false;
    }
    Roots roots = climb(leaf, index, tree.size() - 1, path);
    return roots != null && roots.whole.equals(tree.root());
  }

  /** Whether the proof shows that the later tree begins with the earlier (section 2.1.4.2). */
  public static boolean provesConsistency(TreeHead earlier, TreeHead later, List<Bytes> proof) {
    if (earlier.size() == 0 || earlier.size() >= later.size()) {
      return proof.isEmpty() && (earlier.equals(later) || earlier.equals(TreeHead.EMPTY));
    }
    // The climb starts at the earlier tree's last whole subtree. If that is all of it, the proof
    // leaves it out.
    List<Bytes> path = new ArrayList<>(proof);
    if (Long.bitCount(earlier.size()) == 1) {
      path.add(0, earlier.root());
    }
    if (path.isEmpty()) {
      return false;
    }
    int level = Long.numberOfTrailingZeros(earlier.size());
    Bytes start = path.remove(0);
    Roots roots = climb(start, (earlier.size() - 1) >> level, (later.size() - 1) >> level, path);
    return new Roots(earlier.root(), later.root()).equals(roots);
  }

  /** The root of the tree that ends with some node, and that of the whole tree. */
  private record Roots(Bytes upToNode, Bytes whole) {}

  /** Goes from a node up to the root. Null if the path is too long or too short for that. */
  private static @Nullable Roots climb(Bytes start, long index, long lastIndex, List<Bytes> path) {
    Bytes upToNode = start;
    Bytes whole = start;
    Iterator<Bytes> siblings = path.iterator();
    for (long at = index, last = lastIndex; last > 0; at >>= 1, last >>= 1) {
      boolean isRightChild = (at & 1) == 1;
      if (isRightChild || at < last) {
        if (!siblings.hasNext()) {
          return null;
        }
        Bytes sibling = siblings.next();
        if (sibling.length() != BYTES) {
          return null;
        }
        upToNode = isRightChild ? node(sibling, upToNode) : upToNode;
        whole = isRightChild ? node(sibling, whole) : node(whole, sibling);
      }
    }
    return siblings.hasNext() ? null : new Roots(upToNode, whole);
  }
}
