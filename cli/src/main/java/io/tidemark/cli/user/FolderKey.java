package io.tidemark.cli.user;

import io.tidemark.server.archive.ArchiveKey;
import io.tidemark.server.keys.Keyring;
import io.tidemark.wire.v1.ArchiveStatus;
import io.tidemark.wire.v1.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The archive's keys in the cluster's folder, which are the ones that a restore will use.
 *
 * @param ring null if the command has none
 * @param isMissing whether it should have them, and has none
 */
record FolderKey(@Nullable Keyring ring, boolean isMissing) {
  static final FolderKey UNKNOWN = new FolderKey(null, false);

  static FolderKey of(Connection connection) throws IOException {
    if (connection.direct != null) {
      return UNKNOWN;
    }
    Path file = Path.of(connection.folder.cluster().ca()).resolveSibling(ArchiveKey.FILE_NAME);
    if (Files.notExists(file) || ArchiveKey.isAClients(file)) {
      return without(file);
    }
    return Files.isReadable(file) ? new FolderKey(Keyring.read(file), false) : without(file);
  }

  /** Whoever can read the authority's key is an administrator, and must have this one too. */
  private static FolderKey without(Path file) {
    return new FolderKey(null, Files.isReadable(file.resolveSibling("ca.key")));
  }

  /**
   * A wrapped key is compared by the name beside it, so only its service can show it to be whole.
   */
  void requireUsable() throws IOException {
    if (ring != null) {
      ring.requireUsable();
    }
  }

  /** Names the nodes that have another key, if there are any. */
  Optional<String> mismatch(Collection<NodeStatus> nodes) {
    List<String> others =
        nodes.stream()
            .filter(node -> differs(node.getArchive()))
            .map(NodeStatus::getNode)
            .sorted()
            .toList();
    return others.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the key of %s is not certs/archive.key, which a restore uses. Put the file with the key that the archive was begun with, and every later one, in all places"
                .formatted(String.join(", ", others)));
  }

  /** A node of an earlier release names only its newest key. */
  private boolean differs(ArchiveStatus node) {
    if (node.getKeyFingerprint().isEmpty()) {
      return false;
    }
    return ring == null
        ? isMissing
        : !ring.newest().fingerprint().equals(node.getKeyFingerprint())
            || (node.getKeyIdsCount() > 0 && !ring.ids().equals(node.getKeyIdsList()));
  }
}
