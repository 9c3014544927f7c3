package io.tidemark.store.tree;

import io.tidemark.api.Bytes;
import io.tidemark.api.history.TreeHead;
import io.tidemark.api.receipt.MerkleHashes;
import java.util.ArrayList;
import java.util.List;

/** The whole subtrees of a tree, from which RFC 9162's roots and proofs follow. */
@FunctionalInterface
public interface TreeNodes {
  /** The hash of the leaves from {@code index << level} up to {@code (index + 1) << level}. */
  Bytes node(int level, long index);

  default TreeHead head(long size) {
    return size == 0 ? TreeHead.EMPTY : new TreeHead(size, hash(0, size));
  }

  /** The inclusion proof of a leaf in the tree of this size (section 2.1.3.1). */
  default List<Bytes> path(long leaf, long size) {
    return siblings(0, leaf, size);
  }

  /** The proof that the tree of one size begins with that of a smaller (section 2.1.4.1). */
  default List<Bytes> consistency(long earlier, long later) {
    List<Bytes> proof = new ArrayList<>();
    if (earlier > 0 && earlier < later) {
      int level = Long.numberOfTrailingZeros(earlier);
      long index = (earlier - 1) >> level;
      if (index > 0) {
        proof.add(node(level, index));
      }
      proof.addAll(siblings(level, index, later));
    }
    return proof;
  }

  private List<Bytes> siblings(int startLevel, long startIndex, long size) {
    List<Bytes> siblings = new ArrayList<>();
    long index = startIndex;
    for (int level = startLevel; (size - 1) >> level > 0; level++, index >>= 1) {
      long from = (index ^ 1) << level;
      if (from < size) {
        siblings.add(hash(from, Math.min(size, from + (1L << level))));
      }
    }
    return siblings;
  }

  /** The hash of a subtree, which is whole unless it is at the tree's right edge. */
  private Bytes hash(long from, long to) {
    long width = Long.highestOneBit(to - from);
    Bytes left = node(Long.numberOfTrailingZeros(width), from / width);
    return from + width == to ? left : MerkleHashes.node(left, hash(from + width, to));
  }
}
