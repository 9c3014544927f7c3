package io.tidemark.server.app;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.propose.Write;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.app.Census;
import io.tidemark.store.app.Cutter;
import io.tidemark.store.app.DeployedCatalogs;
import io.tidemark.store.app.Deployment;
import io.tidemark.store.app.DueStep;
import io.tidemark.store.app.HeldVersions;
import io.tidemark.store.app.Upgrades;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.wire.v1.ApplicationStatus;
import io.tidemark.wire.v1.Wait;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Has a node, while it leads, take the steps that {@link Upgrades} finds due. If it lacks a version
 * that is needed, it hands over to a voter that has it. It has no thread and is told the time, so
 * the simulator runs it too.
 */
public final class Deployer {
  /** How often a node tells the others what it holds, and calls {@link #check}. */
  public static final Duration INTERVAL = Duration.ofMillis(100);

  /** A voter that has said nothing for this long counts as down. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long HANDOVER_GAP_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * An extractor that reads a file, a property or the clock spoils its index. So a node checks the
   * indexes when it first leads this long after its start, and then daily.
   */
  private static final Duration BEFORE_FIRST_INDEX_CHECK = Duration.ofHours(1);

  private static final Duration BETWEEN_INDEX_CHECKS = Duration.ofDays(1);
  private static final String STORING = "storing";

  /** A step can only fall due when one of these changes, as every cause writes a setting. */
  private record Basis(long term, long settingsSince, Census census) {}

  private record Heard(HeldVersions holdings, long nanos) {}

  private final String self;
  private final Store store;
  private final DeployedCatalogs catalogs;
  private final Upgrades upgrades;
  private final ReplicaService replica;
  private final Runnable onStepDone;
  private final long startNanos;
  private final Map<String, Heard> heard = new ConcurrentHashMap<>();
  private final Set<String> inFlight = ConcurrentHashMap.newKeySet();
  private @Nullable Basis idleOn;
  private long nextHandoverNanos;
  private long nextIndexCheckNanos;

  /** {@code onStepDone} is called on any thread, and should bring the next check forward. */
  public Deployer(
      String self,
      Store store,
      DeployedCatalogs catalogs,
      ReplicaService replica,
      Runnable onStepDone,
      long nowNanos) {
    this.self = self;
    this.store = store;
    this.catalogs = catalogs;
    this.upgrades = new Upgrades(catalogs, false);
    this.replica = replica;
    this.onStepDone = onStepDone;
    this.startNanos = nowNanos;
    this.nextHandoverNanos = nowNanos;
    this.nextIndexCheckNanos = nowNanos + BEFORE_FIRST_INDEX_CHECK.toNanos();
  }

  /** Takes what a peer says that it holds. Any thread. */
  public void hear(String peer, HeldVersions holdings, long nowNanos) {
    heard.put(peer, new Heard(holdings, nowNanos));
  }

  public Census census(List<String> voters, long nowNanos) {
    Map<String, HeldVersions> fresh = fresh(voters, nowNanos);
    boolean isComplete = fresh.size() == voters.size();
    boolean hasWaited = nowNanos - startNanos > SILENCE_NANOS;
    return new Census(
        fresh, isComplete, isComplete || (hasWaited && 2 * fresh.size() > voters.size()));
  }

  /** What this node says of each application. It never waits for the disk. */
  public List<ApplicationStatus> describe(
      ApplicationStatuses known, List<String> voters, long nowNanos) {
    return known.describe(catalogs.library().holdings(), census(voters, nowNanos));
  }

  /** Call it from one thread, which may wait for the disk. */
  public void check(List<String> voters, long nowNanos) {
    check(voters, _ -> null, nowNanos);
  }

