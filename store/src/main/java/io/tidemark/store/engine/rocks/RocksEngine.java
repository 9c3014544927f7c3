package io.tidemark.store.engine.rocks;

import io.tidemark.api.Check;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.DamagedState;
import io.tidemark.store.engine.DiskUsage;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.EngineStats;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.StateFile;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.Platform;
import io.tidemark.store.engine.rocks.db.StateHeader;
import io.tidemark.store.engine.rocks.files.Checkpoints;
import io.tidemark.store.engine.rocks.files.GuardedOpening;
import io.tidemark.store.engine.rocks.files.LostHistory;
import io.tidemark.store.engine.rocks.files.StateFolder;
import io.tidemark.store.engine.rocks.read.Shortcut;
import io.tidemark.store.engine.rocks.recordformat.FileBytes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The engine that a node runs: RocksDB without its write-ahead log, plus undo records. */
public final class RocksEngine implements Engine {
  /** With less free, space that is no longer needed is given back at once. */
  private static final long AMPLE_BYTES = 2L << 30;

  private final StateFolder folder;
  private final EngineOptions options;
  private final InstantSource clock;
  private final LongSupplier freeBytes;
  private Set<Shortcut> shortcuts;
  private volatile LongSupplier oldestPinned = () -> Long.MAX_VALUE;
  private volatile Consumer<TxId> beforeFlush = _ -> {};
  private volatile BooleanSupplier defersWarming = () -> false;
  private final PinnedStates pinnedStates;
  private volatile OpenState state;
  private boolean closed;

  RocksEngine(
      StateFolder folder,
      EngineOptions options,
      InstantSource clock,
      LongSupplier freeBytes,
      Set<Shortcut> shortcuts) {
    this.shortcuts = shortcuts;
    this.folder = folder;
    this.options = options;
    this.clock = clock;
    this.freeBytes = freeBytes;
    this.pinnedStates =
        new PinnedStates(
            folder.pinned(), kept -> openState(kept, EngineOptions.LEAST_MEMORY_BYTES, _ -> {}));
    this.state = openState();
    try {
      if (folder.isReplaceable()) {
        pinnedStates.resume();
      }
    } catch (EngineException e) {
      close();
      throw e;
    }
  }

  /** Opens the state in a folder, or creates an empty one. */
  public static RocksEngine open(Path folder, EngineOptions options) {
    return open(folder, options, InstantSource.system());
  }

  /** The same, with the clock that history ages by. */
  public static RocksEngine open(Path folder, EngineOptions options, InstantSource clock) {
    return open(new StateFolder(folder), options, clock);
  }

  public static RocksEngine open(StateFolder files, EngineOptions options, InstantSource clock) {
    return new RocksEngine(files, options, clock, files::freeBytes, Shortcut.ALL);
  }

  /** Loads the native library now, which the first opening would otherwise wait for. */
  public static void loadLibrary() {
    Platform.prepare();
  }

  /** Checks every file of a checkpoint against its checksum, and returns the position. */
  public static TxId positionOf(Path checkpoint) {
    return Checkpoints.verify(checkpoint).position();
  }

  /**
   * A checkpoint's files, with the checksums that they were written with. A copy that matches them
   * is whole. This is quick, except that it reads any files that release 0.1.0 wrote.
   */
  public static List<StateFile> filesOf(Path checkpoint) {
    return Checkpoints.filesOf(checkpoint);
  }

  /**
   * Damage that a read or the scrub has met, in a file that is still needed. All else still works,
   * so the owner chooses when to repair it.
   */
  public Optional<EngineException> damage() {
    return state.database().damage().any().or(state.record().files()::damage);
  }

  /** Whether there is {@link #damage}, and all of it is in files of the record. */
  public boolean hasOnlyRecordDamage() {
    return state.database().damage().any().isEmpty() && damage().isPresent();
  }

  /**
   * The files of the record that are damaged. Each can be made again by itself, and given to {@link
   * #replaceRecordFile}.
   */
  public synchronized List<RecordFileId> damagedRecordFiles() {
    requireOpen();
    return state.damagedRecordFiles();
  }

  /** Moves a sound file, on the same disk, into the place of a damaged one. */
  public void replaceRecordFile(RecordFileId id, Path sound) throws IOException {
    state.record().files().replace(id, sound);
  }

