package io.tidemark.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.TxId;
import io.tidemark.api.history.HistoryId;
import io.tidemark.server.archive.ArchiveIdentity.Kind;
import io.tidemark.server.archive.ObjectCopier.Pass;
import io.tidemark.server.archive.OldPlaces.Lead;
import io.tidemark.server.archive.OldPlaces.Place;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Gives a running cluster an archive in a new place, on an administrator's order. The new place
 * gets its identity last, so no node uses it while it lacks retired rows. A move that fails can be
 * run again, and goes on where it stopped.
 *
 * <p>A move does not judge commits. It copies them all, so that the nodes meet in the new place
 * whatever would have stopped them in the old. It leaves out only those that the {@link
 * KeptHistory} there excludes. And it marks all the {@link OldPlaces} as left.
 */
public final class ArchiveMove {
  /**
   * The cluster whose archive moves.
   *
   * @param firstTerm the term of its restore's mark, or 0 if that is unknown or it is no successor
   * @param restored the last ID that its restore kept
   */
  public record Cluster(HistoryId history, long firstTerm, TxId restored) {
    /** The cluster that has left a place for this URL. Such a move can be ended without a node. */
    public static Optional<Cluster> thatLeft(Archive place, URI newUrl) throws IOException {
      ArchiveIdentity identity = ArchiveIdentity.read(place);
      return new Succession(place, identity).nextPlaces().contains(newUrl)
          ? identity.historyOf(place.incarnation()).map(id -> new Cluster(id, 0, TxId.ZERO))
          : Optional.empty();
    }
  }

  /** Waits until no node writes to the old place any more. */
  public interface Pause {
    void await() throws IOException;
  }

  private final Archive target;
  private final Cluster cluster;
  private final ObjectCopier copier;
  private final String attempt;

  /** Contacts nothing yet. The progress is told of each object. */
  public ArchiveMove(Archive target, Cluster cluster, AtOnce atOnce, Consumer<String> progress) {
    this.target = target;
    this.cluster = cluster;
    copier = new ObjectCopier(target, atOnce, progress);
    attempt = target.key().nameOf(UUID.randomUUID().toString().getBytes(UTF_8));
  }

  /** The number of objects that have been copied. */
  public long copied() {
    return copier.copied();
  }

  /** The objects of the old place that are damaged, and so were left out. */
  public List<String> damaged() {
    return copier.damaged();
  }

  /**
   * Begins an archive with nothing in it, and marks the old places that can be reached as left.
   *
   * @param lostThrough the rows that have retired through this sequence number are given up
   * @param isCompared whether the nodes reach their archive, and lack none of its commits
   */
  public void begin(OldPlaces olds, long lostThrough, boolean isCompared) throws IOException {
    requireFreeTarget();
    List<Place> own = new ArrayList<>();
    for (Place place : olds.find(true)) {
      if (isOwn(place.archive())) {
        Succession succession = Succession.of(place.archive());
        requireNoSuccessor(succession);
        if (!isCompared && !succession.nextPlaces().contains(olds.newUrl())) {
          throw new IOException(
              ("%s can be read from here, and may hold commits that the nodes lack. Move it without"
                      + " --lost, or let the nodes reach it first")
                  .formatted(place.url()));
        }
        own.add(place);
      }
    }
    announce();
    if (lostThrough > 0) {
      ArchiveIdentity.giveUpThrough(target, lostThrough);
    }
    finish();
    for (Place place : own.reversed()) {
      try {
        if (!isTheTarget(place.archive())) {
          copyRecords(place.archive(), record -> record.kind() == Kind.FORKED);
          Succession.of(place.archive()).leaveFor(olds.newUrl(), attempt);
        }
      } catch (IOException e) {
        olds.noteUnmarked(place, e);
      }
    }
  }

  /**
   * Copies the old places. The nodes then stop writing to them, and keep their logs until they are
   * given the new URL. A parent's archive and a mirror of the new place are only read.
   */
  public void from(OldPlaces olds, Pause pause) throws IOException {
    requireFreeTarget();
    List<Archive> sources = new ArrayList<>();
    List<Archive> toLeave = new ArrayList<>();
    for (Place place : olds.find(false)) {
      Archive old = place.archive();
      Succession succession = Succession.of(old);
      boolean isOwn = isOwn(old);
      if (isOwn) {
        requireNoSuccessor(succession);
      } else if (place.lead() == Lead.INTENDED) {
        continue;
      } else if (old.incarnation() == 0) {
        throw new IOException("the old place has nothing of history " + cluster.history);
      }
      if (place.lead() != Lead.INTENDED || !succession.hasLeft()) {
        sources.add(old);
        if (isOwn && !(place.lead() == Lead.ASKED_FOR && mirrorsTheTarget(old))) {
          toLeave.add(old);
        }
      }
    }
    if (!toLeave.isEmpty() || !hasIdentity()) {
      announce();
    }
    for (Archive old : List.copyOf(sources)) {
      if (isTheTarget(old)) {
        sources.remove(old);
        toLeave.remove(old);
      } else {
        copier.copyAll(old, isOwn(old), Pass.READING);
      }
    }
    leave(toLeave, olds.newUrl(), pause);
    finishWithRecordsOf(sources);
  }

