package io.tidemark.sim;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.server.replica.View;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The traffic: writes, some of them sent again, reads in every view, and status polls. */
final class Clients {
  private static final List<View> VIEWS = List.of(View.values());

  private final Cluster cluster;
  private final World world;
  private final List<Attempt> attempts = new ArrayList<>();
  private int requests;
  private boolean running;

  Clients(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
  }

  List<Attempt> attempts() {
    return attempts;
  }

  /** Does something at random about every so often, until stopped. */
  void start(long meanGapNanos) {
    running = true;
    act(meanGapNanos);
  }

  void stop() {
    running = false;
  }

  Bank.Move newMove() {
    RandomGenerator random = world.random();
    int from = random.nextInt(Bank.ACCOUNTS);
    int to = (from + random.nextInt(1, Bank.ACCOUNTS)) % Bank.ACCOUNTS;
    return new Bank.Move(++requests, from, to, random.nextInt(1, 70));
  }

  Attempt write(Node node) {
    return write(node, List.of(newMove())).getFirst();
  }

  List<Attempt> write(Node node, List<Bank.Move> moves) {
    return submit(
        node,
        moves.stream().map(move -> new Attempt(cluster, node, move, move.request())).toList());
  }

  /** Runs a move on one node, and a while later gives the run to whichever node then leads. */
  private void ship(Node follower, Bank.Move move) {
    follower.now(
        () -> {
          byte[] run = follower.reception().ship(List.of(move.request())).getFirst();
          if (run != null) {
            var shipped = new Operation.Shipped(Bytes.wrap(run));
            long delayNanos =
                world.random().nextLong(world.chance(0.8) ? 5_000_000 : 1_900_000_000);
            world.after(delayNanos, () -> deliver(move, Request.of(Bank.CALLER, shipped)));
          }
        });
  }

  private void deliver(Bank.Move move, Request shipped) {
    if (running && !cluster.leaders().isEmpty()) {
      Node leader = world.pick(cluster.leaders());
      world.tally().count("shipped run");
      var _ = submit(leader, List.of(new Attempt(cluster, leader, move, shipped)));
    }
  }

  private List<Attempt> submit(Node node, List<Attempt> batch) {
    attempts.addAll(batch);
    node.now(
        () -> {
          var reused = new ArrayList<>(batch);
          node.reception().submit(reused);
          reused.clear(); // As an executor does, for its next batch.
        });
    return batch;
  }

  private void act(long meanGapNanos) {
    if (!running) {
      return;
    }
    world.after(world.random().nextLong(2 * meanGapNanos), () -> act(meanGapNanos));
    List<Node> nodes = cluster.nodes();
    if (nodes.isEmpty()) {
      return;
    }
    // A deposed leader that does not know it yet is as likely to be asked as its successor.
    List<Node> leaders = cluster.leaders();
    Node leader = world.pick(leaders.isEmpty() ? nodes : leaders);
    Node any = world.chance(0.3) ? leader : world.pick(nodes);
    switch (world.random().nextInt(5)) {
      case 0 -> Question.read(cluster, any, world.pick(VIEWS), world.chance(0.5) ? someId() : null);
      case 1 -> Question.status(cluster, any, world.chance(0.9) ? someId() : madeUpId());
      case 2 -> ship(world.pick(nodes), someMove());
      default -> write(leader, Stream.generate(this::someMove).limit(batchSize()).toList());
    }
  }

  private int batchSize() {
    return world.chance(0.7) ? 1 : world.random().nextInt(2, 5);
  }

  private Bank.Move someMove() {
    return attempts.isEmpty() || world.chance(0.75) ? newMove() : recent(attempts).move();
  }

  private TxId someId() {
    List<TxId> issued = cluster.history().issued();
    return issued.isEmpty() ? TxId.ZERO : recent(issued);
  }

  private TxId madeUpId() {
    TxId near = someId();
    return new TxId(near.term() + world.random().nextInt(2), near.seqno() + 1);
  }

  private <T> T recent(List<T> all) {
    int reach = world.chance(0.8) ? Math.min(all.size(), 6) : all.size();
    return all.get(all.size() - 1 - world.random().nextInt(reach));
  }
}
