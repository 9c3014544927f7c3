package io.tidemark.server.archive;

import io.tidemark.api.TxId;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * A restored cluster, towards its own archive and its parent's. Those may be in two places, and the
 * parent reads only its own.
 *
 * @param url that of its own archive
 */
public record Heir(Places places, URI url) {
  /** All that can be said of a parent whose archive has the record. */
  public static final String PARENT_IS_TOLD =
      "A node of the old cluster stops once it reaches its archive, or a new node reaches it. Until"
          + " then it may confirm writes, so make sure that they are all off.";

  /** Opens archives as the restored cluster's incarnation sees them. */
  public interface Places {
    Archive open(URI url) throws IOException;
  }

  /** Something to do with an open archive. */
  public interface Visit<T> {
    T at(Archive archive) throws IOException;
  }

  public static Heir of(NodeConfig config, ArchiveConfig own) {
    return new Heir(
        url -> Archive.open(new ArchiveConfig(url, own.key()).url(), own.key(), config), own.url());
  }

  /** What to say of a parent whose archive could not be given the record. */
  public static String parentIsNotTold(URI url, IOException why) {
    return ("The old cluster's archive %s could not be used (%s). So the old cluster may run on:"
            + " stop it yourself, and repeat the revocations that only that archive has.")
        .formatted(url, why.getMessage());
  }

  public <T> T visit(URI place, Visit<T> visit) throws IOException {
    Archive archive = places.open(place);
    try (var _ = archive.store()) {
      return visit.at(archive);
    }
  }

  /** Where the parent's archive is now, after any moves. It throws unless the archive is there. */
  public URI findParent(URI lastKnown) throws IOException {
    return findParent(lastKnown, _ -> {});
  }

  /** Is told of each place on the way that has something of the cluster. */
  interface Trail {
    void passes(URI place) throws IOException;
  }

  URI findParent(URI lastKnown, Trail trail) throws IOException {
    Set<URI> passed = new HashSet<>();
    for (URI place = lastKnown; passed.add(place); ) {
      Optional<URI> next = visit(place, archive -> Succession.of(archive).parentsNextPlace());
      trail.passes(place);
      if (next.isEmpty()) {
        return place;
      }
      place = next.get();
    }
    throw new IOException("the archive's moves lead in a circle, through " + passed);
  }

  /**
   * Records in a parent's archive the take-over that the own archive has, and where the history
   * goes on. It does nothing if the two are one place.
   */
  public void succeed(URI parent, long firstTerm, TxId restored, long wallMillis)
      throws IOException {
    Archive archive = places.open(parent);
    try (var _ = archive.store()) {
      Succession succession = Succession.of(archive);
      if (!succession.isRecorded(firstTerm)) {
        succession.takeOver(firstTerm, restored, wallMillis);
        succession.leaveFor(url);
      }
    }
  }

  /** Records it in a copy of the own archive, without marking that as left. */
  public void succeedInCopy(URI copy, long firstTerm, TxId restored, long wallMillis)
      throws IOException {
    Archive archive = places.open(copy);
    try (var _ = archive.store()) {
      Succession.of(archive).takeOver(firstTerm, restored, wallMillis);
    }
  }
}
