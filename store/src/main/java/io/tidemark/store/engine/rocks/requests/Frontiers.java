package io.tidemark.store.engine.rocks.requests;

import static io.tidemark.store.engine.rocks.requests.FrontierTable.afterSlash;
import static io.tidemark.store.engine.rocks.requests.FrontierTable.exceeds;

import io.tidemark.api.Bytes;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Family;
import io.tidemark.store.engine.rocks.buffer.KeyChange;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.MetaKey;
import io.tidemark.store.engine.rocks.db.RecordReader;
import io.tidemark.store.engine.rocks.requests.FrontierTable.Frontier;
import java.util.Arrays;
import java.util.List;

/**
 * Proves most new keys of the insert-once families absent without a look at any file, because such
 * keys mostly end in something that ascends with time.
 *
 * <p>For each {@code owner/} prefix it keeps the greatest tail ever written after the first slash,
 * which suits {@code owner/ID}, and after the second, which suits {@code owner/other/TIME}. A key
 * with a greater tail was never written. Other keys lose nothing but this check. Dated request IDs
 * have frontiers of their own, in {@link RecentRequests}, and undated ones the {@link
 * UndatedFilter}.
 */
public final class Frontiers {

  private final FrontierTable table = new FrontierTable();
  private final RecentRequests recentRequests;
  private final UndatedFilter undated;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the prefetch.
  private boolean prefetchSink;

  public Frontiers(RecordReader stored, UndatedFilter undated) {
    this.undated = undated;
    if (stored.get(Column.META, MetaKey.FRONTIERS_FULL.key()) != null) {
      table.close();
    }
    stored.scanMeta(
        MetaKey.FRONTIER,
        (key, value) -> {
          ByteReader in = new ByteReader(value);
          byte[] first = in.getBytes(in.getLength());
          byte[] second = in.getBytes(in.getLength());
          table.put(new Frontier(tail(key, 1), first, second));
        });
    recentRequests = new RecentRequests(stored);
  }

  public static boolean covers(Column column) {
    return column == Column.REQUESTS
        || column == Column.APPEND
        || column == Column.DATED
        || column == Column.UNDATED;
  }

  public boolean provesAbsent(byte[] key) {
    return switch (Column.ofKey(key)) {
      case DATED -> recentRequests.provesAbsent(key);
      case UNDATED -> undated.provesAbsent(key);
      default -> table.provesAbsent(key);
    };
  }

  /**
   * Raises the frontiers over sorted changes, and gathers them for the same write. If that write
   * fails, they are merely higher than they need be.
   */
  public void raise(List<KeyChange> sorted, AtomicWrites writes) {
    prefetch(sorted);
    boolean anyDated = false;
    for (KeyChange change : sorted) {
      if (Column.ofKey(change.key) == Column.DATED) {
        recentRequests.add(change.key);
        anyDated = true;
      } else if (Column.ofKey(change.key) == Column.UNDATED) {
        undated.add(change.hash);
      }
    }
    if (anyDated) {
      recentRequests.put(writes);
    }
    List<KeyChange> greatestFirst = sorted.reversed();
    int at = 0;
    while (at < sorted.size()) {
      byte[] key = greatestFirst.get(at).key;
      Column column = Column.ofKey(key);
      int first =
          column == Column.REQUESTS || column == Column.APPEND
              ? FrontierTable.prefixLength(key)
              : 0;
      int end = at + 1;
      if (first > 0) {
        while (end < sorted.size() && sharePrefix(greatestFirst.get(end).key, key, first)) {
          end++;
        }
        List<KeyChange> changes = greatestFirst.subList(at, end);
        raise(Arrays.copyOf(key, first), changes, writes);
      }
      at = end;
    }
  }

  /** Asks the filters in a tight loop, so that the waits for their memory overlap. */
  private void prefetch(List<KeyChange> changes) {
    boolean any = false;
    for (KeyChange change : changes) {
      if (change.key[0] == Family.DATED.code()) {
        any |= recentRequests.mayHold(change.hash);
      } else if (change.key[0] == Family.UNDATED.code()) {
        any |= undated.mayHold(change.hash);
      }
    }
    prefetchSink = any;
  }

  private void raise(byte[] prefix, List<KeyChange> changes, AtomicWrites writes) {
    Frontier known = table.get(prefix, prefix.length);
    if (known == null && !table.takesNewPrefixes()) {
      table.close();
      writes.put(Column.META, MetaKey.FRONTIERS_FULL.key(), new ByteWriter(0));
      return;
    }
    byte[] first = known == null ? Bytes.EMPTY.array() : known.afterFirstSlash();
    byte[] second = known == null ? Bytes.EMPTY.array() : known.afterSecondSlash();
    for (KeyChange change : changes) {
      first = greater(change.key, prefix.length, first);
      second = greater(change.key, afterSlash(change.key, prefix.length), second);
    }
    table.put(new Frontier(prefix, first, second));
    ByteWriter value = new ByteWriter(64);
    value.putSized(first, 0, first.length).putSized(second, 0, second.length);
    writes.put(Column.META, MetaKey.FRONTIER.key(prefix), value);
  }

  private static byte[] greater(byte[] key, int from, byte[] tail) {
    return exceeds(key, from, tail) ? tail(key, from) : tail;
  }

  private static byte[] tail(byte[] key, int from) {
    return Arrays.copyOfRange(key, from, key.length);
  }

  private static boolean sharePrefix(byte[] key, byte[] other, int length) {
    return key.length >= length && Arrays.equals(key, 0, length, other, 0, length);
  }
}
