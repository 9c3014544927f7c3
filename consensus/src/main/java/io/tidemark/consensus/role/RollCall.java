package io.tidemark.consensus.role;

import static io.tidemark.consensus.host.Timing.NEVER;
import static java.util.stream.Collectors.joining;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.HistoryId;
import io.tidemark.consensus.contact.Roster;
import io.tidemark.consensus.history.ArchiveEvidence.State;
import io.tidemark.consensus.history.Missing;
import io.tidemark.consensus.history.Stop;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.message.Message.CopyReply;
import io.tidemark.consensus.message.Message.Hello;
import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.message.Message.Report;
import io.tidemark.consensus.rejoin.MissingCommits;
import io.tidemark.consensus.rejoin.RecoveryOrder;
import io.tidemark.consensus.rejoin.RecoveryPlan;
import io.tidemark.consensus.rejoin.Roll;
import io.tidemark.consensus.replication.LogCopy;
import io.tidemark.consensus.state.Floors;
import io.tidemark.consensus.state.HardState;
import io.tidemark.consensus.state.ReplicatedLog;
import io.tidemark.log.Floor;
import io.tidemark.log.NodeId;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Confirms a member when there is no leader to do so: in a new cluster, or after all lost power.
 *
 * <p>It asks <em>all</em> voters for their term and last entry, adopts the highest term, counts as
 * having voted in it, and copies the most advanced log. It then knows at least as much as any
 * earlier boot of it can have promised. {@link Roll} says who must answer, and when that is enough.
 *
 * <p>After a {@link PlannedReboot}, the voters that were running at the stop are enough.
 *
 * <p>Answers come at different times, and in between a commit could move from members not yet asked
 * to members already asked. So the roll is called until two passes in a row find the same boots:
 * those all ran at one moment between the passes, and whichever held a commit then still does.
 *
 * <p>It does not end with a log that lacks a proved commit, nor before the archive has been asked
 * for its own. A confirmed member that lacks one calls the roll too, but only to say who holds
 * what, and to take an operator's recovery. It votes meanwhile.
 */
public final class RollCall implements RaftRole {
  private final ConsensusSettings settings;
  private final Timing timing;
  private final HardState state;
  private final ReplicatedLog log;
  private final Roster roster;
  private final Floors floors;
  private final Host host;
  private final Transitions next;
  private final long beganAt;

  /** Each node's latest answer, of whichever pass. */
  private final Map<NodeId, Report> answers = new TreeMap<>();

  /** Those that have greeted this node. It may know of no present member but them. */
  private final Set<String> callers = new TreeSet<>();

  private @Nullable List<Origin> previousPass;

  private long passBeganAt;
  private long askedAt = NEVER;
  private @Nullable String obstacle;
  private @Nullable LogCopy copy;

  /** Whether the keepers of a clean stop have vouched for this disk, in place of all voters. */
  private boolean isVouchedFor;

  private @Nullable Stop stop;
  private long judgedAt = NEVER;

  RollCall(
      ConsensusSettings settings,
      HardState state,
      ReplicatedLog log,
      Roster roster,
      Host host,
      Transitions next,
      long now) {
    this.settings = settings;
    timing = settings.timing();
    this.state = state;
    this.log = log;
    this.roster = roster;
    floors = state.floors();
    this.host = host;
    this.next = next;
    beganAt = now;
    passBeganAt = now;
  }

  void onHello(Hello hello) {
    callers.add(hello.from().member());
  }

  void onReport(Report report) {
    if (state.recoveryIsOutdatedBy(report)) {
      host.note("calls its recovery off: " + report.from().member() + " has started or returned");
      state.endRecovery();
      previousPass = null;
      copy = null;
    }
    answers.merge(report.from().node(), report, (a, b) -> b.stamp() >= a.stamp() ? b : a);
  }

  void onCopy(CopyReply reply, long now) {
    if (copy != null && (state.isRecovering() || !floors.halts())) {
      copy.onReply(reply, now);
    }
  }

  /** See {@link io.tidemark.consensus.Consensus#planRecovery}. */
  public RecoveryPlan planRecovery(Set<String> named, List<TxId> lost, long now) {
    return planOf(recoverable(named, lost, now), now);
  }

  /** See {@link io.tidemark.consensus.Consensus#recover}. */
  public RecoveryPlan recover(Set<String> named, List<TxId> lost, long now, Instant date) {
    Roll roll = recoverable(named, lost, now);
    if (!state.isRecovering() && awaitsArchive()) {
      copy = null; // Its term has yet to jump.
    }
    if (!state.isRecovering() && copy == null) {
      state.renumberBoot(date);
      previousPass = null;
      passBeganAt = now;
    }
    var order = new RecoveryOrder(roll.boots(), roll.absent(), lost, now, date);
    state.beginRecovery(order, roll, floors.binding(roll.history(), now));
    return planOf(roll, now);
  }

