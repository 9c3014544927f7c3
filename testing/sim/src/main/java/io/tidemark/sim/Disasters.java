package io.tidemark.sim;

import io.tidemark.consensus.history.ArchiveEvidence;
import io.tidemark.consensus.history.ArchiveEvidence.State;
import io.tidemark.consensus.membership.MemberChange;
import io.tidemark.consensus.message.Message;
import io.tidemark.sim.HeadKeepers.Signed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * One seed of faults that lose Committed writes, which {@link Nemesis} never does. Machines go back
 * to snapshots and images or are emptied, in any number, while clients write and keep heads. {@link
 * HeadContract} checks each step, and {@link Aftermath} how each disaster ends.
 */
final class Disasters {
  private enum Loss {
    /** The machine is resumed from a snapshot, so its witness vouches for the old disk. */
    SNAPSHOT,
    /** The machine reboots onto an old image of all its volumes. */
    IMAGE,
    EMPTY_DISK
  }

  private final World world;
  private final Cluster cluster;
  private final List<Machine> all;
  private final Branches branches = new Branches();
  private final HeadContract contract = new HeadContract(branches);
  private final HeadKeepers keepers;
  private final Aftermath aftermath;

  Disasters(World world) {
    this.world = world;
    cluster = new Cluster(world, Profile.random(world));
    all = cluster.machines();
    keepers = new HeadKeepers(cluster, world.millis(40, 400), contract);
    aftermath = new Aftermath(cluster, branches, contract, keepers);
  }

  Cluster cluster() {
    return cluster;
  }

  Branches branches() {
    return branches;
  }

  void run() {
    world.trace("profile", cluster.profile());
    cluster.checkOnlyWith(contract::afterStep);
    all.forEach(Machine::start);
    keepers.start();
    keepWriting(new Clients(cluster), world.millis(60, 300));
    aftermath.requireService();
    for (int left = world.chance(0.25) ? 2 : 1; left > 0; left--) {
      goBack();
      disturb();
      aftermath.requireService();
    }
    if (world.chance(0.2)) {
      loseTheVotersThatStay();
    } else if (world.chance(0.2)) {
      stopTheClocksOfAMinority();
    } else if (all.size() > 3 && world.chance(0.3)) {
      moveACommitDuringARollCall();
    }
  }

  private void keepWriting(Clients clients, long meanGapNanos) {
    List<Node> nodes = cluster.nodes();
    if (!nodes.isEmpty()) {
      var _ = UnjudgedWrite.commit(world.pick(nodes), clients.newMove().request());
    }
    world.after(
        world.random().nextLong(2 * meanGapNanos), () -> keepWriting(clients, meanGapNanos));
  }

  /** Some machines miss the last commits, others lose them, and some that hold them stay away. */
  private void goBack() {
    var backup = Backup.of(world.pick(cluster.nodes()), branches);
    var images = new ArrayList<Machine.Image>();
    for (Machine machine : all) {
      images.add(machine.image());
      run(0.1, 100);
    }
    if (world.chance(0.5)) {
      disturb();
    }
    List<Machine> order = shuffled(all);
    List<Machine> lagging = order.subList(0, sizeOfAMinority());
    List<Machine> holders = order.reversed().subList(0, world.chance(0.3) ? 0 : sizeOfAMinority());
    cluster.isolate(lagging);
    run(400, 3000);
    if (world.chance(0.7)) {
      cluster.nodes().forEach(keepers::keepHeadOf);
    }

    contract.setSound(false);
    keepers.setSilent(true);
    List<Machine> present = cluster.allBut(holders);
    boolean isColdStart = world.chance(0.8);
    cluster.isolate(holders);
    holders.stream().filter(_ -> world.chance(0.8)).forEach(this::crash);
    List<Machine> victims = order.subList(lagging.size(), all.size() - holders.size());
    (isColdStart ? present : victims).forEach(Machine::kill);
    run(1000, 1500);
    List<Loss> losses = shuffled(List.of(Loss.values())).subList(0, world.chance(0.7) ? 1 : 3);
    victims.forEach(victim -> inflict(world.pick(losses), victim, images.get(victim.index())));

    Signed last = aftermath.lastHeads().getLast();
    boolean isNoticed = losses.equals(List.of(Loss.EMPTY_DISK));
    if (isColdStart && world.chance(0.25)) {
      startBeforeTheArchive(present, last);
      isNoticed = true;
    } else if (isColdStart && world.chance(0.5)) {
      startBeforeAClient(present, last);
      isNoticed = true;
    } else {
      cluster.heal(present);
    }
    if (isNoticed) {
      contract.holdAllTo(last.head());
    }
    run(2000, 9000);
    aftermath.settle(isNoticed, backup);
  }

  private void inflict(Loss loss, Machine victim, Machine.Image image) {
    world.tally().count("loss by " + loss);
    if (loss == Loss.EMPTY_DISK) {
      victim.wipe();
    } else {
      victim.goBackTo(image);
    }
    if (loss != Loss.SNAPSHOT) {
      victim.powerOff();
    }
  }

  /** The machines reboot, and reach the archive, which has the head, only seconds later. */
  private void startBeforeTheArchive(List<Machine> present, Signed last) {
    var down = new ArchiveEvidence(State.NOT_REACHED, List.of(), "it is down");
    var reached = new ArchiveEvidence(State.REACHED, List.of(last.head()), "");
    for (Machine machine : all) {
      machine.setArchive(down);
      world.after(world.millis(2000, 5000), () -> machine.setArchive(reached));
    }
    present.forEach(Machine::powerOff);
    cluster.heal(present);
  }

