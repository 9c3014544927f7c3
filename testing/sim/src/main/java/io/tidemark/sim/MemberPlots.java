package io.tidemark.sim;

import io.tidemark.consensus.message.Message;
import io.tidemark.log.LogEntry;
import io.tidemark.log.Membership;
import java.nio.ByteBuffer;
import java.util.List;

/** {@link Plots} around changes of members. Each aims at one way of parting two majorities. */
final class MemberPlots {
  private final Cluster cluster;
  private final World world;
  private final Network network;
  private final Nemesis nemesis;
  private final Plots plots;
  private final Operator operator;

  MemberPlots(Cluster cluster, Nemesis nemesis, Plots plots) {
    this.cluster = cluster;
    this.nemesis = nemesis;
    this.plots = plots;
    world = cluster.world();
    network = cluster.network();
    operator = new Operator(cluster);
  }

  void replace(Machine machine) {
    operator.replace(machine);
  }

  /** Asks for changes in quick succession, as it takes two to part a majority from another. */
  void resize(int left) {
    operator.resize();
    if (left > 1) {
      nemesis.after(world.millis(1, 200), () -> resize(left - 1));
    }
  }

  /** A machine is cut off and replaced, and then meets some members that have just restarted. */
  void returnOfTheReplaced(Machine old) {
    cluster.isolate(List.of(old));
    operator.replace(old);
    nemesis.after(
        world.millis(100, 1500),
        () -> {
          List<Machine> side = nemesis.group(old, cluster.quorum() + 1);
          network.between(side, side, Network.Link::heal);
          nemesis.bothWays(side, Network.Link::cut);
          for (Machine machine : side) {
            if (world.chance(0.5)) {
              nemesis.outage(machine, Machine::kill);
              machine.start();
            }
          }
        });
  }

  /** A commit is left on the successor alone, while the old machine answers a roll call. */
  void standIn(Machine old) {
    int voters = cluster.history().members().voters().size();
    operator.replace(old);
    plots.onNext(
        message -> listsSoManyVoters(message, voters),
        (leader, _) -> {
          Machine successor = cluster.machine(old.name());
          nemesis.after(world.millis(1, 50), () -> cluster.isolate(List.of(leader, successor)));
          nemesis.after(
              world.millis(150, 300),
              () -> {
                network.between(cluster.machines(), cluster.machines(), Network.Link::heal);
                nemesis.bothWays(List.of(successor), Network.Link::cut);
                nemesis.loseData(leader, Machine::wipe);
                leader.start();
              });
        });
  }

  /** A machine reboots soon after its removal, and calls the roll. */
  void returnOfTheRemoved(Machine leaving) {
    operator.remove(leaving);
    nemesis.after(
        world.millis(100, 800),
        () -> {
          nemesis.outage(leaving, Machine::powerOff);
          leaving.start();
        });
  }

  /** Only a new voter hears of its promotion, and then the leader loses its disk. */
  void secretPromotion(Machine old) {
    int voters = cluster.history().members().voters().size();
    operator.replace(old);
    plots.onNext(
        message -> listsSoManyVoters(message, voters),
        (leader, _) -> {
          Machine successor = cluster.machine(old.name());
          List<Machine> rest = cluster.allBut(List.of(leader, successor));
          network.between(List.of(leader), rest, Network.Link::cut);
          nemesis.after(
              world.millis(100, 400),
              () -> {
                network.between(List.of(leader), rest, Network.Link::heal);
                nemesis.bothWays(List.of(successor), Network.Link::cut);
                nemesis.loseData(leader, Machine::wipe);
                leader.start();
              });
        });
  }

  /** Of an even number of voters, a cut-off leader removes one, and its successor another. */
  void rivalChanges(Machine leader) {
    if (cluster.history().members().voters().size() % 2 == 1) {
      operator.remove(world.pick(votersBut(leader)));
    }
    nemesis.after(
        world.millis(200, 400),
        () -> {
          nemesis.bothWays(List.of(leader), Network.Link::cut);
          operator.remove(world.pick(votersBut(leader)));
          plots.onNext(
              message ->
                  message instanceof Message.VoteGranted v && v.poll() == Message.Poll.ELECTION,
              (voter, _) -> removeInTurn(List.of(voter), 20));
        });
  }

  /** A cut-off leader removes a voter in vain, and later meets one that has lost its disk. */
  void abandonedRemoval(Machine leader) {
    Machine kept = world.pick(votersBut(leader));
    cluster.isolate(List.of(leader));
    operator.remove(kept);
    nemesis.after(
        world.millis(900, 1500),
        () -> {
          List<Machine> rest = cluster.allBut(List.of(kept));
          network.between(rest, rest, Network.Link::heal);
          nemesis.bothWays(List.of(kept), Network.Link::cut);
          Machine emptied = world.pick(cluster.allBut(List.of(kept, leader)));
          nemesis.loseData(emptied, Machine::wipe);
          emptied.start();
        });
  }

  /** The voters that back a lease are removed, while the others have been missing heartbeats. */
  void backersLeave(Machine leader) {
    List<Machine> others = votersBut(leader);
    List<Machine> backers = others.subList(0, Math.min(others.size(), cluster.quorum() - 1));
    List<Machine> deaf = others.subList(backers.size(), others.size());
    plots.loseHeartbeatsTo(deaf, world.millis(400, 700));
    nemesis.after(world.millis(100, 200), () -> removeInTurn(backers, 40));
    nemesis.after(
        world.millis(300, 400), () -> nemesis.bothWays(List.of(leader), Network.Link::cut));
  }

  /** Keeps asking, so that each removal begins at the first moment that it may. */
  private void removeInTurn(List<Machine> leaving, int tries) {
    leaving.stream()
        .filter(machine -> cluster.history().members().contains(machine.id()))
        .findFirst()
        .ifPresent(operator::remove);
    if (tries > 1) {
      nemesis.after(5 * World.MS, () -> removeInTurn(leaving, tries - 1));
    }
  }

  private List<Machine> votersBut(Machine leader) {
    Membership members = cluster.history().members();
    return cluster.allBut(List.of(leader)).stream().filter(m -> members.isVoter(m.id())).toList();
  }

  private static boolean listsSoManyVoters(Message message, int voters) {
    return message instanceof Message.Append append
        && append.entries().stream()
            .filter(entry -> entry.kind() == LogEntry.Kind.MEMBERS)
            .anyMatch(
                e -> Membership.decode(ByteBuffer.wrap(e.payload())).voters().size() == voters);
  }
}
