package io.tidemark.store.engine.rocks;

import io.tidemark.api.Check;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Batch;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.EngineStats;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.View;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One opened state folder: writes to it, and publishes a {@link Generation} after each write. */
final class Instance implements AutoCloseable {
  /** Larger pieces leave the processor's cache, and smaller ones make more layers. */
  private static final long MOST_PIECE_BYTES = 16 << 20;

  private final Database database;
  private final InstantSource clock;
  private final HotCache hot;
  private final KeySurvey survey;
  private final Retention retention;
  private final RequestClock requestClock;
  private final RequestSweeper sweeper;
  private final Generations generations;
  private final Flusher flusher;
  private final Drain drain;
  private final BlobGarbage blobGarbage;
  private final PastChunks pastChunks = new PastChunks();
  private final long pieceBytes;

  Instance(Database database, EngineOptions options, InstantSource clock, LongSupplier pinned) {
    Head head = Head.read(database.live());
    long lastFlush = StagedFiles.recover(database);
    long bufferBytes = Tuning.writeBufferBytes(options.memoryBytes());
    this.database = database;
    this.clock = clock;
    pieceBytes = Math.min(bufferBytes / 8, MOST_PIECE_BYTES);
    Frontiers frontiers = new Frontiers(database.live());
    retention = new Retention(options, pinned, head.oldest());
    requestClock = new RequestClock(database.live(), options.requestRetention());
    sweeper = new RequestSweeper(database, options.requestRetention(), clock.millis());

    hot = new HotCache(Tuning.hotCacheBytes(options.memoryBytes()), head.position().seqno());
    survey = new KeySurvey(database.live(), hot);
    blobGarbage = new BlobGarbage(database);
    drain = new Drain(hot, frontiers);
    generations = new Generations(database, hot, frontiers, head.position());
    flusher = new Flusher(database, lastFlush, generations, this::head, clock, bufferBytes);
    survey.start();
  }

  Database database() {
    return database;
  }

  Flusher flusher() {
    return flusher;
  }

  TxId position() {
    return generations.current().position();
  }

  TxId oldest() {
    return retention.oldest();
  }

  /** A view of the given version, or of the newest if that is null. */
  View view(@Nullable TxId version) {
    if (version != null) {
      Refusals.requireStored(version, position());
    }
    Generation generation = generations.retain();
    return new RocksView(
        generation,
        version == null ? generation.position() : version,
        retention,
        requestClock,
        pastChunks);
  }

  void apply(List<Batch> batches) {
    long seqno = position().seqno();
    List<Batch> fresh = new ArrayList<>(batches.size());
    for (Batch batch : batches) {
      if (batch.lastSeqno() > seqno || !fresh.isEmpty()) {
        Check.that(batch.firstSeqno() == seqno + 1, "batches follow", batch.firstSeqno(), seqno);
        seqno = batch.lastSeqno();
        fresh.add(batch);
      }
    }
    Drain.split(fresh, pieceBytes).forEach(this::applyPiece);
  }

  /** Gives up history and request IDs that are past their limits. */
  private void reclaim() {
    pastChunks.releaseExpired();
    Layer.Builder writes = new Layer.Builder(flusher.withRoom());
    long now = clock.millis();
    Generation generation = generations.retain();
    try {
      List<UndoRun> expired = retention.expire(generation.runs(), now);
      expired.forEach(run -> run.delete(writes));
      // Only what has expired as of every readable version, or digests there would differ; and only
      // what this node's own clock agrees with, so that one leader's wrong clock forgets nothing.
      long horizon = requestClock.horizon(oldest().seqno(), now);
      requestClock.forgetBelow(horizon, writes);
      sweeper.gather(generation, horizon, now, writes);
      if (!writes.isEmpty()) {
        requestClock.putFloor(writes);
        generations.reclaimed(writes.build(now), expired.size());
      }
    } finally {
      generation.release();
    }
  }

  void raiseRequestFloor(long millis) {
    requestClock.raiseFloor(millis);
    Layer.Builder writes = new Layer.Builder(flusher.withRoom());
    requestClock.putFloor(writes);
    generations.reclaimed(writes.build(clock.millis()), 0);
  }

  void maintain() {
    flusher.dropExpiredFiles();
    reclaim();
    flusher.advance();
    blobGarbage.review();
  }

  EngineStats stats() {
    long historyBytes = Retention.bytesOf(generations.current().runs());
    return database.stats(historyBytes, hot.sizeBytes() + flusher.bytes());
  }

  /** Flushes if the disk lets it. What is not flushed is still in the log. */
  @Override
  public void close() {
    try {
      flusher.flush();
    } catch (EngineException e) {
      // The next start is at the last flush, as after a crash.
    } finally {
      survey.close();
      drain.close();
      flusher.close();
      database.close();
      hot.close();
    }
  }

  private Head head() {
    return new Head(position(), oldest());
  }

  private void applyPiece(List<Batch> piece) {
    Layer.Builder layer = new Layer.Builder(flusher.withRoom());
    Generation before = generations.retain();
    try {
      UndoRun run = drain.gather(piece, before, layer, clock.millis());
      requestClock.gather(piece, layer).forEach(requestClock::add);
      generations.drained(layer.build(clock.millis()), run);
    } finally {
      before.release();
    }
  }
}
