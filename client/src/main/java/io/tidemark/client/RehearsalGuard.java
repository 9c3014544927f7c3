package io.tidemark.client;

import io.tidemark.api.TidemarkException;
import io.tidemark.wire.v1.Purpose;
import io.tidemark.wire.v1.Welcome;
import java.net.URI;
import java.util.Collection;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/**
 * Keeps a client from moving between the real cluster and a rehearsal of its restore. A rehearsal
 * has that cluster's ID and a higher incarnation, and has revoked its nodes, so it must be refused
 * before anything in its greeting is believed.
 *
 * <p>A client uses a rehearsal only if every address that it was given is the rehearsal's. Silence
 * is no such proof: the real cluster may be down.
 */
final class RehearsalGuard {
  private static final long NONE = -1;

  private final Set<URI> given = new HashSet<>();
  private final long namedIncarnation;

  /** The given addresses that are known to be those of the incarnation {@link #ofDoubtful}. */
  private final Set<URI> doubtful = new HashSet<>();

  private long ofDoubtful = NONE;
  private long realInUse = NONE;
  private long rehearsalInUse = NONE;

  RehearsalGuard(Settings settings) {
    given.addAll(settings.nodes().values());
    given.addAll(settings.seeds());
    given.addAll(settings.secondOpinions());
    namedIncarnation = settings.leastIncarnation();
  }

  /**
   * Throws unless the greeter may be used.
   *
   * @param members the addresses that the greeting lists
   */
  void admit(Link greeter, Welcome welcome, Collection<URI> members) {
    long incarnation = welcome.getIncarnation();
    if (rehearsalInUse != NONE) {
      if (incarnation != rehearsalInUse || isRealAndFounded(welcome)) {
        throw TidemarkException.unavailable(
            "this client has used a rehearsal of a restore, and the node is of another cluster");
      }
    } else if (welcome.getPurpose() == Purpose.PURPOSE_UNKNOWN) {
      boolean isMeant =
          realInUse == NONE
              ? incarnation == namedIncarnation || hasAllAddresses(greeter, incarnation, members)
              : incarnation == realInUse;
      if (!isMeant) {
        throw TidemarkException.unavailable(
            "the node has yet to copy its restored cluster's state, which may be a rehearsal's");
      }
    } else if (welcome.getPurpose() != Purpose.PURPOSE_REAL) {
      if (realInUse != NONE || !hasAllAddresses(greeter, incarnation, members)) {
        throw TidemarkException.unavailable(
            "the node is of a rehearsal of a restore, and not of the real cluster. To use the"
                + " rehearsal, give a new client only its addresses, or a command its folder");
      }
      rehearsalInUse = incarnation;
    } else if (isRealAndFounded(welcome)) {
      realInUse = Math.max(realInUse, incarnation);
    }
  }

  /** An empty node of a cluster with a new ID calls itself real, since it is like no other. */
  private static boolean isRealAndFounded(Welcome welcome) {
    return welcome.getPurpose() == Purpose.PURPOSE_REAL && !welcome.getHistory().isEmpty();
  }

  private boolean hasAllAddresses(Link greeter, long incarnation, Collection<URI> members) {
    if (namedIncarnation != Settings.ANY_INCARNATION && incarnation != namedIncarnation) {
      return false;
    }
    if (incarnation != ofDoubtful) {
      ofDoubtful = incarnation;
      doubtful.clear();
    }
    given.stream()
        .filter(url -> members.contains(url) || Objects.equals(url, greeter.givenUrl))
        .forEach(doubtful::add);
    return doubtful.containsAll(given);
  }
}
