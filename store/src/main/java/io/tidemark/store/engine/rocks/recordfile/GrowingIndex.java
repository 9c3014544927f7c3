package io.tidemark.store.engine.rocks.recordfile;

import io.tidemark.store.data.KeyHash;
import io.tidemark.store.engine.Halving;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.record.OwnerRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The index of a file that is not finished, in memory. One thread adds to it. Readers hold its lock
 * only to take references to arrays, whose filled parts never change.
 */
final class GrowingIndex implements FileIndex {
  private static final int ROW_WEIGHT = 16;
  private static final int OWNER_WEIGHT = 80;

  /** A marked owner, and the indexes of its rows. */
  static final class Owner {
    final byte[] marked;
    private final int hash;
    private int[] rows = new int[4];
    private int count;

    private Owner(byte[] marked, int hash) {
      this.marked = marked;
      this.hash = hash;
    }
  }

  /** Some rows in commit order, as they were at one moment: one owner's, or else all. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record RowList(int @Nullable [] indexes, int count, long[] stamps, int[] offsets) {
    long stamp(int row) {
      return stamps[indexOf(row)];
    }

    int offset(int row) {
      return offsets[indexOf(row)];
    }

    int length(int row) {
      return offsets[indexOf(row) + 1] - offset(row);
    }

    int firstFrom(long stamp) {
      return Halving.firstMatch(count, row -> stamp(row) >= stamp);
    }

    private int indexOf(int row) {
      return indexes == null ? row : indexes[row];
    }
  }

  /** The owners in key order, and how many rows lay before each when they were counted. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Sorted(List<Owner> owners, int[] rowsBefore) {
    int rows() {
      return rowsBefore[owners.size()];
    }

    int firstReaching(byte[] edge) {
      return Halving.firstMatch(owners, owner -> !WantedRows.liesBelow(owner.marked, edge));
    }
  }

  private final byte[] phrases;
  private final List<Owner> owners = new ArrayList<>();
  private @Nullable Owner[] slots = new Owner[64];
  private long[] stamps = new long[64];

  /** Where each row starts, and then where the last one ends. */
  private int[] offsets = new int[stamps.length + 1];

  private int count;
  private int weight;

  private final Object sorting = new Object();
  private Sorted sorted = new Sorted(List.of(), new int[1]);

  GrowingIndex(byte[] phrases) {
    this.phrases = phrases;
  }

  /** Adds the next row, by its marked owner and where its frame ends. */
  synchronized void add(byte[] array, int from, int to, long stamp, int endOffset) {
    Owner owner = find(array, from, to);
    if (owner == null) {
      owner = addOwner(Arrays.copyOfRange(array, from, to));
    }
    if (owner.count == owner.rows.length) {
      owner.rows = Arrays.copyOf(owner.rows, 2 * owner.count);
    }
    if (count == stamps.length) {
      stamps = Arrays.copyOf(stamps, 2 * count);
      offsets = Arrays.copyOf(offsets, 2 * count + 1);
    }
    owner.rows[owner.count++] = count;
    stamps[count++] = stamp;
    offsets[count] = endOffset;
    weight += ROW_WEIGHT;
  }

  /** About how much memory it needs. This decides where files end, so it is part of the format. */
  int weight() {
    return weight;
  }

  synchronized RowList rows() {
    return new RowList(null, count, stamps, offsets);
  }

  synchronized RowList rowsOf(Owner owner) {
    return new RowList(owner.rows, owner.count, stamps, offsets);
  }

  List<Owner> ownersInOrder() {
    return sorted().owners;
  }

  @Override
  public byte[] phrases() {
    return phrases;
  }

  @Override
  public List<Place> places(WantedRows wanted, int most, FileBytes file) {
    List<Place> found = new ArrayList<>();
    for (Owner owner : ownersIn(wanted.range())) {
      byte[] marked = owner.marked;
      RowList rows = rowsOf(owner);
      int from = rows.firstFrom(wanted.leastStamp(marked, marked.length));
      int to = rows.firstFrom(wanted.endStamp(marked, marked.length));
      for (int i = from; i < to; i++) {
        int row = wanted.range().reverse() ? to - 1 - (i - from) : i;
        byte[] key = Place.key(marked, 0, marked.length, rows.stamp(row));
        found.add(new Place(key, rows.offset(row), rows.length(row)));
        if (found.size() == most) {
          return found;
        }
      }
    }
    return found;
  }

  @Override
  public int offsetBefore(long seqno) {
    return offsetAfter(seqno);
  }

  @Override
  public int offsetAfter(long seqno) {
    RowList rows = rows();
    return rows.offset(rows.firstFrom(Place.stamp(seqno + 1, 0)));
  }

  @Override
  public double shareBelow(byte[] edge) {
    Sorted all = sorted();
    int at = all.firstReaching(edge);
    int below = all.rowsBefore[at];
    if (at < all.owners.size()) {
      Owner owner = all.owners.get(at);
      int own =
          rowsOf(owner).firstFrom(WantedRows.stampAt(edge, owner.marked, owner.marked.length));
      below = Math.min(below + own, all.rowsBefore[at + 1]);
    }
    return (double) below / Math.max(1, all.rows());
  }

  /** In the scan's order. A scan of one owner needs no sorting. */
  private List<Owner> ownersIn(ScanRange range) {
    OwnerRange first = OwnerRange.startOf(range);
    if (first != null && first.covers(range)) {
      synchronized (this) {
        Owner owner = find(first.marked(), 0, first.marked().length);
        return owner == null ? List.of() : List.of(owner);
      }
    }
    Sorted all = sorted();
    int from = all.firstReaching(range.from());
    int to = Math.clamp(all.firstReaching(range.to()) + 1L, from, all.owners.size());
    List<Owner> within = all.owners.subList(from, to);
    return range.reverse() ? within.reversed() : within;
  }

  private Sorted sorted() {
    synchronized (sorting) {
      List<Owner> all;
      synchronized (this) {
        if (owners.size() == sorted.owners.size() && count <= sorted.rows() + sorted.rows() / 4) {
          return sorted;
        }
        all = new ArrayList<>(sorted.owners);
        all.addAll(owners.subList(all.size(), owners.size()));
      }
      all.sort((one, other) -> Arrays.compareUnsigned(one.marked, other.marked));
      int[] rowsBefore = new int[all.size() + 1];
      for (int i = 0; i < all.size(); i++) {
        rowsBefore[i + 1] = rowsBefore[i] + all.get(i).count; // An old count is good enough.
      }
      sorted = new Sorted(all, rowsBefore);
      return sorted;
    }
  }

  private @Nullable Owner find(byte[] array, int from, int to) {
    int hash = (int) KeyHash.of(array, from, to - from);
    for (int slot = hash; ; slot++) {
      Owner owner = slots[slot & (slots.length - 1)];
      if (owner == null
          || (owner.hash == hash
              && Arrays.equals(owner.marked, 0, owner.marked.length, array, from, to))) {
        return owner;
      }
    }
  }

  private Owner addOwner(byte[] marked) {
    if (2 * owners.size() >= slots.length) {
      slots = new Owner[4 * slots.length];
      owners.forEach(this::putInSlot);
    }
    var owner = new Owner(marked, (int) KeyHash.of(marked));
    putInSlot(owner);
    owners.add(owner);
    weight += OWNER_WEIGHT + marked.length;
    return owner;
  }

  private void putInSlot(Owner owner) {
    int slot = owner.hash & (slots.length - 1);
    while (slots[slot] != null) {
      slot = (slot + 1) & (slots.length - 1);
    }
    slots[slot] = owner;
  }
}