  /** The file of the record that follows a sequence number, unchecked. It may have no bytes. */
  public FileBytes recordFileAfter(long seqno) {
    return state.record().files().copyAfter(seqno);
  }

  /**
   * Checks again each file whose damage was an error in reading, and forgets that if it is sound.
   * It says whether that has ended all damage outside the record.
   */
  public boolean forgetPassedError() {
    return state.scrubber().forgetPassedError();
  }

  /** Takes note of damage that was found in a checkpoint, whose files are the state's own. */
  public void noteDamage(EngineException found) {
    state.noteDamage(found);
  }

  /** Has the flushing thread show each position before a start could find the state there. */
  public void beforeEachFlush(Consumer<TxId> listener) {
    beforeFlush = listener;
  }

  /** Whether any version is pinned. */
  public boolean hasPins() {
    return oldestPinned.getAsLong() < Long.MAX_VALUE;
  }

  /** The state's files, for others to read around their damage. */
  public DamagedState damagedState() {
    return new DamagedState() {
      @Override
      public Reach reach() {
        return new Reach(flushed(), position());
      }

      @Override
      public Page read(Wanted wanted) {
        OpenState open = state;
        return StoredPage.read(
            open.database(),
            open.record()::files,
            wanted,
            null,
            () -> new Reach(open.flusher().flushed(), open.position()));
      }
    };
  }

  /**
   * How much others must leave free on the disk. Giving up history takes a flush and a move of
   * values, so a disk without room for those would stay full.
   */
  public long neededBytes() {
    return state.flusher().unflushedBytes() + moveBytes() + OpenState.RESERVE_BYTES / 2;
  }

  /** The part of that which is for a move, and which an empty state would not need. */
  public long moveBytes() {
    return state.moveBytes();
  }

  /** Throws whatever has made RocksDB stop taking writes. Only opening it again resumes them. */
  public void requireWritable() {
    state.database().requireWritable();
  }

  /**
   * Closes the state, and opens it at its last flush. Views that were open fail with {@code
   * UNAVAILABLE}. After a failure the engine is closed, and this may be repeated.
   */
  public synchronized void reopen() {
    if (!closed) {
      closed = true;
      state.close();
    }
    state = openState();
    closed = false;
  }

  public synchronized boolean isOpen() {
    return !closed;
  }

  @Override
  public synchronized void apply(List<TxBatch> batches) {
    requireOpen();
    state.apply(batches);
  }

  /**
   * Adds rows with distinct stored keys to an engine that has applied nothing. They keep their
   * versions.
   */
  public synchronized void load(List<Row> rows) {
    requireOpen();
    Check.that(position().equals(TxId.ZERO), "only an empty engine is loaded");
    state.load(rows);
  }

  /**
   * Call it before {@link #finishLoad}, if loaded rows may be ones that the log takes for absent.
   */
  public synchronized void keepEveryDelete() {
    shortcuts = EnumSet.complementOf(EnumSet.of(Shortcut.FLEETING_KEYS));
  }

  /** Makes all that was loaded the durable state at a position, with no history before it. */
  public synchronized void finishLoad(TxId position) {
    var _ = flush();
    state.database().write(new StateHeader(position, position)::put);
    state.database().flush();
    state.database().checkNewFiles();
    // The caches and the read state know only the position that they were opened at.
    reopen();
  }

  @Override
  public synchronized void maintain() {
    requireOpen();
    state.database().paceDeletes(freeBytes.getAsLong() > AMPLE_BYTES);
    state.record().deleteSome(freeBytes.getAsLong() <= AMPLE_BYTES);
    pinnedStates.releaseBelow(
        freeBytes.getAsLong() > AMPLE_BYTES ? oldestPinned.getAsLong() : Long.MAX_VALUE);
    state.maintain();
  }

  @Override
  public synchronized void raiseRequestFloor(long millis) {
    requireOpen();
    state.raiseRequestFloor(millis);
  }

  @Override
  public TxId position() {
    return state.position();
  }

  @Override
  public boolean isWarmingUp() {
    return state.isWarmingUp();
  }

  @Override
  public void deferWarmingWhile(BooleanSupplier isBusy) {
    defersWarming = isBusy;
  }

