package io.tidemark.server.archive;

import io.tidemark.api.TxId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Makes the cluster's folder in an archive that is new. To a node that has used the archive, or
 * joins a cluster that has, a missing folder is an outage. One thread at a time.
 */
final class NewFolder {
  private final Bookmark bookmark;
  private final String cluster;
  private boolean isDue;

  NewFolder(Bookmark bookmark, String cluster, boolean isJoining) {
    this.bookmark = bookmark;
    this.cluster = cluster;
    if (isJoining) {
      // Its next start will have a log, like that of a node to which an archive has been added.
      bookmark.write(TxId.ZERO);
    }
    isDue =
        !isJoining && "file".equals(bookmark.archive().getScheme()) && bookmark.read().isEmpty();
  }

  void makeIfDue() throws IOException {
    if (isDue) {
      Files.createDirectories(Path.of(bookmark.archive()).resolve(cluster));
      isDue = false;
    }
  }
}
