package io.tidemark.store.window;

import io.tidemark.api.procedure.Table;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@linkplain Table#settings settings tables} and of the revocations, between one write
 * to any of them and the next. The window starts a new instance at each such write.
 *
 * <p>A transaction's reads of these rows are not recorded one by one. They all hold as long as its
 * snapshot is no older than {@link #since}, which the sequencer checks with one comparison.
 */
public final class SettingsCache {
  private static final byte[] REVOKED = Space.of(Table.REVOKED).start();
  private static final byte[] DECLARED = withoutEnd(Space.of(Table.settings("")).start());
  private static final byte FAMILY = DECLARED[0];

  /** Callers choose which keys are asked for, so the cache starts afresh once it has this many. */
  private static final int CACHED_KEYS = 4096;

  /** Larger values are read from the store each time, which bounds the cache's memory. */
  private static final int CACHED_VALUE_BYTES = 1024;

  /** Reads the store at a version no older than {@link #since}. */
  public interface Source {
    @Nullable Versioned read(StoredKey key);

    boolean isEmpty(Space table);
  }

  private final long since;
  private final Map<StoredKey, Optional<Versioned>> cache = new ConcurrentHashMap<>();

  /** The tables that lacked a key, and so were scanned once to see whether they lack all. */
  private final Set<Space> scanned = ConcurrentHashMap.newKeySet();

  private final List<Space> emptyTables = new CopyOnWriteArrayList<>();

  SettingsCache(long since) {
    this.since = since;
  }

  /** Whether the bytes at this place are the stored key of a setting. */
  public static boolean covers(byte[] key, int offset, int length) {
    return key[offset] == FAMILY
        && (startsWith(key, offset, length, DECLARED) || startsWith(key, offset, length, REVOKED));
  }

  /** No setting was written above this sequence number. */
  public long since() {
    return since;
  }

  /** The key's value, from memory if it has been asked for before. */
  public @Nullable Versioned get(StoredKey key, Source stored) {
    Optional<Versioned> known = cache.get(key);
    return known != null ? known.orElse(null) : load(key, stored);
  }

  /**
   * Whether the table has been found to have no row. Most look-ups are in lists of exceptions, such
   * as revoked or frozen banks, and this answers them without making or hashing a key.
   */
  public boolean isKnownEmpty(Space table) {
    return emptyTables.contains(table);
  }

  private @Nullable Versioned load(StoredKey key, Source stored) {
    Versioned value = stored.read(key);
    if (value == null) {
      noteAbsent(Space.ofKey(key.bytes()), stored);
    }
    if (cache.size() >= CACHED_KEYS) {
      cache.clear();
    }
    if (value == null || value.value().length <= CACHED_VALUE_BYTES) {
      cache.put(key, Optional.ofNullable(value));
    }
    return value;
  }

  private void noteAbsent(Space table, Source stored) {
    if (scanned.add(table) && stored.isEmpty(table)) {
      emptyTables.add(table);
    }
  }

  private static boolean startsWith(byte[] key, int offset, int length, byte[] prefix) {
    return length >= prefix.length
        && key[offset + 1] == prefix[1]
        && Arrays.equals(key, offset, offset + prefix.length, prefix, 0, prefix.length);
  }

  private static byte[] withoutEnd(byte[] space) {
    return Arrays.copyOf(space, space.length - 1);
  }
}
