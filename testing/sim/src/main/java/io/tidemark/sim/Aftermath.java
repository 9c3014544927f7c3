package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.consensus.history.Stop;
import io.tidemark.sim.Branches.Point;
import io.tidemark.sim.HeadKeepers.Signed;
import io.tidemark.sim.Violation.Rule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Ends one of the {@link Disasters}: all machines and clients return, and an operator acts if the
 * cluster waits for one. Then every head must be in the history, or have been given up knowingly.
 */
final class Aftermath {
  private static final Duration LIMIT = ofSeconds(30);

  private final Cluster cluster;
  private final World world;
  private final Branches branches;
  private final HeadContract contract;
  private final HeadKeepers keepers;

  /** How many of the clients' heads were signed before the last disaster was settled. */
  private int settledHeads;

  Aftermath(Cluster cluster, Branches branches, HeadContract contract, HeadKeepers keepers) {
    this.cluster = cluster;
    this.branches = branches;
    this.contract = contract;
    this.keepers = keepers;
    world = cluster.world();
  }

  /** The clients' last head of each branch that has not been given up. */
  List<Signed> lastHeads() {
    var last = new ArrayList<Signed>();
    for (Signed signed : keepers.kept().subList(settledHeads, keepers.kept().size())) {
      Point point = Point.of(signed.head());
      if (last.stream().noneMatch(other -> branches.includes(Point.of(other.head()), point))) {
        last.removeIf(other -> branches.includes(point, Point.of(other.head())));
        last.add(signed);
      }
    }
    return last;
  }

  /**
   * Brings the cluster back into service.
   *
   * @param isNoticed whether the nodes that run have had evidence of the loss from their start
   */
  void settle(boolean isNoticed, Backup backup) {
    boolean hadStopped =
        cluster.nodes().stream().anyMatch(node -> node.replicaStatus().stop() != null);
    cluster.heal(cluster.machines());
    boolean hasHolder = isNoticed && someDiskHasEveryCommit();
    world.run(Duration.ofNanos(world.millis(10, 4000)));
    showAllHeads();
    hasHolder |= someDiskHasEveryCommit();
    List<Signed> proved = lastHeads();

    if (hasHolder) {
      require(
          () -> allServe() || branches.hasForked() || mostDisksAreLost(),
          "a holder is back, and its commits are not");
    }
    if (await(this::allServe, ofSeconds(hasHolder ? 3 : 6)) || !awaitsOperator()) {
      requireService();
      Violation.unless(lostOf(proved).isEmpty(), Rule.SILENT_LOSS, lostOf(proved));
      world.tally().count(hadStopped ? "ended by a holder's return" : "ended with no stop");
    } else if (allDisksAreEmpty() || world.chance(0.2)) {
      sideOfAFork().orElse(backup).restore(cluster, branches);
      requireService();
      requireNotInvalid(lostOf(proved));
      world.tally().count("ended by a restore");
    } else {
      recover(proved, hasHolder && !branches.hasForked());
    }
    branches.giveUpOthers();
    settledHeads = keepers.kept().size();
    keepers.keepHeadOf(leader());
    contract.setSound(true);
  }

  /** If the history has forked, then half the time a backup that was taken of one side. */
  private Optional<Backup> sideOfAFork() {
    List<Node> sides =
        cluster.nodes().stream()
            .filter(Backup::hasStoppedAtAFork)
            .filter(node -> node.machine().folder().engine().position().seqno() > 0)
            .toList();
    if (sides.isEmpty() || world.chance(0.5)) {
      return Optional.empty();
    }
    world.tally().count("restore of one side of a fork");
    return Optional.of(Backup.of(world.pick(sides), branches));
  }

  private void showAllHeads() {
    List<Signed> heads = lastHeads();
    heads.forEach(head -> keepers.show(world.pick(cluster.nodes()), head));
    world.run(ofSeconds(1));
    heads.forEach(head -> contract.holdAllTo(head.head()));
    lastHeads().forEach(head -> keepers.show(world.pick(cluster.nodes()), head));
    keepers.setSilent(false);
  }

  private boolean awaitsOperator() {
    require(
        () -> allServe() || mostDisksAreLost() || hasStopped(),
        "the cluster neither serves nor says why");
    return !await(this::allServe, ofSeconds(3));
  }

