package io.tidemark.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.TxId;
import io.tidemark.api.history.HistoryId;
import io.tidemark.server.archive.ArchiveIdentity.Kind;
import java.io.IOException;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Gives a running cluster an archive in a new place, on an administrator's order. The new place
 * gets its identity last, so no node uses it while it lacks retired rows. A move that fails can be
 * run again, and goes on where it stopped.
 */
public final class ArchiveMove {
  /**
   * The cluster whose archive moves.
   *
   * @param firstTerm the term of its restore's mark, or 0 if that is unknown or it is no successor
   * @param restored the last ID that its restore kept
   */
  public record Cluster(HistoryId history, long firstTerm, TxId restored) {}

  /** Waits until no node writes to the old place any more. */
  public interface Pause {
    void await() throws IOException;
  }

  private enum Outcome {
    COPIED,
    NOT_NEEDED,
    DAMAGED
  }

  /**
   * The only folders that are not copied. The new place gets its own claim and identity, a spare is
   * copied under the name that it stands in for, and a token is of no use afterwards.
   */
  private static final Set<String> NOT_COPIED = Set.of("key", "identity", "spare", "tokens");

  /** These vouch for other objects, and so are copied after them. */
  private static final List<String> COPIED_LAST = List.of("state", "checked", "index");

  private final Archive target;
  private final Cluster cluster;
  private final AtOnce atOnce;
  private final Consumer<String> progress;
  private final Set<String> damaged = new TreeSet<>();
  private final String attempt;
  private long copied;

  /** Whether all that the new place had of the old one's has been read there, and is whole. */
  private boolean hasReadTarget;

  /** Contacts nothing yet. The progress is told of each object. */
  public ArchiveMove(Archive target, Cluster cluster, AtOnce atOnce, Consumer<String> progress) {
    this.target = target;
    this.cluster = cluster;
    this.atOnce = atOnce;
    this.progress = progress;
    attempt = target.key().nameOf(UUID.randomUUID().toString().getBytes(UTF_8));
  }

  /** The number of objects that have been copied. */
  public long copied() {
    return copied;
  }

  /** The objects of the old place that are damaged, and so were left out. */
  public List<String> damaged() {
    return List.copyOf(damaged);
  }

  /**
   * Begins an archive with nothing in it.
   *
   * @param lostThrough the rows that have retired through this sequence number are given up
   */
  public void begin(long lostThrough) throws IOException {
    announce();
    if (lostThrough > 0) {
      ArchiveIdentity.giveUpThrough(target, lostThrough);
    }
    finish();
  }

  /**
   * Copies an archive. If it is the cluster's own and not a parent's, the nodes then stop writing
   * to it, and keep their logs until they are given the new URL.
   */
  public void from(Archive source, URI newUrl, Pause pause) throws IOException {
    if (!KeyClaim.holds(source)) {
      throw new IOException(
          "the old place has no archive of this cluster. Mount it; or if it is gone for good, give --lost");
    }
    announce();
    ArchiveIdentity old = ArchiveIdentity.read(source);
    if (isTheTarget(old)) {
      finish();
      return;
    }
    boolean isOwn = isOwn(source, old);
    if (isOwn) {
      requireNoSuccessor(new Succession(source, old));
    } else if (source.incarnation() == 0) {
      throw new IOException("the old place has nothing of history " + cluster.history);
    }
    copyAll(source, isOwn);
    if (isOwn) {
      new Succession(source, old).leaveFor(newUrl);
      pause.await();
      hasReadTarget = true;
      copyAll(source, true);
    }
    copyRecords(source, old, record -> isCopiedFirst(record, isOwn));
    finish();
    copyRecords(source, old, record -> isOwn && record.kind() == Kind.TAKEOVER);
    // The parents' objects in the new place are copies, which no other cluster uses.
    if (cluster.firstTerm > 0) {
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
      case LOST, FORKED -> isOwn || isParents;
    };
  }

  private void copyRecords(
      Archive source, ArchiveIdentity old, Predicate<ArchiveIdentity.Entry> isWanted)
      throws IOException {
    List<ArchiveIdentity.Entry> present = ArchiveIdentity.read(target).records();
    for (ArchiveIdentity.Entry record : old.records()) {
      if (isWanted.test(record) && !present.contains(record)) {
        record.putInto(target, contentOf(source, record));
      }
    }
  }

