package io.tidemark.sim;

import io.tidemark.api.TidemarkException;
import io.tidemark.server.app.Deployer;
import io.tidemark.store.app.DeployedCatalogs;
import io.tidemark.store.app.HeldVersions;
import java.util.List;

/** Runs a node's real {@link Deployer}, with events in place of its thread. */
final class Deploying {
  private final Cluster cluster;
  private final Node node;
  private final HeldVersions holdings;
  private final Deployer deployer;

  Deploying(Cluster cluster, Node node, DeployedCatalogs catalogs) {
    this.cluster = cluster;
    this.node = node;
    holdings = catalogs.library().holdings();
    deployer =
        new Deployer(
            node.machine().name(),
            node.storage().store(),
            catalogs,
            node.service(),
            () -> node.later(World.MS, this::check),
            node.machine().clock());
    node.later(0, this::tick);
  }

  void hear(Machine from, HeldVersions theirs) {
    deployer.hear(from.name(), theirs, node.machine().clock());
  }

  private void tick() {
    for (Machine peer : cluster.allBut(List.of(node.machine()))) {
      cluster.network().send(node.machine(), peer, holdings);
    }
    check();
    node.later(Deployer.INTERVAL.toNanos(), this::tick);
  }

  private void check() {
    try {
      deployer.check(cluster.profile().names(), node.machine().clock());
    } catch (TidemarkException stateIsBeingReplaced) {
      // The next tick checks again.
    }
  }
}
