package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.log.Membership;
import io.tidemark.replica.read.ReadView;
import io.tidemark.sim.Violation.Rule;
import io.tidemark.store.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Checks promise 9: once enough of the cluster is well, it commits, and every ID becomes final. */
final class Progress {
  /** Longer than the slowest remedy: 10 s until a leader that commits nothing gives way. */
  private static final Duration LIMIT = ofSeconds(30);

  private static final Duration GLANCE = ofMillis(50);

  private final Cluster cluster;
  private final World world;
  private final Clients clients;

  Progress(Cluster cluster, Clients clients) {
    this.cluster = cluster;
    this.clients = clients;
    world = cluster.world();
  }

  /**
   * Heals a bare majority of confirmed members, if there is one, and requires it to commit. The
   * others keep their faults, and may go on disturbing it.
   */
  void requireOfMajority() {
    var core = new ArrayList<Machine>();
    cluster.nodes().stream().filter(Progress::confirmed).forEach(node -> core.add(node.machine()));
    core.removeIf(Machine::forgetful);
    core.removeIf(machine -> !cluster.history().members().isVoter(machine.id()));
    if (core.size() < cluster.quorum() || !cluster.history().membersAreSettled()) {
      return;
    }
    while (core.size() > cluster.quorum()) {
      core.remove(world.pick(core));
    }
    cluster.network().setWeather(Network.Weather.CALM);
    cluster.heal(core);
    // A change that was asked for earlier may begin now, and these are then no longer a majority.
    History history = cluster.history();
    Membership chosenFrom = history.members();
    requireCommit(() -> !history.membersAreSettled() || !history.members().equals(chosenFrom));
    world.tally().count("progress of a bare majority");
  }

  /** Heals everything, and requires all nodes to agree on everything without any more writes. */
  void requireOfAll() {
    cluster.network().setWeather(Network.Weather.CALM);
    cluster.heal(cluster.machines());
    if (cluster.history().membersAreSettled() && world.chance(0.5)) {
      cluster.allBut(cluster.members()).forEach(Machine::kill);
    }
    require(() -> membersAgree() && clientsAreAnswered(), "not every ID is final on every node");
    History history = cluster.history();
    Bank.State expected = history.version(history.watermark()).state();
    for (Machine member : cluster.members()) {
      Node node = member.running();
      try (Snapshot snapshot = node.service().open(ReadView.COMMITTED, null)) {
        Bank.State state = Bank.read(snapshot);
        Violation.unless(state.equals(expected), Rule.READS_ONE_VERSION, node, state, expected);
      }
      for (TxId id : history.issued().stream().filter(history::isIssued).toList()) {
        TxStatus status = node.replicaStatus().finalStatus(id);
        boolean right = status == history.status(id);
        Violation.unless(right, Rule.STATUS_MOVES_FORWARD, node, id, status);
      }
    }
    for (Attempt attempt : clients.attempts()) {
      Bank.Move move = attempt.move();
      boolean shown =
          attempt.refused() && history.attemptsAt(move) == 1 && history.wasSequenced(move);
      Violation.unless(!shown, Rule.ONCE_ONLY, move, "was refused, and yet got an ID");
    }
    Set<Bank.Move> mayHaveRun = new HashSet<>();
    clients.attempts().stream().filter(a -> !a.inVain()).forEach(a -> mayHaveRun.add(a.move()));
    for (Bank.Move move : history.committedMoves()) {
      Violation.unless(mayHaveRun.contains(move), Rule.ONCE_ONLY, move, "was said to have failed");
    }
    requireCommit(() -> false);
  }

  private boolean membersAgree() {
    History history = cluster.history();
    TxId watermark = history.watermark();
    List<Machine> members = cluster.members();
    return members.stream().allMatch(member -> member.node() != null)
        && members.stream()
            .map(member -> member.running().replicaStatus())
            .allMatch(
                replicaStatus ->
                    replicaStatus.serving() && replicaStatus.committed().equals(watermark))
        && history.issued().stream().allMatch(id -> history.status(id) != TxStatus.PENDING);
  }

  /** A machine that has left learns no more outcomes, so its clients must give up on it. */
  private boolean clientsAreAnswered() {
    if (cluster.history().membersAreSettled()) {
      cluster.allBut(cluster.members()).forEach(Machine::kill);
    }
    return clients.attempts().stream().allMatch(Attempt::over);
  }

  void requireCommit(BooleanSupplier excused) {
    var attempts = new ArrayList<Attempt>();
    require(
        () -> {
          for (Node leader : cluster.leaders()) {
            if (!leader.paused()) {
              attempts.add(clients.write(leader));
            }
          }
          return excused.getAsBoolean()
              || attempts.stream().anyMatch(attempt -> attempt.status() == TxStatus.COMMITTED);
        },
        "no write commits");
  }

  private void require(BooleanSupplier goal, String failure) {
    require(cluster, goal, failure);
  }

  /** Runs the world until the goal is reached, or fails the seed. */
  static void require(Cluster cluster, BooleanSupplier goal, String failure) {
    World world = cluster.world();
    long deadline = world.now() + LIMIT.toNanos();
    while (!goal.getAsBoolean()) {
      if (world.now() > deadline) {
        var details = new StringBuilder(failure);
        for (Node node : cluster.nodes()) {
          details.append("\n  ").append(node).append(' ').append(node.replicaStatus());
          details.append("\n    ").append(node.replica().report().limitedBy());
        }
        throw new Violation(Rule.PROGRESS, details.toString());
      }
      world.run(GLANCE);
    }
    long took = LIMIT.toNanos() - (deadline - world.now());
    for (int seconds = 10; took > ofSeconds(seconds).toNanos(); seconds += 5) {
      world.tally().count("progress took over " + seconds + " s");
    }
  }

  private static boolean confirmed(Node node) {
    return !node.replica().report().role().equals("unconfirmed");
  }
}
