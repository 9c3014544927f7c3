package io.tidemark.sim;

import static java.util.Objects.requireNonNull;

import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.message.Route;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import io.tidemark.replica.founding.FoundingOrder;
import io.tidemark.store.app.Library;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The machines and their links, with the contract checked after every step of every node. */
final class Cluster {
  /** Sees each peer message as it leaves. */
  interface Tap {
    /** Returns false to lose the message. */
    boolean pass(Machine from, Machine to, Message message);
  }

  /** Which members the nodes' configurations list. */
  enum Files {
    STALE,
    CURRENT,
    EITHER,
    /** The first machine of every name, whether or not it has left. */
    FORMER
  }

  static final String ID = "sim";

  private static final List<String> NOTES_COUNTED =
      List.of(
          "leads",
          "resumes",
          "is unconfirmed: its member has started since",
          "is unconfirmed: its peers' clocks have run on",
          "is unconfirmed: its machine has stood still",
          "rolled back",
          "is confirmed by a roll call",
          "is confirmed by its boot entry",
          "steps down: it has handed over",
          "steps down: no majority");

  private final World world;
  private final Profile profile;
  private final Network network;
  private final History history;
  private final Leases leases = new Leases();
  private final Contract contract;
  private @Nullable Consumer<Node> onlyCheck;
  private List<Machine> machines = List.of();
  private Membership staffed;
  private Duration reconnectTime = Host.RECONNECT_TIME;
  private Files files = Files.EITHER;
  private final Map<String, Machine> byName = new HashMap<>();
  private @Nullable FoundingOrder order;
  private @Nullable Library jars;
  private final List<Consumer<Node>> startListeners = new ArrayList<>();
  private Tap tap = (_, _, _) -> true;

  /** Leaves the machines switched off. */
  Cluster(World world, Profile profile) {
    this.world = world;
    this.profile = profile;
    network = new Network(world, profile);
    history = new History(Membership.founders(profile.names()));
    contract = new Contract(this, history);
    staffed = history.members();
    profile.names().forEach(name -> add(new NodeId(name, 0)));
  }

  private void add(NodeId id) {
    var machine = new Machine(this, id, machines.size());
    machines = Stream.concat(machines.stream(), Stream.of(machine)).toList();
    byName.put(id.name(), machine);
    history.enrol(machine);
    if (jars != null) {
      machine.install(jars);
    }
  }

  /** Gives these versions of applications to every machine, also to those that are added later. */
  void install(Library installed) {
    jars = installed;
    machines.forEach(machine -> machine.install(installed));
  }

  /** Sets a machine up for each member whose place has been Committed, and starts it soon. */
  private void addNewMembers() {
    for (NodeId id : history.members().members().keySet()) {
      if (machines.stream().noneMatch(machine -> machine.id().equals(id))) {
        add(id);
        world.after(world.millis(1, 300), machines.getLast()::start);
      }
    }
  }

  /**
   * The machines in a starting node's configuration, which may or may not have been kept up to
   * date.
   */
  List<NodeId> configured() {
    if (files == Files.FORMER) {
      var names = new HashSet<String>();
      return machines.stream().map(Machine::id).filter(id -> names.add(id.name())).toList();
    }
    List<NodeId> now = members().stream().map(Machine::id).sorted().toList();
    boolean sameNames = now.stream().map(NodeId::name).toList().equals(profile.names());
    return files == Files.STALE || (files == Files.EITHER && !sameNames && world.chance(0.5))
        ? List.copyOf(Membership.founders(profile.names()).members().keySet())
        : now;
  }

  /** It names the disks that the founders have when the first starts, and travels as text. */
  FoundingOrder foundingOrder() {
    if (order == null) {
      var disks = new TreeMap<String, String>();
      machines.forEach(machine -> disks.put(machine.name(), machine.folder().label().id()));
      int protocol = machines.stream().mapToInt(Machine::protocol).min().orElseThrow();
      order = FoundingOrder.parse(new FoundingOrder(ID, protocol, disks, null).text());
    }
    return order;
  }

  void configure(Files chosen) {
    files = chosen;
  }

  /** The machines that are members as of the watermark. */
  List<Machine> members() {
    return machines.stream().filter(machine -> history.members().contains(machine.id())).toList();
  }

  Duration reconnectTime() {
    return reconnectTime;
  }

  void setReconnectTime(Duration time) {
    reconnectTime = time;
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

  /** The latest machine of this name. */
  Machine machine(String name) {
    return requireNonNull(byName.get(name), name);
  }

  List<Machine> allBut(List<Machine> some) {
    return machines.stream().filter(machine -> !some.contains(machine)).toList();
  }

  int quorum() {
    return history.members().quorum();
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
    leaders.removeIf(node -> !node.replicaStatus().leading());
    leaders.sort(Comparator.comparingLong(node -> node.replicaStatus().term()));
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

  /** Has each process that starts from now on shown to the listener, before its first step. */
  void onStart(Consumer<Node> listener) {
    startListeners.add(listener);
  }

  void started(Node node) {
    startListeners.forEach(listener -> listener.accept(node));
  }

  void setTap(Tap tap) {
    this.tap = tap;
  }

  void send(Machine from, String to, Message.Control message) {
    leases.onSent(from, message, world.now());
    send(from, to, message, _ -> {});
  }

  /**
   * Sends the copies that the route asks of this machine. Each receiver that runs does the same.
   */
  void passOn(Machine from, Route route, Message.Bulk message) {
    for (String to : route.next(from.name())) {
      send(from, to, message, receiver -> passOn(receiver, route, message));
    }
  }

  private void send(Machine from, String to, Message message, Consumer<Machine> onArrival) {
    for (Machine receiver : machines) {
      if (receiver.name().equals(to) && tap.pass(from, receiver, message)) {
        network.send(from, receiver, message, onArrival);
      }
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

  /** Replaces the usual checks, which know of one history only. */
  void checkOnlyWith(Consumer<Node> check) {
    onlyCheck = check;
  }

  void afterStep(Node node) {
    if (onlyCheck != null) {
      onlyCheck.accept(node);
      return;
    }
    contract.afterStep(node);
    leases.check(node);
    if (!history.members().equals(staffed)) {
      staffed = history.members();
      addNewMembers();
    }
  }
}
