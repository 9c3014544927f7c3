package io.tidemark.lab.load;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.StatusRuntimeException;
import io.tidemark.admin.Await;
import io.tidemark.admin.Nodes;
import io.tidemark.api.TxId;
import io.tidemark.client.Admin;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.load.check.Balances;
import io.tidemark.lab.load.check.Revisions;
import io.tidemark.lab.load.check.Violations;
import io.tidemark.lab.load.drive.Drive;
import io.tidemark.lab.load.drive.Schedule;
import io.tidemark.lab.load.drive.Settled;
import io.tidemark.lab.load.drive.Source;
import io.tidemark.lab.load.drive.Target;
import io.tidemark.lab.load.measure.Tally;
import io.tidemark.lab.load.traffic.Generator;
import io.tidemark.lab.load.traffic.Order;
import io.tidemark.lab.load.traffic.Texts;
import io.tidemark.lab.load.traffic.Traffic;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.StatusRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Bank traffic on one cluster, from opening the accounts to checking the books. One thread calls
 * it.
 *
 * {@snippet :
 * try (Load load = Load.connect(cluster, new Traffic(), seed, 2000)) {
 *   load.openAccounts(System.err::println);
 *   load.markStart();
 *   Drive drive = load.start(Schedule.warmUp(40_000, length), _ -> {});
 *   // Cause faults, and heal them.
 *   drive.stop();
 *   load.checkBooks(drive.await());
 *   load.compareReplicas();
 *   return load.violations().found();
 * }
 * }
 */
public final class Load implements AutoCloseable {
  /** Where drivers leave notes for each other and for later runs. */
  public static final String NOTES_TABLE = "bench.notes";

  private static final Duration DIGEST_PATIENCE = Duration.ofMinutes(30);
  private static final Duration SLOW_NODE_PATIENCE = Duration.ofSeconds(30);

  private final ClusterFile cluster;
  private final Generator.Shared shared;
  private final Placement placement;
  private final List<Integer> myBanks;
  private final int clientsInAll;
  private final Clients clients;
  private final Nodes nodes;
  private final Watch watch;
  private final TidemarkClient admin;
  private final Violations violations = new Violations();
  private final CallerTime callerTime = new CallerTime();
  private final Revisions revisions;
  private @Nullable Banks banks;
  private @Nullable Reckoning checked;
  private int drives;

  /**
   * How many connections the banks hold. A client holds one to every node and writes on that to the
   * leader, and every bank has at least one client.
   *
   * @param toLeader whether {@code count} is those to the leader alone, or those to all nodes
   */
  public record Connections(int count, boolean toLeader) {}

  /** What one driver's banks hold. Each client has one connection that carries writes. */
  public record Held(int clients, int connections) {}

  private Load(
      ClusterFile cluster, Traffic traffic, long seed, Connections connections, Placement placement)
      throws IOException {
    this.cluster = cluster;
    this.placement = placement;
    revisions = new Revisions(placement.count() == 1);
    shared =
        new Generator.Shared(
            traffic, placement.population(traffic, cluster), new Texts(traffic, seed), seed);
    myBanks = placement.banks(shared.population());
    clientsInAll = connections.count() / (connections.toLeader() ? 1 : cluster.nodes().size());
    clients = new Clients(cluster);
    nodes = new Nodes(() -> cluster);
    watch = new Watch(cluster, nodes);
    admin = clients.admin(region()).build();
  }

  /** Reaches a cluster as its only driver, and waits until it has a leader. */
  public static Load connect(ClusterFile cluster, Traffic traffic, long seed, int connections)
      throws IOException {
    return connect(cluster, traffic, seed, new Connections(connections, false), Placement.ALONE);
  }

  /** Reaches a cluster as one of its drivers, and waits until it has a leader. */
  public static Load connect(
      ClusterFile cluster, Traffic traffic, long seed, Connections connections, Placement placement)
      throws IOException {
    traffic.validate();
    return new Load(cluster, traffic, seed, connections, placement);
  }

  /** Lets loads run on this cluster from now on, also among accounts that others have opened. */
  public void markDisposable() {
    AccountLoader.markDisposable(admin);
  }

  /**
   * Opens the accounts that are missing, lets the replicas catch up, and says how many it opened.
   */
  @CanIgnoreReturnValue
  public long openAccounts(Consumer<String> progress) {
    long opened = new AccountLoader(admin, shared).load(progress);
    long loaded = admin.version(View.LINEARIZABLE).seqno();
    Await.until(
        "the replicas to catch up",
        DIGEST_PATIENCE,
        () -> statuses().stream().allMatch(status -> status.getCommitted().getSeqno() >= loaded));
    return opened;
  }

  /** Reads the books that {@link #checkBooks} starts from. No load may be running. */
  public void markStart() {
    checked = reckon();
  }

  /** Connects the banks, unless they are, and waits while their connections keep coming up. */
  @CanIgnoreReturnValue
  public Held connectBanks() {
    if (banks == null) {
      banks = new Banks(clients, shared, placement, clientsInAll, watch, callerTime);
      int wanted = banks.connectionsWanted(statuses().size());
      int stalls = 0;
      for (int held = 0; held < wanted && stalls < 100; ) {
        Await.sleep(Duration.ofMillis(100));
        stalls = banks.connections() > held ? 0 : stalls + 1;
        held = Math.max(held, banks.connections());
      }
    }
    return new Held(banks.clients(), banks.connections());
  }

  /** Starts this driver's share of the traffic now. The observer runs on the load's threads. */
  public Drive start(Schedule schedule, Consumer<Settled> observer) {
    return start(Source.openLoop(shared, myBanks, schedule), Duration.ZERO, observer);
  }

