package io.tidemark.server.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.log.LogPosition;
import io.tidemark.server.archive.RestoreGate.Evidence;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.keys.MissingKeyException;
import io.tidemark.server.provenance.Signers;
import io.tidemark.server.transfer.Restoration;
import io.tidemark.server.transfer.Restoration.Hindsight;
import io.tidemark.server.transfer.Restoration.Point;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Every decision of one restore, and the only way for a restored cluster to become the real one.
 *
 * <p>The steps are {@link #survey}, {@link #plan} if the source is an archive, {@link #judge}, the
 * load, and {@link #settle}. Only the last writes to an archive, and the restored node cannot start
 * unless it has succeeded. So after any failure the whole restore is simply run again.
 */
public final class Restorer implements Restoration.Fate {
  /**
   * What the operator has asked for.
   *
   * @param source the archive to restore from, or null for a backup
   * @param takesOver false for a rehearsal
   * @param giveUp the last commit that the operator knows to be lost
   * @param takesGivenUp whether the restored point may be one that was given up
   */
  public record Order(
      @Nullable URI source,
      boolean takesOver,
      boolean areOldNodesStopped,
      boolean isOldArchiveLost,
      @Nullable TxId giveUp,
      boolean takesGivenUp) {}

  /**
   * What the new node's folder holds.
   *
   * @param incarnation 0 after a plain {@code init}, which continues no cluster
   * @param seen null if the folder does not say where the old cluster's archive is
   */
  public record Folder(
      long incarnation,
      List<NodeConfig.Member> members,
      ParentCluster parent,
      @Nullable SeenArchive seen) {}

  /** A running cluster has filled a hole in its archive by then, even if it has lost the writer. */
  private static final Duration FILLED_WITHIN = Duration.ofMinutes(5);

  private final Order order;
  private final Folder folder;
  private final @Nullable Heir heir;
  private final InstantSource clock;
  private final Consumer<String> out;

  /** The places in which the take-over is recorded, beside the own archive. */
  private final Set<URI> parents = new LinkedHashSet<>();

  /** Every place that has been reached. */
  private final Set<URI> reached = new LinkedHashSet<>();

  /** Empty unless the parent's archive is out of reach. */
  private String parentsFault = "";

  /** Whether the own place has been read, and has anything of this cluster. */
  private boolean isOwnInUse;

  /** Whether the old cluster's folder led to what may be a rehearsal's archive. */
  private boolean mayParentBeARehearsal;

  private List<String> announced = List.of();
  private String outcome = "";

  /**
   * @param heir null unless the new cluster continues another, and has an archive
   * @param out is told what the restore will do
   */
  Restorer(
      Order order, Folder folder, @Nullable Heir heir, InstantSource clock, Consumer<String> out) {
    this.order = order;
    this.folder = folder;
    this.heir = heir;
    this.clock = clock;
    this.out = out;
  }

  /** For the node with this configuration. */
  public static Restorer of(Order order, Path configFile, NodeConfig config, Consumer<String> out)
      throws IOException {
    ArchiveConfig own = config.archive();
    var folder =
        new Folder(
            config.incarnation(),
            config.members(),
            ParentCluster.beside(configFile),
            SeenArchive.ofParent(configFile).orElse(null));
    Heir heir = own == null || config.incarnation() == 0 ? null : Heir.of(config, own);
    return new Restorer(order, folder, heir, InstantSource.system(), out);
  }

  /**
   * Finds the archive that is restored from, the new cluster's and the old one's, and reads what
   * has become known there. It refuses a take-over that cannot succeed.
   */
  public Hindsight survey(Signers signers) throws IOException {
    SeenArchive seen = folder.seen;
    URI lastKnown = seen == null ? null : seen.url();
    boolean needsParent = order.takesOver && !order.isOldArchiveLost;
    if (heir == null) {
      if (needsParent && lastKnown != null) {
        throw new IOException(
            ("the old cluster has the archive %s, which this one cannot read, since it has none. Give"
                    + " it one with 'tidemark init --archive', or give --old-archive-lost")
                .formatted(lastKnown));
      }
      if (mustShowOldNodesStopped() && folder.incarnation > 0) {
        oldNodes().requireNoneCanRun();
      }
      return Hindsight.NONE;
    }
    if (needsParent && seen == null && order.source == null) {
      throw new IOException(
          "this folder does not say where the old cluster's archive is. That has the latest"
              + " revocations, and it stops the old cluster. Restore from it, or give --old-archive-lost");
    }
    if (order.source != null) {
      findSource(heir, order.source);
    }
    findOwn(heir);
    if (lastKnown != null) {
      findParent(heir, lastKnown, needsParent);
    }
    Hindsight known = Hindsight.NONE;
    for (URI place : reached) {
      boolean isTaken = order.takesOver && (parents.contains(place) || place.equals(heir.url()));
      if (order.takesOver) {
        requireSoundWitness(heir, place);
      }
      known = known.plus(heir.visit(place, archive -> read(archive, isTaken, signers)));
    }
    return known;
  }

  /**
   * If the archive has moved on from the source, or an earlier successor has left that for a place
   * of its own, only the last place has all commits, and can stop the cluster that ran last.
   */
  private void findSource(Heir heir, URI source) throws IOException {
    reached.add(source);
    if (heir.visit(source, archive -> Succession.of(archive).isEmpty())) {
      parents.add(source);
      return;
    }
    try {
      parents.add(heir.findParent(source, place -> reach(heir, place)));
    } catch (IOException e) {
      requireKeys(e);
      if (order.takesOver && !order.isOldArchiveLost) {
        throw new IOException(
            ("the archive has gone on from %s to a place that cannot be read (%s). Bring that"
                    + " back, or give --old-archive-lost")
                .formatted(source, e.getMessage()),
            e);
      }
      parentsFault = Heir.parentIsNotTold(source, e);
    }
  }

  private void findOwn(Heir heir) throws IOException {
    try {
      var _ = heir.visit(heir.url(), Archive::revocations);
      isOwnInUse = !heir.visit(heir.url(), archive -> Succession.of(archive).isEmpty());
      reached.add(heir.url());
    } catch (IOException e) {
      requireKeys(e);
      if (order.source == null) {
        throw new IOException(
            "cannot read the revocations in the archive: %s. If it is meant to be new, make that folder; for a bucket that is lost, give init another"
                .formatted(e.getMessage()),
            e);
      }
    }
  }

  private void findParent(Heir heir, URI lastKnown, boolean isNeeded) throws IOException {
    try {
      parents.add(heir.findParent(lastKnown, place -> reach(heir, place)));
    } catch (IOException e) {
      requireKeys(e);
      if (isNeeded) {
        throw new IOException(
            ("the old cluster's archive %s cannot be read: %s. It has the latest commits and revocations, and"
                    + " it stops the old cluster. Bring it back, or give --old-archive-lost")
                .formatted(lastKnown, e.getMessage()),
            e);
      }
      parentsFault = Heir.parentIsNotTold(lastKnown, e);
    }
  }

  /**
   * No option excuses a place that only these keys cannot open, since its commits are all there.
   */
  private void requireKeys(IOException failure) throws IOException {
    if (order.takesOver
        && Throwables.getCausalChain(failure).stream()
            .anyMatch(MissingKeyException.class::isInstance)) {
      throw new IOException(
          "a take-over must read the archive, and this node lacks a key for that: "
              + failure.getMessage(),
          failure);
    }
  }

  /** A place that can be listed, and whose log cannot be read, may be declared lost too. */
  private void reach(Heir heir, URI place) throws IOException {
    if (order.isOldArchiveLost) {
      var _ = heir.visit(place, Archive::revocations);
      var _ = heir.visit(place, archive -> Succession.of(archive).highestTerm());
      var _ = evidenceIn(heir, place);
    }
    reached.add(place);
  }

  /** Refuses a place that would hide the real cluster's past, or add a rehearsal's to it. */
  private void requireSoundWitness(Heir heir, URI place) throws IOException {
    if (heir.visit(place, archive -> Succession.of(archive).hasLeft())
        && !isOwnInUse
        && !order.isOldArchiveLost) {
      throw new IOException(
          ("this folder has been restored into before, and that cluster may have run. Its archive %s"
                  + " is empty or cannot be read. Bring it back, or give --old-archive-lost")
              .formatted(heir.url()));
    }
    if (heir.visit(place, archive -> Succession.of(archive).mayBeARehearsals())) {
      if (place.equals(heir.url()) && !parents.contains(place)) {
        throw new IOException(
            ("%s holds the archive of a rehearsal, whose revocations would become real. Give"
                    + " 'tidemark init' an empty place")
                .formatted(place));
      }
      mayParentBeARehearsal |= parents.contains(place);
    }
  }

  private Hindsight read(Archive archive, boolean isTaken, Signers signers) throws IOException {
    Succession succession = Succession.of(archive);
    if (isTaken) {
      succession.requireMayTakeOver();
    }
    if (mustShowOldNodesStopped()) {
      oldNodes().requireNoneCanRun(succession);
    }
    Restoration.requireSuccessor(folder.incarnation, succession.highestTermInUse());
    Map<Bytes, Bytes> revoked = archive.revocations();
    return new Hindsight(
        revoked,
        succession.highestTerm(),
        UnsignedRevocations.among(revoked.keySet(), archive, signers));
  }

  private boolean mustShowOldNodesStopped() {
    return order.takesOver && !order.areOldNodesStopped;
  }

  private OldNodes oldNodes() {
    return new OldNodes(folder.parent, folder.members);
  }

  /**
   * Where an archive's restore ends, and what it may do without.
   *
   * @param to an ID or a time, or null for the archive's end
   * @param incarnation whose end or time is meant, or null for the real cluster's
   */
  public record Target(@Nullable String to, @Nullable Long incarnation, boolean retiresDamaged) {}

  /** The steps after the survey, for a restore from an archive into this node's data folder. */
  public Restoration fromArchive(
      Target target, NodeConfig config, Signers signers, Hindsight since, Consumer<String> progress)
      throws IOException {
    if (heir == null) {
      throw new IOException(
          "restoring an archive takes a new cluster with the old one's key; make it with 'tidemark"
              + " init --dir NEW --from OLD'");
    }
    Archive source = heir.places().open(requireNonNull(order.source));
    try (var _ = source.store();
        var helpers = Executors.newCachedThreadPool()) {
      ArchiveRestore restore = plan(source.checkedBy(signers), target);
      judge(restore.preview());
      Path scratch = config.data().resolve("restored-state");
      return Restoration.run(
          config,
          Restoration.firstTerm(config, since.highestTerm()),
          since,
          engine -> restore.into(engine, scratch, AtOnce.withinHeap(helpers), progress),
          this);
    }
  }

  /** Finds what to load from the source. */
  ArchiveRestore plan(Archive source, Target target) throws IOException {
    ArchiveRestore restore = locate(source, target.to, target.incarnation);
    if (target.retiresDamaged) {
      restore.goWithoutLostRecord();
    }
    return withoutAHole(restore, target.to == null ? restore.end().toString() : target.to);
  }

  private ArchiveRestore locate(Archive source, @Nullable String to, @Nullable Long incarnation)
      throws IOException {
    if (to != null && to.matches("[0-9.]+")) {
      TxId id = TxId.parse(to);
      return order.takesGivenUp
          ? ArchiveRestore.toEvenIfGivenUp(source, id)
          : ArchiveRestore.to(source, id);
    }
    long millis = to == null ? Long.MAX_VALUE : millisOf(to);
    long meant = incarnation == null ? Succession.of(source).incarnationAt(millis) : incarnation;
    ArchiveRestore restore = ArchiveRestore.to(source, meant, millis, !order.takesOver);
    if (to == null) {
      restore.requireEndAtOrAfter(folder.seen == null ? TxId.ZERO : folder.seen.reached());
    } else {
      restore.requireLogPastTheTime();
    }
    return restore;
  }

  private ArchiveRestore withoutAHole(ArchiveRestore restore, String goal) throws IOException {
    Point before = restore.beforeAHole().orElse(null);
    if (before == null || (!order.takesOver && mayYetBeFilled(restore, before.id()))) {
      return restore;
    }
    List<String> options = new ArrayList<>(List.of("--to " + before.id()));
    if (order.takesOver) {
      options.addAll(RestoreGate.judge(before, evidence()).missingOptions(null, false));
    }
    throw new IOException(
        "the archive lacks the log after %s, so it cannot be restored through %s. To lose what follows the hole, give %s"
                .formatted(before.id(), goal, String.join(" ", options))
            + restore.adviceOnLostRecord());
  }

  /** A rehearsal's cluster may be running, and then uploads several chunks at once. */
  private boolean mayYetBeFilled(ArchiveRestore restore, TxId beforeTheHole) throws IOException {
    long millis = restore.millisBeyondTheHoleAfter(beforeTheHole);
    return millis == 0 || clock.millis() - millis < FILLED_WITHIN.toMillis();
  }

  private static long millisOf(String time) {
    try {
      return OffsetDateTime.parse(time).toInstant().toEpochMilli();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "--to takes an ID such as 2.451, or a time with its zone such as 2027-03-01T17:00:00Z",
          e);
    }
  }

  /** Says what the restore does, and refuses a take-over that would do harm unasked. */
  @Override
  public void judge(Point point) throws IOException {
    if (order.takesOver && point.terms().isRehearsal()) {
      throw new IOException("that is the state of a rehearsal, which never becomes real");
    }
    if (mayParentBeARehearsal
        && !order.isOldArchiveLost
        && point.terms().incarnation().term() < folder.parent.incarnation()) {
      throw new IOException(
          "this folder was made from that of a cluster which never took over, such as a rehearsal, so"
              + " it cannot find the archive of the cluster that is restored. Run 'tidemark init"
              + " --from' that cluster's folder, or give --old-archive-lost");
    }
    RestoreGate gate = RestoreGate.judge(point, evidence());
    List<String> findings = gate.findings(point.id());
    List<String> lines = new ArrayList<>();
    lines.add(
        "The %s keeps all through %s%s."
            .formatted(
                order.takesOver ? "take-over" : "rehearsal",
                point.id(),
                point.millis() == 0 ? "" : ", dated " + Instant.ofEpochMilli(point.millis())));
    lines.addAll(
        findings.isEmpty() && folder.incarnation > 0
            ? List.of("Nothing in reach knows of a later commit.")
            : findings);
    lines.stream().filter(line -> !announced.contains(line)).forEach(out);
    announced = lines;
    List<String> missing = gate.missingOptions(order.giveUp, order.takesGivenUp);
    if (order.takesOver && !missing.isEmpty()) {
      throw new IOException(
          ("the take-over is refused. Restore the end of the history that was last in use, from its"
                  + " own archive if that is left. To go on from %s all the same, give %s")
              .formatted(point.id(), String.join(" ", missing)));
    }
  }

  private List<Evidence> evidence() throws IOException {
    List<Evidence> known = new ArrayList<>();
    if (heir != null) {
      for (URI place : reached) {
        try {
          known.add(evidenceIn(heir, place));
        } catch (IOException e) {
          requireKeys(e);
          String fault = "the end of %s cannot be read: %s".formatted(place, e.getMessage());
          if (order.takesOver) {
            throw new IOException(fault + ". Mend it, or give --old-archive-lost", e);
          }
          out.accept("Warning: " + fault);
        }
      }
    }
    known.add(Evidence.inFolder(folder.parent, folder.seen));
    return known;
  }

  private static Evidence evidenceIn(Heir heir, URI place) throws IOException {
    return heir.visit(place, archive -> Evidence.in(archive, "the archive " + place));
  }

  /**
   * Judges the loaded state again, since the load may have taken hours, and then makes the cluster
   * real or marks it as a rehearsal.
   */
  @Override
  public LogPosition settle(Point point, LogPosition start) throws IOException {
    judge(point);
    if (!order.takesOver) {
      outcome =
          "It is a rehearsal, which serves only administrators and auditors."
              + beginRehearsalsArchive(point.id(), start.id().term());
      return start.asRehearsal();
    }
    if (heir != null) {
      try {
        takeOver(heir, point.id(), start.id().term());
      } catch (IOException e) {
        throw new IOException(
            "the take-over could not be recorded: %s. Run the restore again"
                .formatted(e.getMessage()),
            e);
      }
      outcome =
          "It has taken the archive over. "
              + (parentsFault.isEmpty() ? Heir.PARENT_IS_TOLD : parentsFault);
    }
    return start;
  }

  /** What has become of the archive, in words, once the restore is settled. It may be empty. */
  public String outcome() {
    return outcome;
  }

  private void takeOver(Heir heir, TxId restored, long term) throws IOException {
    long now = clock.millis();
    Archive archive = heir.places().open(heir.url());
    try (var _ = archive.store()) {
      archive.store().create();
      Succession succession = Succession.of(archive);
      succession.takeOver(term, restored, now);
      succession.declareReal(term);
    }
    // If the archive stays where it was, any other place is a copy, which may go on following it.
    boolean stays = folder.seen != null && heir.url().equals(folder.seen.url());
    for (URI place : parents) {
      if (stays) {
        heir.succeedInCopy(place, term, restored, now);
      } else {
        heir.succeed(place, term, restored, now);
      }
    }
  }

  /** The parent's place stays the parent's, even while it is empty or not mounted. */
  private String beginRehearsalsArchive(TxId restored, long term) throws IOException {
    if (heir == null) {
      return "";
    }
    String reads = " It will only read its parent's archive, and archive nothing.";
    if (folder.seen == null || folder.seen.mayBeAt(heir.url())) {
      return reads;
    }
    Archive archive = heir.places().open(heir.url());
    try (var _ = archive.store()) {
      archive.store().create();
      Succession succession = Succession.of(archive);
      if (!succession.isEmpty()) {
        return reads;
      }
      succession.takeOver(term, restored, clock.millis());
      return " Began a new archive in %s.".formatted(heir.url());
    }
  }
}
