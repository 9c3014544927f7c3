package io.tidemark.sim;

import io.tidemark.api.Json;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.client.Environment;
import io.tidemark.replica.answer.WriteCall;
import io.tidemark.replica.propose.Write;
import io.tidemark.store.txn.Outcome;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.Leadership;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.TxReply;
import io.tidemark.wire.v1.Welcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One session of the {@link JavaClient} with one process. Like TCP it keeps order and loses
 * nothing, but may hold messages up for seconds, and delivers what was sent even after the client
 * has left.
 */
final class ClientLine implements Environment.Connection {
  private static final long LIVENESS_NANOS = 100 * World.MS;
  private static final long CREDIT_BYTES = 4096;

  private final Cluster cluster;
  private final World world;
  private final Clients clients;
  private final @Nullable Node node;
  private final Environment.Listener listener;
  private final long delayNanos;
  private final List<Attempt> attempts = new ArrayList<>();
  private double holdUpChance;
  private long arrivesAtNodeNanos;
  private long arrivesAtClientNanos;
  private int requestsOnTheirWay;
  private long credit = CREDIT_BYTES;
  private Leadership announced = Leadership.getDefaultInstance();
  private boolean closed;

  ClientLine(Cluster cluster, Clients clients, @Nullable Node node, Environment.Listener listener) {
    this.cluster = cluster;
    this.clients = clients;
    this.node = node;
    this.listener = listener;
    world = cluster.world();
    delayNanos = world.millis(0.2, 15);
    holdUpChance = world.chance(0.7) ? 0.08 : 0;
    world.after(delayNanos, this::endIfDead);
    if (node != null) {
      node.later(delayNanos, () -> greet(node));
    }
  }

  void calm() {
    holdUpChance = 0;
  }

  List<Attempt> attempts() {
    return attempts;
  }

  /** Whether all that was sent on this line has arrived, and has a known fate. */
  boolean isDrained() {
    return node == null
        || !node.alive()
        || (requestsOnTheirWay == 0 && attempts.stream().allMatch(Attempt::over));
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public void send(ClientMessage message) {
    Node to = Objects.requireNonNull(node);
    requestsOnTheirWay += message.getRequestsCount();
    arrivesAtNodeNanos = nextArrival(arrivesAtNodeNanos);
    to.later(
        arrivesAtNodeNanos - world.now(),
        () -> {
          requestsOnTheirWay -= message.getRequestsCount();
          if (message.getPing() != 0) {
            push(ServerMessage.newBuilder().setPong(message.getPing()));
          }
          message.getRequestsList().forEach(request -> serve(to, request));
        });
  }

  @Override
  public void close() {
    closed = true;
  }

  private void greet(Node to) {
    push(ServerMessage.newBuilder().setWelcome(Welcome.newBuilder().setNode(to.toString())));
    to.afterStep(
        () -> {
          String leader = to.service().hasLease() ? to.replicaStatus().leader() : null;
          Leadership now =
              Leadership.newBuilder()
                  .setTerm(to.replicaStatus().term())
                  .setLeader(Objects.requireNonNullElse(leader, ""))
                  .setLagMicros(lagMicros(to))
                  .build();
          if (!closed && !now.equals(announced)) {
            announced = now;
            push(ServerMessage.newBuilder().setLeadership(now));
          }
        });
  }

  /** In powers of two, so that it is told as seldom as a real node's. */
  private static int lagMicros(Node node) {
    long steps = Math.min(node.service().lagNanos() / (20 * World.MS), 1024);
    return (int) Long.highestOneBit(steps) * 20_000;
  }

  private void endIfDead() {
    if (closed) {
      return;
    }
    if (node == null || !node.alive()) {
      listener.closed(TidemarkException.unavailable("the connection is reset"));
    } else {
      world.after(LIVENESS_NANOS, this::endIfDead);
    }
  }

  private void serve(Node to, Request request) {
    Reply.Builder reply = Reply.newBuilder().setTag(request.getTag());
    if (request.hasTx()) {
      TxId id = Wire.txId(request.getTx().getTxid());
      var _ =
          to.service()
              .whenFinal(id)
              .thenAccept(
                  status ->
                      push(ServerMessage.newBuilder().addReplies(reply.setTx(tx(id, status)))));
      return;
    }
    var move =
        Json.read(Wire.bytes(request.getWrite().getCall().getArguments()), Bank.Arguments.class)
            .move();
    // The judge knows a move by the request ID that the move itself gives.
    io.tidemark.store.txn.Request named = move.request();
    var write = request.getWrite().toBuilder();
    write.setRequestId(Wire.bytes(Objects.requireNonNull(named.requestId())));
    var call =
        new WriteCall(
            new SimulatedCaller(named.caller()),
            request.getTag(),
            write.clearFirstAttemptMs().build(),
            new WayBack(Wire.writeCost(request)));
    var attempt = new Attempt(cluster, to, move, call.waitsFor());
    attempts.add(attempt);
    clients.attempts().add(attempt);
    to.service().submit(List.of(new Replying(attempt, call)));
  }

  private static TxReply.Builder tx(TxId id, TxStatus status) {
    return TxReply.newBuilder().setTxid(Wire.version(id)).setStatus(Wire.status(status));
  }

  private void push(ServerMessage.Builder message) {
    ServerMessage built = message.setWriteCredit(credit).build();
    arrivesAtClientNanos = nextArrival(arrivesAtClientNanos);
    world.after(
        arrivesAtClientNanos - world.now(),
        () -> {
          if (!closed) {
            listener.received(built);
          }
        });
  }

  private long nextArrival(long lastNanos) {
    long holdUpNanos = world.chance(holdUpChance) ? world.millis(50, 4000) : 0;
    return Math.max(lastNanos, world.now() + delayNanos + holdUpNanos);
  }

  /** Passes a node's answers to the judge, and then to the real code that tells the client. */
  private record Replying(Attempt attempt, WriteCall call) implements Write {
    @Override
    public io.tidemark.store.txn.Request request() {
      return call.request();
    }

    @Override
    public Write.Wait waitsFor() {
      return call.waitsFor();
    }

    @Override
    public void pending(Outcome.Applied outcome) {
      attempt.pending(outcome);
      call.tellPending(outcome);
    }

    @Override
    public void settled(Outcome.Applied outcome, TxStatus status) {
      attempt.settled(outcome, status);
      call.tellSettled(outcome, status);
    }

    @Override
    public void refused(TidemarkException reason) {
      attempt.refused(reason);
      call.tellFailed(reason);
    }

    @Override
    public void unknown(TidemarkException reason) {
      attempt.unknown(reason);
      call.tellFailed(reason);
    }
  }

  /** Sends one write's answers, and gives its credit back with the reply. */
  private final class WayBack implements WriteCall.Listener {
    private final long cost;

    WayBack(long cost) {
      this.cost = cost;
    }

    @Override
    public void reply(Reply reply) {
      credit += cost;
      push(ServerMessage.newBuilder().addReplies(reply));
    }

    @Override
    public void answeredPending(TxId id) {}

    @Override
    public void settled(TxReply status) {
      push(ServerMessage.newBuilder().addFinals(status));
    }

    @Override
    public void cannotSettle(TidemarkException reason) {
      world.after(
          Math.max(0, arrivesAtClientNanos - world.now()),
          () -> {
            if (!closed) {
              listener.closed(reason);
            }
          });
    }
  }
}