  /** Starts sources made from {@link #shared} and {@link #banks}, after a delay. */
  public Drive start(List<Source> sources, Duration delay, Consumer<Settled> observer) {
    connectBanks();
    Target target = Objects.requireNonNull(banks);
    int stream = drives++ * placement.count() + placement.index();
    return new Drive(
        target, sources, stream, delay, violations, observer.andThen(this::noteRevision));
  }

  private void noteRevision(Settled write) {
    if (write.order() instanceof Order.Revision call && write.answer().decline() == null) {
      revisions.post(call, write.answer().id().seqno(), write.answer().result());
    }
  }

  /**
   * Checks that the books balance, and that they and the payments have changed by exactly what the
   * tally's replies imply since {@link #markStart} or the check before. No load may be running.
   *
   * @throws RowsGoneException if all but the payments and legs could be checked
   */
  public void checkBooks(Tally tally) {
    TxId start = checkBalances(tally);
    new RowCheck(admin, shared, start, Objects.requireNonNull(checked).version(), tally.rows())
        .run(violations::add);
  }

  /** The same without the payments. Returns the version of the check before. */
  @CanIgnoreReturnValue
  public TxId checkBalances(Tally tally) {
    if (checked == null) {
      throw new IllegalStateException("markStart comes before checkBooks");
    }
    Balances expected = checked.balances();
    expected.add(tally.implied());
    Reckoning now = reckon();
    Balances found = now.balances();
    found.accountErrors(expected, shared.population()).forEach(violations::add);
    found.positionErrors(expected).forEach(violations::add);
    TxId start = checked.version();
    checked = now;
    return start;
  }

  /** Compares the whole state of the replicas that are up, at one version, and counts them. */
  @CanIgnoreReturnValue
  public int compareReplicas() {
    TxId version = admin.version(View.LINEARIZABLE);
    Map<String, CompletableFuture<Admin.Digest>> asked = new LinkedHashMap<>();
    for (String node : nodesThatAreUp()) {
      asked.put(node, admin.admin().digestAsync(node, version, DIGEST_PATIENCE));
    }
    Map<String, Admin.Digest> digests = new LinkedHashMap<>();
    asked.forEach(
        (node, digest) -> {
          try {
            digests.put(node, digest.join());
          } catch (CompletionException e) {
            violations.add("%s gave no digest of %s: %s".formatted(node, version, e.getCause()));
          }
        });
    if (Set.copyOf(digests.values()).size() > 1) {
      violations.add("the replicas disagree: " + digests);
    }
    return digests.size();
  }

  /** Unlike {@link #statuses}, it waits for a node that is only slow. */
  public List<String> nodesThatAreUp() {
    return cluster.names().stream()
        .gather(
            Gatherers.mapConcurrent(
                cluster.names().size(), node -> Optional.of(node).filter(this::isUp)))
        .flatMap(Optional::stream)
        .toList();
  }

  private boolean isUp(String node) {
    try {
      var _ = nodes.stub(node, SLOW_NODE_PATIENCE).getStatus(StatusRequest.getDefaultInstance());
      return true;
    } catch (StatusRuntimeException _) {
      return false;
    }
  }

  /** Scans the books at one version, counting the rows as it goes. */
  public Reckoning reckon(Snapshot snapshot, LongAdder rows) {
    return reckon(snapshot, AccountRanges.ONE, rows);
  }

  private Reckoning reckon(Snapshot snapshot, AccountRanges ranges, LongAdder rows) {
    return Application.of(shared.traffic()).reckon(snapshot, shared.traffic().banks, ranges, rows);
  }

  private Reckoning reckon() {
    try (Snapshot snapshot = admin.pin(admin.version(View.LINEARIZABLE))) {
      Reckoning found = reckon(snapshot, AccountRanges.of(shared.population()), new LongAdder());
      found.faults().forEach(violations::add);
      return found;
    }
  }

  /** Whether the cluster runs the application of this name. */
  public boolean hasApplication(String name) {
    return admin.admin().status().getApplicationsList().stream()
        .anyMatch(each -> each.getName().equals(name) && !each.getActive().isEmpty());
  }

  /** Checks this driver's revisions of documents. No load may be running. */
  public void checkRevisions() {
    revisions.check(violations::add);
  }

  /** What each node that answers within a second says about itself. */
  public Collection<NodeStatus> statuses() {
    return nodes.statuses(cluster.names()).values();
  }

  /** Every wrong answer so far, from the replies and from the checks. */
  public Violations violations() {
    return violations;
  }

  public ClusterFile cluster() {
    return cluster;
  }

  public Generator.Shared shared() {
    return shared;
  }

  public Placement placement() {
    return placement;
  }

  /** The banks that this driver speaks for. */
  public List<Integer> banks() {
    return myBanks;
  }

  /** Where this driver's first bank is, and with it the driver's auditors. */
  public String region() {
    return shared.population().region(myBanks.getFirst());
  }

  /** One of the clients of a bank that this driver speaks for. */
  TidemarkClient clientOf(int bank) {
    if (banks == null) {
      connectBanks();
    }
    return Objects.requireNonNull(banks).firstClientOf(bank);
  }

  public Clients clients() {
    return clients;
  }

  public TidemarkClient admin() {
    return admin;
  }

  public CallerTime callerTime() {
    return callerTime;
  }

  public Watch watch() {
    return watch;
  }

  @Override
  public void close() {
    if (banks != null) {
      banks.close();
    }
    admin.close();
    watch.close();
    nodes.close();
  }
}