  private Roll recoverable(Set<String> named, List<TxId> lost, long now) {
    if (floors.archive().state() == State.TAKEN_OVER) {
      throw new IllegalArgumentException(floors.archive().detail());
    }
    Roll roll = answersSince(now - timing.patience(), now).withNonVoters().awaiting(named);
    roll.requireRecoverable(named);
    missingIn(roll, now).requireNamed(lost);
    return roll;
  }

  private RecoveryPlan planOf(Roll roll, long now) {
    MissingCommits missing = missingIn(roll, now);
    return new RecoveryPlan(
        roll.boots().stream()
            .map(Origin::member)
            .filter(name -> !name.equals(settings.self().name()))
            .toList(),
        roll.absent().stream().map(NodeId::name).toList(),
        roll.mayHaveLostACommit() || !missing.inBest().isEmpty(),
        missing.inBest(),
        missing.tail(log.committed(), floors.all(roll.history())));
  }

  /** An answer can be held only to the floors that were known before it was asked for. */
  private MissingCommits missingIn(Roll roll, long knownAt) {
    return new MissingCommits(roll, floors.binding(roll.history(), knownAt), floors.dropped());
  }

  @Override
  public RaftRole advance(long now) {
    if (!state.isRecovering()) {
      if (state.confirmed() && !floors.needsRollCall(now)) {
        return next.unattached(now + roster.turn(now));
      }
      copy = floors.halts() ? null : copy;
    }
    judgeIfDue(now);
    if (copy == null) {
      call(now);
    }
    if (copy == null) {
      return this;
    }
    if (!copy.complete()) {
      return copy.advance(now) ? this : next.rollCall(now);
    }
    if (awaitsArchive()) {
      return this;
    }
    giveUpFloors();
    if (floors.halts() || floors.lacking().stream().anyMatch(this::mustBeHeld)) {
      return next.rollCall(now);
    }
    state.abstain();
    if (!state.allIsDurable()) {
      return this;
    }
    state.confirm("a roll call, in term " + state.term());
    return next.unattached(now + timing.heartbeat() + roster.turn(now));
  }

  /** A cluster that is being founded has no archive yet, and one with keepers has not gone back. */
  private boolean awaitsArchive() {
    State archive = floors.archive().state();
    boolean mayBeAhead = archive == State.NOT_REACHED && !isVouchedFor;
    return (mayBeAhead || archive == State.TAKEN_OVER) && log.hasBegun();
  }

  /** A commit that was made during the copy need not be in it. */
  private boolean mustBeHeld(Floor floor) {
    return MissingCommits.isArchived(floor)
        || floors.binding(log.history(), passBeganAt).contains(floor);
  }

  /** The archive may have been reached, or a head shown, only after the operator spoke. */
  private void giveUpFloors() {
    RecoveryOrder recovery = state.recovery();
    HistoryId history = log.history();
    if (recovery == null || history == null) {
      return;
    }
    if (Stream.concat(floors.lacking().stream().map(Floor::id), Stream.ofNullable(floors.dropped()))
        .anyMatch(id -> !MissingCommits.isNamed(id, recovery.lost()))) {
      host.note("calls its recovery off: it would lose commits that were not named");
      state.endRecovery();
    } else {
      floors.giveUpBefore(new Epoch(history, Math.min(state.jump().term(), state.term())));
    }
  }

  private void judgeIfDue(long now) {
    if (now - judgedAt >= timing.heartbeat()
        || (stop == null && (floors.halts() || floors.contradicted()))) {
      judgedAt = now;
      Stop found = judge(now);
      if (found != null && !found.equals(stop)) {
        host.note("stops: " + found.reason());
      }
      stop = found;
    }
  }

  private @Nullable Stop judge(long now) {
    if (floors.archive().state() == State.TAKEN_OVER) {
      return new Stop(Stop.Kind.TAKEN_OVER, List.of(), floors.archive().detail());
    }
    if (copy != null && copy.isOnLosingSide()) {
      return Stop.givenUp(log.committed());
    }
    long since = now - timing.patience();
    Roll roll = rollSince(since, now);
    if (floors.halts()) {
      return Stop.forked(missingIn(roll, now).inAny());
    }
    List<Missing> missing = List.of();
    if (state.confirmed()) {
      missing = missingIn(roll, since).inConfirmedMajority();
    } else if (roll.mostSay(_ -> true)) {
      missing = missingIn(roll, since).inBest();
    }
    if (!missing.isEmpty()) {
      return Stop.missing(missing);
    }
    return floors.contradicted() ? Stop.givenUp(log.committed()) : null;
  }

