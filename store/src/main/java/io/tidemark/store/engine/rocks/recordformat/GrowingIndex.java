package io.tidemark.store.engine.rocks.recordformat;

import io.tidemark.api.Bytes;
import io.tidemark.store.engine.Halving;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.owner.OwnerRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The index of a file that is not finished, in memory. It groups the rows of a {@link RowTable} by
 * owner only when somebody asks, so the drain neither pays for that nor waits for its locks.
 */
public final class GrowingIndex implements FileIndex {
  /** A marked owner, and the indexes of its rows. */
  public static final class Owner {
    public final byte[] marked;
    private int[] rows = new int[4];
    private int count;
    private int bytes;

    private Owner(byte[] marked) {
      this.marked = marked;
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

  /** The owners in key order, and how many bytes of rows lay before each when they were counted. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Sorted(List<Owner> owners, int[] bytesBefore) {
    int bytes() {
      return bytesBefore[owners.size()];
    }

    int firstReaching(byte[] edge) {
      return Halving.firstMatch(owners, owner -> !WantedRows.liesBelow(owner.marked, edge));
    }
  }

  private final byte[] phrases;
  private final List<Owner> owners = new ArrayList<>();
  private final Map<Bytes, Owner> ownersByName = new HashMap<>();
  private final RowTable table;

  /** The rows that are in their owners' lists. */
  private RowTable.Published grouped;

  private final Object sorting = new Object();
  private Sorted sorted = new Sorted(List.of(), new int[1]);

  /** Takes a table that is still empty. */
  public GrowingIndex(RowTable table, byte[] phrases) {
    this.table = table;
    this.phrases = phrases;
    grouped = table.published();
  }

  RowList rows() {
    RowTable.Published all = table.published();
    return new RowList(null, all.count(), all.stamps(), all.offsets());
  }

  /** At least those that it had when the owner was found. */
  synchronized RowList rowsOf(Owner owner) {
    return new RowList(owner.rows, owner.count, grouped.stamps(), grouped.offsets());
  }

  public List<Owner> ownersInOrder() {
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
    int below = all.bytesBefore[at];
    if (at < all.owners.size()) {
      Owner owner = all.owners.get(at);
      RowList rows = rowsOf(owner);
      long own = rows.firstFrom(WantedRows.stampAt(edge, owner.marked, owner.marked.length));
      below += (int) (own * (all.bytesBefore[at + 1] - below) / rows.count());
    }
    return (double) below / Math.max(1, all.bytes());
  }

  /** In the scan's order. A scan of one owner needs no sorting. */
  private List<Owner> ownersIn(ScanRange range) {
    OwnerRange first = OwnerRange.startOf(range);
    if (first != null && first.covers(range)) {
      synchronized (this) {
        group();
        Owner owner = ownersByName.get(Bytes.wrap(first.marked()));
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
        group();
        if (owners.size() == sorted.owners.size()
            && grouped.offsets()[grouped.count()] <= sorted.bytes() + sorted.bytes() / 4) {
          return sorted;
        }
        all = new ArrayList<>(sorted.owners);
        all.addAll(owners.subList(all.size(), owners.size()));
      }
      all.sort((one, other) -> Arrays.compareUnsigned(one.marked, other.marked));
      int[] bytesBefore = new int[all.size() + 1];
      for (int i = 0; i < all.size(); i++) {
        bytesBefore[i + 1] = bytesBefore[i] + all.get(i).bytes; // An old count is good enough.
      }
      sorted = new Sorted(all, bytesBefore);
      return sorted;
    }
  }

  private void group() {
    RowTable.Published all = table.published();
    all.forEachOwnerFrom(
        grouped.namesEnd(),
        marked -> {
          owners.add(new Owner(marked));
          ownersByName.put(Bytes.wrap(marked), owners.getLast());
        });
    for (int row = grouped.count(); row < all.count(); row++) {
      Owner owner = owners.get(all.owners()[row]);
      if (owner.count == owner.rows.length) {
        owner.rows = Arrays.copyOf(owner.rows, 2 * owner.count);
      }
      owner.rows[owner.count++] = row;
      owner.bytes += all.offsets()[row + 1] - all.offsets()[row];
    }
    grouped = all;
  }
}
