package io.tidemark.store.engine.rocks.requests;

import static io.tidemark.store.engine.rocks.requests.FrontierTable.afterSlash;
import static io.tidemark.store.engine.rocks.requests.FrontierTable.exceeds;

import io.tidemark.api.Bytes;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.buffer.TableWrites;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.MetaKey;
import io.tidemark.store.engine.rocks.db.RecordReader;
import io.tidemark.store.engine.rocks.requests.FrontierTable.Frontier;
import io.tidemark.store.engine.rocks.undated.UndatedFilter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Proves most new keys of the insert-once families absent without a look at any file, because such
 * keys mostly end in something that ascends with time.
 *
 * <p>For each {@code owner/} prefix it keeps the greatest tail ever written after the first slash,
 * which suits {@code owner/ID}, and after the second, which suits {@code owner/other/TIME}. A key
 * with a greater tail was never written. Other keys of append tables go by a {@link FamilyFilter}.
 * Dated request IDs have frontiers of their own, in {@link RecentRequests}. Undated ones have the
 * {@link UndatedFilter}, and remembered keys the {@link RememberedFilter}.
 */
public final class Frontiers {

  private final FrontierTable table = new FrontierTable();
  private final RecentRequests recentRequests;
  private final UndatedFilter undated;
  private final FamilyFilter appended;
  private final RememberedFilter remembered;

  public Frontiers(
      RecordReader stored,
      UndatedFilter undated,
      FamilyFilter appended,
      RememberedFilter remembered) {
    this.appended = appended;
    this.remembered = remembered;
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
        || column == Column.UNDATED
        || column == Column.REMEMBERED;
  }

  public boolean provesAbsent(byte[] key) {
    return switch (Column.ofKey(key)) {
      case DATED -> recentRequests.provesAbsent(key);
      case UNDATED -> undated.provesAbsent(key);
      case REMEMBERED -> remembered.provesAbsent(key);
      case APPEND -> table.provesAbsent(key) || appended.provesAbsent(key);
      default -> table.provesAbsent(key);
    };
  }

  /**
   * Raises the frontiers over a table's keys, and gathers them for the same write. If that write
   * fails, they are merely higher than they need be.
   */
  public void raise(TableWrites keys, AtomicWrites writes) {
    switch (keys.column()) {
      case DATED -> {
        recentRequests.addAll(keys);
        recentRequests.put(writes);
      }
      case UNDATED -> undated.addAll(keys);
      case REMEMBERED -> remembered.addAll(keys);
      case REQUESTS -> raiseOwners(keys, writes);
      case APPEND -> {
        raiseOwners(keys, writes);
        appended.addAll(keys);
      }
      default -> {}
    }
  }

  private void raiseOwners(TableWrites keys, AtomicWrites writes) {
    Map<Bytes, Frontier> raised = new HashMap<>();
    // Backwards, because the last key of an owner is mostly its greatest.
    for (int number = keys.keyCount() - 1; number >= 0; number--) {
      byte[] key = keys.copyKey(number);
      int length = FrontierTable.prefixLength(key);
      if (length == 0) {
        continue;
      }
      Frontier known = table.get(key, length);
      if (known == null && !table.takesNewPrefixes()) {
        table.close();
        writes.put(Column.META, MetaKey.FRONTIERS_FULL.key(), new ByteWriter(0));
      } else if (known == null || known.isExceededBy(key)) {
        Frontier higher =
            raised(known == null ? Frontier.first(Arrays.copyOf(key, length)) : known, key);
        table.put(higher);
        raised.put(Bytes.wrap(higher.prefix()), higher);
      }
    }
    raised.values().forEach(frontier -> put(frontier, writes));
  }

  private static Frontier raised(Frontier known, byte[] key) {
    int length = known.prefix().length;
    return new Frontier(
        known.prefix(),
        greater(key, length, known.afterFirstSlash()),
        greater(key, afterSlash(key, length), known.afterSecondSlash()));
  }

  private static void put(Frontier frontier, AtomicWrites writes) {
    byte[] first = frontier.afterFirstSlash();
    byte[] second = frontier.afterSecondSlash();
    ByteWriter value = new ByteWriter(64);
    value.putSized(first, 0, first.length).putSized(second, 0, second.length);
    writes.put(Column.META, MetaKey.FRONTIER.key(frontier.prefix()), value);
  }

  private static byte[] greater(byte[] key, int from, byte[] tail) {
    return exceeds(key, from, tail) ? tail(key, from) : tail;
  }

  private static byte[] tail(byte[] key, int from) {
    return Arrays.copyOfRange(key, from, key.length);
  }
}
