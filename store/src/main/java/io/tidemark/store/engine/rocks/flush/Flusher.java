package io.tidemark.store.engine.rocks.flush;

import com.google.common.primitives.Longs;
import io.tidemark.api.TxId;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.rocks.buffer.BufferPool;
import io.tidemark.store.engine.rocks.buffer.WriteBuffer;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.EngineThreads;
import io.tidemark.store.engine.rocks.db.StateHeader;
import io.tidemark.store.engine.rocks.files.ReachFile;
import io.tidemark.store.engine.rocks.read.ReadStates;
import io.tidemark.store.engine.rocks.record.RecordSegments;
import io.tidemark.store.engine.rocks.recordfile.RecordWriter;
import io.tidemark.store.engine.rocks.undo.UndoRun;
import io.tidemark.store.engine.rocks.values.ValueFiles;
import io.tidemark.store.engine.rocks.values.ValueList;
import io.tidemark.store.engine.rocks.values.ValueMove;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Owns the write buffers: one that is being filled, and at most one that its own thread is
 * flushing. The engine's lock guards every call but {@link #flushed}, the sizes, {@link
 * #betweenFlushes} and those for moving values.
 */
public final class Flusher implements AutoCloseable {
  /** Bounds the indexes of the record's files that wait for a flush to finish them. */
  private static final long MOST_CUT_WEIGHT =
      Math.min(48 << 20, Runtime.getRuntime().maxMemory() / 64);

  private record Running(Flush flush, Future<?> end) {}

  private final ExecutorService thread = EngineThreads.named("flush-", 1);
  private final ExecutorService helper = EngineThreads.named("flush-helper-", 1);

  private final Database database;
  private final ReadStates states;
  private final RecordSegments segments;
  private final RecordWriter record;
  private final ValueFiles values;
  private final Supplier<StateHeader> written;
  private final InstantSource clock;
  private final BufferPool buffers;
  private final Consumer<TxId> beforeFlush;

  private WriteBuffer open;
  private @Nullable Running running;

  /** Whether a caller has been told that it failed, so that the next one makes a new try. */
  private boolean hasThrown;

  /** One that has failed. Only the flushing thread uses this. */
  private @Nullable Flush unfinished;

  /** As of the last whole flush. Only the flushing thread uses this. */
  private ReachFile reached;

  private long number;
  private long cutWeightAtSeal;

  private volatile StateHeader durable;

  /**
   * Replicas write the same bytes. Ending the first buffer early keeps their flushes apart. How
   * early is drawn from the clock, so a test that controls the clock gets the same files in every
   * run.
   */
  private double fullAt;

  public Flusher(
      Database database,
      long lastNumber,
      ReadStates states,
      RecordSegments segments,
      RecordWriter record,
      ValueFiles values,
      Supplier<StateHeader> written,
      Consumer<TxId> beforeFlush,
      InstantSource clock,
      long bufferBytes) {
    this.database = database;
    this.number = lastNumber;
    this.states = states;
    this.segments = segments;
    this.record = record;
    this.values = values;
    this.written = written;
    this.clock = clock;
    this.fullAt = new SplittableRandom(clock.instant().hashCode()).nextDouble(0.1, 1);
    this.buffers = new BufferPool(bufferBytes);
    this.beforeFlush = beforeFlush;
    this.durable = written.get();
    this.reached = ReachFile.settle(database, durable.position());
    this.open = buffers.take(0, this::freeLater);
  }

  public TxId flushed() {
    return durable.position();
  }

  /** The oldest version that a start after a crash would offer. */
  public TxId flushedOldest() {
    return durable.oldest();
  }

  /** The memory of all buffers, including flushed ones that a view still reads. */
  public long bytes() {
    return buffers.residentBytes();
  }

  /** About how much disk it would take to make all that was written durable. */
  public long unflushedBytes() {
    return buffers.unflushedBytes();
  }

  /** The buffer to write to. Waits if both are full. */
  public WriteBuffer withRoom() {
    advance();
    return open;
  }

