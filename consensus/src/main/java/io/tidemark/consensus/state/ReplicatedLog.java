package io.tidemark.consensus.state;

import io.tidemark.api.Check;
import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import io.tidemark.consensus.history.HashCheck;
import io.tidemark.consensus.history.HeadVerdict;
import io.tidemark.consensus.history.Timeline;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Founding;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.message.Message.Anchor;
import io.tidemark.log.Ancestry;
import io.tidemark.log.Log;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.MemberHistory;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import io.tidemark.log.TermHistory;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The local log with its watermark, and the rules for comparing it with another member's. */
public final class ReplicatedLog {
  private final Log log;
  private final int messageBytes;
  private final Host host;
  private final Membership founders;
  private final int oldestProtocol;
  private final String cluster;
  private final @Nullable Founding founding;
  private TxId committed;
  private long provedSeqno;
  private boolean hasLeftOldReleases;
  private @Nullable Head latestHead;
  private TxId incarnation;

  private MemberHistory examined = MemberHistory.EMPTY;
  private boolean outgoingVoter;
  private @Nullable TermHistory termsOfAncestry;
  private @Nullable Ancestry ancestry;

  public ReplicatedLog(Log log, TxId committed, ConsensusSettings settings, Host host) {
    this.log = log;
    messageBytes = settings.messageBytes();
    founders = settings.founders();
    oldestProtocol = settings.oldestProtocol();
    cluster = settings.cluster();
    founding = settings.founding();
    incarnation = log.terms().incarnation();
    this.host = host;
    Check.that(contains(committed), "the engine's position is in the log", committed, log.last());
    log.release(committed.seqno());
    this.committed = idAt(log.released());
  }

  public TxId last() {
    return log.last();
  }

  public TxId committed() {
    return committed;
  }

  /** The history that this log is of, or null if it has none yet. */
  public @Nullable HistoryId history() {
    Ancestry own = ancestry();
    return own == null ? null : own.id();
  }

  /** The epoch of the last entry, or null while the log is empty. */
  public @Nullable Epoch epoch() {
    HistoryId own = history();
    return own == null ? null : log.terms().epochOf(own);
  }

  public TermHistory terms() {
    return log.terms();
  }

  /**
   * Whether a Committed list of members shuts out every release that is too old to share a cluster
   * with this one. Until then this member neither serves nor signs.
   */
  public boolean hasLeftOldReleases() {
    hasLeftOldReleases = hasLeftOldReleases || committedProtocol() >= oldestProtocol;
    return hasLeftOldReleases;
  }

  /** The head at the end of a committed entry, or null if that has left memory. */
  public @Nullable Head headAt(long seqno) {
    if (latestHead == null || latestHead.id().seqno() != seqno) {
      HistoryId own = history();
      latestHead =
          own == null || seqno == 0
              ? null
              : log.positionAt(seqno).map(at -> at.head(own)).orElse(null);
    }
    return latestHead;
  }

  /**
   * Judges a head against this log through {@code end}, which is its watermark or its last entry.
   *
   * @param onDisk what a reader of the log on disk found, if the head has left memory
   */
  public HeadVerdict judge(Head head, TxId end, HashCheck onDisk) {
    return new Timeline(ancestry(), log.terms().truncateAfter(end.seqno()), end)
        .judge(head, onDisk == HashCheck.UNKNOWN ? checkInMemory(head) : onDisk);
  }

  private HashCheck checkInMemory(Head head) {
    long seqno = head.id().seqno();
    return seqno > last().seqno() || !inMemoryAfter(seqno)
        ? HashCheck.UNKNOWN
        : log.positionAt(seqno).map(at -> HashCheck.of(head, at)).orElse(HashCheck.DIFFERS);
  }

  /** Whether this log has the first entry of a head's term. */
  boolean hasTermOf(Head head) {
    long term = head.id().term();
    return contains(new TxId(term, head.termStart()))
        && !log.terms().isOtherElection(term, head.termHash());
  }

  /** Keeps the entries through {@code seqno} from being truncated, as a head proves them. */
  void protect(long seqno) {
    provedSeqno = seqno;
  }

  /**
   * Drops the entries that reach {@code seqno} or beyond, unless one of them is a proved commit.
   */
  void dropFrom(long seqno) {
    long keep = Math.max(committed.seqno(), provedSeqno);
    if (keep < seqno) {
      for (LogEntry entry : log.entriesAfter(keep, Integer.MAX_VALUE)) {
        keep = entry.lastSeqno() < seqno ? entry.lastSeqno() : keep;
      }
      truncateAfter(idAt(keep));
    }
  }

  private void truncateAfter(TxId keep) {
    if (keep.seqno() < last().seqno()) {
      log.truncateAfter(keep.seqno());
      host.truncated(keep);
    }
  }

  /** Where this log's history was last restored, or null while it is empty and so fits any. */
  @Nullable TxId incarnation() {
    return last().seqno() == 0 ? null : incarnation;
  }

  /** See {@link TermHistory#hasBegun}. */
  public boolean hasBegun() {
    return log.terms().hasBegun();
  }

  /**
   * Whether a leader could go on from this log: it has a history, or an order to begin one here.
   */
  public boolean mayBeLed() {
    return hasBegun() || dueFounding() != null;
  }

  /** The order that the next entry must carry out, if that will be a history's first. */
  public @Nullable Founding dueFounding() {
    return founding != null && founding.after().equals(last()) ? founding : null;
  }

