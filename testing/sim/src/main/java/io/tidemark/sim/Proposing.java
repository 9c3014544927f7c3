package io.tidemark.sim;

import io.tidemark.replica.lead.Proposal;
import io.tidemark.replica.propose.Proposer;
import io.tidemark.replica.propose.Runner;

/** The threads and links around one process's real proposer, as events. */
final class Proposing implements Proposer.Host {
  private static final int EXECUTORS = 4;

  private final Cluster cluster;
  private final World world;
  private final Node node;

  private boolean firstIsAwake;

  Proposing(Cluster cluster, Node node) {
    this.cluster = cluster;
    this.node = node;
    world = cluster.world();
  }

  @Override
  public int executors() {
    return EXECUTORS;
  }

  @Override
  public int firstExecutors() {
    return 1;
  }

  /** Runs block in one second of three where some are slow. Otherwise executors take batches. */
  @Override
  public boolean runsBlock() {
    return cluster.profile().slowRuns() > 0 && world.now() / (1000 * World.MS) % 3 == 0;
  }

  /** The cores are full in another of those seconds. */
  @Override
  public int loadPercent() {
    return cluster.profile().slowRuns() > 0 && world.now() / (1000 * World.MS) % 3 == 1 ? 100 : 0;
  }

  @Override
  public void startExecutor() {
    boolean spare = firstIsAwake;
    firstIsAwake = true;
    node.later(moment(), () -> work(proposer().newRunner(spare, () -> {}), spare));
  }

  @Override
  public void send(String leader, Proposal proposal) {
    Machine machine = node.machine();
    world.tally().count("proposal sent");
    if (leader.equals(machine.name())) {
      node.deliver(replica -> replica.receive(leader, proposal));
    } else {
      cluster.network().send(machine, cluster.machine(leader), proposal);
    }
  }

  @Override
  public void offload(Runnable task) {
    node.later(World.MS / 100, task);
  }

  @Override
  public void note(String event) {
    cluster.note(node.machine(), event);
  }

  /** The world may move on between taking a write, running it, and handing the run in. */
  private void work(Runner runner, boolean spare) {
    Runner.Step step = runner.next();
    if (step == Runner.Step.STOP) {
      firstIsAwake &= spare;
    } else if (step == Runner.Step.REST) {
      node.later(runner.restNanos() + moment(), () -> work(runner, spare));
    } else if (!Bank.blocks(runner.request())) {
      node.later(
          moment() + node.machine().runNanos(),
          () -> {
            runner.run();
            world.tally().count("run");
            node.later(moment() + node.machine().takeHandInNanos(), () -> work(runner, spare));
          });
    }
  }

  /** Usually next to nothing, and now and then as long as an election. */
  private long moment() {
    return world.chance(cluster.profile().slowRuns()) ? world.millis(1, 900) : World.MS / 100;
  }

  private Proposer proposer() {
    return node.service().proposer();
  }
}
