package io.tidemark.store.engine.rocks;

import io.tidemark.api.TxId;
import io.tidemark.store.data.Batch;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.EngineStats;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.View;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/** The engine that a node runs: RocksDB without its write-ahead log, plus undo records. */
public final class RocksEngine implements Engine {
  /** Left free, so that what is already buffered can usually still be flushed. */
  private static final long RESERVE_BYTES = 32 << 20;

  /** With less free, space that is no longer needed is given back at once. */
  private static final long AMPLE_BYTES = 2L << 30;

  private final StateFolder folder;
  private final EngineOptions options;
  private final InstantSource clock;
  private final LongSupplier freeBytes;
  private volatile LongSupplier oldestPinned = () -> Long.MAX_VALUE;
  private volatile Instance instance;
  private boolean closed;

  RocksEngine(
      StateFolder folder, EngineOptions options, InstantSource clock, LongSupplier freeBytes) {
    this.folder = folder;
    this.options = options;
    this.clock = clock;
    this.freeBytes = freeBytes;
    this.instance = openInstance();
  }

  /** Opens the state in a folder, or creates an empty one. */
  public static RocksEngine open(Path folder, EngineOptions options) {
    StateFolder state = new StateFolder(folder);
    return new RocksEngine(state, options, InstantSource.system(), state::freeBytes);
  }

  /** Checks the checksum of every block and value of a checkpoint, and returns its position. */
  public static TxId positionOf(Path checkpoint) {
    Database.verify(checkpoint);
    BlobFiles.verify(checkpoint);
    return Database.headOf(checkpoint).position();
  }

  /** Damage that a read has met. All else still works, so the owner chooses when to repair it. */
  public Optional<EngineException> damage() {
    return instance.database().damage();
  }

  @Override
  public synchronized void apply(List<Batch> batches) {
    requireOpen();
    if (freeBytes.getAsLong() < RESERVE_BYTES) {
      throw new EngineException(
          EngineException.Kind.DISK_FULL, "the state's disk has under 32 MiB free", null);
    }
    instance.apply(batches);
  }

  @Override
  public synchronized void maintain() {
    requireOpen();
    instance.database().paceDeletes(freeBytes.getAsLong() > AMPLE_BYTES);
    instance.maintain();
  }

  @Override
  public synchronized void raiseRequestFloor(long millis) {
    requireOpen();
    instance.raiseRequestFloor(millis);
  }

  @Override
  public TxId position() {
    return instance.position();
  }

  @Override
  public TxId flushed() {
    return instance.flusher().flushed();
  }

  @Override
  public synchronized TxId flush() {
    requireOpen();
    instance.flusher().flush();
    return flushed();
  }

  @Override
  public View view() {
    return instance.view(null);
  }

  @Override
  public View viewAt(TxId version) {
    Instance open = instance;
    Refusals.requireKept(version, open.oldest());
    return open.view(version);
  }

  @Override
  public TxId oldest() {
    return instance.oldest();
  }

  @Override
  public void holdHistory(LongSupplier pinned) {
    oldestPinned = pinned;
  }

  @Override
  public TxId checkpoint(Path target) {
    Instance open;
    synchronized (this) {
      requireOpen();
      open = instance;
      open.flusher().hurry();
    }
    open.flusher().betweenFlushes(() -> open.database().checkpoint(target));
    return Database.headOf(target).position();
  }

  @Override
  public synchronized TxId replaceWith(Path checkpoint) {
    requireOpen();
    // Refuses what is no checkpoint while the present state is still whole.
    TxId position = Database.headOf(checkpoint).position();
    folder.stage(checkpoint);
    closed = true;
    instance.close();
    instance = openInstance();
    closed = false;
    return position;
  }

  @Override
  public EngineStats stats() {
    return instance.stats();
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      instance.close();
    }
  }

  private Instance openInstance() {
    Database database = new Database(folder.prepare(), options.memoryBytes());
    try {
      return new Instance(database, options, clock, () -> oldestPinned.getAsLong());
    } catch (RuntimeException e) {
      database.close();
      throw e;
    }
  }

  private void requireOpen() {
    if (closed) {
      throw Refusals.closed();
    }
  }
}