  /** See {@link io.tidemark.consensus.Consensus#ancestry}. */
  @SuppressWarnings("ReferenceEquality")
  public // It is asked at every step, and the terms seldom change.
  @Nullable Ancestry ancestry() {
    if (termsOfAncestry != log.terms()) {
      termsOfAncestry = log.terms();
      Founding due = dueFounding();
      TermHistory named =
          due == null ? log.terms() : log.terms().withFounding(last().seqno() + 1, due.history());
      ancestry = mayBeLed() ? Ancestry.of(named, cluster) : null;
    }
    return ancestry;
  }

  public MemberHistory members() {
    return log.members();
  }

  /** The members now: those of the latest entry that names any, committed or not. */
  public Membership membership() {
    List<MemberHistory.Step> steps = log.members().steps();
    return steps.isEmpty() ? founders : steps.getLast().membership();
  }

  /** The version of the protocol in the latest list that is committed. */
  public int committedProtocol() {
    return log.members().truncateAfter(committed.seqno()).latest().orElse(founders).protocol();
  }

  /** The last one or two lists, the later last. The earlier one is certainly committed. */
  public List<Membership> latestMemberships() {
    List<MemberHistory.Step> steps = log.members().steps();
    if (steps.isEmpty()) {
      return List.of(founders);
    }
    return steps.subList(Math.max(0, steps.size() - 2), steps.size()).stream()
        .map(MemberHistory.Step::membership)
        .toList();
  }

  /** Whether a roll call would still wait for a node that the latest entry has removed. */
  @SuppressWarnings("ReferenceEquality")
  public // A leader asks at every step.
  boolean hasOutgoingVoter() {
    if (examined != log.members()) {
      examined = log.members();
      List<NodeId> staying = membership().votersAndStaging();
      outgoingVoter =
          latestMemberships().stream().anyMatch(m -> !staying.containsAll(m.votersAndStaging()));
    }
    return outgoingVoter;
  }

  /** Entries after this one can be sent. */
  public long base() {
    return log.base().seqno();
  }

  public long unsyncedBytes() {
    return log.unsyncedBytes();
  }

  /** An ID names one entry and all before it, so this says whether two logs agree up to there. */
  public boolean contains(TxId id) {
    return id.seqno() <= log.last().seqno() && log.terms().termAt(id.seqno()) == id.term();
  }

  public boolean inMemoryAfter(long seqno) {
    return seqno >= log.memoryBase();
  }

  /** One message's worth of the entries after {@code seqno}, which must be in memory. */
  public List<LogEntry> messageAfter(long seqno) {
    return log.entriesAfter(seqno, messageBytes);
  }

  /** The running hash at an entry's end, if that is still in memory. */
  public Optional<Long> hashAt(long seqno) {
    return log.positionAt(seqno).map(LogPosition::hash);
  }

  public void append(LogEntry entry) {
    log.append(entry);
  }

  /** Appends one of a leader's own entries, which takes one ID and writes nothing to the store. */
  public void appendOwn(long term, LogEntry.Kind kind, byte[] payload) {
    append(new LogEntry(term, last().seqno() + 1, 1, kind, payload));
  }

  /** Raises the watermark to an entry's end, if that is higher. */
  public void commit(long seqno) {
    if (seqno > committed.seqno()) {
      Check.that(seqno <= last().seqno(), "the watermark is in the log", seqno, last().seqno());
      committed = idAt(seqno);
      log.release(seqno);
    }
  }

  public void reset(LogPosition checkpoint) {
    TxId id = checkpoint.id();
    Check.that(id.seqno() > committed.seqno(), "checkpoints agree with the log", id, committed);
    log.reset(checkpoint);
    committed = id;
    incarnation = checkpoint.terms().incarnation();
  }

  /** What a member whose last entry is of {@code term} needs in order to find where we fork. */
  public Anchor anchorFor(long term) {
    OptionalLong next = log.terms().firstSeqnoAfter(term);
    TxId end = next.isPresent() ? idAt(next.getAsLong() - 1) : last();
    return new Anchor(term, end, log.terms().hashOf(end.term()));
  }

  /**
   * Drops the entries that an anchor shows its author to lack. Each anchor settles at least one
   * term, so a fork is found in one step unless several leaders in a row failed.
   *
   * @return whether this log is now known to be a prefix of the author's
   */
  public boolean alignTo(Anchor anchor) {
    TxId theirs = anchor.end();
    if (last().term() > anchor.term()) {
      return false;
    }
    if (holdsACommitBeyond(anchor)) {
      // The author is out of date: we have this from a later term, by way of a checkpoint.
      return false;
    }
    TxId keep = mostInCommonWith(anchor);
    truncateAfter(keep);
    return keep.term() == theirs.term();
  }

  /** Whether this log holds a commit that the anchor's author lacks. */
  public boolean holdsACommitBeyond(Anchor anchor) {
    return last().term() <= anchor.term()
        && mostInCommonWith(anchor).seqno() < Math.max(committed.seqno(), provedSeqno);
  }

  /**
   * Whether this log and the anchor's author have committed different things. A leader that only
   * lacks a commit may have been deposed before it.
   */
  public boolean conflictsWith(Anchor anchor, long theirCommitted) {
    return last().term() <= anchor.term()
        && mostInCommonWith(anchor).seqno() < Math.min(committed.seqno(), theirCommitted);
  }

  private TxId mostInCommonWith(Anchor anchor) {
    TxId theirs = anchor.end();
    if (log.terms().isOtherElection(theirs.term(), anchor.termHash())) {
      return anchorFor(theirs.term() - 1).end();
    }
    TxId end = anchorFor(theirs.term()).end();
    return end.term() == theirs.term() && end.seqno() > theirs.seqno() ? theirs : end;
  }

  private TxId idAt(long seqno) {
    return new TxId(log.terms().termAt(seqno), seqno);
  }
}
