package io.tidemark.sim;

import static java.util.Objects.requireNonNull;

import io.tidemark.consensus.message.Message;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The machines and their links, with the contract checked after every step of every node. */
final class Cluster {
  /** Sees each peer message as it leaves. */
  interface Tap {
    /** Returns false to lose the message. */
    boolean pass(Machine from, Machine to, Message message);
  }

  private static final List<String> NOTES_COUNTED =
      List.of(
          "leads",
          "resumes",
          "rolled back",
          "is confirmed by a roll call",
          "is confirmed by its boot entry",
          "steps down: it has handed over",
          "steps down: no majority");

  private final World world;
  private final Profile profile;
  private final Network network;
  private final History history = new History();
  private final Leases leases = new Leases();
  private final Contract contract;
  private final List<Machine> machines = new ArrayList<>();
  private final Map<String, Machine> byName = new HashMap<>();
  private Tap tap = (_, _, _) -> true;

  /** Leaves the machines switched off. */
  Cluster(World world, Profile profile) {
    this.world = world;
    this.profile = profile;
    network = new Network(world, profile);
    contract = new Contract(this, history);
    for (String name : profile.names()) {
      machines.add(new Machine(this, name, machines.size()));
      byName.put(name, machines.getLast());
    }
  }

  World world() {
    return world;
  }

  Profile profile() {
    return profile;
  }

  Network network() {
    return network;
  }

  History history() {
    return history;
  }

  Contract contract() {
    return contract;
  }

  List<Machine> machines() {
    return machines;
  }

  Machine machine(String name) {
    return requireNonNull(byName.get(name), name);
  }

  List<Machine> allBut(List<Machine> some) {
    return machines.stream().filter(machine -> !some.contains(machine)).toList();
  }

  int quorum() {
    return machines.size() / 2 + 1;
  }

  /** The processes that are running, paused or not. */
  List<Node> nodes() {
    var nodes = new ArrayList<Node>(machines.size());
    for (Machine machine : machines) {
      if (machine.node() != null) {
        nodes.add(machine.node());
      }
    }
    return nodes;
  }

  /** The nodes that believe that they lead, the latest last. */
  List<Node> leaders() {
    List<Node> leaders = nodes();
    leaders.removeIf(node -> !node.standing().leading());
    leaders.sort(Comparator.comparingLong(node -> node.standing().term()));
    return leaders;
  }

  /** Cuts some machines from the rest, both ways. */
  void isolate(List<Machine> some) {
    network.between(some, allBut(some), Network.Link::cut);
    network.between(allBut(some), some, Network.Link::cut);
  }

  /** Ends every fault of these machines and of the links among them, and starts them. */
  void heal(List<Machine> some) {
    world.trace("heal", some);
    network.between(some, some, Network.Link::heal);
    for (Machine machine : some) {
      machine.stallDisk(false);
      machine.fillDisk(false);
      machine.start();
      machine.running().resume();
    }
  }

  void setTap(Tap tap) {
    this.tap = tap;
  }

  void send(Machine from, String to, Message message) {
    Machine receiver = machine(to);
    leases.onSent(from, message, world.now());
    if (tap.pass(from, receiver, message)) {
      network.send(from, receiver, message);
    }
  }

  void note(Machine machine, String event) {
    world.trace(machine, event);
    for (String kind : NOTES_COUNTED) {
      if (event.startsWith(kind)) {
        world.tally().count(kind);
      }
    }
  }

  void afterStep(Node node) {
    contract.afterStep(node);
    leases.check(node);
  }
}
