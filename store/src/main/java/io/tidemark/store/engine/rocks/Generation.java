package io.tidemark.store.engine.rocks;

import io.tidemark.api.Check;
import io.tidemark.api.TxId;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Refusals;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state after one write: a RocksDB snapshot of the last flush, the layers written since, and
 * the undo runs in both. All views of it share it, and the last to let go frees what only it held.
 */
final class Generation {
  /** A snapshot, which the generations between two flushes share. */
  record Stored(Reading reading, Holders holders) {
    static Stored of(Database database) {
      Reading snapshot = database.snapshot();
      return new Stored(snapshot, new Holders(() -> database.release(snapshot)));
    }
  }

  private final HotCache hot;
  private final Frontiers frontiers;
  private final Reading snapshot;
  private final Layers layers;
  private final TxId position;
  private final List<UndoRun> runs;
  private final Holders holders;

  Generation(
      Stored stored,
      Layers layers,
      HotCache hot,
      Frontiers frontiers,
      TxId position,
      List<UndoRun> runs) {
    this.hot = hot;
    this.frontiers = frontiers;
    this.snapshot = stored.reading;
    this.layers = layers;
    this.position = position;
    this.runs = runs;
    List<Holders> parts = new ArrayList<>(List.of(stored.holders));
    layers.buffers().forEach(buffer -> parts.add(buffer.holders()));
    parts.forEach(
        part ->
            Check.that(part.tryRetain(), "a generation's parts are held", position, parts.size()));
    this.holders = new Holders(() -> parts.forEach(Holders::release));
  }

  Layers layers() {
    return layers;
  }

  TxId position() {
    return position;
  }

  /** Oldest first. */
  List<UndoRun> runs() {
    return runs;
  }

  boolean tryRetain() {
    return holders.tryRetain();
  }

  void release() {
    holders.release();
  }

  @Nullable Versioned get(byte[] key) {
    Column column = Column.ofKey(key);
    if (column == Column.SMALL) {
      return getSmall(key);
    }
    if (Frontiers.covers(column) && frontiers.provesAbsent(key)) {
      return null;
    }
    byte[] stored = read(column, key);
    return stored == null ? null : StoredValue.decode(stored);
  }

  void scan(Column column, byte[] from, byte[] to, boolean cache, Reading.Visitor visitor) {
    retainForRead();
    try {
      layers.scan(snapshot, column, from, to, cache, visitor);
    } finally {
      release();
    }
  }

  private @Nullable Versioned getSmall(byte[] key) {
    long hash = KeyHash.of(key);
    Versioned cached = hot.get(key, hash, position.seqno());
    if (cached != null) {
      return cached.seqno() == HotCache.ABSENT.seqno() ? null : cached;
    }
    byte[] stored = read(Column.SMALL, key);
    if (stored == null) {
      return null;
    }
    hot.fill(key, hash, stored, position.seqno());
    return StoredValue.decode(stored);
  }

  private byte @Nullable [] read(Column column, byte[] key) {
    retainForRead();
    try {
      RowCursor recent = layers.find(column, key);
      if (recent == null) {
        return snapshot.get(column, key);
      }
      return recent.isDelete() ? null : recent.copyValue();
    } finally {
      release();
    }
  }

  /** Keeps the snapshot alive even if another thread closes the view in the middle of a read. */
  private void retainForRead() {
    if (!tryRetain()) {
      throw Refusals.closed();
    }
  }
}
