package io.tidemark.consensus;

import static io.tidemark.consensus.Timing.NEVER;
import static java.util.stream.Collectors.joining;

import io.tidemark.api.TxId;
import io.tidemark.consensus.message.Message.CopyReply;
import io.tidemark.consensus.message.Message.Hello;
import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.message.Message.Report;
import io.tidemark.log.NodeId;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Confirms a member when there is no leader to do so: in a new cluster, or after all lost power.
 *
 * <p>It asks <em>all</em> voters for their term and last entry, adopts the highest term, counts as
 * having voted in it, and copies the most advanced log. It then knows at least as much as any
 * earlier boot of it can have promised. {@link Roll} says who must answer, and when that is enough.
 *
 * <p>Answers come at different times, and in between a commit could move from members not yet asked
 * to members already asked. So the roll is called until two passes in a row find the same boots:
 * those all ran at one moment between the passes, and whichever held a commit then still does.
 */
final class RollCall implements Role {
  private final Settings settings;
  private final Timing timing;
  private final HardState state;
  private final ReplicatedLog log;
  private final Roster roster;
  private final Host host;
  private final Transitions next;
  private final long beganAt;

  /** Each node's latest answer, of whichever pass. */
  private final Map<NodeId, Report> answers = new TreeMap<>();

  /** Those that have greeted this node. It may know of no present member but them. */
  private final Set<String> callers = new TreeSet<>();

  private @Nullable List<Origin> previousPass;

  /** From earlier passes. Within one, an answer may know of a commit that came after the others. */
  private TxId knownCommit = TxId.ZERO;

  private long passBeganAt;
  private long askedAt = NEVER;
  private @Nullable String obstacle;
  private @Nullable LogCopy copy;

  RollCall(
      Settings settings,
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
      state.setRecovery(null);
      previousPass = null;
      copy = null;
    }
    answers.merge(report.from().node(), report, (a, b) -> b.stamp() >= a.stamp() ? b : a);
  }

  void onCopy(CopyReply reply, long now) {
    if (copy != null) {
      copy.onReply(reply, now);
    }
  }

  /** See {@link Consensus#planRecovery}. */
  RecoveryPlan planRecovery(Set<String> named, long now) {
    return planOf(recoverable(named, now));
  }

  /** See {@link Consensus#recover}. */
  RecoveryPlan recover(Set<String> named, long now, Instant date) {
    Roll roll = recoverable(named, now);
    state.setRecovery(new Recovery(roll.boots(), roll.absent(), now, date));
    return planOf(roll);
  }

  private Roll recoverable(Set<String> named, long now) {
    Roll roll = answersSince(now - timing.patience(), now).withNonVoters().awaiting(named);
    roll.requireRecoverable(named);
    return roll;
  }

  private RecoveryPlan planOf(Roll roll) {
    return new RecoveryPlan(
        roll.boots().stream()
            .map(Origin::member)
            .filter(name -> !name.equals(settings.self().name()))
            .toList(),
        roll.absent().stream().map(NodeId::name).toList(),
        roll.mayHaveLostACommit() || roll.lacks(roll.knownCommit()));
  }

  @Override
  public Role advance(long now) {
    if (copy == null) {
      call(now);
    }
    if (copy == null) {
      return this;
    }
    if (!copy.complete()) {
      return copy.advance(now) ? this : next.rollCall(now);
    }
    state.abstain();
    if (!state.allIsDurable()) {
      return this;
    }
    state.confirm("a roll call, in term " + state.term());
    return next.unattached(now + timing.heartbeat() + roster.turn(now));
  }

  private void call(long now) {
    Roll roll = rollSince(passBeganAt, now);
    if (roll.absent().stream().allMatch(state::isGivenUp) && roll.yetToRemember().isEmpty()) {
      endPass(roll, now);
    }
    if (copy == null && now - askedAt >= timing.heartbeat()) {
      askedAt = now;
      var hello = new Hello(state.origin(), now, state.sightings());
      var asked = new TreeSet<>(callers);
      asked.addAll(roll.othersToAsk());
      asked.forEach(name -> host.send(name, hello));
    }
  }

  private void endPass(Roll roll, long now) {
    String found = roll.obstacle(state.isRecovering());
    if (found == null && !state.isRecovering() && roll.lacks(knownCommit)) {
      found =
          ("an operator: no disk that answers has the Committed writes through %s. Put the right"
                  + " disks back, restore a backup, or accept the loss with 'tidemark recover'")
              .formatted(knownCommit);
    }
    knownCommit = roll.knownCommit();
    if (found != null && !found.equals(obstacle)) {
      host.note("waits for " + found);
    }
    obstacle = found;
    List<Origin> boots = roll.boots();
    if (found == null && boots.equals(previousPass)) {
      state.adoptRollCall(roll);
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

  private Roll rollSince(long stamp, long now) {
    return answersSince(stamp, now).awaiting(state.vouchedNames());
  }

  private Roll answersSince(long stamp, long now) {
    return new Roll(
            roster.report(state.origin(), now, now),
            answers.values().stream()
                .filter(report -> report.stamp() >= stamp && !state.isGivenUp(report.from().node()))
                .toList())
        .withSecondOpinions(settings.founders())
        .withNewcomers()
        .withPossibleVoters(node -> isSilent(node, now));
  }

  private boolean isSilent(NodeId node, long now) {
    Report latest = answers.get(node);
    return now - (latest == null ? beganAt : latest.stamp()) > timing.patience();
  }

  @Override
  public String name() {
    return "roll-call";
  }

  @Override
  public String waitingFor(long now) {
    if (copy != null) {
      return copy.waitingFor();
    }
    Roll roll = rollSince(now - timing.patience(), now);
    if (!roll.absent().isEmpty()) {
      return "a leader, or an answer to its roll call from " + describe(roll.absent());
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
