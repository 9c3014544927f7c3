package io.tidemark.store.engine.rocks.read;

import io.tidemark.api.TxId;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.FilteredRows;
import io.tidemark.store.engine.NotInMemory;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.Revision;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.StateSection;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.record.Expiry;
import io.tidemark.store.engine.rocks.undo.Retention;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** One holder's use of a read state, at the read state's own position or an earlier one. */
public final class RocksView implements View {
  private static final int ROWS_AT_ONCE = 16_384;
  private static final int LARGE_ROWS_AT_ONCE = 1024;

  private final ReadState state;
  private final TxId position;
  private final Retention retention;
  private final Expiry expiry;
  private final PastSlices pastSlices;
  private final Past past;
  private final boolean isPast;
  private final AtomicBoolean closed = new AtomicBoolean();

  /** Takes over one hold on the read state. */
  public RocksView(
      ReadState state, TxId position, Retention retention, Expiry expiry, PastSlices pastSlices) {
    this.pastSlices = pastSlices;
    this.state = state;
    this.position = position;
    this.retention = retention;
    this.expiry = expiry;
    this.past = new Past(state, position.seqno());
    this.isPast = position.seqno() < state.position().seqno();
  }

  @Override
  public TxId position() {
    return position;
  }

  @Override
  public @Nullable Versioned get(byte[] key) {
    if (!isPast) {
      return state.get(key);
    }
    Versioned value = past.get(key);
    requireKept();
    return value;
  }

  @Override
  public @Nullable Versioned cached(byte[] key) {
    if (isPast) {
      throw new NotInMemory();
    }
    return state.cached(key);
  }

  @Override
  public @Nullable Versioned[] getAll(byte[][] keys) {
    return isPast || keys.length < 2 ? View.super.getAll(keys) : state.getAll(keys);
  }

  @Override
  public void prefetchCached(List<byte[]> keys) {
    state.prefetch(keys);
  }

  @Override
  public Cursor scan(ScanRange range) {
    return FilteredRows.kept(
        this,
        range.from(),
        new SliceCursor(isPast ? this::readRecentPast : this::readPresent, range));
  }

  @Override
  public Cursor scanAppended(ScanRange range, long after, long through) {
    return appended(range, after, through);
  }

  @Override
  public Optional<Cursor> scanInCommitOrder(long after, long through) {
    long from = Math.max(after, retiredSeqno());
    return from < state.recordFiles().after()
        ? Optional.empty()
        : Optional.of(
            state
                .recordFiles()
                .inCommitOrder(from, Math.min(through, position.seqno()), this::requireKeptIfPast));
  }

  @Override
  public long inCommitOrderAfter() {
    return state.recordFiles().after();
  }

  @Override
  public List<RecordFileId> recordFiles() {
    List<RecordFileId> files = state.recordFiles().within(retiredSeqno(), position.seqno());
    requireKeptIfPast();
    return files;
  }

  @Override
  public void verify(RecordFileId file) {
    state.recordFiles().verify(file);
  }

  @Override
  public Cursor scanOnce(StateSection section) {
    if (section.family() == Family.RECORD) {
      return appended(section.range(), section.after(), section.through()).inLargestSlices();
    }
    int rows = section.family() == Family.LARGE ? LARGE_ROWS_AT_ONCE : ROWS_AT_ONCE;
    SliceCursor.Source source = isPast ? this::readPast : this::readPresent;
    return FilteredRows.kept(
        this, section.from(), new SliceCursor(source, section.range(), rows, rows));
  }

  @Override
  public long storedBytes(StateSection section) {
    return state.storedBytes(section);
  }

  private long retiredSeqno() {
    return Horizon.read(this::get).retiredThrough().seqno();
  }

  private AppendedCursor appended(ScanRange range, long after, long through) {
    return new AppendedCursor(
        state,
        range,
        Math.max(after, retiredSeqno()),
        Math.min(through, position.seqno()),
        this::requireKeptIfPast);
  }

  @Override
  public List<Revision> revisions(byte[] key, int limit) {
    // Runs go oldest first and are read newest first, so reclaiming can only shorten the list.
    List<Revision> revisions = past.revisions(key, limit, retention.oldest());
    requireKept();
    return revisions;
  }

  @Override
  public Horizon latestHorizon() {
    return expiry.horizon();
  }

  @Override
  public long requestFloorMillis() {
    return expiry.frozenFloorMillis();
  }

  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      state.release();
    }
  }

  private ScanSlice readPresent(ScanRange range, int mostRows) {
    return ScanSlice.read(state, range, mostRows, Long.MAX_VALUE);
  }

  private ScanSlice readRecentPast(ScanRange range, int mostRows) {
    if (!state.takes(Shortcut.PAST_SLICES)) {
      return readPast(range, mostRows);
    }
    requireKept();
    return pastSlices.read(position.seqno(), range, mostRows, this::readPast);
  }

  private ScanSlice readPast(ScanRange range, int mostRows) {
    ScanSlice slice = past.read(range, mostRows);
    requireKept();
    return slice;
  }

  private void requireKeptIfPast() {
    if (isPast) {
      requireKept();
    }
  }

  /** Checked after reading, because reclaimed files vanish even from under a snapshot. */
  private void requireKept() {
    Refusals.requireKept(position, retention.oldest());
  }
}
