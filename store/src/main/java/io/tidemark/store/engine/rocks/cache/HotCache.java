package io.tidemark.store.engine.rocks.cache;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.rocks.buffer.KeyChange;
import io.tidemark.store.engine.rocks.buffer.StoredValue;
import io.tidemark.store.engine.rocks.db.EngineThreads;
import io.tidemark.store.engine.rocks.db.Platform;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * The newest values of often-used small keys, outside the heap. The drain writes through it on
 * every replica, so a follower that becomes leader starts warm.
 *
 * <p>Invariant: an entry is the key's newest value at the last published position, or newer. So it
 * answers for any view that is no older than the entry itself.
 *
 * <p>It also proves keys absent, which RocksDB can only do by searching every write buffer and
 * level. Once {@link KeySurvey} has finished, each key that exists has an entry or is in its
 * bucket's Bloom filter. So a key in neither is absent in any view that includes the bucket's last
 * delete. Filters are never cleared: a crowded one merely sends more reads on to RocksDB.
 *
 * <p>A key hashes to one bucket: the position of its last delete, its filter, how many bytes of
 * entries it has, and those entries, newest first. An entry is a key length, a value length, the
 * key and the {@link StoredValue}. Only the bytes in use are ever fetched from memory.
 */
public final class HotCache implements AutoCloseable {
  /** What {@link #get} finds for a key that is surely absent. No transaction has its version. */
  public static final Versioned ABSENT = new Versioned(0, 0, new byte[0]);

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle CHAR =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.nativeOrder());
  private static final ValueLayout.OfChar USED = ValueLayout.JAVA_CHAR;
  private static final int BUCKET_BYTES = 512;
  private static final int FILTER_AT = Long.BYTES;
  private static final int FILTER_BITS = 256;
  private static final int FILTER_PROBES = 3;
  private static final int USED_AT = FILTER_AT + FILTER_BITS / Byte.SIZE;
  private static final int FIRST_ENTRY = USED_AT + Character.BYTES;
  private static final int HEADER_BYTES = 2;
  private static final int LONGEST_ENTRY = 200;
  private static final int STRIPES = 256;

  private static final int PAGE_BYTES = 4096;
  private static final int CACHE_LINE_BYTES = 64;

  private final ByteWriter value = new ByteWriter(4096);
  private final Arena arena = Arena.ofShared();
  private final ExecutorService toucher = EngineThreads.named("cache-touch-", 1);
  private final MemorySegment memory;
  private final long buckets;

  /** Each is the lock for its share of the buckets, and room to work on one of them. */
  private final byte[][] stripes = new byte[STRIPES][BUCKET_BYTES];

  /** The position that entries have been, or are being, brought up to. */
  private volatile long seqno;

  private volatile boolean surveyed;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the prefetch.
  private int prefetchSink;

  public HotCache(long bytes, long seqno) {
    this.buckets = bytes / BUCKET_BYTES;
    this.memory = Platform.untouched(buckets * BUCKET_BYTES, BUCKET_BYTES, arena);
    this.seqno = seqno;
    toucher.execute(this::touchPages);
    toucher.shutdown();
  }

  public long sizeBytes() {
    return memory.byteSize();
  }

  /** With more keys than this, the filters would pass most lookups on. */
  long filterCapacity() {
    return buckets * FILTER_BITS / 2;
  }

  /** The key's value in a view, {@link #ABSENT}, or null if the cache cannot tell. */
  public @Nullable Versioned get(byte[] key, long hash, long viewSeqno) {
    long bucket = bucketOf(hash);
    byte[] entries = stripeOf(bucket);
    synchronized (entries) {
      load(bucket, entries);
      int at = find(entries, key);
      if (at < 0) {
        boolean absent =
            surveyed && lastDelete(entries) <= viewSeqno && !mayBeUncached(entries, hash);
        return absent ? ABSENT : null;
      }
      Versioned value =
          StoredValue.decode(entries, at + HEADER_BYTES + key.length, entries[at + 1] & 0xFF);
      return value.seqno() <= viewSeqno ? value : null;
    }
  }

  /** Notes a key that was stored before this cache was made. */
  void noteStored(long hash) {
    long bucket = bucketOf(hash);
    byte[] entries = stripeOf(bucket);
    synchronized (entries) {
      load(bucket, entries);
      markUncached(entries, hash);
      save(bucket, entries);
    }
  }

  /** Declares that every such key has been noted. */
  void endSurvey() {
    surveyed = true;
  }

  /** Offers what a reader found at {@code viewSeqno}. Ignored once a later drain has begun. */
  public void fill(byte[] key, long hash, byte[] stored, long viewSeqno) {
    synchronized (stripeOf(bucketOf(hash))) {
      if (viewSeqno == seqno) {
        put(key, hash, stored, stored.length);
      }
    }
  }

  /** Begins a drain that will bring the cache up to a new position. */
  public void advance(long newSeqno) {
    seqno = newSeqno;
  }

  /**
   * Starts fetching the keys' buckets from memory. Tight loops overlap the waits, which would
   * otherwise be most of what a put costs. Only the drain thread calls it.
   */
  public void prefetch(List<KeyChange> changes) {
    int sum = 0;
    for (KeyChange change : changes) {
      long start = bucketOf(change.hash) * BUCKET_BYTES;
      sum += memory.get(ValueLayout.JAVA_BYTE, start);
      sum += memory.get(ValueLayout.JAVA_BYTE, start + CACHE_LINE_BYTES);
    }
    for (KeyChange change : changes) {
      long start = bucketOf(change.hash) * BUCKET_BYTES;
      int end = FIRST_ENTRY + memory.get(USED, start + USED_AT);
      for (int at = 2 * CACHE_LINE_BYTES; at < end; at += CACHE_LINE_BYTES) {
        sum += memory.get(ValueLayout.JAVA_BYTE, start + at);
      }
    }
    prefetchSink += sum;
  }

  /** Writes through changes that have been prefetched. */
  public void putAll(List<KeyChange> changes) {
    for (KeyChange change : changes) {
      int length = change.last.isDelete() ? 0 : StoredValue.encode(change.last, value).size();
      put(change.key, change.hash, value.array(), length);
    }
  }

  /** Replaces a key's entry. A length of zero deletes the key. */
  void put(byte[] key, long hash, byte[] stored, int length) {
    long bucket = bucketOf(hash);
    byte[] entries = stripeOf(bucket);
    synchronized (entries) {
      load(bucket, entries);
      int at = find(entries, key);
      if (at >= 0) {
        int end = endOf(entries, at);
        System.arraycopy(entries, end, entries, at, end(entries) - end);
        setEnd(entries, end(entries) - (end - at));
      }
      int size = HEADER_BYTES + key.length + length;
      if (length == 0) {
        WORD.set(entries, 0, Math.max(lastDelete(entries), seqno));
      } else if (size > LONGEST_ENTRY) {
        markUncached(entries, hash);
      } else {
        makeRoom(entries, size);
        entries[FIRST_ENTRY] = (byte) key.length;
        entries[FIRST_ENTRY + 1] = (byte) length;
        System.arraycopy(key, 0, entries, FIRST_ENTRY + HEADER_BYTES, key.length);
        System.arraycopy(stored, 0, entries, FIRST_ENTRY + HEADER_BYTES + key.length, length);
      }
      save(bucket, entries);
    }
  }

  @Override
  public void close() {
    toucher.shutdownNow();
    toucher.close();
    arena.close();
  }

  /** A first touch can take milliseconds, which neither the start nor the drain should wait for. */
  private void touchPages() {
    Thread thread = Thread.currentThread();
    for (long at = 0; at < memory.byteSize() && !thread.isInterrupted(); at += PAGE_BYTES) {
      // Adding zero atomically cannot undo another thread's write.
      long _ = (long) ValueLayout.JAVA_LONG.varHandle().getAndAdd(memory, at, 0L);
    }
  }

  private long bucketOf(long hash) {
    return Math.unsignedMultiplyHigh(hash, buckets);
  }

  private byte[] stripeOf(long bucket) {
    return stripes[(int) bucket & (STRIPES - 1)];
  }

  private void load(long bucket, byte[] entries) {
    try {
      long start = bucket * BUCKET_BYTES;
      int end = FIRST_ENTRY + memory.get(USED, start + USED_AT);
      MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, start, entries, 0, end);
    } catch (IllegalStateException arenaClosed) {
      throw Refusals.closed();
    }
  }

  private void save(long bucket, byte[] entries) {
    MemorySegment.copy(
        entries, 0, memory, ValueLayout.JAVA_BYTE, bucket * BUCKET_BYTES, end(entries));
  }

  /** Where the key's entry starts, or -1. */
  private static int find(byte[] entries, byte[] key) {
    for (int at = FIRST_ENTRY; at < end(entries); at = endOf(entries, at)) {
      int start = at + HEADER_BYTES;
      if (Arrays.equals(entries, start, start + (entries[at] & 0xFF), key, 0, key.length)) {
        return at;
      }
    }
    return -1;
  }

  /** Makes room for a new first entry, noting each key that is pushed out. */
  private static void makeRoom(byte[] entries, int size) {
    int kept = FIRST_ENTRY;
    for (int at = FIRST_ENTRY; at < end(entries); at = endOf(entries, at)) {
      if (endOf(entries, at) + size <= BUCKET_BYTES) {
        kept = endOf(entries, at);
      } else {
        markUncached(entries, KeyHash.of(entries, at + HEADER_BYTES, entries[at] & 0xFF));
      }
    }
    System.arraycopy(entries, FIRST_ENTRY, entries, FIRST_ENTRY + size, kept - FIRST_ENTRY);
    setEnd(entries, kept + size);
  }

  private static void markUncached(byte[] entries, long hash) {
    for (int probe = 0; probe < FILTER_PROBES; probe++) {
      int bit = filterBit(hash, probe);
      entries[FILTER_AT + bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
    }
  }

  private static boolean mayBeUncached(byte[] entries, long hash) {
    for (int probe = 0; probe < FILTER_PROBES; probe++) {
      int bit = filterBit(hash, probe);
      if ((entries[FILTER_AT + bit / Byte.SIZE] & (1 << (bit % Byte.SIZE))) == 0) {
        return false;
      }
    }
    return true;
  }

  /** From the hash's low bytes, as its high ones choose the bucket. */
  private static int filterBit(long hash, int probe) {
    return (int) (hash >>> (probe * Byte.SIZE)) & 0xFF;
  }

  private static long lastDelete(byte[] entries) {
    return (long) WORD.get(entries, 0);
  }

  /** Where the last entry ends. */
  private static int end(byte[] entries) {
    return FIRST_ENTRY + (char) CHAR.get(entries, USED_AT);
  }

  private static void setEnd(byte[] entries, int end) {
    CHAR.set(entries, USED_AT, (char) (end - FIRST_ENTRY));
  }

  private static int endOf(byte[] entries, int at) {
    return at + HEADER_BYTES + (entries[at] & 0xFF) + (entries[at + 1] & 0xFF);
  }
}
