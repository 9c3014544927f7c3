package io.tidemark.store.engine.rocks.files;

import io.tidemark.api.Check;
import io.tidemark.api.TxId;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The engine's folder. The database is in {@code db}. A whole, synced checkpoint is renamed to
 * {@code incoming} before the database is touched, so a crash can always finish the replacement.
 */
public final class StateFolder {
  private static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  private static final String KEEP_REPLACED = "keep-replaced";

  private final Path root;
  private final Path database;
  private final Path incoming;
  private final boolean replaceable;

  public StateFolder(Path root) {
    this(root, true);
  }

  private StateFolder(Path root, boolean replaceable) {
    this.replaceable = replaceable;
    this.root = root;
    this.database = root.resolve("db");
    this.incoming = root.resolve("incoming");
  }

  /**
   * For a state that no checkpoint ever replaces. Whatever lies beside {@code db} is left alone.
   */
  public static StateFolder amongOtherFiles(Path root) {
    return new StateFolder(root, false);
  }

  public Path database() {
    return database;
  }

  /** Makes the folders that are missing, and changes nothing else. */
  public void create() throws IOException {
    Files.createDirectories(database, OWNER_ONLY);
  }

  /**
   * Finishes any replacement, undoes any unfinished opening, and returns the database's folder.
   * Call it under the folder's lock, before anything looks at the files.
   */
  public Path prepare() {
    try {
      if (replaceable && Trees.exists(incoming)) {
        if (Files.deleteIfExists(incoming.resolve(KEEP_REPLACED))) {
          Path kept = Files.createDirectories(pinned()).resolve(UUID.randomUUID().toString());
          Files.move(database, kept, StandardCopyOption.ATOMIC_MOVE);
        }
        Trees.delete(database);
        Files.move(incoming, database, StandardCopyOption.ATOMIC_MOVE);
      }
      create();
      sync(root);
      sync(root.resolve("..").toRealPath());
      GuardedOpening.takeBackUnfinished(database);
      requireWholeOrNew();
      return database;
    } catch (IOException e) {
      throw EngineFailures.of(e, root);
    }
  }

  /** Commits to replacing the database at the next {@link #prepare}. */
  public void stage(Path checkpoint) {
    Check.that(replaceable, "the folder is the engine's alone");
    try {
      for (Path file : list(checkpoint)) {
        sync(file);
      }
      sync(checkpoint);
      Files.move(checkpoint, incoming, StandardCopyOption.ATOMIC_MOVE);
      sync(root);
    } catch (IOException e) {
      throw EngineFailures.of(e, root);
    }
  }

  /**
   * Marks a checkpoint, so that the database that it replaces joins the {@link #pinned} ones. There
   * it answers as far as its damage lets it.
   *
   * @param isInHistory whether the checkpoint's history has the transaction of the last flush
   */
  public void keepWhenReplacedBy(Path checkpoint, Predicate<TxId> isInHistory) throws IOException {
    if (ReachFile.ifSound(database)
        .map(file -> file.reach().most())
        .filter(isInHistory)
        .isPresent()) {
      Files.write(checkpoint.resolve(KEEP_REPLACED), new byte[0]);
    }
  }

  /** Where replaced states stay while they have pins. */
  public Path pinned() {
    return root.resolve("pinned");
  }

  /** If not, whatever lies beside the database is somebody else's. */
  public boolean isReplaceable() {
    return replaceable;
  }

  /** Throws {@code DAMAGED} if the folder is gone, which would otherwise pass for a full disk. */
  public long freeBytes() {
    long bytes = root.toFile().getUsableSpace();
    if (bytes == 0 && Files.notExists(root)) {
      throw new EngineException(EngineException.Kind.DAMAGED, root + " is gone", null);
    }
    return bytes;
  }

  /** RocksDB would take a database that has lost this one file for a new one. */
  private void requireWholeOrNew() throws IOException {
    if (!Trees.exists(database.resolve("CURRENT"))
        && list(database).stream().anyMatch(file -> file.toString().endsWith(".sst"))) {
      throw new EngineException(
          EngineException.Kind.DAMAGED, "the state in " + database + " has no CURRENT file", null);
    }
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }

  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
