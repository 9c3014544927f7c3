package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.history.HeadVerdict;
import io.tidemark.consensus.history.Stop;
import io.tidemark.consensus.membership.MemberChange;
import io.tidemark.consensus.rejoin.RecoveryPlan;
import io.tidemark.log.Membership;
import io.tidemark.replica.read.ReadView;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A cluster for telling one race as a story. The contract is checked at every step meanwhile. */
final class Scenario {
  private static final Duration PATIENCE = ofSeconds(20);

  final World world;
  final Cluster cluster;
  final Network network;
  final Clients clients;
  private boolean forks;

  /** Starts a cluster on the reference links, and waits until every node serves. */
  Scenario(int voters) {
    this(Profile.reference(voters), 1);
  }

  Scenario(Profile profile, long seed) {
    this(profile, seed, Membership.NEWEST_PROTOCOL);
  }

  /** With a release whose newest version of the peer protocol is this. */
  Scenario(Profile profile, long seed, int protocol) {
    // A story should hold on any seed. To try others, run the tests with -Dshift=1, 2 and so on.
    long shifted = seed + 1_000_000 * Long.getLong("shift", 0);
    world = new World(shifted, Boolean.getBoolean("trace") ? System.out::println : null);
    cluster = new Cluster(world, profile);
    network = cluster.network();
    clients = new Clients(cluster);
    cluster.machines().forEach(machine -> machine.setProtocol(protocol));
    cluster.machines().forEach(Machine::start);
    await("all serve", () -> cluster.nodes().stream().allMatch(n -> n.replicaStatus().serving()));
    run(ofSeconds(4)); // Leadership finds its place.
  }

  Machine machine(String name) {
    return cluster.machine(name);
  }

  List<Machine> region(String name) {
    return cluster.machines().stream().filter(m -> m.name().startsWith(name)).toList();
  }

  /** The other machines, in name order. */
  List<Machine> allBut(Machine... some) {
    return cluster.allBut(List.of(some));
  }

  void isolate(Machine... some) {
    cluster.isolate(List.of(some));
  }

  void run(Duration duration) {
    world.run(duration);
  }

  /** Runs until the condition holds, and returns how long that took. */
  Duration await(String what, BooleanSupplier condition) {
    long start = world.now();
    assertThat(world.runUntil(condition, PATIENCE)).as(what).isTrue();
    return Duration.ofNanos(world.now() - start);
  }

  Machine leader() {
    return leaderAmong(cluster.machines());
  }

  /** Waits for one of these to lead under a lease. */
  Machine leaderAmong(List<Machine> some) {
    await("a leader among " + some, () -> some.stream().anyMatch(Scenario::inOffice));
    return some.stream().filter(Scenario::inOffice).findFirst().orElseThrow();
  }

  static boolean inOffice(Machine machine) {
    Node node = machine.node();
    return node != null
        && node.replicaStatus().leading()
        && node.replicaStatus().hasLease(machine.clock());
  }

  long term() {
    return leader().running().replicaStatus().term();
  }

  /** Restarts all with fast clocks, so that each election of the next minute adds just one term. */
  void outrunTheDate() {
    Machine leader = leader();
    List<Machine> all = cluster.machines();
    all.forEach(Machine::kill);
    all.forEach(machine -> machine.setWallClockError(Duration.ofMinutes(2)));
    cluster.heal(all);
    leader();
    all.forEach(machine -> machine.setWallClockError(Duration.ZERO));
    run(ofSeconds(1));
    var _ = leader().running().service().transferLeadership(leader.name());
    leaderAmong(List.of(leader));
    run(ofSeconds(1));
  }

  /** Writes, and waits only for the ID. */
  Attempt write(Machine leader) {
    return write(leader, clients.newMove());
  }

  Attempt write(Machine leader, Bank.Move move) {
    Attempt attempt = clients.write(leader.running(), List.of(move)).getFirst();
    await("an answer", () -> attempt.id() != null || attempt.over());
    return attempt;
  }

