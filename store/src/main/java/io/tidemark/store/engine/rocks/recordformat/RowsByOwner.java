package io.tidemark.store.engine.rocks.recordformat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * All rows of a file that takes no more, in the order of their keys. Sorting them by counting takes
 * a fraction of what a {@link GrowingIndex} needs to keep a list for each owner.
 */
final class RowsByOwner {
  private final List<byte[]> owners = new ArrayList<>();

  /** The owners' numbers in key order. */
  private final int[] inOrder;

  /** For each owner's number, where its rows end. */
  private final int[] ends;

  private final GrowingIndex.RowList rows;

  RowsByOwner(RowTable.Published all) {
    all.forEachOwnerFrom(0, owners::add);
    inOrder =
        IntStream.range(0, owners.size())
            .boxed()
            .sorted((one, other) -> Arrays.compareUnsigned(owners.get(one), owners.get(other)))
            .mapToInt(number -> number)
            .toArray();
    int[] ownerOfRow = all.owners();
    int[] next = new int[owners.size()];
    for (int row = 0; row < all.count(); row++) {
      next[ownerOfRow[row]]++;
    }
    int start = 0;
    for (int owner : inOrder) {
      int count = next[owner];
      next[owner] = start;
      start += count;
    }
    int[] indexes = new int[all.count()];
    for (int row = 0; row < all.count(); row++) {
      indexes[next[ownerOfRow[row]]++] = row;
    }
    ends = next;
    rows = new GrowingIndex.RowList(indexes, all.count(), all.stamps(), all.offsets());
  }

  GrowingIndex.RowList rows() {
    return rows;
  }

  int ownerCount() {
    return owners.size();
  }

  /** The marked owner with this place in key order. */
  byte[] owner(int rank) {
    return owners.get(inOrder[rank]);
  }

  /** Where its rows end, and those of the next begin. */
  int end(int rank) {
    return ends[inOrder[rank]];
  }
}
