package io.tidemark.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.FileDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** A node's data folder, locked against other processes and known to be this node's. */
public final class DataFolder implements AutoCloseable {
  private static final Envelope IDENTITY = new Envelope("TMID", 1, "data folder");
  private static final String IDENTITY_FILE = "identity";
  private static final Envelope MEMBERS = new Envelope("TMMB", 1, "member list");
  private static final String MEMBERS_FILE = "members";
  private static final String LOCK_FILE = "lock";
  private static final String RESTORING_FILE = "restoring";
  private static final Set<String> ALLOWED_WHEN_NEW =
      Set.of(LOCK_FILE, IDENTITY_FILE + ".new", "lost+found");

  /** Closing any descriptor of a file drops the process's lock on it, so never open one twice. */
  private static final Set<Path> OPEN_HERE = ConcurrentHashMap.newKeySet();

  /** The folder cannot be used by this node. The message says why, and what to do. */
  public static final class RefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RefusedException(Path folder, String reason) {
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
      if (Files.exists(enginePath())
          && !Files.getAttribute(enginePath(), "unix:dev")
              .equals(Files.getAttribute(path, "unix:dev"))) {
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
                    name -> !name.equals(IDENTITY_FILE) && !ALLOWED_WHEN_NEW.contains(name))) {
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
    // A damaged one is left for requireIdentity, whose caller can set the data aside.
    String found = recordOnce(disk, IDENTITY_FILE, IDENTITY, owner).orElse(owner);
    if (!found.equals(owner)) {
      String advice = holdsAFailedRestore() ? ". Its restore did not finish, so empty it" : "";
      throw new RefusedException(
          path, "belongs to %s, and this is %s%s".formatted(found, owner, advice));
    }
  }

  /** Throws {@link DamagedLogException} if nothing shows any more that the data is this node's. */
  public void requireIdentity() {
    if (recordOnce(new FileDisk(path), IDENTITY_FILE, IDENTITY, owner).isEmpty()) {
      throw damaged(IDENTITY_FILE);
    }
  }

  /** Makes the folder this node's again. Call it only when it holds no log and no engine. */
  public void claimAfresh() {
    var disk = new FileDisk(path);
    if (disk.list().contains(MEMBERS_FILE)) {
      disk.delete(MEMBERS_FILE);
    }
    disk.replace(IDENTITY_FILE, IDENTITY.wrap(UTF_8.encode(owner)));
  }

  /** Records the member list of a folder that has never counted, and holds no entry. */
  public void recordMembers(List<String> sortedNames) {
    new FileDisk(path)
        .replace(MEMBERS_FILE, MEMBERS.wrap(UTF_8.encode(String.join(", ", sortedNames))));
  }

  /**
   * Refuses any member list but the recorded one. A majority of other members could lack Committed
   * writes, or elect a second leader.
   *
   * @param confirmed whether the node has counted on this folder, which must then have a record
   */
  public void requireMembers(List<String> sortedNames, boolean confirmed) {
    if (confirmed && !Files.exists(path.resolve(MEMBERS_FILE))) {
      throw new RefusedException(
          path, "has lost its members file; copy that from another node, or use an empty folder");
    }
    String given = String.join(", ", sortedNames);
    String found =
        recordOnce(new FileDisk(path), MEMBERS_FILE, MEMBERS, given)
            .orElseThrow(() -> damaged(MEMBERS_FILE));
    if (!found.equals(given)) {
      throw new RefusedException(
          path,
          "belongs to a cluster of %s, and the configuration lists %s; keep the list until the upgraded cluster has had a leader"
              .formatted(found, given));
    }
  }

  /** What the file says, which is {@code text} if it did not exist; empty if it is damaged. */
  private Optional<String> recordOnce(Disk disk, String name, Envelope format, String text) {
    if (!disk.list().contains(name)) {
      disk.replace(name, format.wrap(UTF_8.encode(text)));
    }
    try (Disk.File file = disk.open(name)) {
      return format.read(file).map(body -> UTF_8.decode(body).toString());
    }
  }

  private DamagedLogException damaged(String name) {
    return new DamagedLogException(path.resolve(name) + " is damaged");
  }

  public Path path() {
    return path;
  }

  /** The folder of the log's segments and the vote. */
  public Path logPath() {
    return path.resolve("log");
  }

  public Disk logDisk() {
    return new FileDisk(logPath());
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
