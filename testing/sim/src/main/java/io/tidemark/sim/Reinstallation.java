package io.tidemark.sim;

import java.util.List;

/**
 * Every machine is installed afresh, and is given the founding order again. The cluster must wait
 * until the old disks are put back, and then go on with all of its commits.
 */
final class Reinstallation {
  private final Cluster cluster;
  private List<Runnable> oldDisks = List.of();

  Reinstallation(Cluster cluster) {
    this.cluster = cluster;
  }

  void begin(long nanos) {
    if (oldDisks.isEmpty() && !isMidStep()) {
      oldDisks = cluster.machines().stream().map(Machine::reinstall).toList();
      cluster.machines().forEach(Machine::start);
      cluster.world().after(nanos, this::end);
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
