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
import java.util.function.Function;

/**
 * Lets a running node take up a changed file of keys. The node reads with a new key at once, and
 * writes with it once the other nodes could read that. From then on it never writes with an older
 * key, which may have leaked. A note on its disk sees to that after a restart. A node that starts
 * with a newer key than it has noted archives nothing until it has asked the others. Thread-safe.
 */
final class KeyRotation {
  private static final Duration PAUSE = Duration.ofSeconds(2);
  private static final Duration DOUBTING_PAUSE = Duration.ofMillis(200);
  private static final FileEnvelope FORMAT = new FileEnvelope("TMWK", 1, "ID of the writing key");

  /** What the other nodes say of a key. Of several answers, the last in this order counts. */
  enum Answer {
    /** Every one that answers has it. */
    HELD,
    /** One is silent, and may only be opening its link. */
    AWAITED,
    LACKED
  }

  private final Path file;
  private final ArchiveKey key;
  private final Function<String, Answer> askPeers;
  private final MetaFile<String> note;

  /** The ID of the newest key that the other nodes were found to have. */
  private volatile String agreed;

  /** {@code askPeers} asks the other nodes for the key of an ID. */
  KeyRotation(Path file, ArchiveKey key, Disk notes, Function<String, Answer> askPeers) {
    this.file = file;
    this.key = key;
    this.askPeers = askPeers;
    note = MetaFile.ofText(notes, "writing-key", FORMAT, id -> id, id -> id);
    agreed = note.read().ifSound().orElse(key.ring().ids().getFirst());
    key.setInDoubt(!key.ring().newest().id().equals(agreed));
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
    try {
      readFile();
    } finally {
      chooseKey();
    }
    return key.isInDoubt() ? DOUBTING_PAUSE : PAUSE;
  }

  private void readFile() throws IOException {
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
  }

  private void chooseKey() {
    Keyring ring = key.ring();
    if (ring.keys().size() == 1) {
      return;
    }
    String newest = ring.newest().id();
    Answer answer = newest.equals(agreed) ? Answer.HELD : askPeers.apply(newest);
    if (answer == Answer.HELD) {
      agreeOn(ring.newest()); // At every step, as the disk may have been too full for the note.
    }
    if (answer != Answer.AWAITED) {
      key.setInDoubt(false);
    }
  }
}
