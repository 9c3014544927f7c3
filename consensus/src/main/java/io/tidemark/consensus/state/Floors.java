package io.tidemark.consensus.state;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import io.tidemark.consensus.history.ArchiveEvidence;
import io.tidemark.consensus.history.HashCheck;
import io.tidemark.consensus.history.HeadVerdict;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.message.Message.Anchor;
import io.tidemark.consensus.message.Proofs;
import io.tidemark.consensus.rejoin.RecoveryPlan;
import io.tidemark.consensus.state.FloorSet.Kept;
import io.tidemark.log.Floor;
import io.tidemark.log.Log;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The commits that this member has had proof of, until its committed log contains them. They come
 * from clients, peers, the logbook and the archive, and travel with hellos and votes.
 *
 * <p>A member whose log {@linkplain #lacksAny lacks} one does not stand, lead or end a roll call.
 * In a sound cluster that costs nothing, because such a log could not have won. If a committed log
 * has something else in a floor's place, the history has forked, and every member that hears of it
 * {@linkplain #halts halts}. A recovery gives up all floors of earlier terms.
 */
public final class Floors {
  private final Timing timing;
  private final Log disk;
  private final ReplicatedLog log;
  private final Host host;
  private final FloorSet set = new FloorSet();
  private final List<Kept> all = set.all();

  private @Nullable Epoch recovering;

  /** Whether the archive was waived at some time during that recovery. */
  private boolean wasWaived;

  private @Nullable Head ownHead;
  private ArchiveEvidence archive = ArchiveEvidence.NONE;
  private List<String> revoked = List.of();
  private TxId reviewedLast = TxId.ZERO;
  private TxId reviewedCommit = TxId.ZERO;
  private boolean changed;
  private boolean lacksAny;
  private boolean forked;
  private boolean saveNow;
  private long tidiedAt;

  Floors(Timing timing, Log disk, ReplicatedLog log, Host host, long now) {
    this.timing = timing;
    this.disk = disk;
    this.log = log;
    this.host = host;
    tidiedAt = now;
    disk.vote().floors().forEach(floor -> changed |= set.add(floor, now));
    all.forEach(kept -> kept.saved = true);
    add(Floor.atLeast(disk.heldEarlier()), HashCheck.UNKNOWN, now);
    review();
  }

  /**
   * Takes a floor, unless the committed log contains it or it binds nobody.
   *
   * @param onDisk what a reader of the log on disk found, for a head that has left memory
   */
  public void add(Floor floor, HashCheck onDisk, long now) {
    HeadVerdict verdict = judge(floor, log.committed(), onDisk);
    Floor judged = floor.withForked(floor.forked() || isFork(floor, verdict));
    if (!isSettled(judged, verdict) && !isRevoked(judged)) {
      changed |= set.add(judged, now);
    }
  }

  /** Takes what a peer has sent. */
  public void hear(String peer, Proofs theirs, long now) {
    Head head = theirs.head();
    if (head != null) {
      add(Floor.of(head, peer, ""), HashCheck.UNKNOWN, now);
    }
    // A member that a recovery gave up still has the fork that the recovery ended.
    boolean sameEpoch = theirs.epoch() != null && Objects.equals(theirs.epoch(), log.epoch());
    for (Floor floor : theirs.floors()) {
      add(floor.withForked(floor.forked() && sameEpoch), HashCheck.UNKNOWN, now);
    }
    revoked = theirs.floors().stream().filter(this::isRevoked).map(Floor::serial).toList();
    changed |= all.removeIf(kept -> theirs.revoked().contains(kept.floor.serial()));
    Epoch next = theirs.recovering();
    if (next != null) {
      giveUpBefore(next);
    }
    review();
  }

  /** Lets a recovery begin an epoch. Floors of earlier terms bind nobody from now on. */
  public void giveUpBefore(Epoch next) {
    if (isNewRecovery(next)) {
      recovering = next;
      wasWaived |= archive.state() == ArchiveEvidence.State.WAIVED;
      changed = true;
      review();
    }
  }

  private boolean isNewRecovery(Epoch next) {
    return mayBegin(next) && (recovering == null || next.firstTerm() > recovering.firstTerm());
  }

  private boolean mayBegin(Epoch next) {
    return (log.history() == null || next.history().equals(log.history()))
        && next.firstTerm() > log.committed().term();
  }

  /** The least term of the leader that must commit a recovery's break, or 0 if none is due. */
  public long breakTerm() {
    return recovering != null && recovering.history().equals(log.history())
        ? recovering.firstTerm()
        : 0;
  }

  /**
   * The term through which a recovery can vouch that this log shares every commit that it gives up.
   * An ID that is missing from there on is lost, and not Invalid.
   */
  public long lastSharedTerm() {
    long shared = log.committed().term();
    for (Kept kept : all) {
      Head head = kept.floor.head();
      if (head != null && kept.contradicted) {
        // If the branches do not share the head's term, they may have parted in any before it.
        shared = Math.min(shared, log.hasTermOf(head) ? head.id().term() : 0);
      } else if (head != null && !log.hasTermOf(head)) {
        // Old images may have elected a leader below the head's term, so that it seems only ahead.
        shared = Math.min(shared, log.terms().breakTerm());
      }
    }
    return shared;
  }

  /** Drops the log's last entries if a head that is being given up shows that they were undone. */
  public void dropRefutedEntries() {
    RecoveryPlan.firstRefuted(log.last(), all(log.history())).ifPresent(log::dropFrom);
  }

  /** Looks at the archive, and brings the vote file up to date if that is due. */
  public void advance(long now) {
    ArchiveEvidence latest = host.archive();
    if (!latest.equals(archive)) {
      archive = latest;
      latest
          .heads()
          .forEach(head -> add(Floor.of(head, Floor.ARCHIVE, ""), HashCheck.UNKNOWN, now));
    }
    wasWaived = recovering != null && (wasWaived || latest.state() == ArchiveEvidence.State.WAIVED);
    boolean tidy = now - tidiedAt >= timing.patience();
    if (tidy) {
      tidiedAt = now;
      changed |= all.removeIf(kept -> isRevoked(kept.floor));
    }
    // Once when a floor becomes overdue, and then once a second for those that have come since.
    if (!all.isEmpty()
        && all.stream().anyMatch(kept -> isOverdue(kept, now) && (tidy || !kept.saved))) {
      saveSoon();
    }
    review();
    // One write at a time, so that a stalled disk queues nothing.
    if ((tidy || saveNow) && disk.vote().floors().equals(disk.durableVote().floors())) {
      saveNow = false;
      disk.saveVote(disk.vote().withFloors(select(kept -> kept.saved)));
    }
  }

  /** Has the present floors written without the usual wait for the log to catch up. */
  public void saveSoon() {
    all.forEach(kept -> kept.saved = true);
    saveNow = true;
  }

  /** Judges the floors again, if they or the log have changed. */
  public void review() {
    if (!changed && log.last().equals(reviewedLast) && log.committed().equals(reviewedCommit)) {
      return;
    }
    changed = false;
    reviewedLast = log.last();
    reviewedCommit = log.committed();
    if (recovering != null && !mayBegin(recovering)) {
      recovering = null;
    }
    all.removeIf(this::judgeAgain);
    latestEpoch().ifPresent(this::dropFloorsBefore);
    lacksAny = false;
    forked = false;
    long proved = 0;
    for (Kept kept : all) {
      lacksAny |= binds(kept) && !kept.inLog.isHeld();
      forked |= binds(kept) && kept.floor.forked();
      if (kept.floor.forked() && !kept.saved) {
        saveSoon();
      }
      if (kept.floor.head() != null && kept.inLog.isHeld()) {
        proved = Math.max(proved, kept.floor.id().seqno());
      }
    }
    log.protect(proved);
  }

  /**
   * A fork is remembered until the break is committed on this member, and not only on the leader. A
   * member that was cut off during the recovery learns of it only from a head of the new epoch.
   */
  private void dropFloorsBefore(Epoch epoch) {
    if (forked && isNewRecovery(epoch)) {
      recovering = epoch;
    }
    all.removeIf(
        kept ->
            kept.floor.id().term() < epoch.firstTerm()
                && (recovering == null || !(kept.contradicted || kept.floor.forked())));
  }

  /** Returns whether the floor is settled. */
  private boolean judgeAgain(Kept kept) {
    HeadVerdict verdict = judge(kept.floor, log.committed(), HashCheck.UNKNOWN);
    kept.contradicted = verdict == HeadVerdict.CONTRADICTED;
    if (!kept.floor.forked() && isFork(kept.floor, verdict)) {
      kept.floor = kept.floor.withForked(true);
      saveNow = true;
    }
    kept.inLog =
        verdict == HeadVerdict.AHEAD || kept.floor.forked() || kept.contradicted
            ? judge(kept.floor, log.last(), HashCheck.UNKNOWN)
            : verdict;
    return isSettled(kept.floor, verdict);
  }

  private HeadVerdict judge(Floor floor, TxId end, HashCheck onDisk) {
    Head head = floor.head();
    if (head == null) {
      return end.compareTo(floor.id()) < 0 ? HeadVerdict.AHEAD : HeadVerdict.CONTAINED;
    }
    HeadVerdict verdict = log.judge(head, end, onDisk);
    // If nothing else explains the fork, the hash that showed it has left memory since.
    return floor.forked() && verdict == HeadVerdict.TOO_OLD && !seesOtherSideOfFork()
        ? log.judge(head, end, HashCheck.DIFFERS)
        : verdict;
  }

  private boolean seesOtherSideOfFork() {
    return all.stream()
        .map(kept -> kept.floor.head())
        .filter(Objects::nonNull)
        .anyMatch(
            head -> log.judge(head, log.last(), HashCheck.UNKNOWN) == HeadVerdict.CONTRADICTED);
  }

  /** A head of a later epoch shows no fork, but that a recovery gave this log up. */
  private boolean isFork(Floor floor, HeadVerdict inCommitted) {
    return inCommitted == HeadVerdict.CONTRADICTED && epochOf(floor) <= log.terms().breakTerm();
  }

  private boolean isSettled(Floor floor, HeadVerdict inCommitted) {
    return switch (inCommitted) {
      case AHEAD, CONTRADICTED -> false;
      case GIVEN_UP, FOREIGN -> true;
      case CONTAINED, TOO_OLD -> !floor.forked() || floor.id().term() < log.terms().breakTerm();
    };
  }

  private boolean isRevoked(Floor floor) {
    return !floor.serial().isEmpty() && host.isRevoked(floor.holder(), floor.serial());
  }

  /** The latest epoch that a floor shows this history to have begun. */
  private Optional<Epoch> latestEpoch() {
    Epoch latest = null;
    for (Kept kept : all) {
      Head head = kept.floor.head();
      if (head != null
          && kept.floor.isOf(log.history())
          && (latest == null || head.epoch().firstTerm() > latest.firstTerm())) {
        latest = head.epoch();
      }
    }
    return Optional.ofNullable(latest);
  }

  private static long epochOf(Floor floor) {
    Head head = floor.head();
    return head == null ? 0 : head.epoch().firstTerm();
  }

  private boolean binds(Kept kept) {
    return binds(kept, log.history());
  }

  private boolean binds(Kept kept, @Nullable HistoryId history) {
    Floor floor = kept.floor;
    boolean isBeingGivenUp =
        recovering != null
            && floor.isOf(recovering.history())
            && floor.id().term() < recovering.firstTerm();
    return floor.isOf(history) && kept.inLog != HeadVerdict.GIVEN_UP && !isBeingGivenUp;
  }

  private boolean isOverdue(Kept kept, long now) {
    return now - kept.heardAt >= timing.patience();
  }

  private List<Floor> select(Predicate<Kept> wanted) {
    return all.stream().filter(wanted).map(kept -> kept.floor).toList();
  }

  /** Whether the log lacks a proved commit. A follower that lags does, and that stops nothing. */
  public boolean lacksAny() {
    return lacksAny;
  }

  /** The proved commits that the log lacks. */
  public List<Floor> lacking() {
    return select(kept -> binds(kept) && !kept.inLog.isHeld());
  }

  /** The floors that bind a log of this history, of those that were known at {@code heardBy}. */
  public List<Floor> binding(@Nullable HistoryId history, long heardBy) {
    return select(kept -> binds(kept, history) && kept.heardAt <= heardBy);
  }

  /** The floors of this history, including those that a recovery is giving up. */
  public List<Floor> all(@Nullable HistoryId history) {
    return select(kept -> kept.floor.isOf(history));
  }

  /** Whether the member must neither serve, vote, replicate nor truncate. */
  public boolean halts() {
    return forked || archive.state() == ArchiveEvidence.State.TAKEN_OVER || dropped() != null;
  }

  /** Whether a break that is made now may give up archived commits that nobody has seen. */
  public boolean isBlind() {
    return wasWaived
        || archive.state() == ArchiveEvidence.State.WAIVED
        || archive.state() == ArchiveEvidence.State.NOT_REACHED;
  }

  /** Such a commit, once the archive has shown it. It halts the member until the next recovery. */
  public @Nullable TxId dropped() {
    ArchiveEvidence.Dropped dropped = archive.dropped();
    return dropped != null && recovering == null && dropped.breakTerm() == log.terms().breakTerm()
        ? dropped.id()
        : null;
  }

  /** Whether a recovery has chosen one side of a fork, and has yet to commit its break here. */
  public boolean isEndingFork() {
    return recovering != null && all.stream().anyMatch(kept -> kept.floor.forked());
  }

  /**
   * Whether this log is on the other side of a fork from the anchor's author. Its watermark need
   * not show that: a head may prove one of its later entries, which it then keeps.
   */
  public boolean isOnLosingSideOf(Anchor anchor) {
    return (halts() || isEndingFork()) && log.holdsACommitBeyond(anchor);
  }

  /** Whether the committed log has something else in the place of a proved commit. */
  public boolean contradicted() {
    return lacksAny && all.stream().anyMatch(kept -> binds(kept) && kept.contradicted);
  }

  /** Whether a member with no leader should find out who has what, as no election may help it. */
  public boolean needsRollCall(long now) {
    return halts()
        || contradicted()
        || (lacksAny
            && all.stream()
                .anyMatch(kept -> binds(kept) && !kept.inLog.isHeld() && isOverdue(kept, now)));
  }

  /** Whether something was Committed in a later term, so that no lease of this one is left. */
  public boolean provesTermAfter(long term) {
    return lacksAny && all.stream().anyMatch(kept -> binds(kept) && kept.floor.id().term() > term);
  }

  /** Whether a log that ends at {@code last} is sure to lack a proved commit. */
  public boolean isAbove(TxId last) {
    return all.stream().anyMatch(kept -> binds(kept) && kept.floor.id().compareTo(last) > 0);
  }

  /**
   * Whether a log that ends at {@code last} is sure to have a commit that this log has something
   * else in place of. What this log has from there on can never be Committed, however late its
   * term.
   */
  public boolean isRefutedBy(TxId last, long termHash) {
    return recovering == null
        && refuting().stream()
            .anyMatch(
                head ->
                    head.id().term() == last.term()
                        && head.id().seqno() <= last.seqno()
                        && head.termHash() == termHash);
  }

  /** It includes those being given up, so that all roll calls of a recovery choose one log. */
  private List<Head> refuting() {
    return select(kept -> kept.inLog == HeadVerdict.CONTRADICTED).stream()
        .map(floor -> Objects.requireNonNull(floor.head()))
        .toList();
  }

  public ArchiveEvidence archive() {
    return archive;
  }

  /** The last commit that is known to be on this member's disk. */
  public @Nullable Head ownHead() {
    long seqno = Math.min(log.committed().seqno(), disk.durable().seqno());
    if (ownHead == null || ownHead.id().seqno() < seqno) {
      Head later = log.headAt(seqno);
      ownHead = later == null ? ownHead : later;
    }
    return ownHead;
  }

  /** What this member passes on. */
  public Proofs proofs() {
    review();
    return new Proofs(log.epoch(), ownHead(), select(_ -> true), refuting(), recovering, revoked);
  }
}
