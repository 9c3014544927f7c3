package io.tidemark.system.front;

import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.MetadataUtils;
import io.netty.handler.ssl.SslContextBuilder;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.server.identity.Credential;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.TidemarkGrpc;
import java.io.File;
import java.net.URI;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;

/** The generated stubs on one node, with nothing of Tidemark's client in between. */
final class Grpc implements AutoCloseable {
  private final ManagedChannel channel;
  private final Metadata headers = new Metadata();

  /** A null credential presents no certificate. */
  Grpc(ClusterFile cluster, String node, Credential credential) throws SSLException {
    SslContextBuilder tls = GrpcSslContexts.forClient().trustManager(new File(cluster.ca()));
    if (credential != null) {
      tls.keyManager(credential.key(), credential.certificate());
    }
    URI url = cluster.node(node).url();
    channel =
        NettyChannelBuilder.forAddress(url.getHost(), url.getPort())
            .sslContext(tls.build())
            // Small, so that what a test leaves unread stays in the node.
            .flowControlWindow(64 << 10)
            .build();
  }

  private Grpc(ManagedChannel channel) {
    this.channel = channel;
  }

  /** The same connection, with a client token on every call. */
  Grpc withToken(String token) {
    var named = new Grpc(channel);
    named.headers.put(Metadata.Key.of("tidemark-client", Metadata.ASCII_STRING_MARSHALLER), token);
    return named;
  }

  ManagedChannel channel() {
    return channel;
  }

  TidemarkGrpc.TidemarkBlockingStub stub() {
    return TidemarkGrpc.newBlockingStub(channel)
        .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
        .withDeadlineAfter(30, TimeUnit.SECONDS);
  }

  BlockingClientCall<ClientMessage, ServerMessage> session() {
    return TidemarkGrpc.newBlockingV2Stub(channel)
        .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
        .withDeadlineAfter(60, TimeUnit.SECONDS)
        .session();
  }

  /** Sends one request on a session of its own. */
  Reply ask(Request request) throws Exception {
    return ask(ClientMessage.newBuilder().addRequests(request));
  }

  Reply ask(ClientMessage.Builder question) throws Exception {
    var session = session();
    session.write(question.build());
    session.halfClose();
    ServerMessage message = session.read();
    while (message.getRepliesCount() == 0) {
      message = session.read();
    }
    session.cancel("answered", null);
    return message.getReplies(0);
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
