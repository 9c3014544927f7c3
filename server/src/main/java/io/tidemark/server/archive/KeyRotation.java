package io.tidemark.server.archive;

import io.tidemark.log.FileEnvelope;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.meta.MetaFile;
import io.tidemark.server.keys.DataKey;
import io.tidemark.server.keys.Keyring;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/**
 * Lets a running node take up a changed file of keys. The node reads with a new key at once, and
 * writes with it once the other nodes could read that. From then on it never writes with an older
 * key, which may have leaked. A note on its disk sees to that after a restart. Thread-safe.
 */
final class KeyRotation {
  private static final Duration PAUSE = Duration.ofSeconds(2);
  private static final FileEnvelope FORMAT = new FileEnvelope("TMWK", 1, "ID of the writing key");

  private final Path file;
  private final ArchiveKey key;
  private final Predicate<String> peersHold;
  private final MetaFile<String> note;

  /** The ID of the newest key that the other nodes were found to have. */
  private volatile String agreed;

  /** {@code peersHold} says whether every other node that answers has the key of an ID. */
  KeyRotation(Path file, ArchiveKey key, Disk notes, Predicate<String> peersHold) {
    this.file = file;
    this.key = key;
    this.peersHold = peersHold;
    note = MetaFile.ofText(notes, "writing-key", FORMAT, id -> id, id -> id);
    agreed = note.read().ifSound().orElse(key.ring().ids().getFirst());
  }

  /**
   * Has a node that starts go on with the key of the archive's newest head, and not with the newest
   * in its file, which the others may lack. If they were found to have a later key than that
   * head's, it takes that one. False if the archive did not answer.
   */
  boolean resume(Archive archive) {
    try {
      takeKeyOfNewestHead(archive);
      return true;
    } catch (IOException _) {
      return false; // The caller's own look at the archive reports that.
    }
  }

  private void takeKeyOfNewestHead(Archive archive) throws IOException {
    for (long incarnation : archive.incarnations().reversed()) {
      for (ChunkHead.Listed head : ChunkHead.recent(archive.in(incarnation))) {
        try {
          if (incarnation >= archive.incarnation()) {
            resumeWith(archive.store().read(head.name(), stored -> key.keyOf(head.name(), stored)));
          }
          return;
        } catch (DamagedObjectException | NoSuchFileException _) {
          // The one before it will do.
        }
      }
    }
  }

  private synchronized void resumeWith(DataKey ofHead) {
    Keyring ring = key.ring();
    List<String> ids = ring.ids();
    key.writeWith(ring.keys().get(Math.max(ids.indexOf(ofHead.id()), ids.indexOf(agreed))));
  }

  private synchronized void agreeOn(DataKey newest) {
    agreed = newest.id();
    try {
      note.tryUpdate(agreed);
    } finally {
      key.writeWith(newest);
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
    String newest = ring.newest().id();
    if (ring.keys().size() > 1 && (newest.equals(agreed) || peersHold.test(newest))) {
      agreeOn(ring.newest()); // At every step, as the disk may have been too full for the note.
    }
    return PAUSE;
  }
}
