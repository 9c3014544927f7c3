package io.tidemark.sim;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.tree.TreeLimits;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * One seed in which the nodes countersign the record's tree, while rows are appended and receipts
 * are asked for. Most seeds have the usual faults. The others have {@link Disasters}, and so
 * recoveries and restores.
 */
final class Signings {
  private static final Principal BANK = new Principal("north", Role.MEMBER);

  private final Cluster cluster;
  private final World world;
  private final Map<Node, NodeReceipts> receipts = new HashMap<>();
  private boolean isWriting = true;

  private Signings(Cluster cluster, TreeModel model) {
    this.cluster = cluster;
    world = cluster.world();
    var limits =
        new TreeLimits(
            world.pick(List.of(2, 4, 16)),
            world.pick(List.of(1, 3)),
            world.pick(List.of(3, 1000)),
            1 << 20);
    cluster.onStart(
        node ->
            receipts.put(node, new NodeReceipts(cluster, node, model, limits, this::receiptsOf)));
    repeat(world.millis(15, 100), this::append);
    world.after(
        world.chance(0.15) ? Duration.ofHours(1).toNanos() : world.millis(1, 3000),
        () -> repeat(world.millis(30, 300), node -> receiptsOf(node).tryAnyReceipt()));
  }

  static void run(World world) {
    if (world.chance(0.3)) {
      var disasters = new Disasters(world);
      var signings =
          new Signings(disasters.cluster(), new TreeModel(disasters.branches()::committedThrough));
      disasters.run();
      signings.requireReceiptsOfTheLeader();
    } else {
      var cluster = new Cluster(world, Profile.random(world));
      new Signings(cluster, TreeModel.of(cluster.history())).runUsualFaults();
    }
  }

  private void runUsualFaults() {
    world.trace("profile", cluster.profile());
    cluster.machines().forEach(Machine::start);
    var clients = new Clients(cluster);
    clients.startAllKinds(world.millis(100, 400));
    cluster.contract().expectNoStop();
    var nemesis = new Nemesis(cluster, clients);

    world.run(Duration.ofNanos(world.millis(4000, 9000)));

    nemesis.stop();
    clients.stop();
    isWriting = false;
    new Progress(cluster, clients).requireOfAll();
    TxId watermark = cluster.history().watermark();
    Machine first = world.pick(cluster.members());
    Progress.require(
        cluster,
        () -> receiptsOf(first.running()).proves(watermark),
        first + " alone gets no head");
    Progress.require(
        cluster,
        () ->
            cluster.members().stream()
                .allMatch(member -> receiptsOf(member.running()).proves(watermark)),
        "a member never has a majority's head for " + watermark);
    receiptsOf(world.pick(cluster.members()).running()).requireEveryReceipt();
  }

  /** Some disasters end with a cluster that rightly waits, and so has no leader. */
  private void requireReceiptsOfTheLeader() {
    isWriting = false;
    for (Node leader : cluster.leaders()) {
      TxId watermark = leader.replicaStatus().committed();
      Progress.require(
          cluster,
          () -> !cluster.leaders().contains(leader) || receiptsOf(leader).proves(watermark),
          "the leader never has a majority's head for " + watermark);
      if (cluster.leaders().contains(leader)) {
        receiptsOf(leader).requireEveryReceipt();
      }
    }
  }

  private void append(Node node) {
    Bytes value = Bytes.ofLong(world.random().nextLong());
    int rows = world.pick(List.of(1, 1, 2, 7));
    var operation =
        new Operation.Inline(
            tx -> {
              for (int row = rows; row > 0; row--) {
                tx.append(Table.RESTATED, Bytes.utf8("owner-" + row + "/"), value);
              }
            });
    if (isWriting) {
      var _ = UnjudgedWrite.commit(node, Request.of(BANK, operation));
    }
  }

  private NodeReceipts receiptsOf(Node node) {
    return Objects.requireNonNull(receipts.get(node));
  }

  private void repeat(long meanGapNanos, Consumer<Node> action) {
    world.after(
        world.random().nextLong(2 * meanGapNanos),
        () -> {
          List<Node> awake = cluster.nodes().stream().filter(node -> !node.paused()).toList();
          if (!awake.isEmpty()) {
            action.accept(world.pick(awake));
          }
          repeat(meanGapNanos, action);
        });
  }
}
