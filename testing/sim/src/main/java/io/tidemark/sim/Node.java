package io.tidemark.sim;

import io.tidemark.consensus.history.ArchiveEvidence;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.LeadPreference;
import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.message.Route;
import io.tidemark.log.LogReader;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import io.tidemark.log.WitnessState;
import io.tidemark.replica.Replica;
import io.tidemark.replica.host.Environment;
import io.tidemark.replica.host.RepairObstacle;
import io.tidemark.replica.lead.Proposal;
import io.tidemark.replica.message.Delegated;
import io.tidemark.replica.message.HashInquiry;
import io.tidemark.replica.message.ReadIndex;
import io.tidemark.replica.message.Sequenced;
import io.tidemark.replica.propose.Proposer;
import io.tidemark.replica.service.Core;
import io.tidemark.replica.service.LocalReplicaService;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.replica.time.LedgerClock;
import io.tidemark.store.Catalog;
import io.tidemark.store.app.DeployedCatalogs;
import io.tidemark.store.app.HeldVersions;
import io.tidemark.store.app.Library;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.execute.Preparer;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One process: the real replica, with events in place of its threads. */
final class Node implements Core {
  static final Catalog CATALOG = Catalog.of(List.of(new Bank()));
  static final Instant EPOCH = Instant.parse("2030-01-01T00:00:00Z");
  private static final long REAL_TICK_NANOS = 5 * World.MS;

  private final Cluster cluster;
  private final World world;
  private final Machine machine;
  private final List<NodeId> configured;
  private final Storage storage;
  private final LedgerClock ledgerClock;
  private final Replica replica;
  private final LocalReplicaService service;
  private final Proposer proposer;
  private final NodeReads reads;
  private final @Nullable Deploying deploying;
  private final ArrayDeque<Runnable> inbox = new ArrayDeque<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private final List<Runnable> frozen = new ArrayList<>();
  private final Runnable timer = this::onTimer;

  private boolean alive = true;
  private boolean paused;
  private long pausedAt;
  private long pausedNanos;
  private boolean stepping;
  private boolean midStep;
  private @Nullable Runnable interruption;
  private long stepAt = Long.MAX_VALUE;
  private long timerAt = Long.MAX_VALUE;

  Node(Cluster cluster, Machine machine) {
    this.cluster = cluster;
    this.machine = machine;
    world = cluster.world();
    Profile profile = cluster.profile();
    storage = new Storage(cluster, machine, this);
    configured = cluster.configured();
    var settings =
        new ConsensusSettings(
            Cluster.ID,
            machine.id(),
            Profile.regionOf(machine.name()),
            machine.protocol(),
            Membership.founders(configured.stream().map(NodeId::name).toList()),
            machine.folder().label().founding(),
            ConsensusSettings.DEFAULT_LEASE,
            profile.inFlightBytes(),
            profile.hubs());
    var clocks = TransactionOptions.DEFAULT.withClocks(machine::wallClock, machine::clock);
    Library jars = machine.jars();
    var deployed =
        jars == null ? null : new DeployedCatalogs(storage.store(), List.of(new Bank()), jars);
    var preparer =
        world
            .preparerFor(this)
            .orElseGet(() -> new Preparer(deployed == null ? CATALOG : deployed, clocks));
    ledgerClock = new LedgerClock(new MachineClocks(machine, preparer));
    replica =
        new Replica(
            settings,
            storage.log(),
            storage.store(),
            preparer,
            storage.decision().resumed(),
            new NodeEnvironment(),
            this::coreClock,
            world.random());
    machine.logbook().head().ifPresent(head -> replica.show(head, machine.name(), ""));
    var proposing = new Proposing(cluster, this);
    proposer =
        new Proposer(
            replica,
            storage.store(),
            preparer,
            this,
            proposing,
            machine::clock,
            world.random().nextLong());
    service = new LocalReplicaService(replica, storage.store(), proposer, this, machine::clock);
    reads = new NodeReads(cluster, this, deployed == null ? CATALOG : deployed);
    deploying = deployed == null ? null : new Deploying(cluster, this, deployed);
    cluster.started(this);
    stepWithin(0);
  }

