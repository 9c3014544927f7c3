package io.tidemark.cli.operate;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.server.archive.Archive;
import io.tidemark.server.archive.ArchiveRestore;
import io.tidemark.server.archive.Heir;
import io.tidemark.server.archive.OldNodes;
import io.tidemark.server.archive.ParentCluster;
import io.tidemark.server.archive.SeenArchive;
import io.tidemark.server.archive.Succession;
import io.tidemark.server.archive.UnsignedRevocations;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.provenance.Signers;
import io.tidemark.server.transfer.Restoration;
import io.tidemark.server.transfer.Restoration.Hindsight;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Finds out what the archives know of the time since a restored state, and settles whether the
 * restored cluster takes them over.
 */
final class RestoreSuccession {
  private static final String REHEARSAL =
      ("This cluster will only read its parent's archive, and archive nothing, as suits a rehearsal."
              + "%nIf it is the real one, run 'tidemark archive take-over' once it is up, or"
              + " 'tidemark archive move --lost' if that archive is gone.%n")
          .formatted();

  @Option(
      names = "--take-over",
      description =
          "This is the real restore, and no rehearsal. The new cluster then writes to the archive,"
              + " later restores follow it, and the old cluster is told to stop.")
  boolean takesOver;

  @Option(
      names = "--old-archive-lost",
      description =
          "Take over though the old cluster's archive is out of reach. Its revocations are then not"
              + " applied, and it cannot stop the old cluster.")
  boolean isOldArchiveLost;

  @Mixin OldNodesOption oldNodes = new OldNodesOption();

  /** The places of the parent's archive that have been reached. */
  private final Set<URI> parents = new LinkedHashSet<>();

  /** All places that have been read, but for the one that is restored from. */
  private final Set<URI> others = new LinkedHashSet<>();

  /** Empty unless the parent's archive is out of reach. */
  private String parentsFault = "";

  /**
   * Reads the archive that is restored from, the new cluster's and the old one's. It refuses a
   * take-over that cannot succeed, before the restore has taken hours.
   */
  Hindsight check(Path configFile, NodeConfig config, @Nullable URI source, Signers signers)
      throws IOException {
    oldNodes.requireOnlyIf(takesOver);
    ArchiveConfig own = config.archive();
    if (own == null || config.incarnation() == 0) {
      if (takesOver) {
        throw new IllegalArgumentException(
            "--take-over needs a cluster with an archive, made by 'tidemark init --from'");
      }
      return Hindsight.NONE;
    }
    boolean needsParent = takesOver && source == null && !isOldArchiveLost;
    if (needsParent && SeenArchive.ofParent(configFile).isEmpty()) {
      throw new IOException(
          "this folder does not say where the old cluster's archive is. That has the latest"
              + " revocations, and it stops the old cluster. Restore from it, or give --old-archive-lost");
    }
    Heir heir = Heir.of(config, own);
    Set<URI> places = new LinkedHashSet<>();
    if (source != null) {
      places.add(source);
      parents.add(takesOver ? heir.placeToSucceed(source) : source);
    }
    try {
      var _ = heir.visit(own.url(), Archive::revocations);
      places.add(own.url());
    } catch (IOException e) {
      if (source == null) {
        throw new IOException(
            "cannot read the revocations in the archive: %s. If it is meant to be new, make that folder; for a bucket that is lost, give init another"
                .formatted(e.getMessage()),
            e);
      }
    }
    SeenArchive parent = SeenArchive.ofParent(configFile).orElse(null);
    if (parent != null && parent.url() != null) {
      findParent(heir, parent.url(), needsParent);
    }
    places.addAll(parents);
    places.stream().filter(place -> !place.equals(source)).forEach(others::add);
    Hindsight known = Hindsight.NONE;
    for (URI place : places) {
      boolean isTaken = takesOver && (parents.contains(place) || place.equals(own.url()));
      known =
          known.plus(
              heir.visit(place, archive -> read(archive, isTaken, configFile, config, signers)));
    }
    return known;
  }

  /** Objects to a restore to the end of a copy, if the old cluster's archive goes further. */
  void compareEnds(TxId end, Heir heir, @Nullable Long incarnation, PrintWriter err)
      throws IOException {
    for (URI place : others) {
      TxId further;
      try {
        further = heir.visit(place, archive -> ArchiveRestore.endIn(archive, incarnation));
      } catch (IOException e) {
        object("the end of %s cannot be read: %s".formatted(place, e.getMessage()), err);
        continue;
      }
      if (further.compareTo(end) > 0) {
        object(
            ("the old cluster's archive %s reaches %s, and this one ends at %s. Restore from"
                    + " there. To do without the rest, restore to %3$s")
                .formatted(place, further, end),
            err);
      }
    }
  }

