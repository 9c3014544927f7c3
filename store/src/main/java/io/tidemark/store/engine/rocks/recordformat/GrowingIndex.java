package io.tidemark.store.engine.rocks.recordformat;

import io.tidemark.api.Bytes;
import io.tidemark.store.engine.Halving;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.owner.OwnerRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The index of a file that is not finished, in memory. It groups the rows of a {@link RowTable} by
 * owner only when somebody asks, so the drain neither pays for that nor waits for its locks.
 */
public final class GrowingIndex implements FileIndex {
  /** A marked owner, and the indexes of its rows. */
  private static final class Owner {
    private final byte[] marked;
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
  private record Counted(List<Owner> owners, int[] bytesBefore) {
    int bytes() {
      return bytesBefore[owners.size()];
    }
  }

  private static final Comparator<Owner> KEY_ORDER =
      (one, other) -> Arrays.compareUnsigned(one.marked, other.marked);

  private final byte[] phrases;
  private final List<Owner> owners = new ArrayList<>();
  private final Map<Bytes, Owner> ownersByName = new HashMap<>();
  private final RowTable table;

  /** The rows that are in their owners' lists. */
  private RowTable.Published grouped;

  private final Object sorting = new Object();
  private Owner[] sorted = {};
  private Counted counted = new Counted(List.of(), new int[1]);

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
  private synchronized RowList rowsOf(Owner owner) {
    return new RowList(owner.rows, owner.count, grouped.stamps(), grouped.offsets());
  }

  RowsByOwner byOwner() {
    return new RowsByOwner(table.published());
  }

  /** Gives each marked owner, in no order. */
  public void forEachOwner(Consumer<byte[]> action) {
    table.published().forEachOwnerFrom(0, action);
  }

  private List<Owner> ownersInOrder() {
    synchronized (sorting) {
      List<Owner> added;
      synchronized (this) {
        group();
        added = new ArrayList<>(owners.subList(sorted.length, owners.size()));
      }
      sorted = added.isEmpty() ? sorted : merged(sorted, added);
      return Arrays.asList(sorted);
    }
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
    Counted all = counted();
    int at = firstReaching(all.owners, edge);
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
    List<Owner> all = ownersInOrder();
    int from = firstReaching(all, range.from());
    int to = Math.clamp(firstReaching(all, range.to()) + 1L, from, all.size());
    List<Owner> within = all.subList(from, to);
    return range.reverse() ? within.reversed() : within;
  }

  private static int firstReaching(List<Owner> inOrder, byte[] edge) {
    return Halving.firstMatch(inOrder, owner -> !WantedRows.liesBelow(owner.marked, edge));
  }

  /** Nearly every scan of a busy file finds a few new owners, so the others are only copied. */
  private static Owner[] merged(Owner[] inOrder, List<Owner> added) {
    added.sort(KEY_ORDER);
    var all = new Owner[inOrder.length + added.size()];
    int copied = 0;
    for (int i = 0; i < added.size(); i++) {
      int place =
          -1 - Arrays.binarySearch(inOrder, copied, inOrder.length, added.get(i), KEY_ORDER);
      System.arraycopy(inOrder, copied, all, copied + i, place - copied);
      all[place + i] = added.get(i);
      copied = place;
    }
    System.arraycopy(inOrder, copied, all, copied + added.size(), inOrder.length - copied);
    return all;
  }

  private Counted counted() {
    synchronized (sorting) {
      List<Owner> all = ownersInOrder();
      if (all.size() > counted.owners.size()
          || groupedBytes() > counted.bytes() + counted.bytes() / 4) {
        int[] bytesBefore = new int[all.size() + 1];
        for (int i = 0; i < all.size(); i++) {
          bytesBefore[i + 1] = bytesBefore[i] + all.get(i).bytes; // An old count is good enough.
        }
        counted = new Counted(all, bytesBefore);
      }
      return counted;
    }
  }

  private synchronized int groupedBytes() {
    return grouped.offsets()[grouped.count()];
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
