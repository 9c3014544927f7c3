package io.tidemark.store.window;

import com.google.common.primitives.Longs;
import io.tidemark.store.data.Appends;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.VersionSlice;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Revision;
import io.tidemark.store.window.counter.PlacedKey;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A run of consecutive writes: a table from each key's hash to its newest version, which links to
 * the older ones. One thread appends, and any thread reads without a lock. Keys with one hash share
 * a chain, so only readers compare keys, and the writer never waits for an old version's memory.
 *
 * <p>Appended rows are not in that table, and are not copied. Each key names its transaction, so a
 * reader finds it in the {@link AppendLists}. A batch is listed in the generation in which it ends,
 * so its rows may lie below {@link #firstSeqno}.
 *
 * <p>The writer keeps no key order, because most tables are never scanned. The first scan of a
 * table sorts that table's keys, and each later scan adds the keys written since. Once most of
 * those are drained, a scan sorts the rest afresh, so a queue's head does not lie behind all its
 * deletes.
 */
final class Generation {
  private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);

  /** Clients choose table names, so scans of tables that hold nothing must not pile up. */
  private static final int MAX_EMPTY_SPACES = 256;

  private static final int WRITES_PER_MARK = 64;
  private static final int UNLINKED_WORDS = 64;

  /** Fewer drained keys than this are quicker to pass over than the others are to sort again. */
  private static final int LEAST_DRAINED_KEYS = 32;

  /** Passing over a key in a scan costs about as much as looking at this many writes. */
  private static final int WRITES_PER_KEY = 64;

  /** It holds on to this many bytes of batches for each write that it has room for. */
  private static final int HELD_BYTES_PER_WRITE = 64;

  private final long firstSeqno;
  private final Arena arena = new Arena();
  private final AppendLists appended = new AppendLists();

  /** Where the last listed batch ends. */
  private volatile long listedSeqno;

  /** A key's hash above the address of its newest version; zero if free. At most half are used. */
  private final long[] slots;

  /**
   * A Bloom filter of the keys, a sixteenth of the size of the slots. Most lookups miss, and when
   * the drain is behind they miss in dozens of generations; this keeps that in the CPU's cache.
   */
  private final long[] filter;

  /** The address of each write, in the order written. */
  private final int[] writes;

  /** The last sequence number among each 64 writes. Only the writer uses it. */
  private final long[] marks;

  private final Unlinked unlinked = new Unlinked();

  /** How many writes are linked. */
  private final AtomicInteger size = new AtomicInteger();

  private final Map<Space, SortedTable> sorted = new ConcurrentHashMap<>();

  /**
   * The writes since the last {@link #link}. Linking many at once overlaps their waits for memory,
   * which are most of what a write costs. Only the writer uses it.
   */
  private static final class Unlinked {
    final int[] hashes = new int[WRITES_PER_MARK];

    /** A bit for each of the hashes. */
    final long[] bits = new long[UNLINKED_WORDS];

    /** How many writes there are with the linked ones, and how many there may be. */
    int count;

    int room;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the prefetch.
    int sink;
  }

  Generation(long firstSeqno, int capacity) {
    this.firstSeqno = firstSeqno;
    this.slots = new long[Integer.highestOneBit(capacity * 2 - 1) * 2];
    this.filter = new long[Math.max(1, slots.length / 16)];
    this.writes = new int[capacity];
    this.marks = new long[capacity / WRITES_PER_MARK];
    unlinked.room = capacity;
  }

  long firstSeqno() {
    return firstSeqno;
  }

  long lastSeqno() {
    int count = size.getAcquire();
    return Math.max(listedSeqno, count == 0 ? firstSeqno : arena.seqno(writes[count - 1]));
  }

  boolean isFull() {
    return unlinked.count >= unlinked.room || arena.isFull();
  }

  long allocatedBytes() {
    return arena.allocatedBytes()
        + appended.heldBytes()
        + (long) (slots.length + filter.length) * Long.BYTES
        + (long) writes.length * Integer.BYTES;
  }

  AppendLists appended() {
    return appended;
  }

  /** Takes the rows of a batch that ends at this sequence number. */
  void list(Appends rows, long lastSeqno) {
    appended.add(rows);
    listedSeqno = lastSeqno;
    if (appended.heldBytes() >= (long) writes.length * HELD_BYTES_PER_WRITE) {
      unlinked.room = 0;
    }
  }

  /** Copies a write. Nobody finds it until it is linked. */
  void append(long term, long seqno, PlacedKey key, ByteSlice value) {
    count(seqno, key.hash(), arena.append(term, seqno, key, value));
  }

  /** The same for a counter. */
  void append(long term, long seqno, PlacedKey key, long number) {
    count(seqno, key.hash(), arena.append(term, seqno, key, number));
  }

  private void count(long seqno, int hash, int address) {
    Unlinked own = unlinked;
    int count = own.count++;
    int inMark = count & (WRITES_PER_MARK - 1);
    writes[count] = address;
    own.hashes[inMark] = hash;
    own.bits[hash >>> 26] |= 1L << hash;
    if (inMark == WRITES_PER_MARK - 1) {
      marks[count / WRITES_PER_MARK] = seqno;
      link();
    }
  }

  /** Links the writes so far, unless none of them can have this hash. */
  void linkFor(int hash) {
    if ((unlinked.bits[hash >>> 26] & 1L << hash) != 0) {
      link();
    }
  }

  /** Makes each write so far its key's newest version, in their order. */
  void link() {
    int from = size.getPlain();
    int count = unlinked.count - from;
    int first = from & (WRITES_PER_MARK - 1);
    int[] hashes = unlinked.hashes;
    long[] bits = unlinked.bits;
    long[] table = slots;
    long[] words = filter;
    int[] addresses = writes;
    unlinked.sink += prefetchSlots(hashes, first, first + count);
    for (int i = 0; i < count; i++) {
      int hash = hashes[first + i];
      int address = addresses[from + i];
      int index = hash & (table.length - 1);
      long slot = table[index];
      while (slot != 0 && (int) (slot >>> 32) != hash) {
        index = (index + 1) & (table.length - 1);
        slot = table[index];
      }
      if (slot == 0) {
        words[hash & (words.length - 1)] |= filterBits(hash);
      } else {
        arena.setPrevious(address, (int) slot);
      }
      SLOT.setRelease(table, index, (long) hash << 32 | address);
      bits[hash >>> 26] = 0;
    }
    size.setRelease(from + count);
  }

  /** No write at or below this address is above the sequence number. For the writer only. */
  int addressThrough(long seqno) {
    int low = 0;
    int high = size.getPlain() / WRITES_PER_MARK;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (marks[middle] <= seqno) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == 0 ? Arena.NONE : writes[low * WRITES_PER_MARK - 1];
  }

  /** The key's newest version above {@code after} and at most {@code upTo}, if it has one here. */
  @Nullable Versioned find(byte[] key, int hash, long after, long upTo) {
    int address = firstOf(key, chainOf(hash), after, upTo);
    return address == Arena.NONE ? null : arena.version(address);
  }

  /**
   * The same without a copy. Returns whether it found one.
   *
   * @param oldAddress its {@link #addressThrough} for {@code after}, which spares loading old
   *     versions
   */
  boolean find(ByteSlice key, int hash, long after, int oldAddress, long upTo, VersionSlice into) {
    int chain = chainOf(hash);
    if (chain <= oldAddress) {
      return false;
    }
    int address = firstOf(key.array(), key.offset(), key.end(), chain, after, upTo);
    if (address != Arena.NONE) {
      arena.version(address, into);
    }
    return address != Arena.NONE;
  }

  /** The address of the newest write with this hash, if there is one. */
  private int chainOf(int hash) {
    if ((~filter[hash & (filter.length - 1)] & filterBits(hash)) != 0) {
      return Arena.NONE;
    }
    int mask = slots.length - 1;
    for (int index = hash & mask; ; index = (index + 1) & mask) {
      long slot = (long) SLOT.getAcquire(slots, index);
      if (slot == 0 || (int) (slot >>> 32) == hash) {
        return (int) slot;
      }
    }
  }

  /** The key's first write along a chain that is above {@code after} and at most {@code upTo}. */
  private int firstOf(byte[] key, int chain, long after, long upTo) {
    return firstOf(key, 0, key.length, chain, after, upTo);
  }

  private int firstOf(byte[] key, int keyFrom, int keyTo, int chain, long after, long upTo) {
    for (int address = chain; address != Arena.NONE; address = arena.previous(address)) {
      long seqno = arena.seqno(address);
      if (seqno <= after) {
        break;
      }
      if (seqno <= upTo && arena.hasKey(address, key, keyFrom, keyTo)) {
        return address;
      }
    }
    return Arena.NONE;
  }

  /**
   * Gives the key's writes above {@code after} and at most {@code upTo}, newest first, while
   * wanted.
   */
  boolean forEachRevision(StoredKey key, long after, long upTo, Predicate<Revision> wanted) {
    for (int address = firstOf(key.bytes(), chainOf(key.hashCode()), after, upTo);
        address != Arena.NONE;
        address = firstOf(key.bytes(), arena.previous(address), after, upTo)) {
      if (!wanted.test(arena.revision(address))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Starts loading the newest version with each hash if it is above an address, once its slot has
   * been prefetched. It tries only a hash's first slot, and has no branch that could be guessed
   * wrong.
   */
  int prefetchVersions(int[] hashes, int count, int oldAddress) {
    int[] addresses = new int[count];
    int found = 0;
    for (int i = 0; i < count; i++) {
      // This is the address if the slot has the hash, and otherwise out of an address's range.
      long address =
          (long) SLOT.getAcquire(slots, hashes[i] & (slots.length - 1)) ^ ((long) hashes[i] << 32);
      addresses[found] = (int) address;
      found += (int) ((((address >>> 32) - 1) & (oldAddress - address)) >>> 63);
    }
    int sum = 0;
    for (int i = 0; i < found; i++) {
      sum += arena.touch(addresses[i]);
    }
    return sum;
  }

  /** See {@link Window#prefetch}. */
  int prefetchSlots(int[] hashes, int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += slots[hashes[i] & (slots.length - 1)] + filter[hashes[i] & (filter.length - 1)];
    }
    return (int) sum;
  }

  /** See {@link WindowView#prefetchAbsent}. */
  long prefetchFilter(int[] hashes) {
    long sum = 0;
    for (int hash : hashes) {
      sum += filter[hash & (filter.length - 1)];
    }
    return sum;
  }

  /** See {@link Window#forEachWritten}. Returns false if the visitor has had enough. */
  boolean forEachWritten(Spans spans, long after, long upTo, Window.Visitor visitor) {
    for (int i = size.getAcquire() - 1; i >= 0 && arena.seqno(writes[i]) > after; i--) {
      long seqno = arena.seqno(writes[i]);
      if (arena.hasKeyIn(writes[i], spans)
          && seqno <= upTo
          && !visitor.visit(arena.key(writes[i]), seqno)) {
        return false;
      }
    }
    return true;
  }

  /** At least the table's keys that were written above {@code after} and before this call. */
  NavigableSet<byte[]> sortedKeys(Space space, long after) {
    NavigableSet<byte[]> keys =
        sorted.computeIfAbsent(space, key -> new SortedTable(key, after)).above(after);
    if (keys.isEmpty() && sorted.size() > MAX_EMPTY_SPACES) {
      sorted.remove(space);
    }
    return keys;
  }

  /** Three bits, from the part of the hash that did not choose the word. */
  private static long filterBits(int hash) {
    return 1L << (hash >>> 26) | 1L << (hash >>> 20) | 1L << (hash >>> 14);
  }

  int writesAbove(long seqno) {
    int through = writesThrough(seqno);
    return size.getAcquire() - through;
  }

  /** How many of the writes are at or below a sequence number. */
  private int writesThrough(long seqno) {
    int low = 0;
    int high = size.getAcquire();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (arena.seqno(writes[middle]) <= seqno) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** One table's sorted keys: for the newest readers, and for those that began before a drain. */
  private final class SortedTable {
    private final Spans table;
    private SortedKeys newest;
    private @Nullable SortedKeys older;

    SortedTable(Space space, long after) {
      this.table = Spans.of(List.of(Span.of(space)));
      this.newest = new SortedKeys(table, after);
    }

    synchronized NavigableSet<byte[]> above(long after) {
      if (after < newest.since) {
        if (older == null || after < older.since) {
          older = new SortedKeys(table, after);
        }
        return older.catchUp();
      }
      if (newest.isMostlyAtOrBelow(after)) {
        older = newest;
        newest = new SortedKeys(table, after);
      }
      return newest.catchUp();
    }
  }

  /** The keys of one table that were written above a sequence number. */
  private final class SortedKeys {
    private final Spans table;
    private final long since;
    private final NavigableSet<byte[]> keys = new ConcurrentSkipListSet<>(Arrays::compareUnsigned);

    /** For each key in the order added, the sequence number of the write that added it. */
    private long[] added = {};

    private int count;
    private int writesSeen;
    private int listsSeen;

    SortedKeys(Spans table, long since) {
      this.table = table;
      this.since = since;
      this.writesSeen = writesThrough(since);
      this.listsSeen = Math.max(0, appended.countThrough(since) - 1);
    }

    NavigableSet<byte[]> catchUp() {
      for (int end = size.getAcquire(); writesSeen < end; writesSeen++) {
        int address = writes[writesSeen];
        if (arena.hasKeyIn(address, table)
            && !(arena.repeatsKey(address) && arena.seqno(arena.previous(address)) > since)) {
          add(arena.key(address), arena.seqno(address));
        }
      }
      for (int end = table.touchesRecord() ? appended.count() : 0; listsSeen < end; listsSeen++) {
        addAll(appended.get(listsSeen));
      }
      return keys;
    }

    private void addAll(Appends rows) {
      var key = new ByteSlice();
      for (int row = rows.firstAbove(since); row < rows.count(); row++) {
        if (table.contains(rows.key(row, key))) {
          add(key.toArray(), rows.seqno(row));
        }
      }
    }

    private void add(byte[] key, long seqno) {
      keys.add(key);
      added = Longs.ensureCapacity(added, count + 1, count + 16);
      added[count++] = seqno;
    }

    /** Whether enough keys were added up to a sequence number to pay for sorting the others. */
    boolean isMostlyAtOrBelow(long seqno) {
      return seqno > since
          && wereAddedBy(Math.max(LEAST_DRAINED_KEYS, count / 2), seqno)
          && wereAddedBy(1 + (size.getAcquire() - writesThrough(seqno)) / WRITES_PER_KEY, seqno);
    }

    private boolean wereAddedBy(int howMany, long seqno) {
      return howMany <= count && added[howMany - 1] <= seqno;
    }
  }
}
