package io.tidemark.store.engine.rocks;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.EngineStats;
import io.tidemark.store.engine.Refusals;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** An open RocksDB, and the gate that keeps its native handles alive while any thread uses them. */
final class Database implements AutoCloseable {
  @FunctionalInterface
  interface Call<T extends @Nullable Object> {
    T on(RocksDB rocks) throws RocksDBException;
  }

  @FunctionalInterface
  interface Action {
    void on(RocksDB rocks) throws RocksDBException;
  }

  static {
    Platform.loadRocksDb();
    Platform.tuneAllocator();
    Platform.startYieldingCompactions(Tuning.COMPACTION_THREADS);
  }

  private final Path folder;
  private final Tuning tuning;
  private final RocksDB rocks;
  private final Map<Column, ColumnFamilyHandle> columns = new EnumMap<>(Column.class);
  private final Map<Column, Options> fileOptions = new EnumMap<>(Column.class);
  private final EnvOptions fileAccess;

  /** Kept, so that its memory is reused. */
  private final WriteBatch batch = new WriteBatch();

  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
  private final Set<Reading> readings = ConcurrentHashMap.newKeySet();
  private final StampedLock gate = new StampedLock();
  private final Reading live;
  private volatile @Nullable EngineException damage;
  private boolean closed;

  Database(Path folder, long memoryBytes) {
    this.folder = folder;
    this.tuning = new Tuning(memoryBytes);
    boolean directIo = Platform.allowsDirectIo(folder);
    DBOptions options = tuning.database(directIo);
    fileAccess = tuning.fileAccess(directIo);
    List<ColumnFamilyDescriptor> wanted = new ArrayList<>();
    for (Column column : Column.stored()) {
      ColumnFamilyOptions own = tuning.column(column);
      wanted.add(new ColumnFamilyDescriptor(column.storedName(), own));
      fileOptions.put(column, tuning.file(options, column));
    }
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try {
      rocks = RocksDB.open(options, folder.toString(), wanted, handles);
    } catch (RocksDBException e) {
      batch.close();
      unlogged.close();
      tuning.close();
      throw Failures.of(e, folder);
    }
    Iterator<ColumnFamilyHandle> handle = handles.iterator();
    for (Column column : Column.stored()) {
      columns.put(column, handle.next());
    }
    live = track(new ReadOptions());
  }

  /** Reads every block of a database that nobody has open, to check its checksums. */
  static void verify(Path folder) {
    try (DBOptions options = new DBOptions();
        ColumnFamilyOptions plain = new ColumnFamilyOptions()) {
      List<ColumnFamilyDescriptor> wanted =
          Column.stored().stream()
              .map(column -> new ColumnFamilyDescriptor(column.storedName(), plain))
              .toList();
      try (RocksDB rocks =
          RocksDB.openReadOnly(options, folder.toString(), wanted, new ArrayList<>())) {
        rocks.verifyChecksum();
      }
    } catch (RocksDBException e) {
      throw Failures.of(e, folder);
    }
  }

  /** Reads the head of a database that nobody has open, changing nothing. */
  static Head headOf(Path folder) {
    try (Options options = new Options();
        RocksDB rocks = RocksDB.openReadOnly(options, folder.toString())) {
      return Head.decode(rocks.get(Head.key()));
    } catch (RocksDBException e) {
      throw Failures.of(e, folder);
    }
  }

  <T extends @Nullable Object> T call(Call<T> call) {
    long stamp = gate.readLock();
    try {
      if (closed) {
        throw Refusals.closed();
      }
      return call.on(rocks);
    } catch (RocksDBException e) {
      EngineException failure = Failures.of(e, folder);
      if (failure.kind() == EngineException.Kind.DAMAGED) {
        damage = failure;
      }
      throw failure;
    } finally {
      gate.unlockRead(stamp);
    }
  }

  /** Damage that some call has met. */
  Optional<EngineException> damage() {
    return Optional.ofNullable(damage);
  }

