package io.tidemark.server.archive;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Keeps a node with another key out of the archive. It would take every object for damaged, and
 * write it again so that nobody else could read it. The claim is only a name, and so cannot rot.
 */
final class KeyClaim {
  private static final Pattern CLAIM = Pattern.compile(".*/key/[0-9a-f]{64}");

  private KeyClaim() {}

  /**
   * Whether this key's archive is there. False if no archive is, and it throws if another key's.
   */
  static boolean holds(Archive archive) throws IOException {
    List<String> claims = claims(archive);
    if (claims.equals(List.of(nameIn(archive)))) {
      return true;
    }
    // An archive of 0.2.0 may have no claim, or several. The key that opens its log is in use.
    boolean isEmpty = claims.isEmpty();
    for (long incarnation : claims.size() == 1 ? List.<Long>of() : archive.incarnations()) {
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
    if (!isEmpty) {
      throw new IOException(
          "it was begun with another key than this one, so it is left alone. Every node and the"
              + " cluster's certs/archive.key must have that key");
    }
    return false;
  }

  /** Claims the place for this key, unless it is another's. */
  static void make(Archive archive) throws IOException {
    if (!holds(archive) || !claims(archive).contains(nameIn(archive))) {
      archive.put(nameIn(archive), new byte[0]);
    }
  }

  private static List<String> claims(Archive archive) throws IOException {
    return archive.listAll(archive.cluster() + "/key/").stream()
        .filter(CLAIM.asMatchPredicate())
        .toList();
  }

  private static String nameIn(Archive archive) {
    return archive.cluster() + "/key/" + archive.key().fingerprint();
  }
}
