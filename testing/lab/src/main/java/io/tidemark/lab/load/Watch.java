package io.tidemark.lab.load;

import io.tidemark.admin.Nodes;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Replica;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Asks every node for its status several times a second, and so knows the floor of a wait. */
public final class Watch implements AutoCloseable {
  private final ClusterFile cluster;
  private final List<Thread> threads;
  private final List<Consumer<NodeStatus>> listeners = new CopyOnWriteArrayList<>();

  /** The nodes that gave no answer when they were last asked, which waits for a second. */
  private final Set<String> silent = ConcurrentHashMap.newKeySet();

  private volatile Reign reign;
  private volatile Duration period = Duration.ofMillis(100);
  private int leadersSeen = 1;

  /** A leader, and the floor that it gives a bank in each region. */
  private record Reign(long term, String leader, Map<String, Long> floorNanos) {}

  Watch(ClusterFile cluster, Nodes nodes) {
    this(cluster, nodes.awaitStatus(nodes.awaitLeader()), nodes::status);
  }

  Watch(ClusterFile cluster, NodeStatus leader, Function<String, Optional<NodeStatus>> ask) {
    this.cluster = cluster;
    reign = reignOf(leader.toBuilder().setLeader(leader.getNode()).setTerm(0).build());
    threads =
        cluster.names().stream()
            .map(node -> Thread.ofVirtual().name("watch-" + node).start(() -> poll(ask, node)))
            .toList();
  }

  /** The last node that was seen to lead. */
  public String leader() {
    return reign.leader();
  }

  /** How many nodes have been seen to lead in turn. */
  public synchronized int leadersSeen() {
    return leadersSeen;
  }

  /** Passes on every status from now on, one at a time. */
  public void listen(Consumer<NodeStatus> listener) {
    listeners.add(listener);
  }

  /** Asks less often. Each answer holds up a node's client port for a millisecond or two. */
  public void slowTo(Duration longer) {
    period = longer;
  }

  long floorNanos(String region) {
    return reign.floorNanos().getOrDefault(region, 0L);
  }

  /**
   * The round trip from a region to the leader, plus the leader's to its nearest majority of the
   * voters that are up. If those are no majority, all count. A voter is down only if it is silent
   * to this driver and the leader misses it, since an overloaded one goes unheard too.
   */
  static Duration floor(ClusterFile cluster, NodeStatus leader, Set<String> silent, String region) {
    String home = cluster.node(leader.getLeader()).region();
    List<Replica> voters = leader.getReplicasList().stream().filter(r -> !r.getNonVoter()).toList();
    int others = voters.size() / 2;
    List<Replica> up =
        voters.stream().filter(r -> r.getReachable() || !silent.contains(r.getName())).toList();
    Duration toMajority =
        (up.size() > others ? up : voters)
            .stream()
                .map(voter -> cluster.roundTripsMs().between(home, voter.getRegion()))
                .sorted()
                .skip(others)
                .findFirst()
                .orElse(Duration.ZERO);
    return cluster.roundTripsMs().between(region, home).plus(toMajority);
  }

  private Reign reignOf(NodeStatus status) {
    Function<String, Long> floor = region -> floor(cluster, status, silent, region).toNanos();
    return new Reign(
        status.getTerm(),
        status.getLeader(),
        cluster.regions().stream().collect(Collectors.toMap(region -> region, floor)));
  }

  private void poll(Function<String, Optional<NodeStatus>> ask, String node) {
    try {
      while (true) {
        Optional<NodeStatus> status = ask.apply(node);
        var _ = status.isEmpty() ? silent.add(node) : silent.remove(node);
        status.ifPresent(this::heard);
        Thread.sleep(period);
      }
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  private synchronized void heard(NodeStatus status) {
    boolean isLeaders = status.getTerm() == reign.term() && status.getNode().equals(reign.leader());
    if ((isLeaders || status.getTerm() > reign.term())
        && cluster.names().contains(status.getLeader())) {
      leadersSeen += status.getLeader().equals(reign.leader()) ? 0 : 1;
      reign = reignOf(status);
    }
    listeners.forEach(listener -> listener.accept(status));
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
