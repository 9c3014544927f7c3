package io.tidemark.store.engine.rocks.cache;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.rocks.db.Platform;
import io.tidemark.store.engine.rocks.values.ValuePlace;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The newest values of the large layout that were lately read or written, outside the heap. Each
 * flush writes through it. A value that lies in a file of values follows its place, which the flush
 * that replaces it needs. RocksDB takes ten times as long to find either, even in its own caches.
 *
 * <p>It has the invariant of the {@link HotCache}, and answers for the same views. An entry with no
 * value says that its key is absent. It has no version, so it answers only for the views that
 * include the last flush.
 */
public final class LargeValueCache implements AutoCloseable {
  private static final int RINGS = 16;

  private final Arena arena = Arena.ofShared();
  private final ValueRing[] rings = new ValueRing[RINGS];

  /** The position that entries have been, or are being, brought up to. */
  private volatile long seqno;

  /** A cache of at most so many bytes, for a state that is at this position. */
  public LargeValueCache(long bytes, long seqno) {
    long each = bytes / RINGS & -ValueRing.BUCKET_BYTES;
    MemorySegment memory = Platform.untouched(each * RINGS, ValueRing.BUCKET_BYTES, arena);
    Arrays.setAll(rings, ring -> new ValueRing(memory.asSlice(ring * each, each)));
    this.seqno = seqno;
  }

  /** The memory that it has taken so far. */
  public long sizeBytes() {
    return Arrays.stream(rings).mapToLong(ValueRing::usedBytes).sum();
  }

  /** The key's value in a view, {@link HotCache#ABSENT}, or null if the cache cannot tell. */
  public @Nullable Versioned get(byte[] key, long hash, long viewSeqno) {
    Versioned found = get(key, hash, true, LargeValueCache::valueIn);
    if (found != null && found.seqno() == HotCache.ABSENT.seqno()) {
      return viewSeqno >= seqno ? found : null;
    }
    return found != null && found.seqno() <= viewSeqno ? found : null;
  }

  /** Where that value lay when the cache took it, if in a file of values. */
  public @Nullable ValuePlace placeOf(byte[] key, long hash, long viewSeqno) {
    ValuePlace place =
        get(
            key,
            hash,
            false,
            entry -> entry.byteSize() == 0 ? null : ValuePlace.ofStored(startOf(entry)));
    return place != null && place.seqno() <= viewSeqno ? place : null;
  }

  private <T> @Nullable T get(
      byte[] key, long hash, boolean isUse, Function<MemorySegment, @Nullable T> reader) {
    try {
      return ringOf(hash).get(key, hash, isUse, reader);
    } catch (IllegalStateException arenaClosed) {
      throw Refusals.closed();
    }
  }

  /** Copies the user's bytes only once. */
  private static Versioned valueIn(MemorySegment entry) {
    if (entry.byteSize() == 0) {
      return HotCache.ABSENT;
    }
    byte[] start = startOf(entry);
    ValuePlace place = ValuePlace.ofStored(start);
    if (place != null) {
      byte[] value = entry.asSlice(entry.byteSize() - place.valueBytes()).toArray(JAVA_BYTE);
      return new Versioned(place.term(), place.seqno(), value);
    }
    var in = new ByteReader(start);
    return new Versioned(
        in.getNumber(), in.getNumber(), entry.asSlice(in.position()).toArray(JAVA_BYTE));
  }

  private static byte[] startOf(MemorySegment entry) {
    return entry.asSlice(0, Math.min(entry.byteSize(), ValuePlace.MOST_BYTES)).toArray(JAVA_BYTE);
  }

  /**
   * Offers what a reader found in the files, as {@link HotCache#fill} does; no bytes for nothing.
   */
  public void fill(byte[] key, long hash, byte[] stored, long viewSeqno) {
    ValueRing ring = ringOf(hash);
    try {
      ring.touchAhead(key.length + stored.length);
      synchronized (ring) {
        if (viewSeqno >= seqno) {
          ring.put(key, hash, stored, 0, stored.length);
        }
      }
    } catch (IllegalStateException arenaClosed) {
      throw Refusals.closed();
    }
  }

  /** Begins a flush that will bring the cache up to a new position. */
  void advance(long newSeqno) {
    seqno = newSeqno;
  }

  /** Starts fetching the places of the first few hashes, so that their puts do not wait in turn. */
  void prefetch(long[] hashes, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += ringOf(hashes[i]).prefetch(hashes[i]);
    }
    if (sum == Long.MIN_VALUE + 1) {
      Thread.onSpinWait(); // Harmless, and keeps the compiler from dropping the reads.
    }
  }

  /** Replaces a key's entry. An empty value deletes the key. Only the flush calls it. */
  void put(byte[] key, long hash, ByteWriter stored) {
    ValueRing ring = ringOf(hash);
    if (stored.size() == 0) {
      ring.remove(hash);
    } else {
      ring.touchAhead(key.length + stored.size());
      ring.put(key, hash, stored.array(), 0, stored.size());
    }
  }

  @Override
  public void close() {
    arena.close();
  }

  /** From the hash's middle, as a ring uses both of its ends. */
  private ValueRing ringOf(long hash) {
    return rings[(int) (hash >>> ValueRing.TAG_BITS) & (RINGS - 1)];
  }
}