  private void recover(List<Signed> proved, boolean mustKeepAll) {
    world.tally().count(branches.hasForked() ? "recover after a fork" : "recover after a loss");
    var operator = new Recoverer(cluster);
    operator.recover(plan -> contract.wasListed(plan.tail()));
    if (emptyThoseGivenUp() && !await(this::allServe, ofSeconds(3))) {
      // The side that was given up was a majority, and is now empty.
      operator.recover(plan -> contract.wasListed(plan.tail()));
      emptyThoseGivenUp();
    }
    requireService();

    List<TxId> lost = lostOf(proved);
    for (TxId id : lost) {
      boolean isAccepted = operator.wasToldOf(id) && operator.hasNamed(id);
      Violation.unless(isAccepted, Rule.SILENT_LOSS, "recover loses", id, "unasked");
      Violation.unless(
          !mustKeepAll, Rule.COMMITTED_FOR_GOOD, "recover passes over a disk with", id);
    }
    for (TxId id : operator.reported()) {
      Violation.unless(branches.isLost(id), Rule.FALSE_STOP, "recover calls the kept", id, "lost");
    }
    requireNotInvalid(lost);
  }

  /** Follows the nodes' advice for a while, and returns whether it emptied a data folder. */
  @CanIgnoreReturnValue
  private boolean emptyThoseGivenUp() {
    boolean emptied = false;
    for (int seconds = 0; seconds < 8 && !allServe(); seconds++) {
      world.run(ofSeconds(1));
      for (Node node : cluster.nodes()) {
        Stop stop = node.replicaStatus().stop();
        if (stop != null && stop.kind() == Stop.Kind.GIVEN_UP) {
          node.machine().toTheDataOnly(Machine::wipe);
          node.machine().start();
          emptied = true;
        }
      }
    }
    return emptied;
  }

  private void requireNotInvalid(List<TxId> lost) {
    for (Node node : cluster.nodes()) {
      for (TxId id : lost) {
        boolean denied = node.replicaStatus().finalStatus(id) == TxStatus.INVALID;
        Violation.unless(!denied, Rule.STATUS_MOVES_FORWARD, node, "calls the lost", id, "Invalid");
      }
    }
  }

  private List<TxId> lostOf(List<Signed> heads) {
    return heads.stream()
        .map(signed -> Point.of(signed.head()))
        .filter(point -> !branches.includes(branches.newest(), point))
        .map(Point::id)
        .toList();
  }

  /** Requires that all nodes serve, and that a new commit reaches all of them. */
  void requireService() {
    require(this::allServe, "not every node serves");
    Point before = branches.newest();
    require(() -> !branches.newest().equals(before), "no write commits");
    Point commit = branches.newest();
    require(
        () ->
            allServe()
                && cluster.nodes().stream()
                    .allMatch(node -> branches.includes(branches.committedOn(node), commit)),
        "not every node commits " + commit);
    cluster.nodes().forEach(keepers::keepHeadOf);
  }

  Node leader() {
    require(() -> !cluster.leaders().isEmpty(), "nobody leads");
    return cluster.leaders().getLast();
  }

  private boolean allServe() {
    return cluster.nodes().stream().allMatch(node -> node.replicaStatus().serving())
        && !cluster.leaders().isEmpty();
  }

  /** A fork must stop every node. For a missing commit, a minority may only wait for the rest. */
  private boolean hasStopped() {
    List<Stop.Kind> stops =
        cluster.nodes().stream()
            .map(node -> node.replicaStatus().stop())
            .filter(Objects::nonNull)
            .map(Stop::kind)
            .toList();
    return lastHeads().size() > 1
        ? Collections.frequency(stops, Stop.Kind.FORKED) == cluster.machines().size()
        : stops.size() >= cluster.quorum();
  }

  private boolean allDisksAreEmpty() {
    return cluster.nodes().stream().allMatch(node -> node.storage().log().last().seqno() == 0);
  }

  private boolean someDiskHasEveryCommit() {
    return cluster.nodes().stream()
        .anyMatch(node -> branches.includes(branches.lastOn(node), branches.newest()));
  }

  /** Nodes that know this of their disks wait for an operator, whatever the others hold. */
  private boolean mostDisksAreLost() {
    return cluster.nodes().stream().filter(node -> !node.storage().log().vote().intact()).count()
        >= cluster.quorum();
  }

  private boolean await(BooleanSupplier goal, Duration limit) {
    long deadline = world.now() + limit.toNanos();
    while (!goal.getAsBoolean()) {
      if (world.now() > deadline) {
        return false;
      }
      world.run(ofMillis(50));
    }
    return true;
  }

  private void require(BooleanSupplier goal, String failure) {
    if (!await(goal, LIMIT)) {
      var details = new StringBuilder(failure);
      for (Node node : cluster.nodes()) {
        details.append(
            "\n  %s, %s at %s of %s: %s"
                .formatted(
                    node,
                    node.replica().report().role(),
                    branches.committedOn(node).id(),
                    branches.lastOn(node).id(),
                    node.replica().report().limitedBy()));
      }
      throw new Violation(Rule.PROGRESS, details.toString());
    }
  }
}
