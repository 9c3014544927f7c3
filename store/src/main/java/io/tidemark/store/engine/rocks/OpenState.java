package io.tidemark.store.engine.rocks;

import io.tidemark.api.Check;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.DiskUsage;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.EngineStats;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.buffer.Layer;
import io.tidemark.store.engine.rocks.cache.HotCache;
import io.tidemark.store.engine.rocks.cache.KeySurvey;
import io.tidemark.store.engine.rocks.cache.LargeValueCache;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.StateHeader;
import io.tidemark.store.engine.rocks.db.Tuning;
import io.tidemark.store.engine.rocks.flush.Flusher;
import io.tidemark.store.engine.rocks.flush.StagedFiles;
import io.tidemark.store.engine.rocks.read.PastSlices;
import io.tidemark.store.engine.rocks.read.ReadState;
import io.tidemark.store.engine.rocks.read.ReadStates;
import io.tidemark.store.engine.rocks.read.ReadWork;
import io.tidemark.store.engine.rocks.read.RocksView;
import io.tidemark.store.engine.rocks.read.Shortcut;
import io.tidemark.store.engine.rocks.record.Expiry;
import io.tidemark.store.engine.rocks.record.RecordSegments;
import io.tidemark.store.engine.rocks.recordfile.RecordWriter;
import io.tidemark.store.engine.rocks.requests.FamilyFilter;
import io.tidemark.store.engine.rocks.requests.Frontiers;
import io.tidemark.store.engine.rocks.requests.RememberedFilter;
import io.tidemark.store.engine.rocks.undated.UndatedFilter;
import io.tidemark.store.engine.rocks.undo.Retention;
import io.tidemark.store.engine.rocks.undo.StaleBlocks;
import io.tidemark.store.engine.rocks.undo.UndoRun;
import io.tidemark.store.engine.rocks.undo.UndoSpill;
import io.tidemark.store.engine.rocks.upkeep.DeadBytes;
import io.tidemark.store.engine.rocks.upkeep.DiskUse;
import io.tidemark.store.engine.rocks.upkeep.Scrubber;
import io.tidemark.store.engine.rocks.upkeep.Upkeep;
import io.tidemark.store.engine.rocks.upkeep.ValueCollector;
import io.tidemark.store.engine.rocks.values.ValueFiles;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One opened state folder: writes to it, and publishes a {@link ReadState} after each write. */
final class OpenState implements AutoCloseable {
  private static final long MOST_SURVEYED_BYTES = 8L << 30;

  /** Larger pieces take a buffer further past its limit, and smaller ones make more layers. */
  private static final long MOST_PIECE_BYTES = 16 << 20;

  /** Left free beyond what the write buffers will take. */
  static final long RESERVE_BYTES = 32 << 20;

  private final Database database;
  private final LongSupplier freeBytes;
  private final InstantSource clock;
  private final HotCache hot;
  private final LargeValueCache large;
  private final KeySurvey survey;
  private final Retention retention;
  private final Expiry expiry;
  private final RecordWriter record;
  private final ValueFiles values;
  private final ValueCollector collector;
  private final ReadStates states;
  private final Flusher flusher;
  private final Drain drain;
  private final Frontiers frontiers;
  private final UndatedFilter undated;
  private final FamilyFilter appended;
  private final RememberedFilter remembered;
  private final Upkeep upkeep;
  private final Scrubber scrubber;
  private final DiskUse diskUse;
  private final PastSlices pastSlices = new PastSlices();
  private final long pieceBytes;
  private final long historyBytes;
  private final boolean lacksForgottenPayments;

