package io.tidemark.store.window;

import io.tidemark.api.Order;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Revision;
import io.tidemark.store.window.counter.CounterTags;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The window at one moment. Immutable, and safe for any thread to read for as long as it likes. */
public final class WindowView {
  /** What a lookup finds where a transaction deleted the key. No transaction has its version. */
  public static final Versioned DELETED = new Versioned(0, 0, new byte[0]);

  private final Versions versions;
  private final TxId head;
  private final TxId committed;
  private final List<TxId> termStarts;
  private final Lineage lineage;
  private final SettingsCache settings;
  private final CounterTags tags;

  WindowView(
      Versions versions,
      TxId head,
      TxId committed,
      List<TxId> termStarts,
      Lineage lineage,
      SettingsCache settings,
      CounterTags tags) {
    this.versions = versions;
    this.head = head;
    this.committed = committed;
    this.termStarts = termStarts;
    this.lineage = lineage;
    this.settings = settings;
    this.tags = tags;
  }

  /** A view that adds nothing to the committed state at this position. */
  public static WindowView emptyAt(TxId position) {
    return new WindowView(
        Versions.emptyAt(position.seqno()),
        position,
        position,
        List.of(position),
        new Lineage(),
        new SettingsCache(position.seqno()),
        CounterTags.NONE);
  }

  /** What a key holds after the write that a lookup found: null if that was a deletion. */
  public static @Nullable Versioned valueOf(Versioned found) {
    return found.seqno() == DELETED.seqno() ? null : found;
  }

  /** The last transaction applied. */
  public TxId head() {
    return head;
  }

  /** The watermark. */
  public TxId committed() {
    return committed;
  }

  /** The view holds every write above this sequence number. */
  public long floor() {
    return versions.floor();
  }

  public Lineage lineage() {
    return lineage;
  }

  /** The settings as they are from their last write up to the head. */
  public SettingsCache settings() {
    return settings;
  }

  /** Which counters the leader is likely to have at hand. Unlike all else here, these change. */
  public CounterTags counterTags() {
    return tags;
  }

  /** Whether another term's transaction is known to have this ID's sequence number. */
  public boolean contradicts(TxId id) {
    for (TxId start : termStarts.reversed()) {
      if (start.seqno() <= id.seqno()) {
        return id.seqno() <= head.seqno() && start.term() != id.term();
      }
    }
    return false;
  }

  /**
   * The key's newest write up to a sequence number. Null if the window has none, and perhaps if the
   * engine, which is at {@code drained}, has it too.
   */
  public @Nullable Versioned find(StoredKey key, long drained, long upTo) {
    return versions.find(key, drained, 0, upTo);
  }

  /**
   * Like a {@link #find} of each key whose value is null so far, with the waits for memory
   * overlapped.
   */
  public void findMissing(StoredKey[] keys, @Nullable Versioned[] values, long drained, long upTo) {
    // The last element takes what the prefetch returns, so that the compiler keeps its loads.
    int[] hashes = new int[keys.length + 1];
    int missing = 0;
    for (int i = 0; i < keys.length; i++) {
      if (values[i] == null) {
        hashes[missing++] = keys[i].hashCode();
      }
    }
    hashes[keys.length] = versions.prefetch(hashes, missing, drained, Arena.NONE);
    for (int i = 0; i < keys.length; i++) {
      if (values[i] == null) {
        values[i] = find(keys[i], drained, upTo);
      }
    }
  }

  /** Loads what a {@link #find} of each key needs if the window lacks it. Keep the result. */
  public long prefetchAbsent(List<StoredKey> keys, long drained) {
    int[] hashes = new int[keys.size()];
    Arrays.setAll(hashes, i -> keys.get(i).hashCode());
    return versions.prefetchFilters(hashes, drained);
  }

  /**
   * Gives the key's writes above {@code after} and up to {@code upTo}, newest first, for as long as
   * they are wanted. They include deletes that found nothing to delete.
   */
  public void forEachRevision(StoredKey key, long after, long upTo, Predicate<Revision> wanted) {
    versions.forEachRevision(key, after, upTo, wanted);
  }

  /** Some key in the spans that was written above {@code after}, which is at least the floor. */
  public byte @Nullable [] anyWritten(Spans spans, long after) {
    return versions.anyWritten(null, spans, after, head.seqno());
  }

  /** Like {@link Window#forEachWritten}, up to a sequence number. */
  public void forEachWritten(Spans spans, long after, long upTo, Window.Visitor visitor) {
    versions.forEachWritten(null, spans, after, upTo, visitor);
  }

  /** How many writes a search above this sequence number would look at. */
  public long writesAbove(long seqno) {
    return versions.writesAbove(seqno);
  }

  /**
   * The span's keys that were written above {@code after} and up to {@code upTo}, in order. It may
   * repeat a key, and name others of the span.
   */
  public Iterator<byte[]> keys(Span span, Order order, long after, long upTo) {
    return versions.keys(span, order, after, upTo);
  }
}
