package io.tidemark.store.tree;

import io.tidemark.api.Bytes;
import io.tidemark.api.Check;
import io.tidemark.api.history.TreeHead;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The part of a replica's tree that was in memory at one moment. Any thread may read it. */
public final class TreeView {
  private final StoredTree.Beginning beginning;
  private final TreeLimits limits;
  private final List<Tile> tiles;
  private final long placeBefore;
  private final long size;
  private final long hashedSeqno;
  private final long storedSize;

  /** Each head that the node signs asks for it. Threads that race compute the same. */
  private volatile @Nullable TreeHead head;

  TreeView(
      StoredTree.Beginning beginning,
      TreeLimits limits,
      List<Tile> tiles,
      long placeBefore,
      long size,
      long hashedSeqno,
      long storedSize) {
    this.beginning = beginning;
    this.limits = limits;
    this.tiles = tiles;
    this.placeBefore = placeBefore;
    this.size = size;
    this.hashedSeqno = hashedSeqno;
    this.storedSize = storedSize;
  }

  public StoredTree.Beginning beginning() {
    return beginning;
  }

  public long size() {
    return size;
  }

  /** It has the rows of all transactions up to this one. */
  public long hashedSeqno() {
    return hashedSeqno;
  }

  /**
   * How many leaves the state's stretches cover. On a replica that lags, that may exceed the size.
   */
  public long storedSize() {
    return storedSize;
  }

  /**
   * The tree to sign. It goes no further beyond the stored stretches than every replica can hold in
   * memory, or no majority could confirm it, and then nothing more would be stored.
   */
  public TreeHead head() {
    TreeHead known = head;
    if (known == null) {
      long most = storedSize + (long) limits.tileLeaves() * (limits.mostTiles() / 2);
      known = Objects.requireNonNull(headAt(Math.min(size, most)));
      head = known;
    }
    return known;
  }

  /** Null if that size is still to come, or has left memory. */
  public @Nullable TreeHead headAt(long earlier) {
    Tile tile = earlier > size ? null : tileWith(earlier);
    if (tile == null) {
      return null;
    }
    TreeNodes nodes = tile::node;
    return nodes.head(earlier);
  }

  /** The last transaction that is known to have all its rows among so many leaves. */
  public long seqnoWithin(long leaves) {
    if (leaves >= size) {
      return hashedSeqno;
    }
    Tile tile = tileWith(leaves);
    return tile == null ? 0 : Tile.seqnoOf(tile.placeAt(leaves)) - 1;
  }

  /** The size after a transaction that it has hashed, unless that has left memory. */
  public OptionalLong sizeAfter(long seqno) {
    long next = Tile.place(seqno + 1, 0);
    return remembers(next) ? OptionalLong.of(firstAtOrAfter(next)) : OptionalLong.empty();
  }

  /** Whether the row at this place, if it has been hashed, is still in memory. */
  boolean remembers(long place) {
    return place > placeBefore;
  }

  long firstAtOrAfter(long place) {
    for (Tile tile : tiles) {
      long to = Math.min(size, tile.limit());
      long leaf = tile.firstAtOrAfter(place, to);
      if (leaf < to) {
        return leaf;
      }
    }
    return size;
  }

  /** Null if it has left memory. */
  @Nullable Bytes node(int level, long index) {
    Check.that((index + 1) << level <= size, "a node lies within the tree", index, size);
    return tiles.stream()
        .filter(tile -> tile.has(level, index))
        .findFirst()
        .map(tile -> tile.node(level, index))
        .orElse(null);
  }

  private @Nullable Tile tileWith(long leaf) {
    return tiles.reversed().stream().filter(tile -> tile.from <= leaf).findFirst().orElse(null);
  }
}