  /** Objects to a restore from a copy that has missed the recovery which gave its last ID up. */
  void compareHistories(TxId end, Heir heir, PrintWriter err) throws IOException {
    for (URI place : others) {
      if (heir.visit(place, archive -> ArchiveRestore.showsGivenUp(archive, end))) {
        object(
            ("the old cluster's archive %s shows that a recovery gave up %s. Restore from there."
                    + " To restore that history all the same, give --to an ID and --given-up")
                .formatted(place, end),
            err);
      }
    }
  }

  /** A rehearsal is only warned, since a copy always lags while the old cluster runs. */
  private void object(String objection, PrintWriter err) throws IOException {
    if (takesOver) {
      throw new IOException(objection);
    }
    err.println("Warning: " + objection);
  }

  private void findParent(Heir heir, URI lastKnown, boolean isNeeded) throws IOException {
    try {
      URI place = heir.findParent(lastKnown);
      var _ = heir.visit(place, Archive::revocations);
      if (isOldArchiveLost) {
        // A place that can be listed, and whose log cannot be read, is lost too.
        var _ = heir.visit(place, archive -> Succession.of(archive).highestTerm());
        var _ = heir.visit(place, archive -> ArchiveRestore.endIn(archive, null));
      }
      parents.add(place);
    } catch (IOException e) {
      if (isNeeded) {
        throw new IOException(
            ("the old cluster's archive %s cannot be read: %s. It has the latest revocations, and"
                    + " it stops the old cluster. Bring it back, or give --old-archive-lost")
                .formatted(lastKnown, e.getMessage()),
            e);
      }
      parentsFault = Heir.parentIsNotTold(lastKnown, e);
    }
  }

  private Hindsight read(
      Archive archive, boolean isTaken, Path configFile, NodeConfig config, Signers signers)
      throws IOException {
    Succession succession = Succession.of(archive);
    if (isTaken) {
      succession.requireMayTakeOver();
    }
    if (takesOver && !oldNodes.areStopped) {
      new OldNodes(ParentCluster.beside(configFile), config.members())
          .requireNoneCanRun(succession);
    }
    Restoration.requireSuccessor(config, succession.highestTermInUse());
    Map<Bytes, Bytes> revoked = archive.revocations();
    return new Hindsight(
        revoked,
        succession.forkedTerm(),
        succession.highestTerm(),
        UnsignedRevocations.among(revoked.keySet(), archive, signers));
  }

  /** Records a finished restore in the archive, unless it is a rehearsal. Returns what to print. */
  String record(Path configFile, NodeConfig config, @Nullable URI source, Restoration done)
      throws IOException {
    ArchiveConfig own = config.archive();
    if (own == null || config.incarnation() == 0) {
      return "";
    }
    // The parent's place stays the parent's, even while it is empty or not mounted.
    Optional<SeenArchive> parent = SeenArchive.ofParent(configFile);
    if (!takesOver && (parent.isEmpty() || parent.get().mayBeAt(own.url()))) {
      return REHEARSAL;
    }
    Heir heir = Heir.of(config, own);
    Archive archive = heir.places().open(own.url());
    long term = done.position().term();
    long now = System.currentTimeMillis();
    try (var _ = archive.store()) {
      archive.store().create();
      Succession succession = Succession.of(archive);
      if (!takesOver && !succession.isEmpty()) {
        return REHEARSAL;
      }
      succession.takeOver(term, done.restored(), now);
      if (!takesOver) {
        return "Began a new archive in %s. %s".formatted(own.url(), parentsFault).strip()
            + System.lineSeparator();
      }
      succession.declareReal(term);
      // If the archive stays where it was, any other place is a copy, which may go on following it.
      boolean stays = parent.filter(seen -> own.url().equals(seen.url())).isPresent();
      for (URI place : parents) {
        if (stays) {
          heir.succeedInCopy(place, term, done.restored(), now);
        } else {
          heir.succeed(place, term, done.restored(), now);
        }
      }
      return "It has taken the archive over. %s%n"
          .formatted(parentsFault.isEmpty() ? Heir.PARENT_IS_TOLD : parentsFault);
    } catch (IOException e) {
      String failure =
          ("the state is restored, but the archive could not be prepared: %s. Once the cluster is"
                  + " up, run 'tidemark archive take-over', or 'tidemark archive move' for a new place")
              .formatted(e.getMessage());
      if (takesOver) {
        throw new IOException(failure, e);
      }
      return "Warning: %s.%n".formatted(failure);
    }
  }
}
