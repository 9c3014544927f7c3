package io.tidemark.server.archive;

import io.tidemark.server.keys.DataKey;
import io.tidemark.server.keys.Keyring;
import java.io.IOException;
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
      for (DataKey each : found.keys()) {
        var _ = each.secret();
      }
      key.use(found, key.writing());
    }
    Keyring ring = key.ring();
    if (!key.writing().id().equals(ring.newest().id()) && peersHold.test(ring.newest().id())) {
      key.use(ring, ring.newest());
    }
    return PAUSE;
  }
}