  /** Stops checking the contract, which knows of one history only. */
  void allowForks() {
    forks = true;
    cluster.machines().forEach(cluster.contract()::ignore);
  }

  TxId commit(Machine leader) {
    if (forks) {
      var id = UnjudgedWrite.commit(leader.running(), clients.newMove().request());
      await("a final status", id::isDone);
      return id.join();
    }
    Attempt attempt = write(leader);
    await("a final status", attempt::over);
    assertThat(attempt.status()).isEqualTo(TxStatus.COMMITTED);
    return attempt.id();
  }

  /** Commits a write, and waits until the node would sign a head that covers it. */
  Head commitAndSign(Machine machine) {
    return headOf(machine, commit(machine));
  }

  Head headOf(Machine signer, TxId id) {
    await(
        "a head of " + id,
        () -> {
          Head head = signer.running().replicaStatus().head();
          return head != null && head.id().compareTo(id) >= 0;
        });
    return signer.running().replicaStatus().head();
  }

  /** Shows a node a head that {@code signer} has signed, as a client does when it connects. */
  @CanIgnoreReturnValue
  CompletableFuture<HeadVerdict> show(Machine to, Head head, Machine signer) {
    return to.running().service().show(head, signer.name(), signer.serial());
  }

  /** The same for a client that takes a second and a half to find a node that has just started. */
  void reconnect(Machine to, Head head, Machine signer) {
    world.after(
        1500 * World.MS,
        () -> {
          var _ = show(to, head, signer);
        });
  }

  HeadVerdict verdict(CompletableFuture<HeadVerdict> asked) {
    await("a verdict", asked::isDone);
    return asked.join();
  }

  Question status(Machine machine, TxId id) {
    return answer(Question.status(cluster, machine.running(), id));
  }

  Question read(Machine machine, ReadView view, TxId after) {
    return answer(Question.read(cluster, machine.running(), view, after));
  }

  CompletableFuture<Membership> change(MemberChange.Kind kind, String name) {
    var result = Operator.ask(leader().running(), kind, name);
    await(kind + " " + name, result::isDone);
    return result;
  }

  Machine add(String name) {
    assertThat(change(MemberChange.Kind.ADD, name)).isCompleted();
    run(ofSeconds(1));
    return machine(name);
  }

  /** Asks one node to go on with these machines only. */
  Optional<RecoveryPlan> recover(Machine machine, List<Machine> survivors, TxId... lost) {
    Set<String> named = survivors.stream().map(Machine::name).collect(toSet());
    var done =
        machine
            .running()
            .service()
            .recover(named, List.of(lost), Node.EPOCH.plusNanos(world.now()));
    await("an answer", done::isDone);
    return done.join();
  }

  Stop stopOf(Machine machine) {
    return machine.running().replicaStatus().stop();
  }

  String limitedBy(Machine machine) {
    return machine.running().replica().report().limitedBy();
  }

  long count(String event) {
    return world.tally().counts().getOrDefault(event, 0L);
  }

  /** Heals everything, and requires every node to agree on every ID and on the state. */
  void healAndSettle() {
    clients.stop();
    cluster.setTap((_, _, _) -> true);
    new Progress(cluster, clients).requireOfAll();
  }

  void assertEverywhere(TxId id, TxStatus status) {
    for (Machine machine : cluster.machines()) {
      assertThat(status(machine, id).answer()).as("%s on %s", id, machine).isEqualTo(status);
    }
  }

  private Question answer(Question question) {
    await("an answer", question::answered);
    return question;
  }

  /** As under a quota, it runs for 10 ms in every 30, so that no step is ever very late. */
  void ration(Machine machine) {
    machine.running().pause();
    world.after(20 * World.MS, machine.running()::resume);
    world.after(30 * World.MS, () -> ration(machine));
  }
}
