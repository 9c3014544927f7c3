package io.tidemark.cli.user;

import io.tidemark.server.archive.ArchiveKey;
import io.tidemark.server.keys.Keyring;
import io.tidemark.wire.v1.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * The archive's newest key in the cluster's folder, which is the one that a restore will use.
 *
 * @param fingerprint empty if the command has no such key
 */
record FolderKey(String fingerprint) {
  static final FolderKey UNKNOWN = new FolderKey("");

  /** No node's key is this one. */
  private static final FolderKey MISSING = new FolderKey("missing");

  static FolderKey of(Connection connection) throws IOException {
    if (connection.direct != null) {
      return UNKNOWN;
    }
    Path file = Path.of(connection.folder.cluster().ca()).resolveSibling(ArchiveKey.FILE_NAME);
    if (Files.notExists(file) || ArchiveKey.isAClients(file)) {
      // A client's copy of the folder has neither key.
      return Files.exists(file.resolveSibling("ca.key")) ? MISSING : UNKNOWN;
    }
    return Files.isReadable(file)
        ? new FolderKey(Keyring.read(file).newest().fingerprint())
        : UNKNOWN;
  }

  /** Names the nodes that have another key, if there are any. */
  Optional<String> mismatch(Collection<NodeStatus> nodes) {
    List<String> others =
        nodes.stream()
            .filter(node -> differs(node.getArchive().getKeyFingerprint()))
            .map(NodeStatus::getNode)
            .sorted()
            .toList();
    return others.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the key of %s is not certs/archive.key, which a restore uses. Put the file with the key that the archive was begun with, and every later one, in all places"
                .formatted(String.join(", ", others)));
  }

  private boolean differs(String other) {
    return !fingerprint.isEmpty() && !other.isEmpty() && !other.equals(fingerprint);
  }
}
