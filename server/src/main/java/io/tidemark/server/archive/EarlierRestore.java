package io.tidemark.server.archive;

import io.tidemark.log.Ancestry;
import io.tidemark.log.Log;
import io.tidemark.log.TermHistory;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.ConfigException;
import io.tidemark.server.config.NodeConfig;
import java.io.IOException;

/**
 * Refuses to upgrade a cluster that an earlier release restored without a take-over. It may be
 * production or a rehearsal, it archives nothing, and only that release can still take over.
 */
public final class EarlierRestore {
  /** That of release 0.5.0, from which on every restore says whether it takes over. */
  private static final int FIRST_PROTOCOL_WITH_PURPOSES = 10;

  private EarlierRestore() {}

  /** Call it before the node joins its peers. It changes nothing, here or in the archive. */
  public static void requireArchived(NodeConfig config, Log log) throws IOException {
    ArchiveConfig settings = config.archive();
    TermHistory terms = log.terms();
    boolean isUpgraded =
        log.members()
            .latest()
            .filter(m -> m.protocol() >= FIRST_PROTOCOL_WITH_PURPOSES)
            .isPresent();
    if (settings == null
        || config.incarnation() == 0
        || terms.size() == 0
        || terms.isRehearsal()
        || isUpgraded
        || new Bookmark(new FileDisk(NewArchive.folderOf(config)), settings.url()).exists()) {
      return;
    }
    if (onlyReads(config, settings, terms)) {
      throw new ConfigException(
          "archive",
          "names an archive that this restored cluster has not taken over, so it archives nothing,"
              + " and this release does not run it. Its data is unchanged. If it is the real"
              + " cluster, start it under 0.4.0, run 'tidemark archive take-over' and 'tidemark"
              + " archive sync', and then upgrade. If it is a rehearsal or has never run, restore"
              + " again, with --rehearsal or --take-over");
    }
  }

  private static boolean onlyReads(NodeConfig config, ArchiveConfig settings, TermHistory terms)
      throws IOException {
    try {
      Archive archive = Archive.open(settings.url(), settings.key(), config);
      try (var _ = archive.store()) {
        ArchiveIdentity identity = ArchiveIdentity.read(archive);
        boolean isOwner =
            identity
                .historyOf(archive.incarnation())
                .filter(Ancestry.of(terms, config.cluster()).id()::equals)
                .isPresent();
        if (isOwner || new Succession(archive, identity).isRecorded(terms.incarnation().term())) {
          return false;
        }
        if (!KeyClaim.holds(archive)) {
          throw ArchiveAccess.notThere();
        }
        // Release 0.2.0 knew no take-over, and what it restored archived at once.
        return archive.chunksFrom(0).isEmpty();
      }
    } catch (IOException e) {
      throw new IOException(
          "this node of a restored cluster has never archived, and cannot see whether the cluster"
              + " has taken its archive over. Bring the archive back; if release 0.4.0 restored it, you can also go on under that: "
              + e.getMessage(),
          e);
    }
  }
}
