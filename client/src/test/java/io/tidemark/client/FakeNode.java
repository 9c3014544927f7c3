package io.tidemark.client;

import static java.util.Objects.requireNonNull;

import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.X509Bundle;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.FeedRequest;
import io.tidemark.wire.v1.Leadership;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Replica;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.ShownHeads;
import io.tidemark.wire.v1.TidemarkGrpc;
import io.tidemark.wire.v1.TxReply;
import io.tidemark.wire.v1.Welcome;
import io.tidemark.wire.v1.WriteReply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;

/** A node on a real socket that answers only what the test tells it to. It serves one client. */
final class FakeNode extends TidemarkGrpc.TidemarkImplBase implements AutoCloseable {
  /** Held so that its level lasts. gRPC logs each connection that a test cuts. */
  private static final Logger GRPC_LOG = Logger.getLogger("io.grpc");

  static {
    GRPC_LOG.setLevel(Level.WARNING);
  }

  final String name;
  final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  final AtomicInteger messagesWithRequests = new AtomicInteger();
  volatile List<Replica> members = List.of();
  volatile boolean silent;
  volatile String history = "";
  volatile List<String> ancestors = List.of();
  final BlockingQueue<ShownHeads> showings = new LinkedBlockingQueue<>();

  /** Serves the feed. A node that has one also answers the status question that comes before. */
  volatile Consumer<StreamObserver<FeedPage>> feed;

  final BlockingQueue<FeedRequest> feedRequests = new LinkedBlockingQueue<>();

  private final String region;
  private final Server server;
  private StreamObserver<ServerMessage> session;

  FakeNode(String name, String region, X509Bundle identity) throws IOException {
    this.name = name;
    this.region = region;
    var tls =
        SslContextBuilder.forServer(identity.getKeyPair().getPrivate(), identity.getCertificate());
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .sslContext(GrpcSslContexts.configure(tls).build())
            .addService(this)
            .build()
            .start();
  }

  String url() {
    return "https://127.0.0.1:" + server.getPort();
  }

  Request take() throws InterruptedException {
    return requireNonNull(requests.poll(20, TimeUnit.SECONDS), name + " got no request");
  }

  void reply(Request request, Reply.Builder reply) {
    push(ServerMessage.newBuilder().addReplies(reply.setTag(request.getTag())));
  }

  void answer(Request request, String id, TxStatus status) {
    var write = WriteReply.newBuilder().setTxid(Wire.version(TxId.parse(id)));
    reply(request, Reply.newBuilder().setWrite(write.setStatus(Wire.status(status))));
  }

  void refuse(Request request, TidemarkException error) {
    reply(request, Reply.newBuilder().setFailure(Wire.failure(error)));
  }

  void announce(long term, String leader) {
    push(ServerMessage.newBuilder().setLeadership(leadership(term, leader)));
  }

  void reportLag(Duration lag) {
    int micros = (int) TimeUnit.MICROSECONDS.convert(lag);
    push(ServerMessage.newBuilder().setLeadership(leadership(1, "n1").setLagMicros(micros)));
  }

  static TxReply status(String id, TxStatus status) {
    return TxReply.newBuilder()
        .setTxid(Wire.version(TxId.parse(id)))
        .setStatus(Wire.status(status))
        .build();
  }

  synchronized void end(Status status) {
    session.onError(status.asException());
    session = null;
  }

  synchronized void push(ServerMessage.Builder message) {
    if (!silent && session != null) {
      session.onNext(message.build());
    }
  }

  @Override
  public synchronized StreamObserver<ClientMessage> session(StreamObserver<ServerMessage> replies) {
    session = replies;
    var welcome = Welcome.newBuilder().setClusterId("test").setNode(name).setRegion(region);
    push(
        ServerMessage.newBuilder()
            .setWelcome(
                welcome.addAllReplicas(members).setHistory(history).addAllAncestors(ancestors))
            .setLeadership(leadership(1, "n1")));
    return new StreamObserver<>() {
      @Override
      public void onNext(ClientMessage message) {
        if (message.getPing() == SteppedClock.FENCE) {
          answerFence(replies);
          return;
        }
        messagesWithRequests.addAndGet(Math.min(1, message.getRequestsCount()));
        if (message.hasHeads()) {
          showings.add(message.getHeads());
        }
        requests.addAll(message.getRequestsList());
        for (Request request : message.getRequestsList()) {
          if (feed != null && request.hasStatus()) {
            reply(request, Reply.newBuilder().setStatus(NodeStatus.getDefaultInstance()));
          }
        }
        if (message.getPing() != 0) {
          push(ServerMessage.newBuilder().setPong(message.getPing()));
        }
      }

      @Override
      public void onError(Throwable error) {}

      @Override
      public void onCompleted() {}
    };
  }

  @Override
  public void feed(FeedRequest request, StreamObserver<FeedPage> pages) {
    feedRequests.add(request);
    feed.accept(pages);
  }

  @Override
  public void close() {
    server.shutdownNow();
  }

  private synchronized void answerFence(StreamObserver<ServerMessage> replies) {
    if (replies.equals(session)) {
      session.onNext(ServerMessage.newBuilder().setPong(SteppedClock.FENCE).build());
    }
  }

  private Leadership.Builder leadership(long term, String leader) {
    return Leadership.newBuilder().setTerm(term).setLeader(leader);
  }
}