  @Override
  public @Nullable Stop stop() {
    return stop;
  }

  private void call(long now) {
    Roll roll = rollSince(passBeganAt, now);
    boolean keepersVouch = keepersVouch(now);
    if (keepersVouch
        || (roll.absent().stream().allMatch(state::isGivenUp) && roll.yetToRemember().isEmpty())) {
      endPass(roll, now);
      isVouchedFor = keepersVouch && copy != null;
    }
    if (copy == null && now - askedAt >= timing.heartbeat()) {
      askedAt = now;
      Hello hello = roster.hello(now);
      var asked = new TreeSet<>(callers);
      asked.addAll(roll.othersToAsk());
      asked.forEach(name -> host.send(name, hello));
    }
  }

  private boolean keepersVouch(long now) {
    Report own = roster.report(state.origin(), now, now);
    return !state.isRecovering() && PlannedReboot.isVouchedFor(state, own, answers, passBeganAt);
  }

  private void endPass(Roll roll, long now) {
    if (!state.isRecovering() && (state.confirmed() || floors.halts())) {
      passBeganAt = now;
      return;
    }
    String found = roll.obstacle(state.isRecovering());
    if (found == null) {
      found = roll.missingOrder(settings.founding());
    }
    List<Missing> missing = missingIn(roll, passBeganAt).inBest();
    if (found == null && !state.isRecovering() && !missing.isEmpty()) {
      found = "an operator: " + Stop.missing(missing).reason();
    }
    // Copying a later term may truncate this log, which a client's head may yet show to be the
    // right one.
    if (found == null && mayTruncate(roll) && state.awaitsClients(now)) {
      found = "clients to show their heads";
    }
    if (found != null && !found.equals(obstacle)) {
      host.note("waits for " + found);
    }
    obstacle = found;
    List<Origin> boots = roll.boots();
    if (found == null && boots.equals(previousPass)) {
      state.adoptRollCall(roll, floors.binding(roll.history(), now));
      Report best = roll.best();
      copy = new LogCopy(settings, state, log, host, best.from().member(), best.last(), now);
      return;
    }
    previousPass = boots;
    passBeganAt = now;
    if (found == null) {
      askedAt = NEVER;
    }
  }

  private boolean mayTruncate(Roll roll) {
    return roll.best().last().term() > log.last().term() && !log.last().equals(log.committed());
  }

  private Roll rollSince(long stamp, long now) {
    return answersSince(stamp, now).awaiting(state.vouchedNames());
  }

  private Roll answersSince(long stamp, long now) {
    Roll roll =
        new Roll(
                roster.report(state.origin(), now, now),
                answers.values().stream()
                    .filter(
                        report -> report.stamp() >= stamp && !state.isGivenUp(report.from().node()))
                    .toList())
            .withSecondOpinions(settings.founders())
            .withNewcomers()
            .withPossibleVoters(node -> isSilent(node, now));
    return roll.withHoldersOf(floors.binding(roll.history(), now));
  }

  private boolean isSilent(NodeId node, long now) {
    Report latest = answers.get(node);
    return now - (latest == null ? beganAt : latest.stamp()) > timing.patience();
  }

  @Override
  public String name() {
    return state.confirmed() ? "waiting" : "roll-call";
  }

  @Override
  public String waitingFor(long now) {
    if (state.confirmed() && stop == null) {
      return roster.obstacle(now);
    }
    if (copy != null) {
      return copy.complete() && awaitsArchive()
          ? ("the archive, which may hold commits that the nodes have lost (%s). To go on without it,"
                  + " run 'tidemark archive waive'")
              .formatted(floors.archive().detail())
          : copy.waitingFor();
    }
    Roll roll = rollSince(now - timing.patience(), now);
    if (!roll.absent().isEmpty()) {
      String answer = "an answer to its roll call from " + describe(roll.absent());
      if (stop != null) {
        return answer + ": " + stop.reason();
      }
      String risk =
          "(as 'tidemark recover' would lose any commit after %s) ".formatted(roll.best().last());
      return "a leader, or " + (roll.history() == null ? "" : risk) + answer;
    }
    if (state.confirmed() && stop != null) {
      return "an operator: " + stop.reason();
    }
    if (!roll.yetToRemember().isEmpty()) {
      return "the disk of %s to record this start".formatted(describe(roll.yetToRemember()));
    }
    return obstacle != null ? obstacle : "its roll call to finish";
  }

  private String describe(List<NodeId> nodes) {
    return nodes.stream().map(this::describe).collect(joining(", "));
  }

  private String describe(NodeId node) {
    return settings.founders().named(node.name()).isEmpty() && !log.membership().contains(node)
        ? node.name() + " (which was not in this node's configuration)"
        : roster.describe(node);
  }
}
