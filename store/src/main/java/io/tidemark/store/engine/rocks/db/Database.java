package io.tidemark.store.engine.rocks.db;

import com.google.common.annotations.VisibleForTesting;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.Refusals;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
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
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** An open RocksDB, and the gate that keeps its native handles alive while any thread uses them. */
public final class Database implements AutoCloseable {
  @FunctionalInterface
  public interface Call<T extends @Nullable Object> {
    T on(RocksDB rocks) throws RocksDBException;
  }

  @FunctionalInterface
  public interface Action {
    void on(RocksDB rocks) throws RocksDBException;
  }

  /** RocksDB never returns from it if the disk has filled again while it was resuming. */
  private static final Duration LONGEST_CLOSE = Duration.ofSeconds(30);

  private static final Set<Database> OPEN = ConcurrentHashMap.newKeySet();

  static {
    Platform.prepare();
    // RocksDB's exit handler waits for compactions, which may last for hours.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> OPEN.forEach(Database::endCompactions)));
  }

  private final Path folder;
  private final Tuning tuning;
  private final RocksDB rocks;
  private final Map<Column, ColumnFamilyHandle> columns = new EnumMap<>(Column.class);
  private final Map<Column, Options> fileOptions = new EnumMap<>(Column.class);
  private final long directBlockBytes;

  /** Kept, so that its memory is reused. */
  private final WriteBatch batch = new WriteBatch();

  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
  private final Set<RecordReader> readings = ConcurrentHashMap.newKeySet();
  private final StampedLock gate = new StampedLock();
  private final RecordReader live;
  private final CheckedFiles checked;
  private final Damage damage = new Damage();
  private volatile Runnable beforeCall = () -> {};
  private volatile boolean compacts = true;
  private boolean closed;

  public Database(Path folder, long memoryBytes) {
    this(folder, memoryBytes, false);
  }

  /** Opens it only for reading, though files are missing or damaged. Reads that need them fail. */
  public static Database openDamaged(Path folder) {
    return new Database(folder, EngineOptions.LEAST_MEMORY_BYTES, true);
  }

  private Database(Path folder, long memoryBytes, boolean isDamaged) {
    this.folder = folder;
    this.tuning = new Tuning(memoryBytes);
    boolean directIo = !isDamaged && Platform.allowsDirectIo(folder);
    directBlockBytes = directIo ? Platform.blockBytes(folder) : 0;
    DBOptions options = tuning.database(directIo);
    List<ColumnFamilyDescriptor> wanted = new ArrayList<>();
    for (Column column : Column.stored()) {
      ColumnFamilyOptions own = tuning.column(column);
      wanted.add(new ColumnFamilyDescriptor(column.storedName(), own));
      fileOptions.put(column, tuning.file(column));
    }
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try {
      rocks =
          isDamaged
              ? RocksDB.openReadOnly(Tuning.lenient(options), folder.toString(), wanted, handles)
              : RocksDB.open(options, folder.toString(), wanted, handles);
    } catch (RocksDBException e) {
      batch.close();
      unlogged.close();
      tuning.close();
      throw EngineFailures.of(e, folder);
    }
    Iterator<ColumnFamilyHandle> handle = handles.iterator();
    for (Column column : Column.stored()) {
      columns.put(column, handle.next());
    }
    live = track(new ReadOptions());
    checked = new CheckedFiles(folder, rocks, columns.values());
    OPEN.add(this);
  }

  public <T extends @Nullable Object> T call(Call<T> call) {
    long stamp = gate.readLock();
    try {
      if (closed) {
        throw Refusals.closed();
      }
      beforeCall.run();
      return call.on(rocks);
    } catch (RocksDBException e) {
      EngineException failure = EngineFailures.of(e, folder);
      if (failure.kind() == EngineException.Kind.DAMAGED) {
        if (DataFiles.isInUnusedTable(failure, rocks)) {
          throw DataFiles.badlyStored(failure);
        }
        requireSoundNewFiles(failure);
        damage.note(located(failure), rocks::getLiveFilesMetaData);
      }
      throw failure;
    } finally {
      gate.unlockRead(stamp);
    }
  }