  OpenState(
      Database database,
      EngineOptions options,
      InstantSource clock,
      LongSupplier pinned,
      Consumer<TxId> beforeFlush,
      LongSupplier freeBytes,
      BooleanSupplier defersWarming,
      Set<Shortcut> shortcuts) {
    database.checkNewFiles();
    StateHeader head = StateHeader.read(database.live());
    long lastFlush = StagedFiles.recover(database);
    long bufferBytes = Tuning.writeBufferBytes(options.memoryBytes());
    lacksForgottenPayments = ForgottenPayments.areDue(database);
    this.database = database;
    this.freeBytes = freeBytes;
    this.clock = clock;
    values = new ValueFiles(database);
    historyBytes = options.historyBytes();
    StaleBlocks.recover(database, head.position());
    pieceBytes = Math.min(bufferBytes / 8, MOST_PIECE_BYTES);
    appended = new FamilyFilter(Family.APPEND, Tuning.appendFilterBytes(options.memoryBytes()));
    undated = new UndatedFilter(database, Tuning.undatedFilterBytes(options.memoryBytes()), clock);
    remembered = new RememberedFilter(Tuning.rememberedFilterBytes(options.memoryBytes()));
    frontiers = new Frontiers(database.live(), undated, appended, remembered);
    retention = new Retention(options, pinned, head.oldest());
    RecordSegments segments = new RecordSegments(database.live(), lastFlush, bufferBytes);
    record = new RecordWriter(database, head.position().seqno());
    expiry = new Expiry(database, segments, record::retire);

    hot = new HotCache(Tuning.hotCacheBytes(options.memoryBytes()), head.position().seqno());
    large =
        new LargeValueCache(
            Tuning.largeValueCacheBytes(options.memoryBytes()), head.position().seqno());
    survey = new KeySurvey(database.live(), hot, defersWarming);
    upkeep = new Upkeep(database, freeBytes, this::reserveBytes, clock);
    scrubber = new Scrubber(database, record.files(), values, clock);
    scrubber.noteMissingFiles();
    diskUse = new DiskUse(database, record.files(), values, clock);
    drain = new Drain(frontiers, new DeadBytes(database), record);
    states =
        new ReadStates(
            database,
            hot,
            large,
            values,
            frontiers,
            segments,
            record.files(),
            head.position(),
            upkeep::noteCrowded,
            shortcuts);
    flusher =
        new Flusher(
            database,
            lastFlush,
            states,
            segments,
            record,
            values,
            this::head,
            beforeFlush,
            clock,
            bufferBytes);
    collector =
        new ValueCollector(
            values,
            flusher,
            upkeep,
            freeBytes,
            this::reserveBytes,
            () -> Math.min(keptHistoryBytes(), historyBytes / 4));
    giveUpDamagedHistory();
    seeOldestHorizon();
    seeHorizon();
    undated.start(head.position().seqno());
    survey.start();
    // These rows have values, which a survey cannot skip.
    if (database.call(
            db ->
                db.getLongProperty(
                    database.handle(Column.APPEND), "rocksdb.estimate-live-data-size"))
        <= MOST_SURVEYED_BYTES) {
      appended.survey(database.live());
    }
    remembered.survey(database.live());
  }

  boolean isWarmingUp() {
    return survey.isRunning();
  }

  Database database() {
    return database;
  }

  void noteDamage(EngineException found) {
    if (!record.files().noteDamage(found)) {
      database.noteDamage(found);
    }
  }

  boolean lacksForgottenPayments() {
    return lacksForgottenPayments;
  }

  Scrubber scrubber() {
    return scrubber;
  }

  RecordWriter record() {
    return record;
  }

  UndatedFilter undated() {
    return undated;
  }

  Upkeep upkeep() {
    return upkeep;
  }

  ValueFiles values() {
    return values;
  }

  ValueCollector collector() {
    return collector;
  }

  Flusher flusher() {
    return flusher;
  }

  ReadWork work() {
    return states.work();
  }

  TxId position() {
    return states.current().position();
  }

  TxId oldest() {
    return retention.oldest();
  }

  /** A view of the given version, or of the newest if that is null. */
  View view(@Nullable TxId version) {
    if (version != null) {
      Refusals.requireStored(version, position());
    }
    ReadState state = states.retain();
    return new RocksView(
        state, version == null ? state.position() : version, retention, expiry, pastSlices);
  }

