package io.tidemark.sim;

import java.util.List;
import java.util.function.Function;

/**
 * Every machine is rebooted onto blank or old disks, and blank ones get the founding order again.
 * The cluster must wait until the right disks are put back, and then go on with all of its commits.
 */
final class WrongDisks {
  private final Cluster cluster;
  private List<Runnable> oldDisks = List.of();

  WrongDisks(Cluster cluster) {
    this.cluster = cluster;
  }

  /** {@code swap} changes the disks of one machine, and returns what puts them back. */
  void begin(Function<Machine, Runnable> swap) {
    if (oldDisks.isEmpty() && !isMidStep()) {
      oldDisks = cluster.machines().stream().map(swap).toList();
      cluster.machines().forEach(Machine::start);
      cluster.world().after(cluster.world().millis(1500, 5000), this::end);
    }
  }

  void end() {
    if (oldDisks.isEmpty()) {
      return;
    }
    if (isMidStep()) {
      cluster.world().after(World.MS, this::end);
      return;
    }
    oldDisks.forEach(Runnable::run);
    oldDisks = List.of();
    cluster.machines().forEach(Machine::start);
  }

  /** A node that is paused within a step is on the call stack, and cannot be stopped. */
  private boolean isMidStep() {
    return cluster.nodes().stream().anyMatch(Node::midStep);
  }
}