  /** One client shows one node the head, once. All nodes may restart after that. */
  private void startBeforeAClient(List<Machine> present, Signed last) {
    cluster.heal(present);
    contract.holdAllTo(last.head());
    run(300, 1500);
    keepers.show(world.pick(present).running(), last);
    if (world.chance(0.4)) {
      run(2500, 3000);
      present.forEach(Machine::kill);
      run(300, 1000); // Until no hello with the floor is on its way.
      cluster.heal(present);
    }
  }

  /** Crashes and a partition, which lose nothing. */
  private void disturb() {
    cluster.isolate(shuffled(all).subList(0, sizeOfAMinority()));
    run(100, 1500);
    shuffled(all).subList(0, world.random().nextInt(all.size() + 1)).forEach(this::crash);
    run(10, 1000);
    cluster.heal(all);
    run(1000, 4000);
  }

  /**
   * An even number of voters loses one. At some moment of that, a bare majority of those that stay
   * is cut off, and later loses its disks. No client is needed for the others to notice.
   */
  private void loseTheVotersThatStay() {
    Node leader = aftermath.leader();
    List<Machine> others = shuffled(cluster.allBut(List.of(leader.machine())));
    var _ = Operator.ask(leader, MemberChange.Kind.REMOVE, others.removeLast().name());
    run(1000, 1500);
    var _ = Operator.ask(leader, MemberChange.Kind.REMOVE, others.removeLast().name());
    run(0.01, 200);
    var side = new ArrayList<>(others.subList(0, cluster.quorum() - 2));
    side.add(leader.machine());
    contract.setSound(false);
    keepers.setSilent(true);
    cluster.isolate(side);
    run(500, 1500);
    cluster.nodes().forEach(keepers::keepHeadOf);
    contract.holdAllTo(aftermath.lastHeads().getLast().head());
    all.forEach(Machine::powerOff);
    side.forEach(Machine::wipe);
    cluster.heal(all);
    run(5000, 6000);
    world.tally().count("loss after a removal");
  }

  /** The leader's side of a partition cannot tell that time passes, except by clients' heads. */
  private void stopTheClocksOfAMinority() {
    Machine leader = aftermath.leader().machine();
    var side = new ArrayList<>(cluster.allBut(List.of(leader)).subList(0, cluster.quorum() - 2));
    side.add(leader);
    cluster.isolate(side);
    side.forEach(machine -> machine.setClockRate(0.001));
    for (int millis = 0; millis < 3000; millis += 10) {
      var error = Duration.ofMillis(-millis);
      side.forEach(machine -> machine.setWallClockError(error));
      world.run(Duration.ofMillis(10));
    }
    world.tally().count("stopped clocks");
  }

  /**
   * A machine on an old image calls the roll, while nobody can be elected. Each other holder of the
   * last commits answers it just after going back to an image that looks intact, and then copies
   * them back from the rest.
   */
  private void moveACommitDuringARollCall() {
    Machine caller = aftermath.leader().machine();
    List<Machine> others = shuffled(cluster.allBut(List.of(caller)));
    List<Machine> holders = others.subList(0, cluster.quorum() - 1);
    var audible = new ArrayList<>(others.subList(holders.size(), others.size()));
    List<Machine.Image> images = all.stream().map(Machine::image).toList();
    keepers.setSilent(true);
    // The holders must not learn of the commit, or their heads would tell the caller of it.
    Node leader = caller.running();
    long sharedSeqno = leader.storage().log().last().seqno();
    BooleanSupplier hasCommitted = () -> leader.replicaStatus().committed().seqno() > sharedSeqno;
    cluster.setTap(
        (from, to, _) ->
            !from.equals(caller) || !(hasCommitted.getAsBoolean() || audible.contains(to)));
    cluster.network().between(holders, audible, Network.Link::cut);
    var _ = world.runUntil(hasCommitted, Duration.ofSeconds(2));
    cluster.nodes().forEach(keepers::keepHeadOf);
    contract.holdAllTo(aftermath.lastHeads().getLast().head());
    inflict(Loss.IMAGE, caller, images.get(caller.index()));
    cluster.setTap(
        (from, to, message) ->
            !(message instanceof Message.VoteRequest)
                && !(message instanceof Message.Report
                    && to.equals(caller)
                    && !audible.contains(from))
                && !(message instanceof Message.CopyReply && audible.contains(to)));
    cluster.heal(all);
    for (Machine holder : holders) {
      run(500, 1500);
      inflict(Loss.IMAGE, holder, images.get(holder.index()));
      holder.start();
      audible.add(holder);
      run(150, 400);
      audible.remove(holder);
      if (!world.runUntil(() -> !holder.forgetful(), Duration.ofSeconds(5))) {
        break;
      }
    }
    cluster.isolate(holders);
    cluster.setTap((_, _, _) -> true);
    run(4000, 5000);
    world.tally().count("commit moved during a roll call");
  }

  private void crash(Machine machine) {
    if (world.chance(0.5)) {
      machine.kill();
    } else {
      machine.powerOff();
    }
  }

  private int sizeOfAMinority() {
    return world.chance(0.5) ? cluster.quorum() - 1 : world.random().nextInt(cluster.quorum());
  }

  private <T> List<T> shuffled(List<T> items) {
    var copy = new ArrayList<>(items);
    Collections.shuffle(copy, world.random());
    return copy;
  }

  private void run(double leastMillis, double mostMillis) {
    world.run(Duration.ofNanos(world.millis(leastMillis, mostMillis)));
  }
}
