package io.tidemark.store.engine.rocks.cache;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.rocks.buffer.StoredValue;
import io.tidemark.store.engine.rocks.buffer.TableWrites;
import io.tidemark.store.engine.rocks.db.Platform;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The newest values of the large layout that were lately read or written, outside the heap. The
 * drain writes through it. Every replica needs the value that a write replaces, for its history,
 * and RocksDB takes ten times as long to find one, even in its own caches.
 *
 * <p>Invariant, as in the {@link HotCache}: an entry is the key's newest value at the last
 * published position, or newer. So it answers for any view that is no older than the entry itself.
 */
public final class LargeValueCache implements AutoCloseable {
  private static final int RINGS = 16;

  private final Arena arena = Arena.ofShared();
  private final ValueRing[] rings = new ValueRing[RINGS];
  private final ByteWriter value = new ByteWriter(4096);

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

  /** The key's value in a view, or null if the cache cannot tell. */
  public @Nullable Versioned get(byte[] key, long hash, long viewSeqno) {
    byte[] entry;
    try {
      entry = ringOf(hash).get(key, hash);
    } catch (IllegalStateException arenaClosed) {
      throw Refusals.closed();
    }
    if (entry == null) {
      return null;
    }
    Versioned found = StoredValue.decode(entry, key.length, entry.length - key.length);
    return found.seqno() <= viewSeqno ? found : null;
  }

  /** Offers what a reader found at {@code viewSeqno}. Ignored once a later drain has begun. */
  public void fill(byte[] key, long hash, byte[] stored, long viewSeqno) {
    ValueRing ring = ringOf(hash);
    try {
      ring.touchAhead(key.length + stored.length);
      synchronized (ring) {
        if (viewSeqno == seqno) {
          ring.put(key, hash, stored, 0, stored.length);
        }
      }
    } catch (IllegalStateException arenaClosed) {
      throw Refusals.closed();
    }
  }

  /** Begins a drain that will bring the cache up to a new position. */
  public void advance(long newSeqno) {
    seqno = newSeqno;
  }

  /** Writes the last state of each of a table's keys through. Only the drain thread calls it. */
  public void putAll(TableWrites table) {
    for (int key = 0; key < table.keyCount(); key++) {
      long hash = table.hash(key);
      ValueRing ring = ringOf(hash);
      if (table.isDelete(table.lastState(key))) {
        ring.remove(hash);
      } else {
        value.truncate(0);
        StoredValue.append(table, table.lastState(key), value);
        ring.touchAhead(table.keyLength(key) + value.size());
        ring.put(table.copyKey(key), hash, value.array(), 0, value.size());
      }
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
