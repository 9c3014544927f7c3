package io.tidemark.store.tree;

import com.google.common.primitives.Longs;
import io.tidemark.api.Check;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.receipt.MerkleHashes;
import io.tidemark.store.data.Appends;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.AppendFinder;
import io.tidemark.store.engine.AppendedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** One replica's tree, which one thread adds committed rows to. It never rolls back. */
public final class GrowingTree {
  private static final int MOST_STRETCHES_IN_A_WRITE = 256;

  private final StoredTree.Beginning beginning;
  private final TreeLimits limits;
  private final LeafHasher hasher;
  private final ByteSlice key = new ByteSlice();
  private final ByteSlice value = new ByteSlice();
  private final long[] places = new long[LeafHasher.MOST_SALTS];
  private final byte[] leaf = new byte[MerkleHashes.BYTES];

  /** The last one is open. */
  private final List<Tile> tiles = new ArrayList<>();

  /** The place of the last row before the first tile. A stretch may end inside a transaction. */
  private long placeBefore;

  private long hashedSeqno;
  private long storedSize;
  private long bytesRead;

  /**
   * Goes on from the stretches that a version of the state has. No row retires before its stretch
   * is stored, so the rest are still on the node.
   */
  public GrowingTree(StoredTree.Beginning beginning, Reader state, TreeLimits limits) {
    this.beginning = beginning;
    this.limits = limits;
    hasher = new LeafHasher(beginning.secret());
    var stored = new StoredTree(state);
    storedSize = stored.size();
    placeBefore = stored.lastPlace();
    hashedSeqno =
        Longs.max(
            beginning.afterSeqno(),
            Tile.seqnoOf(placeBefore) - 1,
            state.retired().through().seqno());
    open(
        storedSize,
        (level, index) ->
            Objects.requireNonNull(stored.withLeaf(((index + 1) << level) - 1).node(level, index)));
  }

  /** It has the rows of all transactions up to this one. */
  public long hashedSeqno() {
    return hashedSeqno;
  }

  /** Whether it must be given no more until some of it is stored. */
  public boolean isFull() {
    return tiles.size() >= limits.mostTiles();
  }

  /** Whether it lacks more leaves of a tree of this size than it could hold. */
  public boolean isFarBehind(long size) {
    return size - tiles.getLast().to() > (long) limits.mostTiles() * limits.tileLeaves();
  }

  /** Adds what is new in a committed batch, which leaves no gap. */
  public void add(TxBatch batch) {
    Check.that(
        batch.firstSeqno() <= hashedSeqno + 1,
        "the tree skips nothing",
        batch.firstSeqno(),
        hashedSeqno);
    bytesRead += batch.loggedBytes();
    Appends rows = AppendFinder.rowsOf(batch);
    rows.prefetch();
    for (int from = rows.firstAbove(hashedSeqno); from < rows.count(); from += places.length) {
      int count = Math.min(places.length, rows.count() - from);
      for (int i = 0; i < count; i++) {
        places[i] = Tile.place(rows.seqno(from + i), rows.number(from + i));
      }
      hasher.makeSalts(batch.term(), places, count);
      for (int i = 0; i < count; i++) {
        hasher.hash(rows.key(from + i, key), rows.value(from + i, value), i, leaf);
        add(leaf, places[i]);
      }
    }
    value.setAbsent();
    hashedSeqno = Math.max(hashedSeqno, batch.lastSeqno());
  }

  /** Adds the committed rows that follow {@link #hashedSeqno}. */
  public void add(AppendedRows part) {
    for (AppendedRows.Appended row : part.rows()) {
      bytesRead += row.key().length + row.stored().bytes().length();
      add(hasher.hash(row).array(), Tile.placeOf(row.key()));
    }
    hashedSeqno = part.through();
  }

  /** Learns how many leaves the state's stretches cover, and forgets the oldest of those. */
  public void stored(long size) {
    storedSize = size;
    while (tiles.size() > limits.keptTiles() && tiles.getFirst().limit() <= size) {
      Tile oldest = tiles.removeFirst();
      placeBefore = oldest.placeAt(oldest.limit() - 1);
    }
  }

  /** The stretches that the state lacks, as far as a size. */
  public List<TreeStretch> unstored(long size) {
    List<TreeStretch> stretches = new ArrayList<>();
    long next = storedSize;
    for (Tile tile : tiles) {
      long to = Math.min(size, tile.to());
      while (next < to && stretches.size() < MOST_STRETCHES_IN_A_WRITE) {
        stretches.add(tile.stretch(next, to, limits));
        next = stretches.getLast().to();
      }
    }
    return stretches;
  }

  public TreeView view() {
    return new TreeView(
        beginning,
        limits,
        List.copyOf(tiles),
        placeBefore,
        tiles.getLast().to(),
        hashedSeqno,
        storedSize);
  }

  private void add(byte[] hash, long place) {
    if (place > placeBefore) {
      Tile open = tiles.getLast();
      open.add(hash, place, bytesRead);
      if (open.to() == open.limit()) {
        open(open.limit(), open::node);
      }
    }
  }

  private void open(long from, TreeNodes before) {
    tiles.add(new Tile(from, (from | (limits.tileLeaves() - 1)) + 1, before));
  }
}
