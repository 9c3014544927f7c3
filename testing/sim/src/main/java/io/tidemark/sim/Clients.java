package io.tidemark.sim;

import io.tidemark.api.TxId;
import io.tidemark.replica.propose.Write;
import io.tidemark.replica.read.ReadView;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The traffic: calls and client transactions, some of them sent again, reads in every view, and
 * status polls.
 */
final class Clients {
  private static final List<ReadView> VIEWS = List.of(ReadView.values());

  private static final List<Write.Wait> WAITS = List.of(Write.Wait.values());

  private final Cluster cluster;
  private final World world;
  private final List<Attempt> attempts = new ArrayList<>();
  private int requests;
  private boolean running;
  private boolean allKinds;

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

  /** As {@link #start}, with payments by bounded adds and client transactions besides. */
  void startAllKinds(long meanGapNanos) {
    allKinds = true;
    start(meanGapNanos);
  }

  void stop() {
    running = false;
  }

  Bank.Move newMove() {
    RandomGenerator random = world.random();
    int from = random.nextInt(Bank.ACCOUNTS);
    int to = (from + random.nextInt(1, Bank.ACCOUNTS)) % Bank.ACCOUNTS;
    return new Bank.Move(++requests, from, to, random.nextInt(1, 70), false, Bank.Kind.PLAIN);
  }

  /** A move of any of the kinds that take different ways to the sequencer. */
  private Bank.Move variedMove() {
    Bank.Move plain = newMove();
    if (allKinds && world.chance(0.3)) {
      return plain.as(false, plain.amount(), Bank.Kind.PAYS);
    }
    if (allKinds && world.chance(0.07)) {
      return newBooking(Seats.Basis.NOTHING, Seats.OPENING);
    }
    long amount = world.chance(0.3) ? 0 : plain.amount();
    boolean anonymous = world.chance(0.3);
    return plain.as(anonymous, amount, world.chance(0.1) ? Bank.Kind.SCANS : Bank.Kind.PLAIN);
  }

  private Bank.Move newBooking(Seats.Basis basis, Seats seen) {
    return Bank.Move.of(++requests, Seats.Booking.random(world.random(), basis, seen));
  }

  /** Sends client transactions that rest on one read, and so race with each other, to any node. */
  private void book(Seats seen) {
    for (int left = world.random().nextInt(1, 4); left > 0; left--) {
      Bank.Move move =
          newBooking(world.chance(0.5) ? Seats.Basis.ONE_SEAT : Seats.Basis.ALL_SEATS, seen);
      world.after(
          world.chance(0.7) ? 0 : world.millis(1, 1000),
          () -> {
            if (running && !cluster.nodes().isEmpty()) {
              write(world.pick(cluster.nodes()), List.of(move), world.pick(WAITS));
            }
          });
    }
  }

  Attempt write(Node node) {
    return write(node, List.of(newMove())).getFirst();
  }

  List<Attempt> write(Node node, List<Bank.Move> moves) {
    return write(node, moves, Write.Wait.PENDING);
  }

  List<Attempt> write(Node node, List<Bank.Move> moves, Write.Wait wait) {
    List<Attempt> batch =
        moves.stream().map(move -> new Attempt(cluster, node, move, wait)).toList();
    attempts.addAll(batch);
    node.now(() -> node.service().submit(batch));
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
    switch (world.random().nextInt(allKinds ? 6 : 5)) {
      case 0 -> read(any);
      case 1 -> Question.status(cluster, any, world.chance(0.9) ? someId() : madeUpId());
      case 5 ->
          Question.read(cluster, any, world.pick(VIEWS), null).thenUse(seen -> book(seen.seats()));
      default ->
          write(
              world.chance(0.3) ? leader : any,
              Stream.generate(this::someMove).limit(batchSize()).toList(),
              world.pick(WAITS));
    }
  }

  private void read(Node node) {
    ReadView view = world.pick(VIEWS);
    if (world.chance(0.2)) {
      Question.readAt(cluster, node, view, someId());
    } else {
      Question.read(cluster, node, view, world.chance(0.5) ? someId() : null);
    }
  }

  private int batchSize() {
    return world.chance(0.7) ? 1 : world.random().nextInt(2, 5);
  }

  private Bank.Move someMove() {
    Bank.Move again = attempts.isEmpty() || world.chance(0.7) ? null : recent(attempts).move();
    return again == null || again.anonymous() ? variedMove() : again;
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
