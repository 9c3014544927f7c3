package io.tidemark.consensus;

import io.tidemark.api.Check;
import io.tidemark.api.TxId;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.contact.Health;
import io.tidemark.consensus.contact.Roster;
import io.tidemark.consensus.history.HashCheck;
import io.tidemark.consensus.history.HeadVerdict;
import io.tidemark.consensus.history.Stop;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.Host.LogRead;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.membership.MemberChange;
import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.rejoin.RecoveryPlan;
import io.tidemark.consensus.replication.DiskReads;
import io.tidemark.consensus.role.Follower;
import io.tidemark.consensus.role.Leader;
import io.tidemark.consensus.role.PlannedReboot;
import io.tidemark.consensus.role.RaftRoles;
import io.tidemark.consensus.role.RollCall;
import io.tidemark.consensus.state.HardState;
import io.tidemark.consensus.state.ReplicatedLog;
import io.tidemark.log.Ancestry;
import io.tidemark.log.Floor;
import io.tidemark.log.Log;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.Membership;
import io.tidemark.log.WitnessState;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One member's part in the protocol. One thread owns it and its {@link Log}, and repeats:
 *
 * <ol>
 *   <li>pass in what has arrived: {@link #receive}, {@link #logRead};
 *   <li>if {@link #canPropose()}, {@link #propose} what is sealed;
 *   <li>{@link #advance()};
 *   <li>read {@link #committed()}, {@link #leaseUntilNanos()} and {@link #confirmedRead()}.
 * </ol>
 *
 * <p>Any input may append to the log or change the role, so a batch whose IDs are already assigned
 * must be proposed before the next one. An exception means a broken invariant: stop the node.
 */
public final class Consensus {
  /** A time before every clock reading. */
  public static final long NEVER = Timing.NEVER;

  private final LongSupplier clock;
  private final ReplicatedLog log;
  private final HardState state;
  private final Health health;
  private final Roster roster;
  private final DiskReads reads;
  private final RaftRoles roles;
  private final int protocol;

  /**
   * Starts a member on a log that has just been recovered, and is all on disk.
   *
   * @param committed a position in the log known to be committed: what the engine has flushed
   * @param witness what {@link Host#witness} was last given, but only if the disk is known to hold
   *     all of that. The member then resumes that boot, confirmed
   * @param clock monotonic nanoseconds that count suspended time, with one origin for as long as
   *     the witness survives. All members' clocks must run within 1% of the true rate
   * @param random draws the boot ID, so it must not repeat across starts
   */
  public Consensus(
      ConsensusSettings settings,
      Log disk,
      TxId committed,
      @Nullable WitnessState witness,
      Host host,
      LongSupplier clock,
      RandomGenerator random) {
    this.clock = clock;
    protocol = settings.protocol();
    log = new ReplicatedLog(disk, committed, settings, host);
    state = new HardState(settings, disk, log, witness, host, clock.getAsLong(), random);
    health = new Health(settings.timing());
    roster = new Roster(settings, state, log, health, host, random);
    reads = new DiskReads(log, settings.timing(), settings.messageBytes(), host);
    roles = new RaftRoles(settings, state, log, roster, health, reads, host, clock);
  }

  /** Takes a message from either lane. The transport has checked that it is from this cluster. */
  public void receive(Message message) {
    roles.receive(message);
  }

  /** Answers {@link Host#readLog}. Entries that have been truncated since are ignored. */
  public void logRead(LogRead read, List<LogEntry> entries) {
    if (reads.finish(read, entries)) {
      roles.logRead(read, entries);
    }
  }

  /**
   * Notices what has become durable, fires timers, and sends what is due. Call it after each batch
   * of inputs, after each sync, and at least every 5 ms.
   */
  public void advance() {
    requireProtocol();
    roles.advance();
  }

  /**
   * Whether a transaction may be given an ID now: this node leads, holds its lease, is not handing
   * over, and its disk is keeping up.
   */
  public boolean canPropose() {
    return roles.current() instanceof Leader leader && leader.canPropose(clock.getAsLong());
  }

  /** How long a leader should let writes gather after it has proposed an entry. */
  public long entrySpacingNanos() {
    return roles.current() instanceof Leader leader ? leader.entrySpacingNanos() : 0;
  }

  /**
   * Whether commits or votes are likely to wait for this node's disk. A leader and its neighbours
   * have a round trip to spare if the majority needs another region, and may sync less often.
   */
  public boolean isSyncUrgent() {
    return roles.current().isSyncUrgent();
  }

  /** Why this node must serve nothing, if a proved commit is the cause. */
  public @Nullable Stop stop() {
    Stop stop = roles.current().stop();
    return stop == null && state.floors().isEndingFork() ? Stop.endingFork() : stop;
  }

  /** Whether the node must keep its disk as it is, so that no checkpoint may be installed. */
  public boolean isHalted() {
    return state.floors().halts();
  }

  /**
   * The newest head that this node may sign: it is Committed, and on this node's disk. Null until
   * the cluster {@link #hasLeftOldReleases}, and while the node is unconfirmed or stopped.
   */
  public @Nullable Head head() {
    return hasLeftOldReleases() && confirmed() && stop() == null ? state.floors().ownHead() : null;
  }

  /** The head at the end of a committed entry, or null if that has left memory. */
  public @Nullable Head headAt(TxId committed) {
    return log.headAt(committed.seqno());
  }

  /**
   * Judges a head against the committed log. It changes nothing.
   *
   * @param onDisk what a reader of the log on disk found, after {@link HeadVerdict#TOO_OLD}
   */
  public HeadVerdict judge(Head head, HashCheck onDisk) {
    return log.judge(head, log.committed(), onDisk);
  }

  /** Takes a head whose signature has been verified, which counts as an input. */
  public void show(Floor proved, HashCheck onDisk) {
    roles.show(proved, onDisk);
  }

  /**
   * Whether this member may propose though its lease has run out. It must then tell nobody of the
   * outcomes until a majority has acknowledged a later round or entry.
   */
  public boolean canProposeWithoutLease() {
    return roles.current() instanceof Leader leader
        && leader.canProposeWithoutLease(clock.getAsLong());
  }

  /**
   * Appends a batch of this term that follows the log's last entry. {@link #canPropose()} or {@link
   * #canProposeWithoutLease()} must have been true since the last input. The next {@link
   * #advance()} sends it.
   */
  public void propose(LogEntry entry) {
    Check.that(
        isLeader() && entry.term() == term(), "only the term's leader proposes", term(), entry);
    log.append(entry);
  }

  /**
   * Asks for a round to a majority on behalf of the linearizable reads that have arrived, and
   * returns their ticket. Only a leader may ask, and tickets mean nothing after its term.
   */
  public long beginRead() {
    if (roles.current() instanceof Leader leader) {
      return leader.beginRead();
    }
    throw new IllegalStateException("only a leader confirms reads");
  }

  /** Reads with a ticket up to this one are linearizable at {@link #committed()} or later. */
  public long confirmedRead() {
    return roles.current() instanceof Leader leader ? leader.confirmedRead() : 0;
  }

  /**
   * Starts handing leadership to a member, where it then stays for five minutes even if another is
   * better placed. Proposals pause once it has caught up. If that takes too long, this node goes on
   * leading.
   *
   * @return false unless this node leads and {@code to} is itself, or a confirmed voter in reach
   */
  public boolean transferLeadership(String to) {
    return roles.current() instanceof Leader leader && leader.transferTo(to, clock.getAsLong());
  }

  /**
   * Lets this member's machine reboot, even if the others have no majority without it. Call it
   * after the last step of a process that stops on purpose, and then let the disk finish its
   * writes.
   */
  public void prepareForReboot() {
    if (!health.stalled()) {
      PlannedReboot.prepare(state, log, roster, clock.getAsLong());
    }
  }

  /** Keeps this member from leading, as it is about to stop. It still votes. */
  public void retire() {
    health.onStopping();
    roster.standAside(Long.MAX_VALUE / 4, clock.getAsLong());
  }

  /**
   * Says how much of the log the host has applied. Leadership goes only to a member that has
   * applied it all, and leaves one that is {@code stuck} if another could do better.
   */
  public void applied(long seqno, boolean stuck) {
    health.onApplied(seqno, stuck);
  }

  /** Whether this process waits for a processor longer than it runs, again and again. */
  public boolean isStarved() {
    return health.isStarved(clock.getAsLong());
  }

  /** About what repeated pauses of the process add to each of its answers. */
  public long recentPauseNanos() {
    return health.pauseDelayNanos();
  }

  /** Says how much of the log the host's engine has taken, and whether commits pile up there. */
  public void drained(long seqno, boolean isBehind) {
    health.onDrained(seqno, isBehind);
  }

  /**
   * Says whether the host's proposals queue on their way to the leader, whose link may be the
   * cause. Unlike all else here, any thread may call this.
   */
  public void setProposalsQueue(boolean queue) {
    health.setProposalsQueue(queue);
  }

  /**
   * Appends a change of the members, which counts as an input. It is done when {@link
   * #settledMembership()} shows it, and may instead be undone with the rest of this term's entries.
   *
   * @return false if this node does not lead, or cannot begin a change yet; ask again
   * @throws IllegalStateException if the member must first catch up, or hand leadership over
   * @throws IllegalArgumentException for an unknown name, or if no working majority would be left
   */
  public boolean change(MemberChange change) {
    return roles.current() instanceof Leader leader && leader.change(change, clock.getAsLong());
  }

  /** See {@link ReplicatedLog#hasLeftOldReleases}. */
  public boolean hasLeftOldReleases() {
    return log.hasLeftOldReleases();
  }

  /**
   * Whether every member runs this release for good, so that its new formats and messages may be
   * used. After a start it is false until the node knows of that commit again.
   */
  public boolean isOnlyRelease() {
    return log.committedProtocol() >= Membership.NEWEST_PROTOCOL;
  }

  /**
   * This member's history and its ancestors, or null on a disk that waits to be founded or filled.
   */
  public @Nullable Ancestry ancestry() {
    return log.ancestry();
  }

  private void requireProtocol() {
    if (log.membership().protocol() > protocol) {
      throw new IllegalStateException(
          "the cluster has moved to protocol %d, and this release speaks only %d. Start a later one"
              .formatted(log.membership().protocol(), protocol));
    }
  }

  /** The members that this node counts: those of its latest entry, committed or not. */
  public Membership membership() {
    return log.membership();
  }

  /** The same, once they are committed and no roll call would wait for one that has left. */
  public Optional<Membership> settledMembership() {
    return log.members().changedAt() <= committed().seqno() && !log.hasOutgoingVoter()
        ? log.members().latest()
        : Optional.empty();
  }

  /**
   * Lets this node's roll call go on with the named members only, and however many of their disks
   * are empty. A commit that only the others held is lost. The term jumps, so that no ID is used
   * again, and the next leader marks the gap.
   *
   * @param named empty for all members
   * @param lost the proved commits that the operator gives up, by the last ID in each term
   * @param date now, on the wall clock
   * @return empty if this node is not calling the roll
   * @throws IllegalArgumentException with nothing changed, unless the named ones are those that
   *     answer, are a majority, and have something to go on from; or if it would lose a commit that
   *     must be named
   */
  public Optional<RecoveryPlan> recover(Set<String> named, List<TxId> lost, Instant date) {
    return rollCall().map(rollCall -> rollCall.recover(named, lost, clock.getAsLong(), date));
  }

  /** What {@link #recover} would return or throw. It changes nothing. */
  public Optional<RecoveryPlan> planRecovery(Set<String> named, List<TxId> lost) {
    return rollCall().map(rollCall -> rollCall.planRecovery(named, lost, clock.getAsLong()));
  }

  private Optional<RollCall> rollCall() {
    return roles.current() instanceof RollCall rollCall ? Optional.of(rollCall) : Optional.empty();
  }

  /** Whether a fetched checkpoint is still of use, that is, the log has not reached it anyway. */
  public boolean wants(TxId checkpoint) {
    return !isLeader() && !log.contains(checkpoint);
  }

  /**
   * Resets the log to a checkpoint that this node {@link #wants}, and makes that the watermark. The
   * engine must already hold it durably, and the caller drops its window.
   */
  public void install(LogPosition checkpoint) {
    Check.that(
        wants(checkpoint.id()),
        "only a wanted checkpoint is installed",
        checkpoint.id(),
        log.last());
    roles.install(checkpoint);
  }

  /** The watermark. It never falls, is in the log, and may be ahead of this node's own disk. */
  public TxId committed() {
    return log.committed();
  }

  /**
   * Until this reading of the clock, nothing now in the log can be reported Invalid anywhere; or
   * {@link #NEVER}. On the leader it also means that no later leader exists and that its first
   * entry is Committed, so that it may say Pending. A leader that hands over ends that second
   * meaning early: check it again before sending anything from the same step.
   */
  public long leaseUntilNanos() {
    return roles.current().leaseUntilNanos();
  }

  /** The time from which that lease is counted. */
  public long leaseSinceNanos() {
    return roles.current().leaseSinceNanos();
  }

  /** The watermark that a leader has announced, which this node's log may not have reached. */
  public long announcedSeqno() {
    return roles.current() instanceof Follower follower ? follower.leaderCommitted() : 0;
  }

  public boolean isLeader() {
    return roles.current() instanceof Leader;
  }

  public long term() {
    return state.term();
  }

  /** The leader of {@link #term()}, if this node hears from one or is it. */
  public @Nullable String leader() {
    return roles.current().leader();
  }

  /** Whether this start is known to have forgotten nothing. Until then it must not serve. */
  public boolean confirmed() {
    return state.confirmed();
  }

  /** Members that are catching up need the entries after this one; keep them if space allows. */
  public long neededAfter() {
    return roster.neededAfter(clock.getAsLong());
  }

  /** Figures for {@code status}. It allocates, so call it a few times a second at most. */
  public Overview overview() {
    return Overview.of(roles.current(), state, log, roster, health, clock.getAsLong());
  }
}
