package io.tidemark.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.log.meta.MetaFile;
import io.tidemark.log.meta.Stored;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** A node's data folder, locked against other processes and known to be this node's. */
public final class DataFolder implements AutoCloseable {
  /** Where the folder's random ID is kept, with any founding order that it has been given. */
  public static final String LABEL_FOLDER = "disk";

  private static final String IDENTITY_FILE = IdentityFiles.NAME;
  private static final FileEnvelope MEMBERS = new FileEnvelope("TMMB", 1, "member list");
  private static final String MEMBERS_FILE = "members";
  private static final String LOCK_FILE = "lock";
  private static final String NO_FILE = "never-made";
  private static final String RESTORING_FILE = "restoring";
  private static final Set<String> ALLOWED_WHEN_NEW =
      Set.of(
          LOCK_FILE,
          IDENTITY_FILE + ".new",
          IdentityFiles.COPY,
          IdentityFiles.COPY + ".new",
          "lost+found");

  /** Closing any descriptor of a file drops the process's lock on it, so never open one twice. */
  private static final Set<Path> OPEN_HERE = ConcurrentHashMap.newKeySet();

  /** The folder cannot be used by this node. The message says why, and what to do. */
  public static final class RefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public RefusedException(Path folder, String reason) {
      super("the data folder %s %s".formatted(folder, reason));
    }
  }

  private final Path path;
  private final FileChannel lock;
  private final String owner;

  private DataFolder(Path path, FileChannel lock, String owner) {
    this.owner = owner;
    this.path = path;
    this.lock = lock;
  }

  /**
   * Locks the folder, and marks it as this node's if it is missing or empty.
   *
   * @throws RefusedException if it is in use, another node's, or holds something else
   * @throws UnknownFormatException if a later release wrote it
   */
  public static DataFolder open(Path path, String clusterId, String nodeName) {
    return open(
        path,
        clusterId,
        nodeName,
        folder -> {
          folder.claim();
          if (folder.holdsAFailedRestore()) {
            throw new RefusedException(path, "holds a restore that did not finish; run it again");
          }
          folder.requireOneVolume();
        });
  }

  /** A checkpoint is linked out of the engine's folder, and a peer's is renamed into it. */
  private void requireOneVolume() {
    try {
      if (isMountedApart(enginePath())) {
        throw new RefusedException(
            path,
            "has engine/ on another volume, where it could never be repaired or catch up; move the"
                + " whole folder there");
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot look into the data folder " + path, e);
    }
  }

  /**
   * Whether no link or rename can lead from this folder into one of its parts. A bind mount has the
   * same device, so only the kernel can tell. It refuses a rename between mounts before it looks
   * for the file, and so the question changes nothing and needs no room.
   */
  private boolean isMountedApart(Path part) throws IOException {
    if (Files.notExists(part)) {
      return false;
    }
    try {
      Files.move(path.resolve(NO_FILE), part.resolve(NO_FILE), StandardCopyOption.ATOMIC_MOVE);
    } catch (AtomicMoveNotSupportedException _) {
      return true;
    } catch (FileSystemException _) {
      // One mount may still have several devices, as it has with subvolumes.
    }
    return !Files.getAttribute(part, "unix:dev").equals(Files.getAttribute(path, "unix:dev"));
  }

  /**
   * Like {@link #open}, for a folder that holds no state, or what a failed restore left, for
   * whichever node. No node will start on it until {@link #finishRestore}.
   */
  public static DataFolder openToRestore(Path path, String clusterId, String nodeName) {
    return open(
        path,
        clusterId,
        nodeName,
        folder -> {
          var disk = new FileDisk(path);
          if (!folder.holdsAFailedRestore()) {
            folder.claim();
            if (disk.list().stream()
                .anyMatch(
                    name ->
                        !name.equals(IDENTITY_FILE)
                            && !name.equals(LABEL_FOLDER)
                            && !ALLOWED_WHEN_NEW.contains(name))) {
              throw new RefusedException(path, "already holds state; restore into an empty one");
            }
          }
          folder.claimAfresh();
          disk.replace(RESTORING_FILE, ByteBuffer.allocate(0));
        });
  }

  private boolean holdsAFailedRestore() {
    return new FileDisk(path).list().containsAll(List.of(IDENTITY_FILE, RESTORING_FILE));
  }

  public void finishRestore() {
    var disk = new FileDisk(path);
    disk.delete(RESTORING_FILE);
    disk.syncFolder();
  }

  private static DataFolder open(
      Path path, String clusterId, String nodeName, Consumer<DataFolder> claim) {
    var _ = new FileDisk(path); // This makes the folder.
    DataFolder folder = lock(path, "node %s of cluster %s".formatted(nodeName, clusterId));
    try {
      claim.accept(folder);
      return folder;
    } catch (RuntimeException e) {
      folder.close();
      throw e;
    }
  }

  private static synchronized DataFolder lock(Path path, String owner) {
    try {
      Path real = path.toRealPath();
      var channel =
          OPEN_HERE.contains(real)
              ? null
              : FileChannel.open(real.resolve(LOCK_FILE), CREATE, WRITE);
      if (channel != null && channel.tryLock() != null) {
        OPEN_HERE.add(real);
        return new DataFolder(real, channel, owner);
      }
      if (channel != null) {
        channel.close();
      }
      throw new RefusedException(path, "is in use by a running node; stop that one first");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot lock the data folder " + path, e);
    }
  }

  private void claim() {
    var disk = new FileDisk(path);
    List<String> names = disk.list();
    if (!names.contains(IDENTITY_FILE) && !ALLOWED_WHEN_NEW.containsAll(names)) {
      throw new RefusedException(path, "is not empty and has no identity file; use an empty one");
    }
    if (!names.contains(IDENTITY_FILE)) {
      identity().write(owner);
    }
    // A damaged one is left to the start decision, after which the data can be set aside.
    String found = identity().read().ifSound().orElse(owner);
    if (!found.equals(owner)) {
      String advice = holdsAFailedRestore() ? ". Its restore did not finish, so empty it" : "";
      throw new RefusedException(
          path, "belongs to %s, and this is %s%s".formatted(found, owner, advice));
    }
  }

  /** False if nothing shows any more that the data is this node's. */
  public boolean identityIsSound() {
    Stored<String> found = identity().read();
    if (found.isAbsent()) {
      identity().write(owner); // It was deleted while this process held the folder.
    }
    found.ifSound().ifPresent(identity()::mend);
    return !found.isDamaged();
  }

  /** Makes the folder this node's again. Call it only when it holds no log and no engine. */
  public void claimAfresh() {
    members().delete();
    identity().write(owner);
  }

  private IdentityFiles identity() {
    return new IdentityFiles(new FileDisk(path));
  }

  /** The sorted names of the members, which count for as long as the log names none. */
  public MetaFile<List<String>> members() {
    return MetaFile.ofText(
        new FileDisk(path),
        MEMBERS_FILE,
        MEMBERS,
        names -> String.join(", ", names),
        text -> List.of(text.split(", ", -1)));
  }

  public Path path() {
    return path;
  }

  /** The folder of the log's segments and the vote. */
  public Path logPath() {
    return path.resolve("log");
  }

  /**
   * The folder of second links to the segments that the state has not flushed. Links cannot cross
   * volumes, so a log with a volume of its own has them in a hidden folder there.
   */
  public Path logLinksPath() {
    try {
      return isMountedApart(logPath())
          ? logPath().resolve(".unflushed")
          : path.resolve("unflushed");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot look into the data folder " + path, e);
    }
  }

  /** Puts back any such segment that was deleted. Call it only while the log is closed. */
  public Disk logDisk() {
    return new GuardedLogDisk(logPath(), logLinksPath());
  }

  /** The folder of the storage engine. A checkpoint replaces it whole. */
  public Path enginePath() {
    return path.resolve("engine");
  }

  @Override
  public void close() {
    try {
      if (lock.isOpen()) {
        lock.close();
        OPEN_HERE.remove(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot unlock the data folder " + path, e);
    }
  }
}
