package io.tidemark.store.engine.rocks.cache;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.rocks.buffer.StoredValue;
import io.tidemark.store.engine.rocks.db.EngineThreads;
import io.tidemark.store.engine.rocks.db.Platform;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * The newest values of small keys, outside the heap. Each flush writes through it on every replica,
 * so a follower that becomes leader starts warm, and {@link KeySurvey} fills it after a start.
 *
 * <p>Invariant: an entry is the key's newest value at the last flush, or newer. So it answers for
 * any view that is no older than the entry itself, and whose write buffers lack the key.
 *
 * <p>It also proves keys absent, which RocksDB can only do by searching every write buffer and
 * level. Once the survey has finished, each key that exists has an entry or is in its bucket's
 * Bloom filter. So a key in neither is absent in any view that includes the bucket's last delete.
 * Filters are never cleared: a crowded one merely sends more reads on to RocksDB.
 *
 * <p>A key hashes to one of the {@link Buckets}. A large cache starts with some of them, and splits
 * one at a time as it fills (linear hashing), so a node with few keys leaves the rest of the memory
 * untouched. Readers take no lock unless they meet a writer.
 */
public final class HotCache implements AutoCloseable {
  /** What {@link #get} finds for a key that is surely absent. No transaction has its version. */
  public static final Versioned ABSENT = new Versioned(0, 0, new byte[0]);

  static final int MOST_PUTS = 64;

  private static final int STRIPES = 256;
  private static final int PAGE_BYTES = 4096;
  private static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final long MOST_FIRST_BYTES = 256 << 20;

  /** The cache grows once its average bucket holds this much, long before any is full. */
  private static final int ROOMY_BUCKET_BYTES = Buckets.BYTES / 5;

  /** About what a balance takes of its bucket. */
  private static final int COUNTER_ENTRY_BYTES = 30;

  private final long[] prefetched = new long[MOST_PUTS];
  private final AtomicLong touchedBytes = new AtomicLong();
  private final Arena arena = Arena.ofShared();
  private final ExecutorService grower = EngineThreads.named("cache-grow-", 1);
  private final StampedLock[] locks = new StampedLock[STRIPES];

  /** The stripes in which an error has broken off a change. They are not used any more. */
  private final boolean[] torn = new boolean[STRIPES];

  private final MemorySegment memory;
  private final Buckets buckets;
  private final long firstBuckets;
  private final long mostBuckets;
  private volatile long bucketsInUse;
  private volatile long expectedBytes;
  private Future<?> growth;

  /** The position that entries have been, or are being, brought up to. */
  private volatile long seqno;

  private volatile boolean surveyed;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the prefetch.
  private int prefetchSink;

  /** A cache of at most so many bytes, for a state that is at this position. */
  public HotCache(long bytes, long seqno) {
    this(MOST_FIRST_BYTES, bytes, seqno);
  }

  HotCache(long mostFirstBytes, long bytes, long seqno) {
    int doublings = 0;
    while (bytes >> doublings > mostFirstBytes) {
      doublings++;
    }
    this.firstBuckets = (bytes / Buckets.BYTES) >> doublings;
    this.mostBuckets = firstBuckets << doublings;
    this.bucketsInUse = firstBuckets;
    this.memory = Platform.untouched(mostBuckets * Buckets.BYTES, Buckets.BYTES, arena);
    this.buckets = new Buckets(memory);
    this.seqno = seqno;
    Arrays.setAll(locks, _ -> new StampedLock());
    this.growth = grower.submit(() -> touchPagesOf(firstBuckets));
  }

  /** The memory that it has taken so far. */
  public long sizeBytes() {
    return bucketsInUse * Buckets.BYTES;
  }

  /** With more keys than this, the filters would pass most lookups on. */
  long filterCapacity() {
    return mostBuckets * Buckets.FILTER_BITS / 2;
  }