  /** The furthest place goes first, as it is found only through the others' earlier records. */
  private void leave(List<Archive> places, URI newUrl, Pause pause) throws IOException {
    if (places.isEmpty()) {
      return;
    }
    for (Archive old : places.reversed()) {
      Succession succession = Succession.of(old);
      requireNoSuccessor(succession);
      succession.leaveFor(newUrl, attempt);
    }
    pause.await();
    for (Archive old : places) {
      copier.copyAll(old, true, Pass.BY_NAME);
      requireNoSuccessor(Succession.of(old));
    }
  }

  private void finishWithRecordsOf(List<Archive> sources) throws IOException {
    for (Archive source : sources) {
      boolean isOwn = isOwn(source);
      copyRecords(source, record -> isCopiedFirst(record, isOwn));
    }
    finish();
    for (Archive source : sources) {
      boolean isOwn = isOwn(source);
      copyRecords(source, record -> isOwn && record.kind() == Kind.TAKEOVER);
    }
    // The parents' objects in the new place are copies, which no other cluster uses.
    if (cluster.firstTerm > 0 && !sources.isEmpty()) {
      Succession.of(target)
          .takeOver(cluster.firstTerm, cluster.restored, System.currentTimeMillis());
    }
  }

  /** The own history's record, and that of its take-over, would let the nodes in. */
  private boolean isCopiedFirst(ArchiveIdentity.Entry record, boolean isOwn) {
    boolean isParents = record.incarnation() < target.incarnation();
    return switch (record.kind()) {
      case LEFT, ARRIVING -> false;
      case HISTORY, TAKEOVER -> isParents;
      case RECOVERY -> isOwn || Epochs.Recovery.of(record).term() < target.incarnation();
      case LOST, FORKED, DECLARED -> isOwn || isParents;
    };
  }

  private void copyRecords(Archive source, Predicate<ArchiveIdentity.Entry> isWanted)
      throws IOException {
    List<ArchiveIdentity.Entry> present = ArchiveIdentity.read(target).records();
    for (ArchiveIdentity.Entry record : ArchiveIdentity.read(source).records()) {
      if (isWanted.test(record) && !present.contains(record)) {
        record.putInto(target, contentOf(source, record));
      }
    }
  }

  /** Two URLs may name one place. */
  private boolean isTheTarget(Archive other) throws IOException {
    return movesTo(other).contains(attempt);
  }

  /**
   * No move copies the records of arrivals. So a place that the cluster has left lacks those of the
   * target, and a mirror of the target has all but those since it was made.
   */
  private boolean mirrorsTheTarget(Archive other) throws IOException {
    List<String> moves = movesTo(target);
    return hasIdentity() && (moves.isEmpty() || !Collections.disjoint(moves, movesTo(other)));
  }

  private static List<String> movesTo(Archive place) throws IOException {
    return ArchiveIdentity.read(place).all(Kind.ARRIVING).stream()
        .map(ArchiveIdentity.Entry::value)
        .toList();
  }

  private boolean hasIdentity() throws IOException {
    return ArchiveIdentity.read(target).historyOf(target.incarnation()).isPresent();
  }

  private boolean isOwn(Archive place) throws IOException {
    ArchiveIdentity identity = ArchiveIdentity.read(place);
    Optional<HistoryId> owner = identity.historyOf(place.incarnation());
    return owner.isPresent()
        ? owner.get().equals(cluster.history)
        : new Succession(place, identity).isRecorded(cluster.firstTerm)
            || place.lastSpan().isPresent();
  }

  private void requireFreeTarget() throws IOException {
    target.store().create();
    ArchiveIdentity identity = ArchiveIdentity.read(target);
    var succession = new Succession(target, identity);
    boolean isOurs =
        isOwn(target)
            || (identity.isArriving()
                && identity.first(Kind.ARRIVING, target.incarnation()).isPresent());
    boolean isUsed = KeyClaim.holds(target) || !identity.records().isEmpty();
    if ((isUsed && !isOurs) || succession.hasLeft()) {
      throw new IOException(
          "the new place has another history's archive, or one that has moved on; give an empty place");
    }
    requireNoSuccessor(succession);
  }

  /** Marks the new place as being filled. */
  private void announce() throws IOException {
    ArchiveIdentity.add(target, Kind.ARRIVING, attempt, new byte[0]);
    KeyClaim.make(target);
  }

  private static void requireNoSuccessor(Succession succession) throws IOException {
    Optional<String> successor = succession.successor();
    if (successor.isPresent()) {
      throw new IOException(successor.get() + ", so only that cluster can move it");
    }
  }

  private void finish() throws IOException {
    ArchiveIdentity identity = ArchiveIdentity.read(target);
    if (identity.historyOf(target.incarnation()).isEmpty()) {
      new Succession(target, identity).register(cluster.history);
    }
  }

  private static byte[] contentOf(Archive source, ArchiveIdentity.Entry record) throws IOException {
    try {
      return source.get(record.nameIn(source));
    } catch (DamagedObjectException _) {
      return new byte[0];
    }
  }
}
