package io.tidemark.store;

import io.tidemark.api.TxId;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.NotInMemory;
import io.tidemark.store.engine.Revision;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.View;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** As much of a view as it has cached. It shares that view's hold, so closing it does nothing. */
record CachedView(View whole) implements View {
  @Override
  public TxId position() {
    return whole.position();
  }

  @Override
  public @Nullable Versioned get(byte[] key) {
    return whole.cached(key);
  }

  @Override
  public void prefetchCached(List<byte[]> keys) {
    whole.prefetchCached(keys);
  }

  @Override
  public Cursor scan(ScanRange range) {
    throw new NotInMemory();
  }

  @Override
  public List<Revision> revisions(byte[] key, int limit) {
    throw new NotInMemory();
  }

  @Override
  public Horizon latestHorizon() {
    return whole.latestHorizon();
  }

  @Override
  public long requestFloorMillis() {
    return whole.requestFloorMillis();
  }

  @Override
  public void close() {}
}