  /** The key's value in a view, {@link #ABSENT}, or null if the cache cannot tell. */
  public @Nullable Versioned get(byte[] key, long hash, long viewSeqno) {
    StampedLock lock = lockOf(hash);
    long stamp = lock.tryOptimisticRead();
    try {
      Versioned found = lookUp(key, hash, viewSeqno);
      if (lock.validate(stamp)) {
        return found;
      }
    } catch (RuntimeException halfWritten) {
      // Any other cause shows again below.
    }
    stamp = lock.readLock();
    try {
      return lookUp(key, hash, viewSeqno);
    } catch (IllegalStateException arenaClosed) {
      throw Refusals.closed();
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /**
   * Starts fetching these keys' entries from memory, so that their gets do not wait one after the
   * other. Any thread may call it.
   */
  public void prefetch(long[] hashes) {
    try {
      int sum = touchEntries(hashes, new long[hashes.length], hashes.length);
      if (sum == Integer.MIN_VALUE) { // Hardly ever, as all readers would contend for the field.
        prefetchSink = sum;
      }
    } catch (IllegalStateException arenaClosed) {
      throw Refusals.closed();
    }
  }

  /** The same for one key, so that the caller can look elsewhere meanwhile. */
  public void prefetch(long hash) {
    try {
      buckets.fetchFirstEntries(bucketOf(hash));
    } catch (IllegalStateException arenaClosed) {
      throw Refusals.closed();
    }
  }

  /**
   * Grows as far as so many counters will need, as buckets are cheapest to split while empty.
   * Threads that call it at once share the wait for fresh pages.
   */
  void growFor(long keys) {
    long bytes = keys * COUNTER_ENTRY_BYTES;
    touchPagesOf(Math.min(bytes / ROOMY_BUCKET_BYTES, mostBuckets));
    expectedBytes = bytes;
    grow();
  }

  /**
   * Offers some rows from the files. A key that was written since this cache was made has an entry
   * or is in the filter, so for any other key the row is still the newest.
   */
  void noteStored(byte[][] keys, byte[][] stored, int count) {
    if (needsGrowth()) {
      grow();
    }
    long[] hashes = new long[count];
    long[] places = new long[count];
    for (int i = 0; i < count; i++) {
      hashes[i] = KeyHash.of(keys[i]);
      places[i] = bucketOf(hashes[i]);
    }
    buckets.fetchUsedLines(places);
    for (int i = 0; i < count; i++) {
      noteStored(keys[i], hashes[i], stored[i]);
    }
  }

  private void noteStored(byte[] key, long hash, byte[] stored) {
    int stripe = stripeOf(hash);
    StampedLock lock = locks[stripe];
    long stamp = lock.writeLock();
    try {
      long bucket = bucketOf(hash);
      if (!torn[stripe]
          && buckets.find(bucket, key, hash) == Buckets.NOWHERE
          && !buckets.mayBeInFilter(bucket, hash)) {
        buckets.add(bucket, key, hash, stored, stored.length, false);
      }
    } catch (Error e) {
      torn[stripe] = true;
      throw e;
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /** Declares that every row that was stored before this cache was made has been offered. */
  void endSurvey() {
    surveyed = true;
  }

  /**
   * Offers what a reader found in the files, for a key that its write buffers lack. It is ignored
   * if a flush has begun whose writes the reader has not all seen.
   */
  public void fill(byte[] key, long hash, byte[] stored, long viewSeqno) {
    StampedLock lock = lockOf(hash);
    long stamp = lock.writeLock();
    try {
      if (viewSeqno >= seqno) {
        replace(key, hash, stored, stored.length);
      }
    } catch (IllegalStateException arenaClosed) {
      throw Refusals.closed();
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /** Begins a flush that will bring the cache up to a new position. */
  void advance(long newSeqno) {
    seqno = newSeqno;
  }

  /** A {@link #put} of each of some keys. Only the flush calls it. */
  void putAll(byte[][] keys, long[] hashes, ByteWriter[] stored, int count) {
    if (growth.isDone() && needsGrowth()) {
      growth = grower.submit(this::grow);
    }
    prefetchSink += touchEntries(hashes, prefetched, count);
    for (int i = 0; i < count; i++) {
      put(keys[i], hashes[i], stored[i].array(), stored[i].size());
    }
  }

  /** Replaces a key's entry. A length of zero deletes the key. */
  void put(byte[] key, long hash, byte[] stored, int length) {
    StampedLock lock = lockOf(hash);
    long stamp = lock.writeLock();
    try {
      replace(key, hash, stored, length);
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /** Splits buckets until they are roomy again, or all the memory is in use. */
  synchronized void grow() {
    while (needsGrowth() && !Thread.currentThread().isInterrupted()) {
      long sibling = bucketsInUse;
      long multiple = Long.highestOneBit(sibling / firstBuckets);
      long bucket = sibling - multiple * firstBuckets;
      touch(sibling * Buckets.BYTES);
      int stripe = (int) (bucket % firstBuckets) % STRIPES;
      StampedLock lock = locks[stripe];
      long stamp = lock.writeLock();
      try {
        if (!torn[stripe]) {
          buckets.split(
              bucket * Buckets.BYTES, sibling * Buckets.BYTES, multiple << Buckets.HASH_BITS);
        }
        bucketsInUse = sibling + 1;
      } finally {
        lock.unlockWrite(stamp);
      }
    }
  }

  @Override
  public void close() {
    grower.shutdownNow();
    grower.close();
    arena.close();
  }

  /**
   * Loops without branches overlap the waits for memory, which would otherwise be most of what a
   * put costs.
   */
  private int touchEntries(long[] hashes, long[] places, int count) {
    for (int i = 0; i < count; i++) {
      places[i] = bucketOf(hashes[i]);
    }
    int sum = buckets.touch(places, count, Buckets.CACHE_LINE_BYTES);
    for (int i = 0; i < count; i++) {
      places[i] = buckets.likelyEntry(places[i], hashes[i]);
    }
    return sum + buckets.touch(places, count, Buckets.CACHE_LINE_BYTES / 2);
  }

  private @Nullable Versioned lookUp(byte[] key, long hash, long viewSeqno) {
    if (torn[stripeOf(hash)]) {
      return null;
    }
    long bucket = bucketOf(hash);
    int place = buckets.find(bucket, key, hash);
    if (place == Buckets.NOWHERE) {
      boolean absent =
          surveyed
              && buckets.lastDelete(bucket) <= viewSeqno
              && !buckets.mayBeInFilter(bucket, hash);
      return absent ? ABSENT : null;
    }
    Versioned found = StoredValue.decode(buckets.value(bucket, place));
    return found.seqno() <= viewSeqno ? found : null;
  }

  /** Call it under the key's lock. A reader's thread outlives an error, such as a full heap. */
  void replace(byte[] key, long hash, byte[] stored, int length) {
    int stripe = stripeOf(hash);
    try {
      if (!torn[stripe]) {
        replaceInBucket(key, hash, stored, length);
      }
    } catch (Error e) {
      torn[stripe] = true;
      throw e;
    }
  }

  private void replaceInBucket(byte[] key, long hash, byte[] stored, int length) {
    long bucket = bucketOf(hash);
    int place = buckets.find(bucket, key, hash);
    if (place != Buckets.NOWHERE) {
      if (length > 0 && buckets.overwrite(bucket, place, stored, length)) {
        return;
      }
      buckets.remove(bucket, place);
    }
    if (length > 0) {
      buckets.add(bucket, key, hash, stored, length, true);
      return;
    }
    buckets.setLastDelete(bucket, Math.max(buckets.lastDelete(bucket), seqno));
    if (!surveyed) {
      buckets.addToFilter(bucket, hash); // Or the survey would bring the deleted row back.
    }
  }

  private boolean needsGrowth() {
    long inUse = bucketsInUse;
    return inUse < mostBuckets
        && Math.max(expectedBytes, buckets.usedBytes()) > inUse * ROOMY_BUCKET_BYTES;
  }

  private void touchPagesOf(long bucketCount) {
    long end = bucketCount * Buckets.BYTES;
    while (touchedBytes.get() < end && !Thread.currentThread().isInterrupted()) {
      long from = touchedBytes.getAndAdd(HUGE_PAGE_BYTES);
      for (long at = from; at < Math.min(from + HUGE_PAGE_BYTES, end); at += PAGE_BYTES) {
        touch(at);
      }
    }
  }

  /** A page's first touch can take milliseconds, which a flush should not wait for. */
  private void touch(long at) {
    // Adding zero atomically cannot undo another thread's write.
    long _ = (long) ValueLayout.JAVA_LONG.varHandle().getAndAdd(memory, at, 0L);
  }

  /** The hash's high bits choose one of the first buckets, and each split asks one more bit. */
  private long bucketOf(long hash) {
    long inUse = bucketsInUse;
    long bucket = Math.unsignedMultiplyHigh(hash, firstBuckets);
    long bits = hash >>> Buckets.HASH_BITS;
    for (long step = firstBuckets; bucket + step < inUse; step *= 2, bits >>>= 1) {
      bucket += (bits & 1) * step;
    }
    return bucket * Buckets.BYTES;
  }

  /** A bucket shares its lock with all that are split from it. */
  private StampedLock lockOf(long hash) {
    return locks[stripeOf(hash)];
  }

  private int stripeOf(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, firstBuckets) % STRIPES;
  }
}
