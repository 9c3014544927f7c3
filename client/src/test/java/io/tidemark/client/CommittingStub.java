package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.grpc.Server;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.X509Bundle;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.history.CarriedHead;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.history.HistoryId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.HeadsChecked;
import io.tidemark.wire.v1.Leadership;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.TidemarkGrpc;
import io.tidemark.wire.v1.Welcome;
import io.tidemark.wire.v1.WriteReply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * A node for {@link ClientBench}. It calls every write Committed 20 ms after its arrival, in one
 * round each millisecond, and sends heads as often as a real node does.
 */
final class CommittingStub extends TidemarkGrpc.TidemarkImplBase {
  private static final int ROUNDS_TO_COMMIT = 20;
  private static final int ROUNDS_TO_SIGN = 100;
  private static final Epoch EPOCH = new Epoch(HistoryId.of(new byte[HistoryId.BYTES]), 0);
  private static final ByteString KEY_LINE =
      ByteString.copyFromUtf8(signature(HeadNote.ENDORSEMENT_PREFIX, 600).line());

  private record Waiting(long round, StubSession session, long tag) {}

  private final String name;
  private final String region;
  private final Server server;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private long round;
  private long seqno = 1_000_000;
  private ByteString signedHead = ByteString.EMPTY;

  CommittingStub(String name, String region, X509Bundle identity) throws IOException {
    this.name = name;
    this.region = region;
    EventLoopGroup loop =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("stub", true), NioIoHandler.newFactory());
    var tls =
        SslContextBuilder.forServer(identity.getKeyPair().getPrivate(), identity.getCertificate());
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .channelType(NioServerSocketChannel.class)
            .bossEventLoopGroup(loop)
            .workerEventLoopGroup(loop)
            .directExecutor()
            .flowControlWindow(1 << 20)
            .sslContext(GrpcSslContexts.configure(tls).build())
            .addService(this)
            .build()
            .start();
    var _ = loop.scheduleAtFixedRate(this::commit, 1, 1, MILLISECONDS);
  }

  void addTo(ClientBuilder builder) {
    builder.node(name, "https://127.0.0.1:" + server.getPort());
  }

  @Override
  public StreamObserver<ClientMessage> session(StreamObserver<ServerMessage> replies) {
    var welcome = Welcome.newBuilder().setClusterId("bench").setNode(name).setRegion(region);
    replies.onNext(
        ServerMessage.newBuilder()
            .setWelcome(welcome.setHistory(EPOCH.history().hex()))
            .setLeadership(Leadership.newBuilder().setTerm(1).setLeader("n0"))
            .build());
    return new StubSession(replies);
  }

  private void commit() {
    round++;
    Map<StubSession, ServerMessage.Builder> messages = new LinkedHashMap<>();
    while (!waiting.isEmpty() && waiting.element().round() + ROUNDS_TO_COMMIT < round) {
      Waiting write = waiting.remove();
      var reply = WriteReply.newBuilder().setTxid(Wire.version(new TxId(1, ++seqno)));
      reply.setStatus(Status.STATUS_COMMITTED);
      messages
          .computeIfAbsent(write.session(), _ -> ServerMessage.newBuilder())
          .addReplies(Reply.newBuilder().setTag(write.tag()).setWrite(reply));
    }
    var head = new Head(EPOCH, new TxId(1, seqno), -seqno, 1, -1);
    if (round % ROUNDS_TO_SIGN == 0) {
      var signatures = List.of(signature(HeadNote.SIGNER_PREFIX, 68));
      signedHead = Wire.bytes(new HeadNote(head, HeadNote.textOf(head), signatures).encode());
    }
    String token = CarriedHead.unsigned(head).token();
    messages.forEach((session, message) -> session.sendSigned(message.setHead(token)));
  }

  private static HeadNote.Signature signature(String prefix, int bytes) {
    return new HeadNote.Signature(prefix + "n", Bytes.wrap(new byte[bytes]));
  }

  private final class StubSession implements StreamObserver<ClientMessage> {
    private final StreamObserver<ServerMessage> replies;
    private ByteString toldHead = ByteString.EMPTY;

    StubSession(StreamObserver<ServerMessage> replies) {
      this.replies = replies;
    }

    void sendSigned(ServerMessage.Builder message) {
      if (!toldHead.equals(signedHead)) {
        message.setHeadKey(toldHead.isEmpty() ? KEY_LINE : ByteString.EMPTY);
        message.setSignedHead(signedHead);
        toldHead = signedHead;
      }
      replies.onNext(message.build());
    }

    @Override
    public void onNext(ClientMessage message) {
      if (message.hasHeads()) {
        var checked = HeadsChecked.newBuilder().setNumber(message.getHeads().getNumber());
        checked.setEpoch(EPOCH.toString());
        replies.onNext(ServerMessage.newBuilder().setHeadsChecked(checked).build());
      }
      if (message.getPing() != 0) {
        replies.onNext(ServerMessage.newBuilder().setPong(message.getPing()).build());
      }
      message.getRequestsList().forEach(r -> waiting.add(new Waiting(round, this, r.getTag())));
    }

    @Override
    public void onError(Throwable error) {}

    @Override
    public void onCompleted() {}
  }
}
