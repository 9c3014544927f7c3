package io.tidemark.server.archive;

import io.tidemark.api.TxId;
import io.tidemark.log.TermHistory;
import io.tidemark.server.keys.Keyring;
import io.tidemark.store.data.TxBatch;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What {@link ArchiveChainsTest} expects. The commits form a tree, in which each take-over and
 * recovery begins a branch. A place knows some commits and revocations, and where its cluster went.
 * Nothing here reads an archive.
 */
final class ChainModel {
  private ChainModel() {}

  /** A commit of the cluster that was the real one then. Two commits may have one ID. */
  static final class Commit {
    final @Nullable Commit parent;
    final long incarnation;
    final TxId id;
    final long millis;
    final String stateHash;

    Commit(@Nullable Commit parent, long incarnation, TxId id, long millis, String stateHash) {
      this.parent = parent;
      this.incarnation = incarnation;
      this.id = id;
      this.millis = millis;
      this.stateHash = stateHash;
    }

    /** This commit and all that its state includes, newest first. */
    List<Commit> history() {
      List<Commit> history = new ArrayList<>();
      for (Commit each = this; each != null; each = each.parent) {
        history.add(each);
      }
      return history;
    }

    @Override
    public String toString() {
      return id.toString();
    }
  }

  /** A bucket, and what has been archived in it. */
  static final class Place {
    final URI url;
    final FaultyStore store = new FaultyStore(new Random(0));

    /** The commits that it can restore, unless the retention has deleted them. */
    final List<Commit> commits = new ArrayList<>();

    final Set<String> revoked = new TreeSet<>();

    /** Where a move or a successor went on. */
    @Nullable Place next;

    /** Whether a take-over may have left records there that the model does not follow. */
    boolean isMarked;

    Place(int number) {
      url = URI.create("s3://place-" + number);
    }

    void knowAllOf(Place other) {
      commits.addAll(other.commits);
      revoked.addAll(other.revoked);
    }

    boolean isLost() {
      return store.isDown;
    }

    /** This place and those that it leads to. A lost one is the last. */
    List<Place> chain() {
      return Stream.concat(
              Stream.of(this), next == null || isLost() ? Stream.empty() : next.chain().stream())
          .toList();
    }

    @Override
    public String toString() {
      return url.getAuthority();
    }
  }

  /**
   * A copy of a cluster's folder, from which an operator makes the next.
   *
   * @param synced the last commit that {@code archive sync} reported
   */
  record Folder(Place place, @Nullable Commit synced, Keyring keys) {
    @Override
    public String toString() {
      return "folder of %s at %s with %d keys".formatted(place, synced, keys.keys().size());
    }
  }

  /** What is restored. */
  sealed interface Source {
    /** The commit whose state the restore must give. */
    Commit commit();
  }

  record Backup(Commit commit, List<TxBatch> rows, TermHistory terms) implements Source {
    @Override
    public String toString() {
      return "backup at " + commit;
    }
  }

  /** How the operator names a commit in an archive. */
  enum Naming {
    END,
    ID,
    TIME
  }

  record Archived(Place place, Commit commit, Naming naming) implements Source {}

  /**
   * An operator's {@code init --from} and {@code restore}.
   *
   * @param own the new cluster's archive
   */
  record Order(long incarnation, Folder folder, Place own, Source source, boolean takesOver) {
    /** The places that the order names, and those that they lead to. */
    Set<Place> places() {
      Set<Place> places = new LinkedHashSet<>(folder.place.chain());
      places.addAll(own.chain());
      if (source instanceof Archived archived) {
        places.addAll(archived.place.chain());
      }
      return places;
    }

    /** Whether the operator must say that an archive is lost. */
    boolean meetsALostPlace() {
      return places().stream().anyMatch(Place::isLost);
    }

    /** The last commit in the real cluster's history that the folder or a place in reach knows. */
    Optional<Commit> lastKnownBefore(Commit head) {
      Set<Commit> known = new LinkedHashSet<>();
      Stream.concat(
              inReach().flatMap(place -> place.commits.stream()), Stream.ofNullable(folder.synced))
          .forEach(known::add);
      return head.history().stream().filter(known::contains).findFirst();
    }

    /** The revocations that a place in reach has. */
    Set<String> revoked() {
      Set<String> revoked = new TreeSet<>();
      inReach().forEach(place -> revoked.addAll(place.revoked));
      return revoked;
    }

    private Stream<Place> inReach() {
      return places().stream().filter(place -> !place.isLost());
    }
  }
}
