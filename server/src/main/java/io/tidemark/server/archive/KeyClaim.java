package io.tidemark.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;

/**
 * Keeps a node with another key out of the archive. It would take every object for damaged, and
 * write it again so that nobody else could read it. The claim is only a name, and so cannot rot.
 */
final class KeyClaim {
  private KeyClaim() {}

  /** Claims an archive that has no claim yet. Of two claims at once, the first by name holds. */
  static void require(Archive archive) throws IOException {
    String folder = archive.cluster() + "/key/";
    String own = folder + archive.key().nameOf(folder.getBytes(UTF_8));
    List<String> first = archive.store().list(folder, "", 1);
    if (first.isEmpty() && opensOrIsEmpty(archive)) {
      archive.put(own, new byte[0]);
      first = archive.store().list(folder, "", 1);
    }
    if (!first.contains(own)) {
      throw new IOException(
          "it was written with another key than this node's, so this node leaves it alone. Copy"
              + " the cluster's certs/archive.key to it");
    }
  }

  private static boolean opensOrIsEmpty(Archive archive) throws IOException {
    boolean isEmpty = true;
    for (long incarnation : archive.incarnations()) {
      Archive part = archive.in(incarnation);
      for (Archive.Span span : part.chunksFrom(0)) {
        try {
          var _ = part.get(span);
          return true;
        } catch (DamagedObjectException _) {
          isEmpty = false;
        }
      }
    }
    return isEmpty;
  }
}
