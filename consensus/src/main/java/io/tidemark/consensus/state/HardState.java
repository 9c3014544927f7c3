package io.tidemark.consensus.state;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.api.TxId;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.message.Message.DiskState;
import io.tidemark.consensus.message.Message.Jump;
import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.message.Message.Report;
import io.tidemark.consensus.message.Message.Sighting;
import io.tidemark.consensus.rejoin.Boots;
import io.tidemark.consensus.rejoin.LostTime;
import io.tidemark.consensus.rejoin.RecoveryOrder;
import io.tidemark.consensus.rejoin.Roll;
import io.tidemark.consensus.rejoin.SharedJump;
import io.tidemark.log.CleanStop;
import io.tidemark.log.Floor;
import io.tidemark.log.Log;
import io.tidemark.log.NodeId;
import io.tidemark.log.Vote;
import io.tidemark.log.WitnessState;
import io.tidemark.log.WitnessState.PeerNote;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What this member has promised, and whether it can be trusted to remember: its term and vote, its
 * boot, whether that is confirmed, and until when it must not vote.
 */
public final class HardState {
  private static final int FIRST_PROTOCOL_WITH_DATED_TERMS = 9;

  private final ConsensusSettings settings;
  private final Log disk;
  private final Host host;
  private final ReplicatedLog log;
  private final Boots boots;
  private final LostTime lostTime;
  private final Floors floors;
  private final RandomGenerator random;
  private final SharedJump jump = new SharedJump();
  private final long promiseNanos;
  private long boot;
  private long startedAt;

  private long promisedUntil = NEVER;
  private long closedToClientsAt;
  private boolean takesClients;
  private boolean hasComparedClocks;
  private boolean cold = true;
  private long steppedAt = NEVER;
  private long recoveryTerm;
  private boolean confirmed;
  private Origin origin;
  private @Nullable RecoveryOrder recovery;

  // What the disk was last seen to hold. Messages speak only of this, never of the disk itself.
  private WitnessState witnessed;

  public HardState(
      ConsensusSettings settings,
      Log disk,
      ReplicatedLog log,
      @Nullable WitnessState witness,
      Host host,
      long now,
      RandomGenerator random) {
    this.settings = settings;
    this.disk = disk;
    this.log = log;
    this.host = host;
    this.random = random;
    boots = new Boots(settings.self(), disk);
    recoveryTerm = disk.vote().recoveryTerm();
    startedAt = now;
    closedToClientsAt = now;
    promiseNanos = settings.timing().promise();
    confirmed = witness != null;
    boot = witness != null ? boots.resume(witness.bootId()) : boots.next(random);
    origin = new Origin(settings.self(), boot, log.incarnation());
    boots.hear(origin);
    if (witness != null && log.contains(witness.committed())) {
      log.commit(witness.committed().seqno());
    }
    floors = new Floors(settings.timing(), disk, log, host, now);
    lostTime = new LostTime(settings.self(), settings.timing());
    List<PeerNote> peers = witness == null ? List.of() : witness.peers();
    peers.forEach(this::recall);
    witnessed =
        new WitnessState(
            boot, ballotOf(disk.durableVote()), disk.durable(), log.committed(), peers);
    if (confirmed) {
      // The last process may have synced more than it lived to tell the witness.
      host.witness(witnessed);
    }
    if (disk.last().term() > disk.vote().term()) {
      disk.saveVote(disk.vote().withBallot(disk.last().term(), settings.self().toString()));
    }
  }

  private void recall(PeerNote note) {
    for (Sighting known : boots.all()) {
      if (known.boot() == note.boot()) {
        boots.hear(new Sighting(known.node(), note.boot(), note.held()));
        lostTime.recall(known.node(), note);
      }
    }
  }

  /** How this member signs its messages. */
  public Origin origin() {
    long termHash = log.terms().hashOf(log.last().term());
    if (!Objects.equals(origin.incarnation(), log.incarnation())
        || origin.termHash() != termHash
        || origin.recoveryTerm() != recoveryTerm) {
      origin = new Origin(settings.self(), boot, log.incarnation(), termHash, recoveryTerm);
    }
    return origin;
  }

