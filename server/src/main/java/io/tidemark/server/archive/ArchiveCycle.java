package io.tidemark.server.archive;

import com.google.common.collect.Comparators;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.consensus.history.ArchiveEvidence;
import io.tidemark.consensus.history.Missing;
import io.tidemark.consensus.history.Stop;
import io.tidemark.log.Ancestry;
import io.tidemark.log.BreakEntry;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.log.TermHistory;
import io.tidemark.log.TrimmedException;
import io.tidemark.log.disk.Disk;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.archive.ArchiveAccess.Use;
import io.tidemark.server.archive.Epochs.Recovery;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.transfer.UnarchivedLog;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node's duty cycle on the archive. It finds out whether it may write there, and then stores
 * the revocations and has the {@link Archiver} go on. It starts no thread, and is given its clock
 * and its disk, so the simulator runs it too. One thread calls {@link #step}, and any other the
 * rest.
 */
public final class ArchiveCycle {
  static final Duration BUSY_PAUSE = Duration.ofSeconds(1);
  static final Duration IDLE_PAUSE = Duration.ofSeconds(3);
  private static final Duration STARTING_PAUSE = Duration.ofMillis(200);
  private static final long FOUNDING_NANOS = Duration.ofSeconds(10).toNanos();

  /** This node's way along one of the archive's {@linkplain Epochs parts}. */
  record Writer(Archive part, Archiver archiver, Bookmark bookmark) {}

  private final Archive archive;
  private final Archiver.Host host;
  private final ArchiveWatch watch;
  private final ArchiveConfig settings;
  private final Disk notes;
  private final CarriedLog log;
  private final Executor helpers;
  private final Supplier<RoundSize> rounds;
  private final Set<String> savedRevocations = new HashSet<>();
  private OptionalLong firstLookNanos = OptionalLong.empty();
  private volatile long revocationsSeqno;
  private volatile Writer writer;

  /**
   * Goes on from what an earlier start has left in the notes.
   *
   * @param helpers runs the requests that are made at once
   */
  public ArchiveCycle(
      Archive archive,
      ArchiveConfig settings,
      Disk notes,
      LogReader log,
      Archiver.Host host,
      Executor helpers) {
    this(archive, settings, notes, log, host, helpers, RoundSize::withinHeap);
  }

  ArchiveCycle(
      Archive archive,
      ArchiveConfig settings,
      Disk notes,
      LogReader log,
      Archiver.Host host,
      Executor helpers,
      Supplier<RoundSize> rounds) {
    this.rounds = rounds;
    this.archive = archive;
    this.host = host;
    var access = new ArchiveAccess(archive, new NewArchive(notes));
    watch = new ArchiveWatch(archive, settings.url(), access, notes, host::nowNanos);
    this.settings = settings;
    this.notes = notes;
    this.log = new CarriedLog(log, notes, this::logNeededAfter);
    this.helpers = helpers;
    writer = writerOf(archive.incarnation(), TxId.ZERO);
  }

  private Writer writerOf(long number, TxId start) {
    Archive part = archive.in(number);
    Bookmark bookmark = bookmarkIn(number);
    TxId through = bookmark.read().orElse(Comparators.max(log.base(), start));
    var archiver =
        new Archiver(part, log, host, start, through, settings.delay(), helpers, rounds.get());
    return new Writer(part, archiver, bookmark);
  }

  private Bookmark bookmarkIn(long part) {
    return new Bookmark(
        notes,
        part == archive.incarnation() ? settings.url() : URI.create(settings.url() + "#" + part));
  }

  /**
   * Does what is due, and returns how long to pause.
   *
   * @param revocations reads the committed rows of the table of revocations
   */
  public Duration step(Supplier<List<Row>> revocations) throws IOException {
    Writer current = writer;
    Archiver archiver = current.archiver;
    TxId before = archiver.progress().through();
    try {
      ReplicaStatus replicaStatus = host.replicaStatus();
      Ancestry ancestry = replicaStatus.ancestry();
      // A log that is empty, or that ends at a restore's mark, has no history of its own yet.
      TermHistory terms = replicaStatus.terms();
      if (ancestry == null
          || terms.lastTerm() <= Math.max(terms.incarnation().term(), archive.incarnation())) {
        return STARTING_PAUSE;
      }
      TermHistory committed = terms.truncateAfter(replicaStatus.committed().seqno());
      Optional<LogEntry> recovery = unfollowedBreakIn(committed);
      watch.forgetDroppedIfSettled(committed);
      // After a power cut, a node may not know that the break in its log is Committed.
      TermHistory blind =
          unfollowedBreakIn(terms).filter(BreakEntry::isBlind).map(_ -> terms).orElse(null);
      if (!look(self(ancestry, replicaStatus), before, blind) || watch.dropped().isPresent()) {
        return BUSY_PAUSE;
      }
      if (watch.allows(Use.WRITES)
          && replicaStatus.serving()
          && followRecovery(replicaStatus, recovery)) {
        return Duration.ZERO;
      }
      if (!watch.allows(Use.WRITES) || !isInItsPart() || lackedEnd().isPresent()) {
        return BUSY_PAUSE;
      }
      if (!replicaStatus.serving() || archive.key().isInDoubt()) {
        return STARTING_PAUSE;
      }
      saveRevocations(revocations.get());
      revocationsSeqno = replicaStatus.committed().seqno();
      boolean moved = archiver.step();
      watch.noteContradiction(null);
      if (moved) {
        return Duration.ZERO;
      }
      return archivedSeqno() < replicaStatus.committed().seqno() ? BUSY_PAUSE : IDLE_PAUSE;
    } catch (IOException e) {
      savedRevocations.clear();
      if (e instanceof Archiver.AheadException ahead) {
        watch.noteContradiction(ahead.archived());
      }
      throw e;
    } finally {
      if (!archiver.progress().through().equals(before)) {
        current.bookmark.write(archiver.progress().through());
        log.dropThrough(archiver.progress().through().seqno());
      }
    }
  }

  /** False while a founder may be about to begin the archive, whose absence is then no fault. */
  private boolean look(ArchiveAccess.Self self, TxId checked, @Nullable TermHistory blind)
      throws IOException {
    if (firstLookNanos.isEmpty()) {
      firstLookNanos = OptionalLong.of(host.nowNanos());
    }
    try {
      watch.look(self, checked, host.replicaStatus().leader() == null, blind);
      return true;
    } catch (AbsentArchiveException e) {
      if (archive.incarnation() > 0
          || self.hasArchived()
          || host.nowNanos() - firstLookNanos.getAsLong() >= FOUNDING_NANOS) {
        throw e;
      }
      return false;
    }
  }

  /** The entry that began the last recovery, if the disk has it and this node has not gone on. */
  private Optional<LogEntry> unfollowedBreakIn(TermHistory terms) {
    long term = terms.recoveryTerm();
    if (term <= Math.max(writer.part.incarnation(), terms.incarnation().term())) {
      return Optional.empty();
    }
    try {
      return log.read(terms.firstSeqnoAfter(term - 1).orElseThrow() - 1, 0).stream()
          .filter(entry -> entry.term() == term)
          .findFirst();
    } catch (TrimmedException | DamagedLogException _) {
      return Optional.empty();
    }
  }

  /**
   * Goes on in the part of a recovery that has been committed, and says whether it has.
   *
   * @param recovery the entry that began the last one, as the look has judged it
   */
  private boolean followRecovery(ReplicaStatus replicaStatus, Optional<LogEntry> recovery)
      throws IOException {
    long term = partFor(replicaStatus);
    if (isInItsPart() || missedRecovery().isPresent()) {
      return false;
    }
    if (term == archive.incarnation()) {
      writer = writerOf(term, TxId.ZERO);
      return true;
    }
    TermHistory terms = replicaStatus.terms();
    long cut = terms.firstSeqnoAfter(term - 1).orElseThrow() - 1;
    if (cut >= log.base().seqno() && recovery.isEmpty()) {
      return false; // The disk may still hold what was given up.
    }
    Epochs epochs = watch.epochs();
    long shared = epochs.thatBegan(term).map(Recovery::sharedSeqno).orElse(Long.MAX_VALUE);
    boolean isRecorded = shared <= cut;
    if (!isRecorded || bookmarkIn(term).read().isEmpty()) {
      long earlier = epochs.partBefore(archive.incarnation(), terms, term);
      long found = writerOf(earlier, TxId.ZERO).archiver.lastSharedThrough(cut);
      if (found < shared) {
        new Recovery(archive.incarnation(), term, new TxId(terms.termAt(cut), cut), found)
            .addTo(archive);
        shared = found;
      }
    }
    writer = writerOf(term, new TxId(terms.termAt(shared), shared));
    watch.noteContradiction(null);
    // The head of its first chunk is what stops the nodes that were given up.
    writer.archiver.hurry(cut + 1);
    return true;
  }

  /** The number of the part that this node's committed history goes on in. */
  private long partFor(ReplicaStatus replicaStatus) {
    TermHistory committed = replicaStatus.terms().truncateAfter(replicaStatus.committed().seqno());
    long term = committed.recoveryTerm();
    long recorded = watch.epochs().partBefore(archive.incarnation(), committed, Long.MAX_VALUE);
    // Release 0.3.0 went on in the same part after a recovery that gave up nothing archived.
    boolean hasGoneOn = watch.end().filter(end -> end.id().term() >= term).isPresent();
    return term > committed.incarnation().term() && !hasGoneOn ? term : recorded;
  }

  private boolean isInItsPart() {
    long part = writer.part.incarnation();
    return part == partFor(host.replicaStatus())
        && part == watch.epochs().lastPartOf(archive.incarnation());
  }

  /** The archive's last recovery, if this node is behind it or was given up by it. */
  Optional<Recovery> missedRecovery() {
    Epochs epochs = watch.epochs();
    return epochs
        .thatBegan(epochs.lastPartOf(archive.incarnation()))
        .filter(last -> last.term() > partFor(host.replicaStatus()));
  }

  /** See {@link ArchiveService#evidence}. */
  public ArchiveEvidence evidence() {
    return watch.evidence();
  }

  /** Lets a roll call end without the archive, until it is next reached. False if it is reached. */
  public boolean waive() {
    return watch.waive();
  }

  /** The log after this sequence number must not leave the disk. */
  public long logNeededAfter() {
    return watch.allows(Use.READS) ? Long.MAX_VALUE : writer.archiver.progress().through().seqno();
  }

  /** What the node gives and takes with a copy of the state. */
  public UnarchivedLog unarchivedLog() {
    return log;
  }

  /** Whether the entry after a sequence number came with a copy, and awaits the archive. */
  boolean isCarried(long seqno) {
    return log.isCarried(seqno);
  }

  /** A restore from the archive can reach this sequence number. */
  public long archivedSeqno() {
    Archiver.Progress progress = writer.archiver.progress();
    return progress.restorable() && watch.allows(Use.WRITES) && isInItsPart()
        ? progress.through().seqno()
        : 0;
  }

  /** The archive has every revocation through this sequence number. */
  public long revocationsSeqno() {
    return revocationsSeqno;
  }

  /** The archive's revocations, but for those with known keys. */
  public ArchivedRevocations revocations(Set<String> known) throws IOException {
    return ArchivedRevocations.in(archive, known);
  }

  ArchiveWatch watch() {
    return watch;
  }

  /** It is replaced after a recovery. */
  Writer writer() {
    return writer;
  }

  /** Every job that stores or deletes anything asks this first. */
  boolean mayWrite() {
    return watch.allows(Use.WRITES)
        && host.replicaStatus().serving()
        && !archive.key().isInDoubt()
        && isInItsPart()
        && aheadBy().isEmpty();
  }

  /** A commit that the archive holds and this cluster lacks. */
  Optional<TxId> aheadBy() {
    return watch.contradiction().map(LogPosition::id).or(this::lackedEnd);
  }

  /** Whether 0.1.0 or 0.2.0 began the history. */
  private boolean isFromEarlierRelease(ReplicaStatus replicaStatus) {
    Ancestry ancestry = replicaStatus.ancestry();
    return ancestry != null
        && ancestry
            .id()
            .equals(Ancestry.derivedId(archive.cluster(), replicaStatus.terms().incarnation()));
  }

  private ArchiveAccess.Self self(Ancestry ancestry, ReplicaStatus replicaStatus) {
    return new ArchiveAccess.Self(
        ancestry.id(),
        replicaStatus.terms().incarnation().term(),
        isFromEarlierRelease(replicaStatus),
        writer.bookmark.exists());
  }

  private void saveRevocations(List<Row> rows) throws IOException {
    if (savedRevocations.isEmpty() && !rows.isEmpty()) {
      savedRevocations.addAll(archive.listAll(archive.revocationFolder()));
    }
    for (Row row : rows) {
      if (savedRevocations.add(archive.revocationName(row.key()))) {
        archive.putRevocation(row.key(), row.value());
      }
    }
  }

  /** A node that lacks the archive's end may only be behind, until it has passed it or stopped. */
  private Optional<TxId> lackedEnd() {
    Optional<TxId> end = watch.end().map(LogPosition::id);
    ReplicaStatus replicaStatus = host.replicaStatus();
    TxId committed = replicaStatus.committed();
    Stop stop = replicaStatus.stop();
    return end.filter(
        id ->
            id.seqno() <= committed.seqno()
                ? replicaStatus.terms().termAt(id.seqno()) != id.term()
                : committed.term() > id.term()
                    || (stop != null
                        && stop.missing().stream().map(Missing::id).anyMatch(id::equals)));
  }
}