  /**
   * After {@link #begin}, marks a place that was given up as moved, so that no restore takes it for
   * current. It does nothing if that place is empty, or is the new one.
   */
  public void abandon(Archive source, URI newUrl) throws IOException {
    ArchiveIdentity old = ArchiveIdentity.read(source);
    if (!isTheTarget(old) && isOwn(source, old)) {
      new Succession(source, old).leaveFor(newUrl);
    }
  }

  /** Two URLs may name one place. */
  private boolean isTheTarget(ArchiveIdentity other) {
    return other.all(Kind.ARRIVING).stream().anyMatch(move -> move.value().equals(attempt));
  }

  private boolean isOwn(Archive place, ArchiveIdentity identity) throws IOException {
    Optional<HistoryId> owner = identity.historyOf(place.incarnation());
    return owner.isPresent() ? owner.get().equals(cluster.history) : place.lastSpan().isPresent();
  }

  /** Refuses a place that another history uses, and else marks it as being filled. */
  private void announce() throws IOException {
    target.store().create();
    ArchiveIdentity identity = ArchiveIdentity.read(target);
    var succession = new Succession(target, identity);
    long own = target.incarnation();
    boolean isUsed = KeyClaim.holds(target) || !identity.records().isEmpty();
    boolean isOurs =
        isOwn(target, identity)
            || (identity.isArriving() && identity.first(Kind.ARRIVING, own).isPresent());
    if ((isUsed && !isOurs) || identity.first(Kind.LEFT, own).isPresent()) {
      throw new IOException(
          "the new place has another history's archive, or one that has moved on; give an empty place");
    }
    requireNoSuccessor(succession);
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

  /** It goes by the folders that are there, so that none is forgotten. */
  private void copyAll(Archive source, boolean isOwn) throws IOException {
    long own = source.incarnation();
    Epochs epochs = Epochs.of(ArchiveIdentity.read(source));
    List<String> shared = new ArrayList<>(foldersToCopy(source, source.cluster() + "/"));
    for (long incarnation : source.incarnations()) {
      String root = source.in(incarnation).root();
      shared.remove(root);
      if (incarnation < own || (isOwn && epochs.incarnationOf(incarnation) == own)) {
        for (String folder : foldersToCopy(source, root)) {
          copyFolder(source, folder);
        }
      }
    }
    for (String folder : shared) {
      copyFolder(source, folder);
    }
  }

  private static List<String> foldersToCopy(Archive source, String parent) throws IOException {
    return source.store().folders(parent).stream()
        .filter(kind -> !NOT_COPIED.contains(kind))
        .sorted(Comparator.comparingInt(COPIED_LAST::indexOf))
        .map(kind -> parent + kind + "/")
        .toList();
  }

  private void copyFolder(Archive source, String folder) throws IOException {
    source.forEachPage(
        folder,
        names ->
            atOnce.forEach(
                hasReadTarget ? target.store().lacking(folder, names) : names,
                name -> copy(source, name),
                this::note));
  }

  private void note(String name, Outcome outcome) {
    if (outcome == Outcome.DAMAGED) {
      damaged.add(name);
    } else {
      damaged.remove(name);
    }
    if (outcome == Outcome.COPIED) {
      progress.accept("Copied %,d objects, the last being %s".formatted(++copied, name));
    }
  }

  private Outcome copy(Archive source, String name) throws IOException {
    Archive mended = target.mending(() -> true, _ -> {});
    if (mended.hasWhole(name)) {
      return Outcome.NOT_NEEDED;
    }
    ArchiveKey.Content content;
    try {
      content = source.contentOf(name);
    } catch (DamagedObjectException _) {
      return Outcome.DAMAGED;
    } catch (NoSuchFileException _) {
      // Unless it is still listed, the retention has deleted it.
      return source.store().lists(name) ? Outcome.DAMAGED : Outcome.NOT_NEEDED;
    }
    for (int tries = 1; ; tries++) {
      target.put(name, content);
      try {
        var _ = mended.get(name);
        return Outcome.COPIED;
      } catch (DamagedObjectException e) {
        if (tries == 3) {
          throw e;
        }
      }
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
