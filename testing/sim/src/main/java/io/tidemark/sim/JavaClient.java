package io.tidemark.sim;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.client.ClientBuilder;
import io.tidemark.client.Environment;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Write;
import io.tidemark.sim.Violation.Rule;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The real Java client, with a line to every node, and the judge of what it tells its caller. Each
 * attempt that it makes is judged too, as any other is.
 */
final class JavaClient implements Environment {
  private static final Duration LIMIT = Duration.ofSeconds(30);

  private record Told(TxId id, TxStatus status) {}

  private record Call(Bank.Move move, CompletableFuture<Told> end) {}

  private final Cluster cluster;
  private final World world;
  private final Clients clients;
  private final List<Call> calls = new ArrayList<>();
  private final List<ClientLine> lines = new ArrayList<>();
  private final List<String> given;
  private final TidemarkClient client;
  private boolean running = true;

  JavaClient(Cluster cluster, Clients clients) {
    this.cluster = cluster;
    this.clients = clients;
    world = cluster.world();
    ClientBuilder builder =
        TidemarkClient.builder()
            .environment(this)
            .timeout(Duration.ofNanos(world.millis(500, 10_000)));
    given = cluster.machines().stream().map(Machine::name).toList();
    given.forEach(name -> builder.node(name, "https://" + name + ":1"));
    client = builder.build();
    act(world.millis(20, 200));
  }

  void stop() {
    running = false;
    lines.forEach(ClientLine::calm);
  }

  /** Call it once the cluster is well. Every call must end, and have told the truth. */
  void judge() {
    boolean ended =
        world.runUntil(
            () ->
                calls.stream().allMatch(call -> call.end().isDone())
                    && lines.stream().allMatch(ClientLine::isDrained),
            LIMIT);
    Violation.unless(ended, Rule.PROGRESS, "a call of the Java client never ends");
    client.close();
    Set<Attempt> own = new HashSet<>();
    lines.forEach(line -> own.addAll(line.attempts()));
    // What another client has sent again may take effect whatever this one was told.
    Set<Bank.Move> byThisAlone = new HashSet<>(cluster.history().committedMoves());
    clients.attempts().stream()
        .filter(attempt -> !own.contains(attempt))
        .forEach(attempt -> byThisAlone.remove(attempt.move()));
    calls.forEach(call -> judge(call, byThisAlone.contains(call.move())));
  }

  private void judge(Call call, boolean tookEffect) {
    Bank.Move move = call.move();
    if (call.end().isCompletedExceptionally()) {
      var error = (TidemarkException) call.end().exceptionNow();
      boolean unknown = error.code() == ErrorCode.UNKNOWN;
      Violation.unless(unknown || !tookEffect, Rule.ONCE_ONLY, move, "ran despite", error);
      world.tally().count(unknown ? "Java client: unknown" : "Java client: refused");
      return;
    }
    Told told = call.end().resultNow();
    TxStatus truth = cluster.history().status(told.id());
    Violation.unless(told.status() == truth, Rule.STATUS_MOVES_FORWARD, told, "but is", truth);
    Bank.Move named = cluster.history().version(told.id()).move();
    Violation.unless(move.equals(named), Rule.ONCE_ONLY, told, "is not", move);
    boolean paidAnyway = truth == TxStatus.INVALID && tookEffect;
    Violation.unless(!paidAnyway, Rule.ONCE_ONLY, move, "ran though its handle says", told);
    world.tally().count("Java client: " + truth);
  }

  private void act(long meanGapNanos) {
    if (!running) {
      return;
    }
    world.after(world.random().nextLong(2 * meanGapNanos), () -> act(meanGapNanos));
    Bank.Move plain = clients.newMove();
    Bank.Move move = world.chance(0.3) ? plain.as(false, plain.amount(), Bank.Kind.PAYS) : plain;
    Write write = Write.call("sim.move", move.arguments());
    calls.add(new Call(move, world.chance(0.6) ? submit(write) : write(write)));
  }

  private CompletableFuture<Told> write(Write write) {
    return client.writeAsync(write).thenApply(done -> new Told(done.id(), TxStatus.COMMITTED));
  }

  private CompletableFuture<Told> submit(Write write) {
    return client
        .submitAsync(write)
        .thenCompose(
            handle -> handle.whenFinal().thenApply(status -> new Told(handle.id(), status)));
  }

  @Override
  public long nanoTime() {
    return world.now();
  }

  @Override
  public RandomGenerator random() {
    return world.random();
  }

  @Override
  public boolean inLoop() {
    return true;
  }

  @Override
  public void execute(Runnable task) {
    world.after(0, task);
  }

  @Override
  public Runnable schedule(Runnable task, long delayNanos) {
    var due = new ArrayList<>(List.of(task));
    world.after(delayNanos, () -> List.copyOf(due).forEach(Runnable::run));
    return due::clear;
  }

  @Override
  public Connection connect(URI url, Listener listener) {
    lines.add(new ClientLine(cluster, clients, nodeAt(url.getHost()), listener));
    if (!running) {
      lines.getLast().calm();
    }
    return lines.getLast();
  }

  /**
   * The client is given a fixed list, and so learns of no new member. If the run ends with every
   * one of those removed, their addresses lead to a node that is left, as an operator would see to.
   */
  private @Nullable Node nodeAt(String name) {
    boolean allGone =
        !running && given.stream().allMatch(each -> cluster.machine(each).node() == null);
    return allGone && !cluster.nodes().isEmpty()
        ? cluster.nodes().getFirst()
        : cluster.machine(name).node();
  }
}
