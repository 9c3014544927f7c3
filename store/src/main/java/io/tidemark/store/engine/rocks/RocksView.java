package io.tidemark.store.engine.rocks;

import io.tidemark.api.TxId;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.Revision;
import io.tidemark.store.engine.View;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** One holder's use of a generation, at the generation's own position or an earlier one. */
final class RocksView implements View {
  /** A chunk of the past costs a seek in every undo run, whatever its size. */
  private static final int LEAST_PAST_ROWS = 1024;

  private final Generation generation;
  private final TxId position;
  private final Retention retention;
  private final RequestClock requestClock;
  private final PastChunks pastChunks;
  private final Past past;
  private final boolean isPast;
  private final AtomicBoolean closed = new AtomicBoolean();

  /** Takes over one hold on the generation. */
  RocksView(
      Generation generation,
      TxId position,
      Retention retention,
      RequestClock requestClock,
      PastChunks pastChunks) {
    this.pastChunks = pastChunks;
    this.generation = generation;
    this.position = position;
    this.retention = retention;
    this.requestClock = requestClock;
    this.past = new Past(generation, position.seqno());
    this.isPast = position.seqno() < generation.position().seqno();
  }

  @Override
  public TxId position() {
    return position;
  }

  @Override
  public @Nullable Versioned get(byte[] key) {
    if (!isPast) {
      return generation.get(key);
    }
    Versioned value = past.get(key);
    requireKept();
    return value;
  }

  @Override
  public Cursor scan(byte[] from, byte[] to) {
    return new ChunkCursor(isPast ? this::readRecentPast : this::readPresent, from, to);
  }

  @Override
  public List<Revision> revisions(byte[] key, int limit) {
    // Runs go oldest first and are read newest first, so reclaiming can only shorten the list.
    List<Revision> revisions = past.revisions(key, limit);
    requireKept();
    return revisions;
  }

  @Override
  public long requestHorizon() {
    long horizon = requestClock.horizon(position.seqno(), Long.MAX_VALUE);
    requireKept();
    return horizon;
  }

  @Override
  public long requestFloorMillis() {
    return requestClock.floorMillis();
  }

  @Override
  public long requestFloorAtHorizonMillis() {
    return requestClock.floorAbove(requestHorizon());
  }

  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      generation.release();
    }
  }

  private Chunk readPresent(byte[] from, byte[] to, int mostRows) {
    return Chunk.read(generation, from, to, mostRows, Long.MAX_VALUE);
  }

  private Chunk readRecentPast(byte[] from, byte[] to, int mostRows) {
    requireKept();
    return pastChunks.read(
        position.seqno(), from, to, Math.max(mostRows, LEAST_PAST_ROWS), this::readPast);
  }

  private Chunk readPast(byte[] from, byte[] to, int mostRows) {
    Chunk chunk = past.read(from, to, mostRows);
    requireKept();
    return chunk;
  }

  /** Checked after reading, because reclaimed files vanish even from under a snapshot. */
  private void requireKept() {
    Refusals.requireKept(position, retention.oldest());
  }
}