  void apply(List<TxBatch> batches) {
    upkeep.awaitRoom();
    List<TxBatch> fresh = following(position().seqno(), batches);
    record.expect(fresh);
    for (List<TxBatch> piece : Drain.split(fresh, pieceBytes)) {
      for (int done = 0; done < piece.size(); ) {
        requireReserve();
        done += applyPiece(piece.subList(done, piece.size()));
      }
    }
    seeHorizon();
  }

  /** Writes rows as they are, with no undo records. Nobody may read until it is reopened. */
  void load(List<Row> rows) {
    upkeep.awaitRoom();
    states.reclaimed(drain.load(rows, flusher.withRoom(), clock.millis()), 0);
  }

  private void giveUpDamagedHistory() {
    long through = database.damage().historyThrough();
    states.current().runs().stream()
        .takeWhile(run -> !run.young() && run.last().seqno() <= through)
        .forEach(run -> retention.giveUpBefore(run.last()));
  }

  /** Gives up the history that is damaged or past its limits, and what the horizon has let go. */
  private void reclaim() {
    giveUpDamagedHistory();
    pastSlices.releaseExpired();
    Layer.Builder writes = new Layer.Builder(flusher.withRoom());
    long now = clock.millis();
    ReadState state = states.retain();
    try {
      List<UndoRun> expired = retention.expire(state.runs(), now);
      expired.forEach(run -> run.delete(writes));
      expiry.deleteBefore(
          Math.min(flusher.flushedOldest().seqno(), states.oldestHeldSeqno()), writes);
      if (!writes.isEmpty()) {
        states.reclaimed(writes.build(position().seqno(), now), expired.size());
      }
    } finally {
      state.release();
    }
  }

  void raiseRequestFloor(long millis) {
    Layer.Builder writes = new Layer.Builder(flusher.withRoom());
    expiry.raiseFrozenFloor(millis, writes);
    states.reclaimed(writes.build(position().seqno(), clock.millis()), 0);
  }

  /** The damaged files of the record. If the open one is among them, it is finished first. */
  List<RecordFileId> damagedRecordFiles() {
    if (record.files().damage().isPresent()) {
      Layer.Builder writes = new Layer.Builder(flusher.withRoom());
      record.cutIfDamaged(writes);
      states.reclaimed(writes.build(position().seqno(), clock.millis()), 0);
      flusher.flush();
    }
    return record.files().damaged();
  }

  void maintain() {
    upkeep.checkNewFiles();
    flusher.dropExpiredFiles();
    reclaim();
    flusher.advance();
    undated.advance(position().seqno(), flusher.flushed().seqno(), freeBytes.getAsLong());
    upkeep.advance();
    collector.advance();
    scrubber.advance();
  }

  EngineStats stats() {
    long diskBytes = database.sum("total-sst-files-size") + database.sum("total-blob-file-size");
    return new EngineStats(
        diskBytes + values.list().bytes() + record.files().bytes(),
        keptHistoryBytes(),
        database.cachedBytes()
            + hot.sizeBytes()
            + large.sizeBytes()
            + undated.sizeBytes()
            + appended.sizeBytes()
            + remembered.sizeBytes()
            + flusher.bytes(),
        database.sum("estimate-pending-compaction-bytes"),
        upkeep.isHoldingWrites(),
        upkeep.level0Files(),
        states.work().skippedDeletes(),
        states.work().undoBytes(),
        scrubber.checkedBytes(),
        database.call(
            db ->
                db.getLongProperty(
                    database.handle(Column.UNDATED), "rocksdb.total-sst-files-size")));
  }

  DiskUsage diskUsage() {
    return diskUse.sample(keptHistoryBytes());
  }

  private long keptHistoryBytes() {
    return Retention.bytesOf(states.current().runs());
  }

