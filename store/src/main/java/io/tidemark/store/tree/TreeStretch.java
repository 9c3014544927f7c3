package io.tidemark.store.tree;

import io.tidemark.api.Bytes;
import io.tidemark.api.receipt.MerkleHashes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the state keeps of the leaves from one index up to another: where their rows are, and those
 * of their nodes that other leaves' proofs need. That is two nodes on average for a whole tile.
 *
 * @param firstPlace the first row's sequence number and its number in that transaction, as one
 *     value
 * @param hashes those of the nodes that end in the stretch, and whose parents reach beyond it; by
 *     level and then by index
 */
public record TreeStretch(long from, long to, long firstPlace, long lastPlace, Bytes hashes) {
  private static final int HEADER_BYTES = 4 * Long.BYTES;

  private record NodeName(int level, long index) {}

  static TreeStretch of(long from, long to, long firstPlace, long lastPlace, TreeNodes nodes) {
    Bytes hashes =
        keptNodes(from, to).stream()
            .map(name -> nodes.node(name.level, name.index))
            .reduce(Bytes.EMPTY, Bytes::concat);
    return new TreeStretch(from, to, firstPlace, lastPlace, hashes);
  }

  static TreeStretch decode(Bytes value) {
    var in = ByteBuffer.wrap(value.array());
    return new TreeStretch(
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getLong(),
        value.slice(HEADER_BYTES, value.length()));
  }

  Bytes encode() {
    var header = ByteBuffer.allocate(HEADER_BYTES);
    header.putLong(from).putLong(to).putLong(firstPlace).putLong(lastPlace);
    return Bytes.wrap(header.array()).concat(hashes);
  }

  /** Null if the node must be made again from the rows. */
  @Nullable Bytes node(int level, long index) {
    int at = keptNodes(from, to).indexOf(new NodeName(level, index)) * MerkleHashes.BYTES;
    return at < 0 ? null : hashes.slice(at, at + MerkleHashes.BYTES);
  }

  private static List<NodeName> keptNodes(long from, long to) {
    List<NodeName> kept = new ArrayList<>();
    for (int level = 0; from >> level < to >> level; level++) {
      long last = (to >> level) - 1;
      for (long index = from >> level; index <= last; index++) {
        if ((index & ~1L) << level < from || (index | 1) > last) {
          kept.add(new NodeName(level, index));
        } else {
          index = Math.max(index, last - 1); // Those between have their parents inside, too.
        }
      }
    }
    return kept;
  }
}