  /**
   * Begins a flush if one is due. Throws what the last one met, which the next call tries again.
   */
  public void advance() {
    double ofRecord = (double) (record.cutWeight() - cutWeightAtSeal) / MOST_CUT_WEIGHT;
    double ofBuffer = open.fullness(clock.millis());
    double fullness = open.isEmpty() ? 0 : Math.max(ofBuffer, ofRecord);
    if (open.isClosed() && open.isEmpty()) {
      open.references().release();
      open = buffers.take(0, this::freeLater);
    }
    if (fullness >= fullAt || open.isClosed()) {
      seal();
    } else if (running != null && running.end.isDone()) {
      finish();
    } else if (running != null && fullness > 0.75) {
      running.flush.hurry();
    }
  }

  /** Makes all that was written durable. */
  public void flush() {
    hurry();
    finish();
  }

  /** Begins to make all that was written durable, as fast as it can. */
  public void hurry() {
    if (!open.isEmpty()) {
      seal();
    }
    if (running != null) {
      running.flush.hurry();
    }
  }

  /** Runs a task after the flushes begun so far, while RocksDB holds whole ones only. */
  public void betweenFlushes(Runnable task) {
    Runnable checked =
        () -> {
          if (unfinished != null) {
            run(unfinished);
          }
          task.run();
        };
    try {
      EngineThreads.await(thread.submit(checked));
    } catch (RejectedExecutionException closed) {
      throw Refusals.closed();
    }
  }

  /** No later reader meets an undo run that ends by this sequence number, even after a crash. */
  public long forgottenThrough() {
    long oldest = durable.oldest().seqno();
    List<UndoRun> runs = states.current().runs();
    return runs.isEmpty() ? oldest : Math.min(oldest, runs.getFirst().last().seqno() - 1);
  }

  /** Points rows to their values' copies, durably. Only then can the emptied files go. */
  public void commit(ValueMove move) {
    betweenFlushes(
        () -> {
          TxId position = durable.position();
          var next = new AtomicReference<ValueList>();
          database.write(
              writes -> next.set(move.gather(position.seqno(), forgottenThrough(), writes)));
          move.keep();
          values.adopt(Objects.requireNonNull(next.get()));
          database.flush();
          reached = ReachFile.settle(database, position);
          states.moved();
        });
  }

  /**
   * Removes the files of expired undo runs. Removal is durable at once, so it follows the flushed
   * head: after a crash the node must not believe in history whose files are gone. RocksDB passes
   * over files that it is merging, so each call tries again.
   */
  public void dropExpiredFiles() {
    long seqno = durable.oldest().seqno();
    if (seqno > 0) {
      database.deleteFiles(Column.UNDO, Longs.toByteArray(0), Longs.toByteArray(seqno + 1));
    }
  }

  @Override
  public void close() {
    thread.close();
    helper.close();
    buffers.close();
  }

  private void seal() {
    finish();
    start(
        new Flush(
            database, segments, record, values, ++number, open, states.retain(), written.get()));
    open = buffers.take(open.rowCount(), this::freeLater);
    fullAt = 1;
    cutWeightAtSeal = record.cutWeight();
  }

  private void start(Flush flush) {
    running = new Running(flush, thread.submit(() -> run(flush)));
  }

  private void run(Flush flush) {
    if (!flush.isDone()) {
      unfinished = flush;
      reached.extend(database.folder(), flush.head().position());
      beforeFlush.accept(flush.head().position());
      flush.run(helper);
      reached = ReachFile.settle(database, flush.head().position());
      unfinished = null;
      states.flushed(flush.buffer(), flush.head().position(), flush.mergedRun());
      durable = flush.head();
      flush.end();
    }
  }

  private void finish() {
    if (running != null) {
      Flush flush = running.flush;
      flush.hurry();
      Future<?> end = hasThrown ? thread.submit(() -> run(flush)) : running.end;
      try {
        EngineThreads.await(end);
      } catch (RuntimeException e) {
        // A checkpoint may have finished it since.
        if (!flush.isDone()) {
          hasThrown = true;
          throw e;
        }
      }
      running = null;
      hasThrown = false;
    }
  }

  /** Freeing waits for every running thread, which the last reader should not have to do. */
  private void freeLater(WriteBuffer buffer) {
    try {
      thread.execute(() -> buffers.giveBack(buffer));
    } catch (RejectedExecutionException closed) {
      // Closing frees them all.
    }
  }
}
