package io.tidemark.server.archive;

import io.tidemark.api.history.HistoryId;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a node may do with the place that its configuration names, from the {@link
 * ArchiveIdentity} there. One thread at a time.
 */
final class ArchiveAccess {
  /** What the node does with the archive. */
  enum Use {
    /** The archive is this history's. */
    WRITES,
    /** The cluster was restored, and has not taken its parent's archive over. */
    READS,
    /** Another history has the archive, so this one must stop. */
    STOPS
  }

  /** The decision, with its reason in an operator's words unless the node writes. */
  record Decision(Use use, String reason) {}

  /**
   * What the node knows of itself.
   *
   * @param firstTerm the term of the last restore's mark, or 0
   * @param isFromEarlierRelease whether 0.1.0 or 0.2.0 began the history, and so made no identity
   * @param hasArchived whether this disk has ever written to an archive
   */
  record Self(
      HistoryId history, long firstTerm, boolean isFromEarlierRelease, boolean hasArchived) {}

  private static final Decision WRITES = new Decision(Use.WRITES, "");

  private final Archive archive;
  private final NewArchive permit;

  /** The identity under which the key was last found to be right. */
  private @Nullable ArchiveIdentity checked;

  ArchiveAccess(Archive archive, NewArchive permit) {
    this.archive = archive;
    this.permit = permit;
  }

  /**
   * Asks the archive, and makes its identity if a founding or the upgrade has left that to do.
   *
   * @throws IOException if the archive is down. A place without an identity counts as down
   */
  Decision decide(Self self) throws IOException {
    if (permit.isPermitted()) {
      archive.store().create();
    }
    ArchiveIdentity identity = ArchiveIdentity.read(archive);
    var succession = new Succession(archive, identity);
    Optional<HistoryId> owner = identity.historyOf(archive.incarnation());
    boolean exists = (owner.isPresent() && identity.equals(checked)) || KeyClaim.holds(archive);
    checked = identity;
    boolean isOwner = owner.equals(Optional.of(self.history()));
    boolean isHeir = succession.isRecorded(self.firstTerm());
    // A successor that has yet to write here is a rehearsal, whichever release restored it.
    boolean adopts =
        !isOwner
            && self.isFromEarlierRelease()
            && exists
            && !identity.isArriving()
            && (archive.incarnation() == 0 || !archive.chunksFrom(0).isEmpty());

    if (!(isOwner || isHeir || adopts || permit.isPermitted())) {
      return asAStranger(self, identity, exists);
    }
    Optional<String> obstacle =
        isOwner || (adopts && owner.isEmpty())
            ? Optional.empty()
            : NewArchive.objection(archive, identity, self.history());
    obstacle = obstacle.or(succession::successor);
    if (obstacle.isPresent()) {
      permit.spend();
      return new Decision(Use.STOPS, obstacle.get());
    }
    succession.requireNotLeft(archive.incarnation());
    for (ArchiveIdentity.Entry record : identity.unproved()) {
      record.proveIn(archive);
    }
    if (!isOwner) {
      succession.register(self.history());
    }
    permit.spend();
    return WRITES;
  }

  /** Whether the last decision found this incarnation declared to be the real cluster. */
  boolean isDeclaredReal() {
    return checked != null
        && checked.first(ArchiveIdentity.Kind.DECLARED, archive.incarnation()).isPresent();
  }

  /** The recoveries that the last decision found. */
  Epochs epochs() {
    return checked == null ? Epochs.NONE : Epochs.of(checked);
  }

  private Decision asAStranger(Self self, ArchiveIdentity identity, boolean exists)
      throws IOException {
    if (identity.isArriving()) {
      throw Succession.unfinishedMove();
    }
    var succession = new Succession(archive, identity);
    Optional<String> successor = succession.successor();
    if (successor.isPresent()) {
      return new Decision(Use.STOPS, successor.get());
    }
    if (succession.wasRedone(self.firstTerm())) {
      return new Decision(
          Use.STOPS, "the archive was taken over by a later restore into this cluster's folder");
    }
    if (archive.incarnation() == 0 && identity.historyOf(0).isPresent()) {
      return new Decision(
          Use.STOPS, NewArchive.objection(archive, identity, self.history()).orElseThrow());
    }
    // To a node that has archived, this can only be an old copy, from before its take-over.
    if (archive.incarnation() > 0 && exists && !self.hasArchived()) {
      return new Decision(
          Use.READS,
          "this cluster archives nothing: it was restored, and only reads its parent's archive");
    }
    throw notThere();
  }

  static IOException notThere() {
    return new AbsentArchiveException(
        "this cluster's archive is not there; mount it, or correct the url. For an archive that is"
            + " new or lost, run 'tidemark archive move'");
  }
}