  public Boots boots() {
    return boots;
  }

  public Floors floors() {
    return floors;
  }

  /** What this member knows of all boots, its own included. */
  public List<Sighting> sightings() {
    long held = confirmed ? Math.min(durable().seqno(), log.committed().seqno()) : 0;
    boots.hear(new Sighting(settings.self(), boot, held));
    return boots.all();
  }

  /** Takes the clock in an answer to a hello of this boot. */
  public void compareClocks(Report report, long now) {
    lostTime.compare(report, now);
    hasComparedClocks = true;
  }

  /** Whether a peer's clock shows time that this machine may have {@linkplain LostTime lost}. */
  public boolean isBehindClockOf(Origin peer, long stamp, long now) {
    return lostTime.isAhead(peer, stamp, now);
  }

  /**
   * Goes on as a new boot, unconfirmed, if this member is known to have had a later one, or this
   * boot to have held more than it does, or this machine to have lost time. Returns whether it did,
   * so that the role must end.
   */
  public boolean restartIfOutdated(long now) {
    Sighting known = boots.own().orElseThrow();
    boolean lacks = known.held() > log.last().seqno();
    if (known.boot() == boot && !lacks) {
      return restartIfTimeWasLost(now);
    }
    if (lacks) {
      disk.saveVote(disk.vote().distrusted("its peers have seen it hold more than it does"));
    }
    if (confirmed) {
      host.note(
          known.boot() == boot
              ? "is unconfirmed: it once held more, so this machine has been set back"
              : "is unconfirmed: its member has started since, from another disk");
    }
    restart(now);
    return true;
  }

  private boolean restartIfTimeWasLost(long now) {
    if (!lostTime.isProved(log.membership(), now)) {
      return false;
    }
    restartAfterLostTime("its peers' clocks have run on", now);
    return true;
  }

  /** Goes on as after a reboot. The witness ends first, so that no later process resumes it. */
  public void restartAfterLostTime(String sign, long now) {
    endWitness();
    host.note("is unconfirmed: " + sign + ", so this machine was suspended or set back");
    restart(now);
  }

  private void restart(long now) {
    cold = true;
    confirmed = false;
    endRecovery();
    startedAt = now;
    become(boots.next(random));
  }

  /** Outranks every boot of this member that a recovery's survivors may not have heard of. */
  public void renumberBoot(Instant date) {
    confirmed = false;
    become(Boots.afterRecovery(boot, date));
  }

  private void become(long next) {
    boot = next;
    origin = new Origin(settings.self(), boot, log.incarnation());
    witnessed = new WitnessState(boot, witnessed.vote(), witnessed.durable());
    boots.hear(origin);
  }

  public DiskState diskState() {
    return disk.vote().intact() ? DiskState.INTACT : DiskState.LOST;
  }

  public long startedAt() {
    return startedAt;
  }

  public long term() {
    return disk.vote().term();
  }

  public boolean confirmed() {
    return confirmed;
  }

  /** Looks at what the disk has synced, and tells the witness before anybody else can hear it. */
  public void observeDisk() {
    saveRecoveryTerm();
    TxId durable = disk.durable();
    Vote vote = ballotOf(disk.durableVote());
    // A restart loses what is not synced, so only a watermark within that is of use then.
    TxId committed =
        log.committed().seqno() <= durable.seqno() ? log.committed() : witnessed.committed();
    boolean knowsMore = boots.takeNews() || hasComparedClocks;
    hasComparedClocks = false;
    if (knowsMore
        || !durable.equals(witnessed.durable())
        || !vote.equals(witnessed.vote())
        || !committed.equals(witnessed.committed())) {
      witnessed =
          new WitnessState(
              boot, vote, durable, committed, knowsMore ? peerNotes() : witnessed.peers());
      if (confirmed) {
        host.witness(witnessed);
      }
    }
  }

