package io.tidemark.store.engine;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Versioned;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** One version of a {@link MemoryEngine}. All versions share one map of every key's revisions. */
final class MemoryView implements View {
  private record Chain(Revision newest, @Nullable Chain older) {}

  private final NavigableMap<byte[], Chain> keys;
  private final AtomicBoolean retired;
  private final TxId position;

  private MemoryView(NavigableMap<byte[], Chain> keys, AtomicBoolean retired, TxId position) {
    this.keys = keys;
    this.retired = retired;
    this.position = position;
  }

  static MemoryView empty() {
    return new MemoryView(
        new ConcurrentSkipListMap<>(Arrays::compareUnsigned), new AtomicBoolean(), TxId.ZERO);
  }

  MemoryView at(TxId version) {
    return new MemoryView(keys, retired, version);
  }

  void record(byte[] key, TxId version, byte @Nullable [] value) {
    Chain older = keys.get(key);
    if (value != null) {
      keys.put(key, new Chain(new Revision(version, Bytes.wrap(value)), older));
    } else if (older != null && older.newest.value() != null) {
      keys.put(key, new Chain(new Revision(version, null), older));
    }
  }

  void retire() {
    retired.set(true);
  }

  @Override
  public TxId position() {
    return position;
  }

  @Override
  public @Nullable Versioned get(byte[] key) {
    // It forgets at the first moment that it may, so that tests meet what a real engine can do.
    boolean kept = !Horizon.covers(Family.ofKey(key)) || Horizon.read(this::get).keeps(key);
    return kept ? valueOf(keys.get(key)) : null;
  }

  @Override
  public Cursor scan(ScanRange range) {
    var rows = keys.subMap(range.from(), true, range.isEmpty() ? range.from() : range.to(), false);
    var ordered = range.reverse() ? rows.descendingMap() : rows;
    return FilteredRows.kept(this, range.from(), new Rows(ordered.entrySet().iterator()));
  }

  @Override
  public List<Revision> revisions(byte[] key, int limit) {
    List<Revision> revisions = new ArrayList<>();
    for (Chain chain = visible(keys.get(key));
        chain != null && revisions.size() < limit;
        chain = chain.older) {
      revisions.add(chain.newest);
    }
    return revisions;
  }

  @Override
  public Horizon latestHorizon() {
    return Horizon.read(this::get);
  }

  @Override
  public long requestFloorMillis() {
    return 0;
  }

  @Override
  public void close() {}

  private @Nullable Chain visible(@Nullable Chain all) {
    if (retired.get()) {
      throw Refusals.closed();
    }
    Chain chain = all;
    while (chain != null && chain.newest.version().seqno() > position.seqno()) {
      chain = chain.older;
    }
    return chain;
  }

  private @Nullable Versioned valueOf(@Nullable Chain all) {
    Chain chain = visible(all);
    if (chain == null || chain.newest.value() == null) {
      return null;
    }
    TxId version = chain.newest.version();
    return new Versioned(version.term(), version.seqno(), chain.newest.value().array());
  }

  private final class Rows implements Cursor {
    private final Iterator<Map.Entry<byte[], Chain>> entries;
    private byte[] key = {};
    private @Nullable Versioned value;

    Rows(Iterator<Map.Entry<byte[], Chain>> entries) {
      this.entries = entries;
    }

    @Override
    public boolean next() {
      value = null;
      while (value == null && entries.hasNext()) {
        Map.Entry<byte[], Chain> entry = entries.next();
        key = entry.getKey();
        value = valueOf(entry.getValue());
      }
      return value != null;
    }

    @Override
    public byte[] key() {
      return key;
    }

    @Override
    public Versioned value() {
      return Objects.requireNonNull(value);
    }

    @Override
    public void close() {}
  }
}