  /**
   * The same, on a node that has jars to store.
   *
   * @param storing gives the next step of that for the head, if there is one. These come before an
   *     upgrade's steps
   */
  public void check(
      List<String> voters, Function<Snapshot, @Nullable Operation> storing, long nowNanos) {
    ReplicaStatus replicaStatus = replica.replicaStatus();
    // Only a leader in office is sure to have applied every earlier step.
    if (!replicaStatus.leading() || replicaStatus.committed().term() != replicaStatus.term()) {
      return;
    }
    Census census = census(voters, nowNanos);
    if (census.applications().isEmpty() && catalogs.isBare()) {
      return;
    }
    // Copied first, so that the head has the effect of every step that is not among them.
    Set<String> running = Set.copyOf(inFlight);
    List<DueStep> due;
    try (Snapshot head = store.snapshot()) {
      Operation stores = running.isEmpty() ? storing.apply(head) : null;
      if (stores != null) {
        take(new DueStep(STORING, stores));
      }
      if (stores != null || running.contains(STORING)) {
        return;
      }
      due = dueSteps(head, new Basis(replicaStatus.term(), head.settingsSince(), census));
    }
    due.stream().filter(step -> !running.contains(step.name())).forEach(this::take);
    if (due.isEmpty() && running.isEmpty() && nowNanos - nextIndexCheckNanos >= 0) {
      nextIndexCheckNanos = nowNanos + BETWEEN_INDEX_CHECKS.toNanos();
      take(new DueStep("check again", new Operation.Inline(Upgrades::checkIndexesAgain)));
    }
    if (due.isEmpty() && running.isEmpty() && nowNanos - nextHandoverNanos >= 0) {
      handOverIfLacking(fresh(voters, nowNanos), nowNanos);
    }
  }

  /** Planning scans tables, and each scan looks at every write in the window. */
  private List<DueStep> dueSteps(Snapshot head, Basis basis) {
    if (basis.equals(idleOn)) {
      return List.of();
    }
    List<DueStep> due = upgrades.dueSteps(head, basis.census(), Cutter.bySize(head));
    idleOn = due.isEmpty() ? basis : null;
    return due;
  }

  private void take(DueStep step) {
    inFlight.add(step.name());
    var request = Request.of(new Principal(self, Role.NODE), step.operation());
    replica.submit(List.of(new Step(step.name(), request)));
  }

  private SortedMap<String, HeldVersions> fresh(List<String> voters, long nowNanos) {
    SortedMap<String, HeldVersions> fresh = new TreeMap<>();
    for (String voter : voters) {
      Heard last = heard.get(voter);
      if (voter.equals(self)) {
        fresh.put(voter, catalogs.library().holdings());
      } else if (last != null && nowNanos - last.nanos() <= SILENCE_NANOS) {
        fresh.put(voter, last.holdings());
      }
    }
    return fresh;
  }

  /** Only to a voter that lacks less, so leadership cannot go round in circles. */
  private void handOverIfLacking(SortedMap<String, HeldVersions> voters, long nowNanos) {
    int own = countLacking((name, version) -> catalogs.library().find(name, version) != null);
    List<String> better = new ArrayList<>();
    voters.forEach(
        (voter, holdings) -> {
          if (!voter.equals(self) && countLacking(holdings::holds) < own) {
            better.add(voter);
          }
        });
    if (!better.isEmpty()) {
      // One that is not fit to lead refuses, and the next try goes to another.
      String to = better.get(Math.floorMod(nowNanos / HANDOVER_GAP_NANOS, better.size()));
      nextHandoverNanos = nowNanos + HANDOVER_GAP_NANOS;
      var _ = replica.transferLeadership(to);
    }
  }

  private int countLacking(BiPredicate<String, String> holds) {
    int count = 0;
    for (Map.Entry<String, Deployment> each : catalogs.deployments().entrySet()) {
      String active = each.getValue().active();
      Deployment.Upgrade next = each.getValue().next();
      count += active.equals(Deployment.NONE) || holds.test(each.getKey(), active) ? 0 : 1;
      count += next == null || holds.test(each.getKey(), next.version()) ? 0 : 1;
    }
    return count;
  }

  /** The next step may follow as soon as this one has its ID, as both are undone together. */
  private final class Step implements Write {
    private final String name;
    private final Request request;
    private boolean isOver;

    Step(String name, Request request) {
      this.name = name;
      this.request = request;
    }

    @Override
    public Request request() {
      return request;
    }

    @Override
    public Wait waitsFor() {
      return Wait.PENDING;
    }

    @Override
    public boolean leaderOnly() {
      return true;
    }

    @Override
    public void pending(Outcome.Applied outcome) {
      end();
      onStepDone.run();
    }

    @Override
    public void settled(Outcome.Applied outcome, TxStatus status) {
      end();
      onStepDone.run();
    }

    @Override
    public void refused(TidemarkException reason) {
      end();
    }

    private synchronized void end() {
      if (!isOver) {
        isOver = true;
        inFlight.remove(name);
      }
    }
  }
}