  private List<PeerNote> peerNotes() {
    return boots.all().stream()
        .filter(
            peer -> !peer.node().equals(settings.self()) && log.membership().isVoter(peer.node()))
        .limit(WitnessState.MAX_PEERS)
        .map(lostTime::noteOf)
        .toList();
  }

  public TxId durable() {
    return witnessed.durable();
  }

  public boolean termIsDurable() {
    return witnessed.vote().term() == term();
  }

  public boolean voteIsDurable() {
    return witnessed.vote().equals(ballotOf(disk.vote()));
  }

  /** No message waits for floors to reach the disk, so an election never does. */
  private static Vote ballotOf(Vote vote) {
    return vote.withFloors(List.of());
  }

  public boolean allIsDurable() {
    return voteIsDurable() && durable().equals(disk.last());
  }

  /** Moves to a term, with a free vote, if it is later. */
  public void enter(long term) {
    if (term > term()) {
      disk.saveVote(disk.vote().withBallot(term, null));
    }
  }

  /**
   * Whether it has held no lease since it started or woke, and so may have forgotten terms. To a
   * machine whose clock counts suspended time, a return to a snapshot looks like a pause.
   */
  public boolean isCold() {
    return cold;
  }

  /** Call it before each step or message. */
  public void observeClock(long now) {
    cold |= now - steppedAt > settings.timing().diskStall();
    steppedAt = now;
  }

  /** Takes note that it holds a lease. */
  public void warm() {
    cold = false;
  }

  /**
   * Moves past all terms that the cluster can have used before this date, so that members on old
   * images issue no ID again. In an older log, {@link #isBreakDue} would take the jump for a
   * recovery's.
   *
   * <p>The seconds since 1970 stay far below the term of any recovery or restore. Terms that went
   * on with the date after one of those would in time pass the next, which must stay above them.
   */
  public void passTermsBefore(Instant date) {
    if (log.committedProtocol() >= FIRST_PROTOCOL_WITH_DATED_TERMS) {
      enter(date.getEpochSecond() - 1);
    }
  }

  /** Takes the term of a recovery, which travels with every message that the term itself can. */
  public void hearOfRecovery(long term) {
    if (term > log.committed().term()) {
      recoveryTerm = Math.max(recoveryTerm, term);
      saveRecoveryTerm();
    }
  }

  private void saveRecoveryTerm() {
    if (recoveryTerm <= log.committed().term()) {
      recoveryTerm = 0;
    }
    if (recoveryTerm != disk.vote().recoveryTerm()) {
      disk.saveVote(disk.vote().withRecoveryTerm(recoveryTerm));
    }
  }

  /** Whether a leader of this term must begin with a recovery's break. */
  public boolean isBreakDue() {
    long last = log.last().term();
    return floors.breakTerm() > last
        || (recoveryTerm > last && recoveryTerm <= term())
        || (mayHaveAnOldVote() && term() - last >= RecoveryOrder.TERM_JUMP);
  }

  /** A vote that was stored before protocol 9 shows a recovery only by the size of its jump. */
  private boolean mayHaveAnOldVote() {
    return log.membership().protocol() < FIRST_PROTOCOL_WITH_DATED_TERMS;
  }

  /** Gives this term's vote to a node, unless another has it, even one of the same name. */
  public boolean voteFor(NodeId node) {
    if (disk.vote().votedFor() == null) {
      disk.saveVote(disk.vote().withBallot(term(), node.toString()));
    }
    return node.toString().equals(disk.vote().votedFor());
  }

  /**
   * Counts as having voted in this term, which an earlier boot may have done. Call it once the log
   * lacks nothing: it also marks the disk as intact, which the writer does after the entries.
   */
  public void abstain() {
    saveRecoveryTerm();
    voteFor(settings.self());
    disk.saveVote(disk.vote().trusted());
  }

  public void confirm(String how) {
    confirmed = true;
    endRecovery();
    host.witness(witnessed);
    host.note("is confirmed by " + how);
  }

