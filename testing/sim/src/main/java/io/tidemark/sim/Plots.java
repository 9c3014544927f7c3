package io.tidemark.sim;

import io.tidemark.consensus.message.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Faults that are timed to each other. Leases and pre-vote close the dangerous windows so tightly
 * that independent faults almost never land in one; each plot aims at one of those windows.
 */
final class Plots {
  /** Waits for one kind of message. */
  private record Trap(Predicate<Message> trigger, BiConsumer<Machine, Machine> action) {}

  private final Cluster cluster;
  private final World world;
  private final Network network;
  private final Nemesis nemesis;
  private final List<Trap> traps = new ArrayList<>();
  private List<Machine> deaf = List.of();
  private boolean rebooting;

  Plots(Cluster cluster, Nemesis nemesis) {
    this.cluster = cluster;
    this.nemesis = nemesis;
    world = cluster.world();
    network = cluster.network();
    cluster.setTap(this::spring);
  }

  /** Acts on the sender and receiver of the next such message, before it leaves. */
  void onNext(Predicate<Message> trigger, BiConsumer<Machine, Machine> action) {
    traps.add(new Trap(trigger, action));
  }

  /**
   * A member is stopped and rebooted while the largest possible minority is cut off. It then
   * commits with one side or the other, and returns to the opposite one on an image of that stop.
   */
  void plannedReboot(Machine member) {
    if (rebooting) {
      return;
    }
    rebooting = true;
    List<Machine> peers = new ArrayList<>(others(member));
    Collections.shuffle(peers, world.random());
    List<Machine> away = peers.subList(0, peers.size() / 2);
    List<Machine> keepers = peers.subList(away.size(), peers.size());
    boolean changesSides = world.chance(0.5);
    cutOffOnly(away);
    nemesis.after(
        world.millis(1000, 1300),
        () -> {
          restart(member, Machine::stopCleanly, Machine::powerOff, Machine::backUp);
          nemesis.after(700 * World.MS, () -> cutOffOnly(changesSides ? keepers : away));
          nemesis.after(
              world.millis(1200, 2500),
              () -> {
                cutOffOnly(changesSides ? away : keepers);
                if (nemesis.mayLoseData(member)) {
                  restart(member, Machine::powerOff, Machine::restoreBackup);
                }
                nemesis.after(world.millis(1000, 2000), this::endPlannedReboot);
              });
        });
  }

  private void endPlannedReboot() {
    cutOffOnly(List.of());
    rebooting = false;
  }

  @SafeVarargs
  private static void restart(Machine machine, Consumer<Machine>... meanwhile) {
    Node node = machine.node();
    if (node == null || !node.midStep()) {
      for (Consumer<Machine> step : meanwhile) {
        step.accept(machine);
      }
      machine.start();
    }
  }

  private void cutOffOnly(List<Machine> side) {
    network.between(cluster.machines(), cluster.machines(), Network.Link::heal);
    cluster.isolate(side);
  }

  /** A minority has long been asking for votes when the leader's backers all restart. */
  void coup(Machine leader) {
    List<Machine> rebels = nemesis.group(world.pick(others(leader)), cluster.quorum() - 1);
    network.between(List.of(leader), rebels, Network.Link::cut);
    nemesis.after(
        world.millis(400, 900),
        () -> {
          nemesis.bothWays(List.of(leader), Network.Link::cut);
          for (Machine backer : cluster.allBut(rebels)) {
            if (!backer.equals(leader)) {
              nemesis.outage(backer, Machine::kill);
              backer.start();
            }
          }
        });
  }

  /** A voter forgets the leader that it has just elected, and hears from the old one again. */
  void turncoat(Machine old) {
    nemesis.bothWays(List.of(old), Network.Link::cut);
    onNext(
        message -> message instanceof Message.VoteGranted v && v.poll() != Message.Poll.PRE_VOTE,
        (voter, elected) ->
            nemesis.after(
                world.millis(0.1, 100),
                () -> {
                  nemesis.bothWays(List.of(elected), Network.Link::cut);
                  network.link(old, voter).heal();
                  network.link(voter, old).heal();
                  nemesis.loseData(voter, Machine::restoreBackup);
                  voter.start();
                }));
  }

