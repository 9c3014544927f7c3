package io.tidemark.server.archive;

import io.tidemark.server.archive.ArchiveIdentity.Kind;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Finds what a move has left in the old place, as those of release 0.3.0 did in silence. Only
 * restores to earlier IDs need it, so no other check would. It goes by names, and only reads.
 */
record LeftBehind(Archive archive) {
  /** Throws if the archive came here by a move, and lacks something that was never given up. */
  void requireNothing() throws IOException {
    ArchiveIdentity identity = ArchiveIdentity.read(archive);
    if (identity.all(Kind.ARRIVING).isEmpty()) {
      return;
    }
    List<Long> present = archive.incarnations();
    for (ArchiveIdentity.Entry history : identity.all(Kind.HISTORY)) {
      long incarnation = history.incarnation();
      if (hasLater(identity, Kind.LOST, incarnation)) {
        continue;
      }
      if (present.contains(incarnation)) {
        requireRecordOfOldestCopy(archive.in(incarnation), identity);
      } else if (hasLater(identity, Kind.ARRIVING, incarnation)) {
        throw lacks("all objects of incarnation " + incarnation);
      }
    }
  }

  private static boolean hasLater(ArchiveIdentity identity, Kind kind, long incarnation) {
    return identity.all(kind).stream().anyMatch(record -> record.incarnation() > incarnation);
  }

  /** A restore can pass over any later copy, and replay the log from this one. */
  private static void requireRecordOfOldestCopy(Archive part, ArchiveIdentity identity)
      throws IOException {
    List<StateCopy.Listed> copies = StateCopy.list(part);
    Optional<StateCopy> oldest =
        copies.isEmpty() ? Optional.empty() : copies.getFirst().readIfWhole(part);
    if (oldest.isEmpty()) {
      return;
    }
    StateCopy copy = oldest.get();
    boolean isGivenUp =
        identity.all(Kind.LOST).stream()
            .filter(lost -> lost.incarnation() == part.incarnation())
            .anyMatch(lost -> Long.parseLong(lost.value()) > copy.position().seqno());
    int lacking = copy.record().size() - new ArchivedRecord(part).holdersOf(copy.record()).size();
    if (lacking > 0 && !isGivenUp) {
      throw lacks(
          "%d files of the record that a restore to %s needs".formatted(lacking, copy.position()));
    }
  }

  static IOException lacks(String what) {
    return new IOException(
        ("it lacks %s. Copy them from the place that it was moved from with 'tidemark archive move"
                + " --from', or give them up with 'tidemark archive move --lost'")
            .formatted(what));
  }
}
