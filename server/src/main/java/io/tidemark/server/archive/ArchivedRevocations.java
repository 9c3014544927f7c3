package io.tidemark.server.archive;

import io.tidemark.api.Bytes;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The keys of the revocations that a recovery finds in the archive.
 *
 * @param signed those that a node has stored, and that the recovery applies
 * @param unsigned those that release 0.3.0 has stored, or that a holder of the archive's key has
 *     made up. Only an administrator can tell which
 */
public record ArchivedRevocations(Set<String> signed, Set<String> unsigned) {
  public static final ArchivedRevocations NONE = new ArchivedRevocations(Set.of(), Set.of());

  /**
   * Leaves out the known keys, and certificates that a restore has revoked: no recovery can lose
   * its own restore, and another cluster's has revoked this one's nodes.
   */
  static ArchivedRevocations in(Archive archive, Set<String> known) throws IOException {
    if (Succession.of(archive).isEmpty()) {
      throw ArchiveAccess.notThere();
    }
    var found = new ArchivedRevocations(new TreeSet<>(), new TreeSet<>());
    for (Map.Entry<Bytes, ArchiveKey.Content> row :
        archive.revocationObjectsOtherThan(known).entrySet()) {
      ArchiveKey.Content content = row.getValue();
      if (!Archive.isARestoresOwn(Archive.rowIn(content))) {
        boolean isUnsigned =
            archive.key().lacksSignature(archive.revocationName(row.getKey()), content);
        (isUnsigned ? found.unsigned : found.signed).add(row.getKey().asUtf8());
      }
    }
    return found;
  }
}
