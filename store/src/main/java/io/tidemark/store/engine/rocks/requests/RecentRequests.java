package io.tidemark.store.engine.rocks.requests;

import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.engine.rocks.buffer.TableWrites;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.MetaKey;
import io.tidemark.store.engine.rocks.db.RecordReader;

/**
 * Proves dated request IDs absent, also those that arrive late, as nearly all do while a backlog
 * drains over many connections. It keeps the latest dates that had been written a while ago, and
 * Bloom filters of every ID written since: an ID after the one and in none of the others is new.
 *
 * <p>The latest date is kept for each of many groups of callers, so that a caller whose clock is
 * ahead costs few others this shortcut.
 *
 * <p>The drain thread adds, before it publishes the write. Any thread asks.
 */
final class RecentRequests {
  /** Between one and two spans are covered, and a span is ten seconds at a peak. */
  static final int SPAN_KEYS = 1 << 20;

  /** Part of the stored format, as {@link #groupOf} is. */
  private static final int GROUPS = 256;

  private static final int PREFETCHED_KEYS = 128;

  private static final class Span {
    /** For each group, one more than the latest date that was written before the span. */
    final long[] newFrom;

    final KeyFilter filter = new KeyFilter(SPAN_KEYS);
    int keys;

    Span(long[] newFrom) {
      this.newFrom = newFrom.clone();
    }
  }

  private record Spans(Span older, Span newer) {}

  private final long[] newFrom = new long[GROUPS];
  private volatile Spans spans;

  RecentRequests(RecordReader stored) {
    byte[] record = stored.get(Column.META, MetaKey.LATEST_DATES.key());
    if (record != null) {
      ByteReader in = new ByteReader(record);
      for (int group = 0; group < GROUPS; group++) {
        newFrom[group] = in.getNumber();
      }
    }
    Span first = new Span(newFrom);
    this.spans = new Spans(first, first);
  }

  void addAll(TableWrites keys) {
    ByteWriter copy = new ByteWriter(256);
    for (int key = 0; key < keys.keyCount(); key++) {
      if (key % PREFETCHED_KEYS == 0) {
        int to = Math.min(key + PREFETCHED_KEYS, keys.keyCount());
        spans.newer.filter.prefetch(keys, key, to);
        keys.prefetch(key, to);
      }
      keys.copyKey(key, copy);
      add(copy.array(), copy.size(), keys.hash(key));
    }
  }

  /** Takes the key at the start of an array, with its {@link KeyHash}. */
  void add(byte[] key, int length, long hash) {
    if (spans.newer.keys == SPAN_KEYS) {
      spans = new Spans(spans.newer, new Span(newFrom));
    }
    Span span = spans.newer;
    span.filter.add(hash);
    span.keys++;
    int group = groupOf(key, length);
    newFrom[group] = Math.max(newFrom[group], RequestKeys.dateOf(key) + 1);
  }

  /** Gathers the latest dates, for the write that holds the keys added so far. */
  void put(AtomicWrites writes) {
    ByteWriter record = new ByteWriter(GROUPS * Long.BYTES);
    for (long date : newFrom) {
      record.putNumber(date);
    }
    writes.put(Column.META, MetaKey.LATEST_DATES.key(), record);
  }

  boolean provesAbsent(byte[] key) {
    Spans now = spans;
    long hash = KeyHash.of(key);
    return RequestKeys.dateOf(key) >= now.older.newFrom[groupOf(key, key.length)]
        && !now.older.filter.mayHold(hash)
        && !now.newer.filter.mayHold(hash);
  }

  private static int groupOf(byte[] key, int length) {
    int hash = 0;
    for (int i = RequestKeys.DATED_CALLER_OFFSET; i < length; i++) {
      hash = 31 * hash + key[i];
    }
    return Math.floorMod(hash, GROUPS);
  }
}
