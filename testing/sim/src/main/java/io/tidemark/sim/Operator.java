package io.tidemark.sim;

import io.tidemark.consensus.membership.MemberChange;
import io.tidemark.consensus.membership.MemberChange.Kind;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Changes the members, through whichever nodes believe that they lead. It never stops a machine
 * that has left, and messages to a name reach every machine that has had it.
 */
final class Operator {
  private static final List<String> NEW_NAMES = List.of("central-9", "east-9", "west-9");

  /** The history has one bit for each machine. */
  private static final int MOST_MACHINES = 20;

  private final Cluster cluster;
  private final World world;

  Operator(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
  }

  /** Asks one node, on its own thread. */
  static CompletableFuture<Membership> ask(Node node, Kind kind, String name) {
    return node.service()
        .changeMembers(new MemberChange(kind, name), node.replicaStatus().committed().seqno());
  }

  void replace(Machine machine) {
    request(Kind.REPLACE, machine.name());
  }

  void remove(Machine machine) {
    request(Kind.REMOVE, machine.name());
  }

  /** Takes one step toward more members, or fewer. */
  void resize() {
    Membership members = cluster.history().members();
    List<NodeId> nonVoters =
        members.members().keySet().stream().filter(node -> !members.isVoter(node)).toList();
    if (!nonVoters.isEmpty() && world.chance(0.7)) {
      request(Kind.PROMOTE, world.pick(nonVoters).name());
    } else if (world.chance(0.5)) {
      request(Kind.ADD, world.pick(NEW_NAMES));
    } else {
      request(Kind.REMOVE, world.pick(List.copyOf(members.members().keySet())).name());
    }
  }

  private void request(Kind kind, String name) {
    for (Node leader : cluster.leaders()) {
      // One lost disk must stay a minority, so two voters are the fewest.
      int voters = leader.storage().log().members().latest().map(m -> m.voters().size()).orElse(0);
      boolean shrinks = kind == Kind.REMOVE || kind == Kind.REPLACE;
      if (cluster.machines().size() < MOST_MACHINES && (!shrinks || voters > 2)) {
        world.trace("operator", kind + " " + name + " through " + leader);
        var _ = ask(leader, kind, name).thenRun(() -> world.tally().count("member " + kind));
      }
    }
  }
}
