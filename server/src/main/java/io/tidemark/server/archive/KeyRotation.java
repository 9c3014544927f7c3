package io.tidemark.server.archive;

import io.tidemark.server.keys.Keyring;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Predicate;

/**
 * Lets a running node take up a changed file of keys. The node reads with a new key at once, and
 * writes with it once the other nodes could read that.
 *
 * @param peersHold whether every other node that answers has the key of this ID
 */
record KeyRotation(Path file, ArchiveKey key, Predicate<String> peersHold) {
  private static final Duration PAUSE = Duration.ofSeconds(2);

  /**
   * Has a node that starts go on with the key of the archive's newest head, and not with the newest
   * in its file, which the others may lack. False if the archive did not answer.
   */
  static boolean resume(Archive archive) {
    try {
      takeKeyOfNewestHead(archive);
      return true;
    } catch (IOException _) {
      return false; // The caller's own look at the archive reports that.
    }
  }

  private static void takeKeyOfNewestHead(Archive archive) throws IOException {
    for (long incarnation : archive.incarnations().reversed()) {
      for (ChunkHead.Listed head : ChunkHead.recent(archive.in(incarnation))) {
        try {
          ArchiveKey key = archive.key();
          if (incarnation >= archive.incarnation()) {
            key.writeWith(
                archive.store().read(head.name(), stored -> key.keyOf(head.name(), stored)));
          }
          return;
        } catch (DamagedObjectException | NoSuchFileException _) {
          // The one before it will do.
        }
      }
    }
  }

  /** Looks at the file, and returns how long to pause. After a failure the old keys stay in use. */
  Duration step() throws IOException {
    Keyring found = Keyring.read(file);
    if (!found.isStoredLike(key.ring())) {
      if (!found.continues(key.ring())) {
        throw new IOException(
            file
                + " lacks keys that this node uses. Put the newest file back before the node restarts");
      }
      // A key command that fails on this machine must show now, and not at the next restart.
      found.requireUsable();
      key.readWith(found);
    }
    Keyring ring = key.ring();
    if (!key.writing().id().equals(ring.newest().id()) && peersHold.test(ring.newest().id())) {
      key.writeWith(ring.newest());
    }
    return PAUSE;
  }
}
