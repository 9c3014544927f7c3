package io.tidemark.server.archive;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Keeps a node with another key out of the archive. It would take every object for damaged, and
 * write it again so that nobody else could read it. The claim is only a name, and so cannot rot.
 * Thread-safe.
 */
final class KeyClaim {
  private static final Pattern CLAIM = Pattern.compile(".*/key/[0-9a-f]{64}");

  private final Archive archive;
  private final String folder;

  /** The claims among which this node's has been seen to open a chunk. */
  private volatile List<String> won = List.of();

  KeyClaim(Archive archive) {
    this.archive = archive;
    folder = archive.cluster() + "/key/";
  }

  /** Claims an archive that has no claim yet, and throws unless this node's claim holds. */
  void require() throws IOException {
    String own = folder + archive.key().fingerprint();
    List<String> claims = claims();
    if (claims.isEmpty() && chunks() != Chunks.SHUT) {
      archive.put(own, new byte[0]);
      claims = claims();
    }
    if (!claims.contains(own) || (claims.size() > 1 && !wins(own, claims))) {
      throw new IOException(
          "it was begun with another key than this node's, so this node leaves it alone. Every"
              + " node and the cluster's certs/archive.key must have that key");
    }
  }

  /** Of claims made at once, that of the key in use holds; or with none in use, the first. */
  private boolean wins(String own, List<String> claims) throws IOException {
    Chunks found = claims.equals(won) ? Chunks.OPEN : chunks();
    if (found == Chunks.OPEN) {
      won = claims;
    }
    return found == Chunks.OPEN || (found == Chunks.NONE && claims.getFirst().equals(own));
  }

  private List<String> claims() throws IOException {
    return archive.listAll(folder).stream().filter(CLAIM.asMatchPredicate()).toList();
  }

  /** What this node's key makes of the first few chunks of each incarnation. */
  private enum Chunks {
    NONE,
    OPEN,
    SHUT
  }

  private Chunks chunks() throws IOException {
    Chunks found = Chunks.NONE;
    for (long incarnation : archive.incarnations()) {
      Archive part = archive.in(incarnation);
      for (Archive.Span span : part.chunksFrom(0)) {
        try {
          var _ = part.get(span);
          return Chunks.OPEN;
        } catch (DamagedObjectException _) {
          found = Chunks.SHUT;
        }
      }
    }
    return found;
  }
}