  Machine machine() {
    return machine;
  }

  void hear(Machine from, HeldVersions holdings) {
    if (deploying != null) {
      deploying.hear(from, holdings);
    }
  }

  Storage storage() {
    return storage;
  }

  Replica replica() {
    return replica;
  }

  LedgerClock ledgerClock() {
    return ledgerClock;
  }

  NodeReads reads() {
    return reads;
  }

  LocalReplicaService service() {
    return service;
  }

  ReplicaStatus replicaStatus() {
    return replica.replicaStatus();
  }

  boolean alive() {
    return alive;
  }

  boolean paused() {
    return paused;
  }

  void stop() {
    alive = false;
  }

  /** Freezes every thread. The machine's clock goes on. */
  void pause() {
    pausedAt = paused ? pausedAt : world.now();
    paused = true;
  }

  /**
   * Pauses the process in the middle of a step, beside one of its readings of the clock. The rest
   * of the world goes on, and {@code onWaking} gets to run before the step does.
   */
  void pauseMidStep(Duration duration, Runnable onWaking) {
    interruption =
        () -> {
          cluster.afterStep(this);
          pause();
          midStep = true;
          world.trace(this, "is paused in the middle of a step");
          world.run(duration);
          midStep = false;
          resume();
          onWaking.run();
        };
  }

  /** Whether a step of this node is on the simulator's stack, so that it cannot be ended. */
  boolean midStep() {
    return midStep;
  }

  private long coreClock() {
    long before = machine.clock();
    Runnable due = interruption;
    if (due == null || !stepping || !world.chance(0.1)) {
      return before;
    }
    interruption = null;
    due.run();
    return world.chance(0.7) ? before : machine.clock();
  }

  /** Wakes the threads in any order, so a request may be answered before the core has run. */
  void resume() {
    if (midStep) {
      return;
    }
    pausedNanos += paused ? world.now() - pausedAt : 0;
    paused = false;
    List<Runnable> woken = List.copyOf(frozen);
    frozen.clear();
    woken.forEach(action -> later(world.random().nextLong(World.MS), action));
  }

  /**
   * Runs an action on one of this process's threads: not while paused, and never once it is dead.
   */
  void later(long nanos, Runnable action) {
    world.after(nanos, () -> now(action));
  }

  void now(Runnable action) {
    if (paused) {
      frozen.add(action);
    } else if (alive) {
      action.run();
    }
  }

  /** Takes another node's proposal, as a peer thread does. */
  void receive(String from, Proposal proposal) {
    deliver(core -> core.receive(from, proposal));
  }

  void deliver(Consumer<Replica> input) {
    execute(() -> input.accept(replica));
  }

  @Override
  public void execute(Runnable task) {
    inbox.add(task);
    // Usually at once; sometimes late enough for several inputs to meet in one step.
    stepWithin(world.chance(0.2) ? world.random().nextLong(2 * World.MS) : 0);
  }

  @Override
  public void wakeIfIdle() {
    stepWithin(0);
  }

  @Override
  public void afterStep(Runnable listener) {
    listeners.add(listener);
  }

  private void stepWithin(long nanos) {
    stepAt = Math.min(stepAt, world.now() + nanos);
    if (stepAt < timerAt) {
      timerAt = stepAt;
      later(Math.max(0, stepAt - world.now()), timer);
    }
  }

  private void onTimer() {
    if (world.now() >= timerAt) {
      timerAt = Long.MAX_VALUE;
      if (world.now() >= stepAt) {
        step();
      } else {
        stepWithin(stepAt - world.now());
      }
    }
  }