  /**
   * Leaders in a row are cut off with their first entry on few members or none (Raft's figure 8).
   */
  void churn(Machine leader, int left) {
    List<Machine> side = nemesis.group(leader, cluster.quorum() - 1);
    nemesis.bothWays(side, Network.Link::cut);
    if (left > 0) {
      onNext(
          message -> message instanceof Message.Heartbeat beat && beat.grant() == null,
          (next, _) -> churn(next, left - 1));
    }
  }

  /** A leader whose entries reach only some members hands over, and those are then cut off. */
  void botchedHandover(Node leader) {
    List<Machine> side = nemesis.group(leader.machine(), cluster.quorum() - 1);
    List<Machine> rest = cluster.allBut(side);
    nemesis.alter(side, rest, link -> link.throttle(world.random().nextLong(200, 5000)));
    nemesis.after(
        world.millis(30, 300),
        () -> {
          leader.now(() -> nemesis.transfer(leader, world.pick(rest)));
          onNext(
              Message.Handover.class::isInstance,
              (_, _) -> nemesis.after(0, () -> nemesis.bothWays(side, Network.Link::cut)));
        });
  }

  /**
   * A follower that is cut off with the leader runs a write on top of one that will be undone. Its
   * executor hands that run in only when the follower has joined the next leader.
   */
  void strandedRun(Node old, Clients clients) {
    Machine follower = world.pick(others(old.machine()));
    nemesis.bothWays(List.of(old.machine(), follower), Network.Link::cut);
    clients.write(old);
    nemesis.after(
        world.millis(50, 250),
        () -> {
          Node stranded = follower.node();
          if (stranded != null) {
            follower.delayNextHandIn(world.millis(600, 950));
            clients.write(stranded);
          }
        });
    onNext(
        message -> message instanceof Message.Heartbeat beat && beat.grant() == null,
        (_, _) -> network.between(cluster.machines(), cluster.machines(), Network.Link::heal));
  }

  /** A member runs on a spare for a while, perhaps from a power cut on, and then moves back. */
  void moveAndReturn(Machine member) {
    if (nemesis.mayLoseData(member)) {
      nemesis.outage(
          member,
          _ -> {
            Machine.Image first = member.moveToSpare(world.chance(0.5));
            if (world.chance(0.3)) {
              others(member).forEach(other -> nemesis.outage(other, Machine::powerOff));
            }
            cluster.machines().forEach(Machine::start);
            nemesis.after(world.millis(200, 1200), () -> returnToThoseBehind(member, first));
          });
    }
  }

  /** Some members miss the spare's last commits, and then hear only from the first machine. */
  private void returnToThoseBehind(Machine member, Machine.Image first) {
    var side = new ArrayList<Machine>();
    while (side.size() < cluster.quorum() - 1) {
      side.add(world.pick(others(member).stream().filter(m -> !side.contains(m)).toList()));
    }
    cluster.isolate(side);
    nemesis.after(
        world.millis(100, 400),
        () -> {
          network.between(cluster.machines(), cluster.machines(), Network.Link::heal);
          if (nemesis.mayLoseData(member)) {
            side.add(member);
            nemesis.bothWays(side, Network.Link::cut);
            nemesis.outage(member, _ -> member.goBackTo(first));
            for (Machine machine : side) {
              if (world.chance(0.5)) {
                nemesis.outage(machine, Machine::kill);
              }
              machine.start();
            }
          }
        });
  }

  /** These machines get entries, but no heartbeats, for a while. */
  void loseHeartbeatsTo(List<Machine> machines, long nanos) {
    deaf = machines;
    nemesis.after(nanos, () -> deaf = List.of());
  }

  private boolean spring(Machine from, Machine to, Message message) {
    for (int i = 0; i < traps.size(); i++) {
      if (traps.get(i).trigger().test(message)) {
        traps.remove(i).action().accept(from, to);
        break;
      }
    }
    return !(message instanceof Message.Heartbeat && deaf.contains(to));
  }

  private List<Machine> others(Machine machine) {
    return cluster.allBut(List.of(machine));
  }
}
