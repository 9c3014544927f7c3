package io.tidemark.store.window;

import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchReader;
import org.jspecify.annotations.Nullable;

/**
 * The window of release 0.4.0, as an oracle. It copies every write, of whatever kind, into a chain
 * of versions. It prefetches nothing, and keeps no positions and no settings.
 */
final class PlainWindow {
  private final int generationWrites;
  private PlainVersions versions;
  private @Nullable PlainGeneration growing;

  PlainWindow(long seqno, int generationWrites) {
    this.generationWrites = generationWrites;
    this.versions = PlainVersions.emptyAt(seqno);
  }

  /** Any thread may read it, up to the last write so far. */
  PlainVersions versions() {
    return versions;
  }

  void write(TxBatch batch) {
    for (BatchReader reader = new BatchReader().open(batch); reader.next(); ) {
      write(batch.term(), reader.seqno(), new StoredKey(reader.copyKey()), reader.copyValue());
    }
  }

  void write(long term, long seqno, StoredKey key, byte @Nullable [] value) {
    if (growing == null || growing.isFull()) {
      growing = new PlainGeneration(seqno, generationWrites);
      versions = versions.with(growing);
    }
    growing.link(
        key.hashCode(),
        growing.append(term, seqno, ByteSlice.of(key.bytes()), ByteSlice.of(value)));
  }

  void rollbackTo(long seqno) {
    versions = versions.upTo(seqno);
    growing = null;
  }
}