  private void step() {
    stepAt = Long.MAX_VALUE;
    stepping = true;
    while (!inbox.isEmpty()) {
      inbox.remove().run();
    }
    long idleNanos = replica.step();
    stepping = false;
    listeners.forEach(Runnable::run);
    storage.afterStep();
    cluster.afterStep(this);
    now(proposer::advance); // Its answers are judged, so the judge must have seen this step.
    stepWithin(idleNanos >= REAL_TICK_NANOS ? cluster.profile().tickNanos() : idleNanos + 1000);
  }

  @Override
  public String toString() {
    return machine.toString();
  }

  private final class NodeEnvironment implements Environment {
    @Override
    public boolean hasState() {
      return storage.hasState();
    }

    @Override
    public boolean needsRepair() {
      return !storage.hasState();
    }

    @Override
    public void readAhead(Runnable reads) {
      reads.run();
    }

    @Override
    public Optional<RepairObstacle> repairObstacle() {
      return Optional.empty();
    }

    @Override
    public boolean canReadLog() {
      return storage.canReadLog();
    }

    @Override
    public boolean takesClients() {
      return true;
    }

    @Override
    public boolean knowsTime() {
      return !clockDoubt().equals(ChronoUnit.FOREVER.getDuration());
    }

    @Override
    public Duration reconnectTime() {
      return cluster.reconnectTime();
    }

    @Override
    public boolean isRevoked(String node, String serial) {
      return machine.revoked().contains(serial);
    }

    @Override
    public LogReader logReader() {
      return storage.reader();
    }

    @Override
    public ArchiveEvidence archive() {
      return machine.archive();
    }

    @Override
    public void send(String to, Message.Control message) {
      cluster.send(machine, to, message);
    }

    @Override
    public void sendBulk(Route route, Message.Bulk message) {
      cluster.passOn(machine, route, message);
    }

    @Override
    public void send(String to, ReadIndex message) {
      cluster.network().send(machine, cluster.machine(to), message);
    }

    @Override
    public void send(String to, HashInquiry message) {
      // A member whose addition went unanswered has no machine, and so no link.
      if (cluster.machines().stream().anyMatch(other -> other.name().equals(to))) {
        cluster.network().send(machine, cluster.machine(to), message);
      }
    }

    @Override
    public void send(String to, Sequenced message) {
      if (to.equals(machine.name())) {
        later(0, () -> proposer.receive(message));
      } else {
        cluster.network().send(machine, cluster.machine(to), message);
      }
    }

    @Override
    public void delegate(List<Delegated> requests) {
      world.tally().count("run at the leader");
      later(0, () -> proposer.runForOthers(requests));
    }

    @Override
    public void witness(WitnessState state) {
      machine.witness(state);
    }

    @Override
    public void readLog(Host.LogRead read) {
      storage.read(read);
    }

    @Override
    public void checkpointNeeded(String source, long throughSeqno) {
      storage.fetchCheckpoint(source, throughSeqno);
    }

    @Override
    public void checkpointPreferred(String leader, long throughSeqno, long lackedBytes) {
      storage.preferCheckpoint(leader, throughSeqno);
    }

    @Override
    public boolean isPreferredCheckpointComing() {
      return storage.isPreferredCheckpointComing();
    }

    @Override
    public InstantSource wallClock() {
      return machine::wallClock;
    }

    @Override
    public long pausedNanos() {
      return pausedNanos;
    }

    @Override
    public long pulses() {
      return machine.pulses();
    }

    @Override
    public long dateAfter(long latestMillis) {
      return ledgerClock.dateAfter(latestMillis);
    }

    @Override
    public Duration clockDoubt() {
      return machine.clockDoubt();
    }

    @Override
    public LeadPreference leadPreference() {
      return machine.leadPreference;
    }

    @Override
    public Set<NodeId> knownMachines() {
      var known = new HashSet<>(configured);
      known.addAll(machine.unlistedCallers());
      return known;
    }

    @Override
    public void note(String event) {
      cluster.note(machine, event);
    }

    @Override
    public void offload(Runnable work, Runnable then) {
      later(
          world.millis(0.1, 20) + machine.runNanos(),
          () -> {
            work.run();
            execute(then);
          });
    }
  }
}