  /**
   * Ends this boot, which must take no further step. The witness goes first: a boot that resumed
   * after its clean stop had been copied would make promises that the copy lacks.
   */
  public void endBoot(List<NodeId> keepers) {
    confirmed = false;
    endWitness();
    disk.saveVote(disk.vote().withCleanStop(new CleanStop(boot, log.last(), keepers)));
    host.note("may reboot: " + keepers + " can confirm it afterwards, if all of them are running");
  }

  private void endWitness() {
    host.witness(
        new WitnessState(
            WitnessState.ENDED,
            witnessed.vote(),
            witnessed.durable(),
            witnessed.committed(),
            List.of()));
  }

  /** How this disk's last confirmed boot ended, if that was cleanly and nothing is lost since. */
  public @Nullable CleanStop cleanStop() {
    CleanStop stop = disk.vote().cleanStop();
    return stop != null && log.contains(stop.last()) ? stop : null;
  }

  /** Stops counting until a roll call or a leader confirms this boot again. */
  public void unconfirm() {
    confirmed = false;
  }

  /** Stops counting and serving, for good: this log can never follow the cluster's. */
  public void withdraw() {
    if (disk.vote().intact()) {
      disk.saveVote(disk.vote().distrusted("it holds commits that a recovery gave up"));
      host.note("is unconfirmed: it holds commits that a recovery gave up");
    }
    confirmed = false;
    endRecovery();
  }

  /**
   * Whether clients should get more time to show their heads before this member stands. Its disk
   * may be old, also if a witness vouches for it, and a leader's first commit would make that a
   * fork. Once it has heard a leader it no longer waits, so a failover does not.
   */
  public boolean awaitsClients(long now) {
    return promisedUntil == NEVER
        && log.hasBegun()
        && now - closedToClientsAt < host.reconnectTime().toNanos();
  }

  /** The port counts as open from the first step that sees it so, however late that step comes. */
  public void observeClients(long now) {
    if (!takesClients) {
      closedToClientsAt = now;
      takesClients = host.takesClients();
    }
  }

  /** Backs the leader's lease: no vote for anybody until it has run out. */
  public void promise(long now) {
    promisedUntil = now + promiseNanos;
  }

  /** Whether an earlier boot's promise, which is not on disk, may still be running. */
  public boolean justStarted(long now) {
    return now < startedAt + promiseNanos;
  }

  public boolean mayVote(long now) {
    return confirmed && !justStarted(now) && now >= promisedUntil;
  }

  /** It outlasts a roll call that has to begin again, but not this boot's confirmation. */
  public void beginRecovery(RecoveryOrder order, Roll roll, List<Floor> proved) {
    recovery = order;
    jump.begin(
        order.lost().stream().mapToLong(TxId::term).reduce(log.committed().term(), Math::max));
    var _ = jump.choose(order, roll, highestTerm(roll, proved));
  }

  public void endRecovery() {
    recovery = null;
    jump.forgetIfAbove(term());
  }

  public Jump jump() {
    return jump.own();
  }

  public boolean recoveryIsOutdatedBy(Report report) {
    return recovery != null && recovery.isOutdatedBy(report);
  }

  public @Nullable RecoveryOrder recovery() {
    return recovery;
  }

  public boolean isRecovering() {
    return recovery != null;
  }

  /** The nodes that a recovery goes on with, which must all answer. */
  public List<String> vouchedNames() {
    return recovery == null ? List.of() : recovery.vouched().stream().map(Origin::member).toList();
  }

  public boolean isGivenUp(NodeId node) {
    return recovery != null && recovery.givenUp().contains(node);
  }

  /** Ends a roll call, in the highest term that it found or, to recover, far above. */
  public void adoptRollCall(Roll roll, List<Floor> proved) {
    confirmed = false;
    long highest = highestTerm(roll, proved);
    if (recovery != null) {
      long first = jump.choose(recovery, roll, highest);
      hearOfRecovery(first);
      enter(first);
    }
    enter(highest);
  }

  private long highestTerm(Roll roll, List<Floor> proved) {
    return proved.stream()
        .mapToLong(floor -> floor.id().term())
        .reduce(Math.max(roll.highestTerm(), term()), Math::max);
  }
}
