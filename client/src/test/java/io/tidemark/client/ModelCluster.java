package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.GetReply;
import io.tidemark.wire.v1.HeadsChecked;
import io.tidemark.wire.v1.Leadership;
import io.tidemark.wire.v1.Purpose;
import io.tidemark.wire.v1.QueryReply;
import io.tidemark.wire.v1.Replica;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.TxReply;
import io.tidemark.wire.v1.Value;
import io.tidemark.wire.v1.Wait;
import io.tidemark.wire.v1.Welcome;
import io.tidemark.wire.v1.WriteReply;
import java.net.URI;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.random.RandomGenerator;

/** Nodes that commit whatever they are sent at a set pace, in simulated time, for real clients. */
final class ModelCluster implements Environment {
  /** The address of a load balancer, which leads to the node that is {@link Node#balanced}. */
  static final String BALANCER = "https://balancer:7400";

  private record Event(long atNanos, long number, Runnable task) {}

  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::atNanos).thenComparingLong(Event::number));
  private final Random random = new Random(1);
  private final Map<String, Node> members = new LinkedHashMap<>();
  private long nowNanos;
  private long scheduled;
  private long seqno;
  private int timersRung;

  /** Adds a node at a new address, in place of any other of its name. */
  Node add(String name, String region, long oneWayMillis) {
    var node = new Node(name, region, MILLISECONDS.toNanos(oneWayMillis));
    Node old = members.put(name, node);
    if (old != null) {
      old.kill();
    }
    members.values().forEach(each -> each.sessions.forEach(ModelSession::welcome));
    return node;
  }

  ClientBuilder client() {
    ClientBuilder builder = TidemarkClient.builder().environment(this);
    members.values().forEach(node -> builder.node(node.name, node.url));
    return builder;
  }

  int timersRung() {
    return timersRung;
  }

  long nowMillis() {
    return nowNanos / 1_000_000;
  }

  void run(long millis) {
    long endNanos = nowNanos + MILLISECONDS.toNanos(millis);
    while (!events.isEmpty() && events.peek().atNanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.atNanos();
      event.task().run();
    }
    nowNanos = endNanos;
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public boolean inLoop() {
    return true;
  }

  @Override
  public void execute(Runnable task) {
    after(0, task);
  }

  @Override
  public Runnable schedule(Runnable task, long delayNanos) {
    boolean[] cancelled = {false};
    after(
        delayNanos,
        () -> {
          if (!cancelled[0]) {
            timersRung++;
            task.run();
          }
        });
    return () -> cancelled[0] = true;
  }

  @Override
  public Connection connect(URI url, Listener listener) {
    Node node =
        members.values().stream()
            .filter(
                each ->
                    (each.url.equals(url.toString())
                            || (each.balanced && url.toString().equals(BALANCER)))
                        && !each.dead)
            .findAny()
            .orElse(null);
    var session = new ModelSession(node, listener);
    if (node == null) {
      session.end();
    } else {
      node.sessions.add(session);
      session.welcome();
    }
    return session;
  }

  private void after(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + delayNanos, scheduled++, task));
  }

  final class Node {
    final String name;
    final String url;

    /** Every request that has arrived. */
    final List<Request> requests = new ArrayList<>();

    long serviceNanos;
    long commitNanos = MILLISECONDS.toNanos(20);

    /** What a session may have unanswered; zero for no limit. */
    long windowBytes;

    /** How long a reply takes to arrive, in parts 10 ms apart. */
    long trickleMillis;

    /** Whether it reports the wait of its last write, as a real node does its mean. */
    boolean timesWrites;

    /** What it answers to writes in place of committing them. */
    Optional<TidemarkException> refusal = Optional.empty();

    boolean balanced;
    boolean showsHeads = true;
    boolean votes = true;
    String head = "";
    Optional<Epoch> epoch = Optional.empty();
    boolean refusesQuestions;
    int pings;
    long incarnation;
    Purpose purpose = Purpose.PURPOSE_REAL;

    /** The nodes whose certificates it calls revoked. A node's name serves as its serial number. */
    List<String> revoked = List.of();

    private final String region;
    private final long oneWayNanos;
    private final List<ModelSession> sessions = new ArrayList<>();
    private final Queue<Runnable> held = new ArrayDeque<>();
    private Leadership leadership = Leadership.newBuilder().setTerm(1).setLeader("n1").build();
    private long freeAtNanos;
    private long writesTimed;
    private boolean frozen;
    private boolean stalled;
    private boolean dead;

    private Node(String name, String region, long oneWayNanos) {
      this.name = name;
      this.region = region;
      this.oneWayNanos = oneWayNanos;
      url = "https://%s-%d:7400".formatted(name, scheduled++);
    }

    /** Sends nothing at all until it is resumed. */
    void freeze() {
      frozen = true;
    }

    /** Answers pings, and keeps its requests until it is resumed. */
    void stall() {
      stalled = true;
    }

    void resume() {
      stalled = false;
      thaw();
    }

    /** Ends a freeze, but no stall. */
    void thaw() {
      frozen = false;
      for (int left = held.size(); left > 0; left--) {
        held.remove().run();
      }
    }

    void kill() {
      dead = true;
      reset();
    }

    void reset() {
      sessions.forEach(ModelSession::end);
      sessions.clear();
    }

    /** Loses power and returns. Its old connections stay silent until something is sent on them. */
    void reboot() {
      sessions.forEach(session -> session.forgotten = true);
      sessions.clear();
    }

    /** Its connections carry nothing any more, and say nothing of it. New ones work. */
    void blackHole() {
      sessions.forEach(session -> session.closed = true);
      sessions.clear();
    }

    void announce(long term, String leader) {
      leadership = leadership.toBuilder().setTerm(term).setLeader(leader).build();
      sessions.forEach(each -> each.push(ServerMessage.newBuilder()));
    }

    /** It goes out with the next message of each session. */
    void reportLoad(int load) {
      leadership = leadership.toBuilder().setLoad(load).build();
    }

    void reportWait(int micros) {
      leadership = leadership.toBuilder().setWaitMicros(micros).build();
    }

    /** It goes out to every session at once. */
    void reportLag(int millis) {
      leadership = leadership.toBuilder().setLagMicros(1000 * millis).build();
      sessions.forEach(each -> each.push(ServerMessage.newBuilder()));
    }

    private void timeWrite(long waitNanos) {
      long number = ++writesTimed;
      reportWait((int) (waitNanos / 1000));
      after(
          MILLISECONDS.toNanos(500),
          () -> reportWait(number == writesTimed ? 0 : leadership.getWaitMicros()));
    }

    private void unlessStalled(Runnable task) {
      if (stalled) {
        held.add(() -> unlessStalled(task));
      } else {
        task.run();
      }
    }
  }

  private final class ModelSession implements Connection {
    private final Node node;
    private final Listener listener;
    private long answeredBytes;
    private boolean closed;
    private boolean forgotten;

    ModelSession(Node node, Listener listener) {
      this.node = node;
      this.listener = listener;
    }

    @Override
    public String serial() {
      return node.name;
    }

    @Override
    public boolean isReady() {
      return true;
    }

    @Override
    public void send(ClientMessage message) {
      if (closed) {
        return;
      }
      if (forgotten) {
        end();
        return;
      }
      after(
          node.oneWayNanos,
          () -> {
            if (message.getPing() != 0) {
              node.pings++;
              after(MILLISECONDS.toNanos(node.trickleMillis), () -> push(pongTo(message)));
            }
            if (message.hasHeads() && node.epoch.isPresent()) {
              var checked = HeadsChecked.newBuilder().setNumber(message.getHeads().getNumber());
              push(
                  ServerMessage.newBuilder()
                      .setHead(node.head)
                      .setHeadsChecked(checked.setEpoch(node.epoch.get().toString())));
            }
            message.getRequestsList().forEach(this::serve);
          });
    }

    @Override
    public void close() {
      closed = true;
    }

    /**
     * A model's head is the time of its signing. Only a node that no other calls revoked has one.
     */
    private ServerMessage.Builder pongTo(ClientMessage ping) {
      ServerMessage.Builder pong = ServerMessage.newBuilder().setPong(ping.getPing());
      boolean isRevoked =
          members.values().stream().anyMatch(other -> other.revoked.contains(node.name));
      return ping.getWantsAgreedHead() && node.showsHeads && !isRevoked
          ? pong.setAgreedHead(Wire.bytes(Bytes.ofLong(nowNanos)))
          : pong;
    }

    @Override
    public Optional<Duration> ageOfAgreement(Bytes note, List<String> revoked) {
      return Optional.of(Duration.ofNanos(nowNanos - note.asLong()));
    }

    private void serve(Request request) {
      node.requests.add(request);
      var id = Wire.version(new TxId(1, ++seqno));
      var status = TxReply.newBuilder().setTxid(id).setStatus(Status.STATUS_COMMITTED);
      var write = WriteReply.newBuilder().setTxid(id).setStatus(Status.STATUS_COMMITTED);
      Reply.Builder reply = Reply.newBuilder().setTag(request.getTag());
      ServerMessage.Builder last = ServerMessage.newBuilder();
      if (request.hasTx() && node.refusesQuestions) {
        last.addReplies(reply.setFailure(Wire.failure(TidemarkException.unavailable("no lease"))));
      } else if (request.hasTx()) {
        last.addReplies(reply.setTx(status));
      } else if (request.hasGet()) {
        var absent =
            Collections.nCopies(request.getGet().getKeysCount(), Value.getDefaultInstance());
        last.addReplies(reply.setGet(GetReply.newBuilder().addAllValues(absent)));
      } else if (request.hasQuery()) {
        last.addReplies(reply.setQuery(QueryReply.getDefaultInstance()));
      } else if (node.refusal.isPresent()) {
        last.addReplies(reply.setFailure(Wire.failure(node.refusal.get())));
      } else if (request.getWrite().getWait() == Wait.WAIT_PENDING) {
        reply.setWrite(write.setStatus(Status.STATUS_PENDING));
        push(ServerMessage.newBuilder().addReplies(reply));
        last.addFinals(status);
      } else {
        last.addReplies(reply.setWrite(write));
      }
      for (long millis = 0; millis < node.trickleMillis; millis += 10) {
        after(MILLISECONDS.toNanos(millis), listener::receiving);
      }
      node.freeAtNanos = Math.max(node.freeAtNanos, nowNanos);
      node.freeAtNanos += request.hasWrite() ? node.serviceNanos : 0;
      long waitNanos = request.hasWrite() ? node.freeAtNanos - nowNanos + node.commitNanos : 0;
      Runnable answer =
          () -> {
            answeredBytes += request.hasWrite() ? Wire.writeCost(request) : 0;
            if (node.timesWrites && request.hasWrite()) {
              node.timeWrite(waitNanos);
            }
            push(last);
          };
      after(waitNanos + MILLISECONDS.toNanos(node.trickleMillis), () -> node.unlessStalled(answer));
    }

    void welcome() {
      var welcome = Welcome.newBuilder().setClusterId("c").setNode(node.name);
      node.epoch.ifPresent(epoch -> welcome.setHistory(epoch.history().hex()));
      welcome
          .setPurpose(node.purpose)
          .setIncarnation(node.incarnation)
          .addAllRevokedSerials(node.revoked);
      members.values().stream()
          .filter(m -> m.purpose == node.purpose)
          .forEach(
              m ->
                  welcome.addReplicas(
                      Replica.newBuilder().setName(m.name).setUrl(m.url).setNonVoter(!m.votes)));
      after(
          0,
          () ->
              push(
                  ServerMessage.newBuilder()
                      .setWelcome(welcome.setRegion(node.region))
                      .setLeadership(node.leadership)));
    }

    void push(ServerMessage.Builder message) {
      if (node.frozen) {
        node.held.add(() -> push(message));
      } else if (!node.dead) {
        message.setLeadership(node.leadership);
        message.setWriteCredit(node.windowBytes == 0 ? 0 : answeredBytes + node.windowBytes);
        deliver(node.oneWayNanos, () -> listener.received(message.build()));
      }
    }

    void end() {
      deliver(1, () -> listener.closed(TidemarkException.unavailable("connection refused")));
    }

    private void deliver(long delayNanos, Runnable callback) {
      after(
          delayNanos,
          () -> {
            if (!closed) {
              callback.run();
            }
          });
    }
  }
}
