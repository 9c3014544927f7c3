package io.tidemark.store.engine.rocks.values;

import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.engine.rocks.db.Platform;
import io.tidemark.store.engine.rocks.db.Tuning;
import io.tidemark.store.engine.rocks.recordfile.PlainFile;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * An open state's files of values: those on its list, and those that a snapshot still holds.
 * Thread-safe, but only the flushing thread calls {@link #adopt} and {@link #hold}.
 */
public final class ValueFiles implements AutoCloseable {
  @FunctionalInterface
  interface Read<T> {
    T from(PlainFile file, Path path) throws IOException;
  }

  /** The list holds a file once, and so does each snapshot that was taken while it was listed. */
  private static final class Held {
    final long number;
    final Path path;
    final AtomicInteger holders = new AtomicInteger(1);
    volatile boolean acceptsHistory = true;
    volatile @Nullable PlainFile opened;

    Held(long number, Path path) {
      this.number = number;
      this.path = path;
    }
  }

  private final Database database;
  private final Map<Long, Held> held = new ConcurrentHashMap<>();
  private final Queue<Path> unused = new ConcurrentLinkedQueue<>();
  private final Semaphore descriptors =
      new Semaphore(Tuning.openValueFiles(Platform.openFileLimit()));
  private final AtomicLong lastNumber;
  private volatile ValueList list;
  private volatile long neededBytes;
  private boolean closed;

  /** Deletes the files that the list lacks, as a crash leaves them. */
  public ValueFiles(Database database) {
    this.database = database;
    this.list = ValueList.read(database.live());
    this.lastNumber = new AtomicLong(list.lastNumber());
    this.neededBytes = neededFor(list);
    list.files().keySet().forEach(this::enter);
    Set<String> listed = list.checksums().keySet();
    try {
      for (Path file : Trees.list(database.folder())) {
        String name = file.getFileName().toString();
        if (name.startsWith(ValueFile.PREFIX) && !listed.contains(name)) {
          Files.delete(file);
        }
      }
    } catch (IOException e) {
      throw EngineFailures.of(e, database.folder());
    }
  }

  public ValueList list() {
    return list;
  }

  /** The free disk that the largest move would take. Without it, dead values might never go. */
  public long neededBytes() {
    return neededBytes;
  }

  /** Reads from a file that the caller's snapshot holds. */
  public Versioned read(byte[] key, ValuePlace place) {
    return Frames.valueOf(readFrame(key, place), place);
  }

  /**
   * Whether a file is listed, and does not wane. No value has then moved out of it, so any place in
   * it that was ever right for a version still is.
   */
  public boolean acceptsHistory(long number) {
    Held file = held.get(number);
    return file != null && file.acceptsHistory;
  }

  /** Lets a file wane, until the state is next opened. */
  public void letWane(ValueFile file) {
    heldAs(file.number()).acceptsHistory = false;
  }

  /** Whether a listed file would outlast its values' move, for a reader of an earlier flush. */
  public boolean hasOldReaders(ValueFile file) {
    return heldAs(file.number()).holders.get() > 2;
  }

  /** Keeps the listed files for a new snapshot, until the result is run. */
  public Runnable hold() {
    List<Held> files = list.files().keySet().stream().map(this::heldAs).toList();
    files.forEach(file -> file.holders.incrementAndGet());
    return () -> files.forEach(this::release);
  }

  /** Takes the list that has just been written to RocksDB. It may be given again. */
  public void adopt(ValueList next) {
    ValueList before = list;
    next.files().keySet().stream().filter(n -> !before.files().containsKey(n)).forEach(this::enter);
    list = next;
    neededBytes = neededFor(next);
    for (long number : before.files().keySet()) {
      if (!next.files().containsKey(number)) {
        release(heldAs(number));
      }
    }
  }

  /** Adds the listed files to a checkpoint, whose folder the caller must sync. */
  public void linkInto(Path checkpoint) {
    for (ValueFile listed : list.files().values()) {
      Path file = database.folder().resolve(listed.name());
      try {
        Files.createLink(checkpoint.resolve(listed.name()), file);
      } catch (IOException e) {
        EngineException failure = EngineFailures.of(e, file);
        throw Files.notExists(file) ? noted(failure) : failure;
      }
    }
  }

  /** Deletes about so many bytes of the files that nothing holds. */
  public void deleteUnused(long mostBytes) {
    Path file;
    for (long bytes = 0; bytes < mostBytes && (file = unused.poll()) != null; ) {
      bytes += file.toFile().length();
      var _ = file.toFile().delete(); // Or else the next start does.
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    held.values().forEach(this::closeFile);
    deleteUnused(Long.MAX_VALUE);
  }

  Database database() {
    return database;
  }

  ValueWriter newWriter() {
    return new ValueWriter(database, lastNumber::incrementAndGet, list.bytes());
  }

  byte[] readFrame(byte[] key, ValuePlace place) {
    return read(place.file(), (file, path) -> Frames.read(file, path, key, place));
  }

  <T> T read(long number, Read<T> read) {
    Held file = held.get(number);
    if (file == null) {
      String name = ValueFile.nameOf(number);
      throw noted(
          new EngineException(
              EngineException.Kind.DAMAGED, database.folder() + " no longer has " + name, null));
    }
    try {
      PlainFile opened = file.opened;
      opened = opened == null ? keepOpen(file) : opened;
      if (opened != null) {
        return read.from(opened, file.path);
      }
      try (PlainFile once = PlainFile.toRead(file.path)) {
        return read.from(once, file.path);
      }
    } catch (ClosedChannelException _) {
      throw Refusals.closed();
    } catch (IOException e) {
      throw noted(EngineFailures.ofReading(e, file.path));
    } catch (EngineException e) {
      throw noted(e);
    }
  }

  /** Null if as many are open as may be. */
  private @Nullable PlainFile keepOpen(Held file) throws IOException {
    synchronized (this) {
      if (closed) {
        throw Refusals.closed();
      }
    }
    if (!descriptors.tryAcquire()) {
      return null;
    }
    PlainFile spare = null;
    boolean isKept = false;
    try {
      spare = PlainFile.toRead(file.path); // The disk may stall, so no lock is held.
      synchronized (this) {
        isKept = !closed && file.opened == null;
        if (isKept) {
          file.opened = spare;
        }
        return file.opened;
      }
    } finally {
      if (!isKept) {
        descriptors.release();
        if (spare != null) {
          spare.close();
        }
      }
    }
  }

  /** After its close, the folder may hold another state. */
  private synchronized EngineException noted(EngineException failure) {
    if (closed) {
      throw Refusals.closed();
    }
    if (failure.kind() == EngineException.Kind.DAMAGED) {
      database.noteDamage(failure);
    }
    return failure;
  }

  private static long neededFor(ValueList list) {
    return list.files().values().stream().mapToLong(ValueFile::moveBytes).max().orElse(0);
  }

  private void enter(long number) {
    held.put(number, new Held(number, database.folder().resolve(ValueFile.nameOf(number))));
  }

  private Held heldAs(long number) {
    return Objects.requireNonNull(held.get(number), "a listed file of values is held");
  }

  private void release(Held file) {
    if (file.holders.decrementAndGet() == 0) {
      held.remove(file.number);
      closeFile(file);
      unused.add(file.path);
    }
  }

  private synchronized void closeFile(Held file) {
    PlainFile opened = file.opened;
    if (opened != null) {
      file.opened = null;
      opened.close();
      descriptors.release();
    }
  }
}