  void run(Action action) {
    call(
        db -> {
          action.on(db);
          return true;
        });
  }

  ColumnFamilyHandle handle(Column column) {
    return Objects.requireNonNull(columns.get(column));
  }

  Path folder() {
    return folder;
  }

  /** Reads whatever has been written. */
  Reading live() {
    return live;
  }

  /** Reads the present state until it is given to {@link #release}. */
  Reading snapshot() {
    return call(db -> track(new ReadOptions().setSnapshot(db.getSnapshot())));
  }

  void release(Reading reading) {
    long stamp = gate.readLock();
    try {
      if (readings.remove(reading)) {
        reading.free(rocks);
      }
    } finally {
      gate.unlockRead(stamp);
    }
  }

  /** Makes one atomic write. One thread at a time may call it. */
  void write(Consumer<Writes> gather) {
    batch.clear();
    gather.accept(
        new Writes() {
          @Override
          public void put(Column column, byte[] key, ByteWriter value) {
            run(_ -> batch.put(handle(column), key, value.toArray()));
          }

          @Override
          public void delete(Column column, byte[] key) {
            run(_ -> batch.delete(handle(column), key));
          }
        });
    run(db -> db.write(unlogged, batch));
  }

  /** Makes all writes durable. */
  void flush() {
    try (FlushOptions options = new FlushOptions().setAllowWriteStall(true);
        WriteBatch nothing = new WriteBatch()) {
      // After a full disk this fails until RocksDB has resumed. It resumes only when its threads
      // are idle, and each flush asked of it meanwhile would keep one busy for a second.
      run(db -> db.write(unlogged, nothing));
      run(db -> db.flush(options, List.copyOf(columns.values())));
    }
  }

  /** Writes files that a column can ingest. Use and close it within one call. */
  SstFileWriter newFileWriter(Column column) {
    return new SstFileWriter(fileAccess, Objects.requireNonNull(fileOptions.get(column)));
  }

  /** Moves a file into a column, durably, as its newest records. */
  void ingest(Column column, Path file) {
    try (IngestExternalFileOptions options = new IngestExternalFileOptions().setMoveFiles(true)) {
      run(db -> db.ingestExternalFile(handle(column), List.of(file.toString()), options));
    }
  }

  void paceDeletes(boolean paced) {
    run(_ -> tuning.paceDeletes(paced));
  }

  void checkpoint(Path target) {
    run(
        db -> {
          try (Checkpoint checkpoint = Checkpoint.create(db)) {
            checkpoint.createCheckpoint(target.toString());
          } catch (RocksDBException e) {
            // Caught here, so that trouble with the target is not held against the state.
            throw Failures.of(e, target);
          }
        });
  }

  EngineStats stats(long historyBytes, long ownMemoryBytes) {
    return call(
        db ->
            new EngineStats(
                db.getAggregatedLongProperty("rocksdb.total-sst-files-size")
                    + db.getAggregatedLongProperty("rocksdb.total-blob-file-size"),
                historyBytes,
                db.getAggregatedLongProperty("rocksdb.size-all-mem-tables")
                    + tuning.blockCacheUsage()
                    + ownMemoryBytes,
                db.getAggregatedLongProperty("rocksdb.estimate-pending-compaction-bytes"),
                db.getLongProperty("rocksdb.actual-delayed-write-rate") > 0
                    || db.getLongProperty("rocksdb.is-write-stopped") > 0));
  }

  /** Waits for calls in progress. RocksDB flushes as it closes, unless the disk has failed. */
  @Override
  public void close() {
    long stamp = gate.writeLock();
    try {
      if (!closed) {
        closed = true;
        readings.forEach(reading -> reading.free(rocks));
        readings.clear();
        rocks.close();
        batch.close();
        unlogged.close();
        tuning.close();
      }
    } finally {
      gate.unlockWrite(stamp);
    }
  }

  private Reading track(ReadOptions options) {
    Reading reading = new Reading(this, options);
    readings.add(reading);
    return reading;
  }
}
