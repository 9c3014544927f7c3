package io.tidemark.server.archive;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Keeps a node with another key out of the archive. It would take every object for damaged, and
 * write it again so that nobody else could read it. The claim is only a name, and so cannot rot. A
 * new archive is claimed only once a majority of the voters have offered the same key in it, so
 * none is begun by a node with a key or a folder of its own. Thread-safe.
 */
final class KeyClaim {
  private static final Pattern CLAIM = Pattern.compile(".*/key/[0-9a-f]{64}");

  private final Archive archive;
  private final String node;
  private final String folder;

  /** The claims among which this node's has been seen to open a chunk. */
  private volatile List<String> won = List.of();

  KeyClaim(Archive archive, String node) {
    this.archive = archive;
    this.node = node;
    folder = archive.cluster() + "/key/";
  }

  /** Claims a new archive if it may, and throws unless this node's claim then holds. */
  void require(List<String> voters) throws IOException {
    if (holds()) {
      return;
    }
    List<String> others = new ArrayList<>();
    for (String voter : voters) {
      if (!hasOffered(voter)) {
        others.add(voter);
      }
    }
    if (2 * others.size() < voters.size()) {
      archive.put(ownClaim(), new byte[0]);
    }
    if (!holds()) {
      throw new IOException(
          "it is new, and is begun once a majority has reached it with the same key. Not seen there with this node's key: "
              + String.join(", ", others));
    }
  }

  /** Throws if it is another key's. False if the archive is new; this key is then on offer. */
  boolean holds() throws IOException {
    String own = ownClaim();
    List<String> claims = claims();
    if (claims.isEmpty()) {
      Chunks found = chunks();
      if (found == Chunks.NONE) {
        if (!hasOffered(node)) {
          archive.put(offerOf(node), new byte[0]);
        }
        return false;
      }
      if (found == Chunks.OPEN) {
        archive.put(own, new byte[0]);
        claims = claims();
      }
    }
    if (!claims.contains(own) || (claims.size() > 1 && !wins(own, claims))) {
      throw new IOException(
          "it was begun with another key than this node's, so this node leaves it alone. Every"
              + " node and the cluster's certs/archive.key must have that key");
    }
    return true;
  }

  private String ownClaim() {
    return folder + archive.key().fingerprint();
  }

  /** A node has one offer, so a key that it has given up no longer counts. */
  private String offerOf(String voter) {
    return archive.cluster() + "/offered/" + voter;
  }

  private boolean hasOffered(String voter) throws IOException {
    try {
      var _ = archive.get(offerOf(voter));
      return true;
    } catch (NoSuchFileException | DamagedObjectException _) {
      return false;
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