  /** Flushes if the disk lets it. What is not flushed is still in the log. */
  @Override
  public void close() {
    try {
      flusher.hurry();
      collector.close();
      flusher.flush();
      database.endCompactions();
      database.finishChecks();
    } catch (EngineException e) {
      // The next start is at the last flush, as after a crash.
    } finally {
      collector.close();
      survey.close();
      undated.close();
      appended.close();
      remembered.close();
      upkeep.close();
      scrubber.close();
      drain.close();
      flusher.close();
      values.close();
      database.close();
      hot.close();
      large.close();
    }
  }

  /** Or a node that restarts more often than its history lasts would never act on any horizon. */
  private void seeOldestHorizon() {
    try (View oldest = view(oldest())) {
      expiry.see(oldest().seqno(), Horizon.read(oldest::get));
    } catch (EngineException _) {
      // The database has noted any damage to its history, and the newest horizon covers this one.
    }
  }

  private void seeHorizon() {
    ReadState state = states.retain();
    try {
      expiry.see(state.position().seqno(), Horizon.read(state::get));
    } finally {
      state.release();
    }
  }

  StateHeader head() {
    return new StateHeader(position(), oldest());
  }

  /** The room for one move of large values, out of the engine's files or RocksDB's. */
  long moveBytes() {
    return Math.max(values.neededBytes(), upkeep.moveBytes());
  }

  private long reserveBytes() {
    return RESERVE_BYTES + moveBytes();
  }

  private void requireReserve() {
    long reserve = reserveBytes();
    if (freeBytes.getAsLong() < reserve + flusher.unflushedBytes()) {
      flusher.flush();
      if (freeBytes.getAsLong() < reserve) {
        throw new EngineException(
            EngineException.Kind.DISK_FULL,
            "the state's disk has under %d MiB free".formatted(reserve >> 20),
            null);
      }
    }
  }

  /** The batches that end after a sequence number, which must continue from it. */
  private static List<TxBatch> following(long afterSeqno, List<TxBatch> batches) {
    long seqno = afterSeqno;
    List<TxBatch> fresh = new ArrayList<>(batches.size());
    for (TxBatch batch : batches) {
      if (batch.lastSeqno() > seqno || !fresh.isEmpty()) {
        Check.that(batch.firstSeqno() == seqno + 1, "batches follow", batch.firstSeqno(), seqno);
        seqno = batch.lastSeqno();
        fresh.add(batch);
      }
    }
    return fresh;
  }

  /** Applies the first of some batches, and returns how many. */
  private int applyPiece(List<TxBatch> batches) {
    Drain.Piece piece = drain.write(batches, flusher.withRoom(), 4 * pieceBytes);
    upkeep.noteWritten(Drain.bytesOf(piece.batches()));
    ReadState before = states.retain();
    try {
      if (piece.readPriors(before, 2 * pieceBytes)) {
        publish(piece.layer(), piece.youngRun(clock.millis()));
      } else {
        // A flush writes all of a buffer's history or none, so the piece moves to a new buffer.
        piece = drain.write(piece.batches(), flusher.withRoom(), Integer.MAX_VALUE);
        spill(piece, before);
      }
    } finally {
      before.release();
    }
    return piece.batches().size();
  }

  /** Publishes a piece whose history is too large for the write buffer. */
  private void spill(Drain.Piece piece, ReadState before) {
    TxId last = piece.last();
    try (UndoSpill undo = new UndoSpill(database, last, Math.max(historyBytes, 2 * pieceBytes))) {
      piece.spill(before, undo);
      UndoRun run = undo.finish(clock.millis());
      Layer.Builder layer = piece.layer();
      run.put(layer);
      if (undo.isPartial()) {
        retention.giveUpBefore(last);
      }
      publish(layer, run);
    }
  }

  private void publish(Layer.Builder layer, UndoRun run) {
    states.drained(layer.build(run.last().seqno(), clock.millis()), run);
  }
}