  @Override
  public TxId flushed() {
    return state.flusher().flushed();
  }

  @Override
  public synchronized TxId flush() {
    requireOpen();
    state.flusher().flush();
    return flushed();
  }

  @Override
  public View view() {
    return state.view(null);
  }

  @Override
  public View viewAt(TxId version) {
    return stateWith(version).view(version);
  }

  @Override
  public void requireKept(TxId version) {
    var _ = stateWith(version);
  }

  @Override
  public TxId oldest() {
    return state.oldest();
  }

  @Override
  public void holdHistory(LongSupplier pinned) {
    oldestPinned = pinned;
  }

  @Override
  public TxId checkpoint(Path target) {
    OpenState open;
    synchronized (this) {
      requireOpen();
      open = state;
      open.flusher().hurry();
    }
    List<Runnable> copies = new ArrayList<>();
    open.flusher()
        .betweenFlushes(
            () -> {
              open.database().checkpoint(target);
              open.database().checkNewFiles();
              open.values().linkInto(target);
              copies.add(open.record().linkInto(target));
            });
    copies.forEach(Runnable::run);
    return Checkpoints.headOf(target).position();
  }

  @Override
  public TxId verifiedCheckpoint(Path target, Predicate<Path> isCopied) {
    OpenState source = state;
    Optional<EngineException> known = damage();
    if (known.isPresent()) {
      throw new EngineException(EngineException.Kind.DAMAGED, "the state is damaged", known.get());
    }
    TxId position = checkpoint(target);
    try {
      var _ = Checkpoints.verifyAllBut(target, isCopied);
      return position;
    } catch (EngineException e) {
      if (e.kind() == EngineException.Kind.DAMAGED) {
        source.noteDamage(e);
      }
      throw e;
    }
  }

  @Override
  public List<StateFile> checksumsIn(Path checkpoint) {
    return filesOf(checkpoint);
  }

  @Override
  public void verify(Path checkpoint) {
    var _ = positionOf(checkpoint);
  }

  @Override
  public synchronized TxId replaceWith(Path checkpoint) {
    requireOpen();
    // Refuses what cannot be opened while the present state is still whole.
    TxId position = Checkpoints.headOf(checkpoint).position();
    if (oldestPinned.getAsLong() <= position().seqno()) {
      pinnedStates.keep(this::checkpoint);
    }
    folder.stage(checkpoint);
    reopen();
    return position;
  }

  @Override
  public EngineStats stats() {
    return state.stats();
  }

  @Override
  public DiskUsage diskUsage() {
    return state.diskUsage();
  }

  @Override
  public synchronized void close() {
    pinnedStates.close();
    if (!closed) {
      closed = true;
      state.close();
    }
  }

  private OpenState stateWith(TxId version) {
    OpenState open = state;
    if (version.seqno() < open.oldest().seqno()) {
      open = pinnedStates.with(version).orElse(open);
    }
    Refusals.requireKept(version, open.oldest());
    return open;
  }

  /** For tests. */
  OpenState state() {
    return state;
  }

  private OpenState openState() {
    Path path = folder.prepare();
    Consumer<TxId> announce = position -> beforeFlush.accept(position);
    OpenState opened = openState(path, options.memoryBytes(), announce);
    if (!opened.lacksForgottenPayments()) {
      return opened;
    }
    try (opened) {
      ForgottenPayments.recall(opened);
    }
    return openState(path, options.memoryBytes(), announce);
  }

  private OpenState openState(Path path, long memoryBytes, Consumer<TxId> announce) {
    Supplier<Database> opener = () -> new Database(path, memoryBytes);
    try {
      return stateOf(GuardedOpening.open(path, opener), memoryBytes, announce);
    } catch (EngineException e) {
      if (!LostHistory.explains(e, path)) {
        throw e;
      }
      return stateOf(LostHistory.open(path, opener), memoryBytes, announce);
    }
  }

  private OpenState stateOf(Database database, long memoryBytes, Consumer<TxId> announce) {
    try {
      return new OpenState(
          database,
          options.withMemoryBytes(memoryBytes),
          clock,
          () -> oldestPinned.getAsLong(),
          announce,
          freeBytes,
          () -> defersWarming.getAsBoolean(),
          shortcuts);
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