  /** RocksDB names no file for damaged properties. The history's would pass for those of rows. */
  private EngineException located(EngineException failure) {
    if (Damage.fileOf(failure).equals(Damage.UNNAMED) && !EngineFailures.mayPass(failure)) {
      for (LiveFileMetaData table : rocks.getLiveFilesMetaData()) {
        if (Arrays.equals(table.columnFamilyName(), Column.UNDO.storedName())) {
          Path file = folder.resolve(DataFiles.nameOf(table));
          try (SstFileReader reader = newFileReader(Column.UNDO)) {
            reader.open(file.toString());
          } catch (RocksDBException e) {
            if (String.valueOf(failure.getMessage()).endsWith(String.valueOf(e.getMessage()))) {
              return EngineFailures.of(e, file);
            }
          }
        }
      }
    }
    return failure;
  }

  /** Lets a test fail any step that needs RocksDB, by throwing. */
  @VisibleForTesting
  public void beforeEachCall(Runnable action) {
    beforeCall = action;
  }

  /** Damage in a file that a start would do without is no damage to the state. */
  private void requireSoundNewFiles(EngineException failure) {
    try {
      checked.requireSound();
    } catch (RocksDBException e) {
      failure.addSuppressed(e);
    }
  }

  /** Reads back the new files of values, as {@link CheckedFiles} describes. Any thread may. */
  public void checkNewFiles() {
    run(_ -> checked.advance());
  }

  /** The same for the last time, once all is flushed and compactions have ended. */
  public void finishChecks() {
    run(_ -> checked.finish());
  }

  /** Damage that some call has met. */
  public Damage damage() {
    return damage;
  }

  public void run(Action action) {
    call(
        db -> {
          action.on(db);
          return true;
        });
  }

  public ColumnFamilyHandle handle(Column column) {
    return Objects.requireNonNull(columns.get(column));
  }

  public Path folder() {
    return folder;
  }

  /** Reads whatever has been written. */
  public RecordReader live() {
    return live;
  }

  /** Reads the present state until it is given to {@link #release}. */
  public RecordReader snapshot() {
    return call(db -> track(new ReadOptions().setSnapshot(db.getSnapshot())));
  }

  public void release(RecordReader reading) {
    long stamp = gate.readLock();
    try {
      if (readings.remove(reading)) {
        reading.free(rocks);
      }
    } finally {
      gate.unlockRead(stamp);
    }
  }

  /** Makes one atomic write. One thread at a time may call this or the next two. */
  public void write(Consumer<AtomicWrites> gather) {
    gather(gather);
    writeGathered();
  }

  /** Gathers a write, which waits until the next one is gathered. */
  public void gather(Consumer<AtomicWrites> gather) {
    batch.clear();
    gather.accept(
        new AtomicWrites() {
          @Override
          public void put(Column column, byte[] key, ByteWriter value) {
            run(_ -> batch.put(handle(column), key, value.toArray()));
          }

          @Override
          public void delete(Column column, byte[] key) {
            run(_ -> batch.delete(handle(column), key));
          }
        });
  }

  /** Makes the write that was gathered last. After a failure it can be made again. */
  public void writeGathered() {
    run(db -> db.write(unlogged, batch));
  }

  /** Writes one record from any thread, durably with the next flush. */
  public void putMeta(byte[] key, ByteWriter value) {
    run(db -> db.put(handle(Column.META), unlogged, key, value.toArray()));
  }

  /** Deletes a range, durably with the next flush. */
  public void deleteRange(Column column, byte[] from, byte[] to) {
    run(db -> db.deleteRange(handle(column), unlogged, from, to));
  }

  /**
   * Deletes the tables that lie wholly in a range, durably and even from under snapshots. It passes
   * over those of level 0, and those that are being merged.
   */
  public void deleteFiles(Column column, byte[] from, byte[] to) {
    run(db -> db.deleteFilesInRanges(handle(column), List.of(from, to), false));
  }

