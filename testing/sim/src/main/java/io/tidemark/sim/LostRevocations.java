package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.consensus.rejoin.RecoveryPlan;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.server.front.operation.Revoker;
import io.tidemark.server.front.operation.Survivors;
import io.tidemark.server.node.KeptRevocations;
import io.tidemark.sim.Violation.Rule;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.wire.v1.Survivor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Banks are revoked, a majority loses its disks, and an operator recovers. No revoked bank may be
 * served before an administrator has confirmed the revocations, nor afterwards if the archive had
 * its revocation.
 */
final class LostRevocations {
  private static final Principal ADMIN = new Principal("admin", Role.ADMIN);
  private static final String HONEST_BANK = "honest";

  private record Lists(Revocations revocations, Revoker revoker) {}

  private final Cluster cluster;
  private final World world;
  private final ClusterArchive archiving;
  private final Map<Node, Lists> nodes = new HashMap<>();
  private final List<String> shutOut = new ArrayList<>();

  /** Call it before any machine starts. */
  LostRevocations(Cluster cluster, ClusterArchive archiving) {
    this.cluster = cluster;
    this.archiving = archiving;
    world = cluster.world();
    cluster.onStart(this::equip);
  }

  private void equip(Node node) {
    var revocations = new Revocations(node.storage().store(), Node.CATALOG);
    var revoker = new Revoker(node.machine().name(), node.service(), revocations);
    nodes.put(node, new Lists(revocations, revoker));
    refreshLater(node, revoker, new KeptRevocations(node.machine().folder().disk(), revocations));
  }

  private void refreshLater(Node node, Revoker revoker, KeptRevocations kept) {
    node.later(
        world.millis(100, 400),
        () -> {
          try {
            revoker.refresh();
          } catch (TidemarkException e) {
            world.trace(node, "cannot read the revocations: " + e.getMessage());
          }
          kept.save();
          refreshLater(node, revoker, kept);
        });
  }

  /** Call it on a cluster that is well. */
  void run() {
    List<Machine> all = cluster.members();
    // The usual checks end here, and this ends the reads that would still be judged by them.
    all.forEach(Machine::kill);
    cluster.checkOnlyWith(_ -> {});
    cluster.heal(all);
    require(() -> allServe() && !cluster.leaders().isEmpty(), "nobody leads");
    var lost = new ArrayList<>(List.of(cluster.leaders().getLast().machine()));
    while (lost.size() < cluster.quorum()) {
      lost.add(world.pick(cluster.allBut(lost)));
    }
    cluster.isolate(lost);
    TxId archived = revoke("archived", lost);
    require(
        () ->
            lost.stream()
                .anyMatch(
                    each ->
                        archiving.of(each.running()).cycle().revocationsSeqno()
                            >= archived.seqno()),
        "the archive gets no revocation");
    archiving.mounts().forEach(mount -> mount.setFaults(1));
    var _ = revoke("unarchived", lost);

    all.forEach(Machine::powerOff);
    lost.forEach(Machine::wipe);
    world.run(ofSeconds(1));
    archiving.heal();
    cluster.heal(all);
    world.run(ofSeconds(4));
    shutOut.addAll(List.of("archived", "unarchived"));
    cluster.checkOnlyWith(this::check);
    new Recoverer(cluster, this::putInForce).recover();
    if (world.chance(0.5)) {
      require(this::allServe, "not every node serves");
      all.forEach(Machine::powerOff);
      cluster.heal(all);
    }
    require(this::allServe, "not every node serves");

    // This administrator has forgotten the revocation that nothing was left of.
    shutOut.remove("unarchived");
    require(this::confirmUntilAllAdmit, "the revocations cannot be confirmed");
    world.tally().count("revocations confirmed");
  }

  private TxId revoke(String bank, List<Machine> through) {
    var rows = new Operation.ServerWrite(List.of(Revocations.ofName(bank, ADMIN)));
    var committed = new CompletableFuture<TxId>();
    require(
        () -> {
          var _ =
              UnjudgedWrite.commit(world.pick(through).running(), Request.of(ADMIN, rows))
                  .thenAccept(committed::complete);
          return committed.isDone();
        },
        "no revocation commits");
    return committed.join();
  }

  /** What a node does between its plan of a recovery and the recovery. */
  private void putInForce(Node asked, RecoveryPlan plan) {
    Map<String, Survivor> answers = new TreeMap<>();
    for (Node node : cluster.nodes()) {
      Machine machine = node.machine();
      answers.put(
          machine.name(),
          Survivors.answerOf(machine.serial(), listsOf(node).revocations(), machine.wallClock()));
    }
    try {
      Set<String> keys =
          new Survivors(answers, Duration.ZERO)
              .keysInForce(
                  plan,
                  archiving.of(asked).cycle().revocations(Set.of()).signed(),
                  new UUID(world.random().nextLong(), 0));
      cluster.nodes().forEach(node -> listsOf(node).revocations().takeUp(keys));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean confirmUntilAllAdmit() {
    Node node = world.pick(cluster.nodes());
    try {
      var _ = listsOf(node).revoker().confirm(ADMIN, "");
    } catch (TidemarkException e) {
      world.trace(node, "does not confirm: " + e.getMessage());
    }
    return cluster.nodes().stream().allMatch(each -> admits(each, HONEST_BANK));
  }

  private void check(Node node) {
    for (String bank : shutOut) {
      Violation.unless(!admits(node, bank), Rule.RIGHTS, node, "serves the revoked bank", bank);
    }
  }

  private boolean admits(Node node, String bank) {
    var caller = new Principal(bank, Role.MEMBER);
    Revocations revocations = listsOf(node).revocations();
    return node.replicaStatus().serving()
        && revocations.doubtAbout(caller).isEmpty()
        && !revocations.isRevoked(caller, "");
  }

  private boolean allServe() {
    return cluster.nodes().stream().allMatch(node -> node.replicaStatus().serving());
  }

  private Lists listsOf(Node node) {
    return requireNonNull(nodes.get(node));
  }

  private void require(BooleanSupplier goal, String failure) {
    Progress.require(cluster, goal, failure);
  }
}
