package io.tidemark.server.archive;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.consensus.history.ArchiveEvidence;
import io.tidemark.consensus.history.Missing;
import io.tidemark.consensus.history.Stop;
import io.tidemark.log.Ancestry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.log.TermHistory;
import io.tidemark.log.disk.Disk;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.archive.ArchiveAccess.Use;
import io.tidemark.server.config.ArchiveConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Collectors;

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

  private final Archive archive;
  private final Archiver.Host host;
  private final ArchiveWatch watch;
  private final Bookmark bookmark;
  private final Archiver archiver;
  private final Set<String> savedRevocations = new HashSet<>();
  private volatile long revocationsSeqno;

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
    this.archive = archive;
    this.host = host;
    var access = new ArchiveAccess(archive, new NewArchive(notes));
    watch = new ArchiveWatch(archive, access, notes, host::nowNanos);
    bookmark = new Bookmark(notes, settings.url());
    TxId through = bookmark.read().orElse(log.base());
    archiver = new Archiver(archive, log, host, through, settings.delay(), helpers);
  }

  /**
   * Does what is due, and returns how long to pause.
   *
   * @param revocations reads the committed rows of the table of revocations
   */
  public Duration step(Supplier<List<Row>> revocations) throws IOException {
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
      watch.look(self(ancestry, replicaStatus), before);
      Stop stop = replicaStatus.stop();
      if (stop != null && watch.allows(Use.WRITES)) {
        Succession.of(archive).noteFork(stop.forkedTerm());
      }
      if (!watch.allows(Use.WRITES) || lackedEnd().isPresent()) {
        return BUSY_PAUSE;
      }
      if (!replicaStatus.serving()) {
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
        bookmark.write(archiver.progress().through());
      }
    }
  }

  /** See {@link ArchiveService#evidence}. */
  public ArchiveEvidence evidence() {
    return watch.evidence();
  }

  /** The log after this sequence number must not leave the disk. */
  public long logNeededAfter() {
    return watch.allows(Use.READS) ? Long.MAX_VALUE : archiver.progress().through().seqno();
  }

  /** A restore from the archive can reach this sequence number. */
  public long archivedSeqno() {
    Archiver.Progress progress = archiver.progress();
    return progress.restorable() && watch.allows(Use.WRITES) ? progress.through().seqno() : 0;
  }

  /** The archive has every revocation through this sequence number. */
  public long revocationsSeqno() {
    return revocationsSeqno;
  }

  /** The keys of the archive's revocations, but for the known ones. */
  public Set<String> revocationKeys(Set<String> known) throws IOException {
    if (Succession.of(archive).isEmpty()) {
      throw ArchiveAccess.notThere();
    }
    return archive.revocationsOtherThan(known).keySet().stream()
        .map(Bytes::asUtf8)
        .collect(Collectors.toSet());
  }

  ArchiveWatch watch() {
    return watch;
  }

  Archiver archiver() {
    return archiver;
  }

  /** Every job that stores or deletes anything asks this first. */
  boolean mayWrite() {
    return watch.allows(Use.WRITES) && host.replicaStatus().serving() && aheadBy().isEmpty();
  }

  /** A commit that the archive holds and this cluster lacks. */
  Optional<TxId> aheadBy() {
    return watch.contradiction().map(LogPosition::id).or(this::lackedEnd);
  }

  /** Whether 0.1.0 or 0.2.0 began the history. */
  boolean isFromEarlierRelease(ReplicaStatus replicaStatus) {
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
        replicaStatus.head() != null,
        bookmark.exists());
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
