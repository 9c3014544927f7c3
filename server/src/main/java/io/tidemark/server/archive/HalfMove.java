package io.tidemark.server.archive;

import com.google.common.primitives.Longs;
import io.tidemark.api.TxId;
import io.tidemark.server.archive.ArchiveIdentity.Kind;
import java.io.IOException;
import java.net.URI;
import java.util.Optional;

/**
 * A move by the command of release 0.3.0, which copies neither a recovery's record nor what
 * followed it. A node knows one by its bookmark, which names a recovery that the new place lacks.
 *
 * @param from the place that has the rest
 * @param term the first of that recovery
 */
record HalfMove(Archive archive, URI from, URI to, long term) {
  /** Asks the archive only if the bookmark is of a recovery in another place. */
  static Optional<HalfMove> into(Archive archive, Bookmark here) throws IOException {
    String[] placeAndPart = here.lastUsed().map(URI::toString).orElse("").split("#", 2);
    Long part = placeAndPart.length == 1 ? null : Longs.tryParse(placeAndPart[1]);
    if (part == null || placeAndPart[0].equals(here.archive().toString())) {
      return Optional.empty();
    }
    ArchiveIdentity identity = ArchiveIdentity.read(archive);
    return Epochs.of(identity).lastPartOf(archive.incarnation()) >= part
            || hasGivenUp(archive, identity, here.reachedAnywhere())
        ? Optional.empty()
        : Optional.of(new HalfMove(archive, URI.create(placeAndPart[0]), here.archive(), part));
  }

  /** Why the new place is not to be used yet. */
  IOException refusal() {
    return LeftBehind.lacks(
        "all that was archived in %s since the recovery of term %d".formatted(from, term));
  }

  /** Copies the rest, if the old place says that it has moved here. */
  void finish(Heir.Places places, AtOnce atOnce) throws IOException {
    Archive old = places.open(from);
    try (var _ = old.store();
        var olds = new OldPlaces(places, to)) {
      ArchiveMove.Cluster cluster =
          ArchiveMove.Cluster.thatLeft(old, to).orElseThrow(this::refusal);
      new ArchiveMove(archive, cluster, atOnce, _ -> {})
          .from(olds.add(from, OldPlaces.Lead.ASKED_FOR), () -> {});
    }
  }

  private static boolean hasGivenUp(Archive archive, ArchiveIdentity identity, TxId through)
      throws IOException {
    long least = archive.lastSpan().isEmpty() ? 0 : through.seqno();
    return identity.all(Kind.LOST).stream()
        .anyMatch(
            lost ->
                lost.incarnation() == archive.incarnation()
                    && Long.parseLong(lost.value()) >= least);
  }
}
