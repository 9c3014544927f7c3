package io.tidemark.store.embedded;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import io.tidemark.api.TxId;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.engine.rocks.files.LostHistory;
import io.tidemark.store.engine.rocks.files.StateFolder;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * An embedded store's folder, which may hold its program's files too. It is locked, and keeps a
 * second record of the last commit: RocksDB takes some damage to its list of files for a torn
 * write, and opens an earlier state without a word.
 */
final class StoreFolder implements AutoCloseable {
  private static final String LOCK = "tidemark.lock";
  private static final String COMMITTED = "tidemark.committed";
  private static final String PROBE = "tidemark.probe";
  private static final int PROBE_BYTES = 8 << 20;
  private static final String ALREADY_OPEN = "is already open in this process";
  private static final int ID_BYTES = 2 * Long.BYTES;

  /** By their files. Closing a second channel to one would end its lock, so none is opened. */
  private static final Map<Object, FileChannel> OPEN_HERE = new ConcurrentHashMap<>();

  private final Path root;
  private final Object identity;
  private final StateFolder state;
  private final FileChannel lock;
  private TxId recorded = TxId.ZERO;

  private StoreFolder(Path root, Object identity, StateFolder state, FileChannel lock) {
    this.root = root;
    this.identity = identity;
    this.state = state;
    this.lock = lock;
  }

  /** Refuses a folder that is in use, or whose state lacks a commit, and then changes nothing. */
  static StoreFolder open(Path root) {
    StateFolder state = StateFolder.amongOtherFiles(root);
    try {
      state.create();
      StoreFolder folder = claim(root, state);
      try {
        folder.lock();
        folder.requireLastCommit(state.prepare());
        return folder;
      } catch (IOException | RuntimeException e) {
        folder.close();
        throw e;
      }
    } catch (IOException e) {
      throw EngineFailures.of(e, root);
    }
  }

  /** Within a process RocksDB's lock goes by the path's text, and this by the file. */
  private static synchronized StoreFolder claim(Path root, StateFolder state) throws IOException {
    Path file = root.resolve(LOCK);
    if (Trees.exists(file) && OPEN_HERE.containsKey(identityOf(file))) {
      throw refusal(root, EngineException.Kind.FAILED, ALREADY_OPEN);
    }
    FileChannel lock = FileChannel.open(file, CREATE, WRITE);
    Object identity = identityOf(file);
    OPEN_HERE.put(identity, lock);
    return new StoreFolder(root, identity, state, lock);
  }

  private static Object identityOf(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }

  StateFolder state() {
    return state;
  }

  /**
   * Takes a position that the engine has made durable. It returns once the record is durable too.
   */
  void recordCommit(TxId position) {
    if (position.equals(recorded)) {
      return;
    }
    var record = ByteBuffer.allocate(ID_BYTES + Integer.BYTES);
    record.putLong(position.term()).putLong(position.seqno()).putInt(checksum(record.array()));
    boolean isFirst = recorded.equals(TxId.ZERO);
    Path file = root.resolve(isFirst ? COMMITTED + ".new" : COMMITTED);
    try {
      // Not through a channel, which would fail on a thread that has been interrupted. So later
      // records are written in place, within one sector, and need no sync of the folder.
      try (var out = new RandomAccessFile(file.toFile(), "rwd")) {
        out.write(record.array());
      }
      if (isFirst) {
        Files.move(file, root.resolve(COMMITTED), StandardCopyOption.ATOMIC_MOVE);
        StateFolder.sync(root);
      }
      recorded = position;
    } catch (IOException e) {
      throw EngineFailures.of(e, root);
    }
  }

  /** Throws unless the disk takes a write. Nothing else shows what a quota allows. */
  void requireRoom() {
    byte[] noise = new byte[PROBE_BYTES];
    ThreadLocalRandom.current().nextBytes(noise);
    Path file = root.resolve(PROBE);
    try {
      try (var out = new RandomAccessFile(file.toFile(), "rwd")) {
        out.write(noise);
      } finally {
        Files.deleteIfExists(file);
      }
    } catch (IOException e) {
      throw EngineFailures.of(e, root);
    }
  }

  @Override
  public void close() {
    try {
      lock.close();
    } catch (IOException e) {
      throw EngineFailures.of(e, root);
    } finally {
      OPEN_HERE.remove(identity, lock);
    }
  }

  private void lock() throws IOException {
    try {
      if (lock.tryLock() == null) {
        throw refusal(root, EngineException.Kind.FAILED, "is open in another process");
      }
    } catch (OverlappingFileLockException _) { // From another class loader.
      throw refusal(root, EngineException.Kind.FAILED, ALREADY_OPEN);
    }
  }

  /** Comes before the engine's opening, which would delete the files that it does not know of. */
  private void requireLastCommit(Path database) throws IOException {
    Path file = root.resolve(COMMITTED);
    if (!Trees.exists(file)) {
      return;
    }
    var record = ByteBuffer.wrap(Files.readAllBytes(file));
    if (record.limit() != ID_BYTES + Integer.BYTES
        || record.getInt(ID_BYTES) != checksum(record.array())) {
      throw refusal(
          root,
          EngineException.Kind.DAMAGED,
          "has a damaged " + COMMITTED + "; delete that to open the state unchecked");
    }
    recorded = new TxId(record.getLong(), record.getLong());
    TxId found = LostHistory.positionDespite(database);
    if (found.seqno() < recorded.seqno()) {
      throw refusal(
          root,
          EngineException.Kind.DAMAGED,
          "is damaged: it ends at %s, but %s was committed".formatted(found, recorded));
    }
  }

  private static EngineException refusal(Path root, EngineException.Kind kind, String reason) {
    return new EngineException(kind, "the store in " + root + " " + reason, null);
  }

  private static int checksum(byte[] record) {
    return Hashing.crc32c().hashBytes(record, 0, ID_BYTES).asInt();
  }
}
