package io.tidemark.store.tree;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.receipt.ProvedRow;
import io.tidemark.api.receipt.RowProof;
import io.tidemark.store.data.Space;
import io.tidemark.store.engine.AppendedRows;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All of the tree, for one request. It reads a stretch's rows again where it must. One thread. */
public final class TreeReader implements TreeNodes {
  private static final Logger LOG = LoggerFactory.getLogger(TreeReader.class);

  private final TreeView recent;
  private final StoredTree stored;
  private final RowSource rows;
  private final LeafHasher hasher;
  private @Nullable Tile remade;

  /**
   * Open the state after taking the view, so that it has every stretch that the view has dropped.
   */
  public TreeReader(TreeView recent, Reader state, RowSource rows) {
    this.recent = recent;
    this.stored = new StoredTree(state);
    this.rows = rows;
    hasher = new LeafHasher(recent.beginning().secret());
  }

  /** A stored row as a receipt states it. */
  public static ProvedRow stated(AppendedRows.Appended row) {
    return new ProvedRow(
        row.stored().version(),
        Space.ofKey(row.key()).name(),
        Space.userKey(row.key()),
        row.stored().bytes(),
        null);
  }

  /** The proof of a row that the head's tree has. Refuses one that is not as it was hashed. */
  public RowProof prove(AppendedRows.Appended row, HeadNote head) {
    long place = Tile.placeOf(row.key());
    long size = head.tree().size();
    long index;
    if (recent.remembers(place)) {
      index = recent.firstAtOrAfter(place);
    } else {
      TreeStretch stretch = stored.withPlace(place);
      index = tileOf(stretch).firstAtOrAfter(place, stretch.to());
    }
    if (index < size && hasher.hash(row).equals(node(0, index))) {
      var proof = new RowProof(saltOf(row), stated(row).encode(), index, path(index, size), head);
      if (proof.reachesRoot()) {
        return proof;
      }
    }
    throw changed(row.seqno(), row.seqno());
  }

  @Override
  public Bytes node(int level, long index) {
    Bytes inMemory = recent.node(level, index);
    if (inMemory != null) {
      return inMemory;
    }
    TreeStretch stretch = stored.withLeaf(((index + 1) << level) - 1);
    Bytes kept = stretch.node(level, index);
    return kept != null ? kept : tileOf(stretch).node(level, index);
  }

  private Bytes saltOf(AppendedRows.Appended row) {
    var _ = hasher.hash(row);
    return hasher.salt();
  }

  private Tile tileOf(TreeStretch stretch) {
    if (remade == null || remade.from != stretch.from()) {
      remade = remake(stretch);
    }
    return remade;
  }

  private Tile remake(TreeStretch stretch) {
    long first = Tile.seqnoOf(stretch.firstPlace());
    long last = Tile.seqnoOf(stretch.lastPlace());
    var tile = new Tile(stretch.from(), stretch.to(), this);
    rows.forEach(
        first - 1,
        last,
        row -> {
          long place = Tile.placeOf(row.key());
          if (place >= stretch.firstPlace() && place <= stretch.lastPlace()) {
            if (tile.to() == tile.limit()) {
              throw changed(first, last);
            }
            tile.add(hasher.hash(row).array(), place, 0);
          }
        });
    if (!stretch.equals(
        TreeStretch.of(
            tile.from, tile.to(), stretch.firstPlace(), stretch.lastPlace(), tile::node))) {
      throw changed(first, last);
    }
    return tile;
  }

  private static TidemarkException changed(long first, long last) {
    String what =
        "this node's record of the sequence numbers %d to %d is not what was signed: it has been changed or damaged"
            .formatted(first, last);
    LOG.error("No proof can be made, as {}", what);
    return TidemarkException.unavailable(what);
  }
}