  /** Throws whatever has made RocksDB stop taking writes. */
  public void requireWritable() {
    try (WriteBatch nothing = new WriteBatch()) {
      run(db -> db.write(unlogged, nothing));
    }
  }

  /** Makes all writes durable. */
  public void flush() {
    try (FlushOptions options = new FlushOptions().setAllowWriteStall(true)) {
      // After a full disk, each flush that is asked of RocksDB keeps a thread busy for a second.
      requireWritable();
      run(db -> db.flush(options, List.copyOf(columns.values())));
    }
  }

  /** The unit in which files in its folder can be written past the page cache, or else zero. */
  public long directBlockBytes() {
    return directBlockBytes;
  }

  /** Reads one of a column's tables by itself. Close it before the database. */
  public SstFileReader newFileReader(Column column) {
    return new SstFileReader(Objects.requireNonNull(fileOptions.get(column)));
  }

  /** Moves files that do not overlap into a column, durably, as its newest records. */
  public void ingest(Column column, List<Path> files) {
    List<String> names = files.stream().map(Path::toString).toList();
    try (IngestExternalFileOptions options = new IngestExternalFileOptions().setMoveFiles(true)) {
      run(db -> db.ingestExternalFile(handle(column), names, options));
    }
  }

  public void paceDeletes(boolean paced) {
    run(_ -> tuning.paceDeletes(paced));
  }

  public void checkpoint(Path target) {
    run(
        db -> {
          try (Checkpoint checkpoint = Checkpoint.create(db)) {
            checkpoint.createCheckpoint(target.toString());
          } catch (RocksDBException e) {
            // Caught here, so that trouble with the target is not held against the state.
            throw EngineFailures.of(e, target);
          }
        });
  }

  /** One of RocksDB's numeric properties, without its prefix, summed over the columns. */
  public long sum(String property) {
    return call(db -> db.getAggregatedLongProperty("rocksdb." + property));
  }

  Tuning tuning() {
    return tuning;
  }

  /** The memory of RocksDB's own write buffers and block cache. */
  public long cachedBytes() {
    return sum("size-all-mem-tables") + call(_ -> tuning.blockCacheUsage());
  }

  /** The name of each table and blob file in use, with the checksum that it was written with. */
  public Map<String, OptionalInt> files() {
    return call(db -> DataFiles.recorded(db, columns.values()));
  }

  /** Takes note of damage that was found without a call. */
  public void noteDamage(EngineException found) {
    damage.note(found, this::tablesIfOpen);
  }

  private List<LiveFileMetaData> tablesIfOpen() {
    long stamp = gate.readLock();
    try {
      return closed ? List.of() : rocks.getLiveFilesMetaData();
    } finally {
      gate.unlockRead(stamp);
    }
  }

  /** Waits for calls in progress. RocksDB flushes as it closes, unless the disk has failed. */
  @Override
  public void close() {
    long stamp = gate.writeLock();
    try {
      if (!closed) {
        closed = true;
        OPEN.remove(this);
        readings.forEach(reading -> reading.free(rocks));
        readings.clear();
        checked.release();
        EngineThreads.runWithin(LONGEST_CLOSE, "close-state", rocks::close);
        batch.close();
        unlogged.close();
        tuning.close();
      }
    } finally {
      gate.unlockWrite(stamp);
    }
  }

  /** False once compactions have been ended, so that nothing may wait for one. */
  public boolean compacts() {
    return compacts;
  }

  /** Cuts compactions short, and starts no more. Flushes go on. */
  public void endCompactions() {
    long stamp = gate.readLock();
    try {
      if (!closed) {
        compacts = false;
        rocks.abortAllCompactions();
      }
    } finally {
      gate.unlockRead(stamp);
    }
  }

  private RecordReader track(ReadOptions options) {
    RecordReader reading = new RecordReader(this, options);
    readings.add(reading);
    return reading;
  }
}
