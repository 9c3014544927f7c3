package io.tidemark.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.Server;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.handler.ssl.SslContextBuilder;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.server.identity.Credential;
import io.tidemark.wire.v1.AdminReply;
import io.tidemark.wire.v1.ChangeMemberRequest;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Page;
import io.tidemark.wire.v1.RevokeRequest;
import io.tidemark.wire.v1.ScanRequest;
import io.tidemark.wire.v1.StatusRequest;
import io.tidemark.wire.v1.TidemarkGrpc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A machine that was shut out leads a cluster of its own, at a higher term than the real one. */
class NodesTest {
  private final List<Server> servers = new ArrayList<>();
  private final List<Inventory.Node> entries = new ArrayList<>();
  private final List<String> revokedInCluster = new CopyOnWriteArrayList<>();
  private final AtomicInteger toIgnore = new AtomicInteger();
  private ClusterFolder folder;

  @BeforeEach
  void createFolder(@TempDir Path path) throws IOException {
    folder = ClusterFolder.openOrCreate(path);
  }

  @AfterEach
  void stop() {
    servers.forEach(Server::shutdownNow);
  }

  @Test
  void aLeaderThatTheFolderHasRevokedIsNotAsked() throws IOException {
    var _ = start("real", "real", 2);
    folder.noteRevoked(start("shut-out", "shut-out", 9));

    assertOnlyTheRealLeaderIsAsked();
  }

  @Test
  void aLeaderThatFewerFollowIsNotAskedThoughOnlyAnotherFolderRevokedIt() throws IOException {
    var _ = start("real", "real", 2);
    var _ = start("follower", "real", 2);
    var _ = start("shut-out", "shut-out", 9);

    assertOnlyTheRealLeaderIsAsked();
  }

  @Test
  void aLeaderWhoseCertificateARecoveryHasKeptIsAskedOnItsFollowersWord() throws IOException {
    folder.noteRevoked(start("real", "real", 2));
    var _ = start("follower", "real", 2);
    folder.noteRevoked(start("shut-out", "shut-out", 9));
    folder.noteRevoked(start("second", "shut-out", 9));
    folder.noteRevoked(start("third", "shut-out", 9));

    assertOnlyTheRealLeaderIsAsked();
  }

  @Test
  void aLoneLeaderWhoseCertificateARecoveryHasKeptIsAsked() throws IOException {
    folder.noteRevoked(start("real", "real", 2));

    assertOnlyTheRealLeaderIsAsked();
  }

  @Test
  void theFollowersOfItsSuccessorDoNotSpeakForARevokedLeader() throws IOException {
    var _ = start("real", "real", 2);
    String serial = start("shut-out", "shut-out", 9);
    var _ = start("follower", "shut-out", 9);
    folder.noteRevoked(serial);
    revokedInCluster.add(serial);

    assertOnlyTheRealLeaderIsAsked();
  }

  @Test
  void onlyAQuestionThatCameBeforeAnyAnswerIsAskedAgain() throws IOException {
    var _ = start("real", "real", 2);
    Inventory cluster = folder.describe(0, entries, RoundTrips.NONE);
    try (var nodes = new Nodes(() -> cluster)) {
      toIgnore.set(2);
      assertThat(nodes.status("real")).isPresent();

      toIgnore.set(1);
      assertThat(nodes.status("real")).isEmpty();
    }
  }

  private void assertOnlyTheRealLeaderIsAsked() throws IOException {
    Inventory cluster = folder.describe(0, entries, RoundTrips.NONE);
    try (var nodes = new Nodes(() -> cluster)) {
      nodes.names().forEach(node -> assertThat(nodes.awaitStatus(node).getWritable()).isTrue());
      assertThat(nodes.revoke(RevokeRequest.getDefaultInstance())).isEqualTo("real");
      assertThat(nodes.changeMember(ChangeMemberRequest.Kind.REPLACE, "shut-out").getMessage())
          .isEqualTo("real");
    }
  }

  /** Starts a node that answers every order with its name, and returns its serial number. */
  private String start(String name, String leader, long term) throws IOException {
    Credential own =
        folder
            .authority()
            .issue(new Principal(name, Role.NODE), List.of("127.0.0.1"), Duration.ofDays(1));
    var status =
        NodeStatus.newBuilder()
            .setNode(name)
            .setRole(name.equals(leader) ? "leader" : "follower")
            .setLeader(leader)
            .setTerm(term)
            .setWritable(true)
            .build();
    var tls = GrpcSslContexts.configure(SslContextBuilder.forServer(own.key(), own.certificate()));
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .sslContext(tls.build())
            .addService(new Fake(status))
            .build()
            .start();
    servers.add(server);
    URI url = URI.create("https://127.0.0.1:" + server.getPort());
    entries.add(new Inventory.Node(name, "a", url, url, name, Map.of()));
    return own.identity().serial();
  }

  private final class Fake extends TidemarkGrpc.TidemarkImplBase {
    private final NodeStatus status;

    Fake(NodeStatus status) {
      this.status = status;
    }

    @Override
    public void getStatus(StatusRequest request, StreamObserver<NodeStatus> replies) {
      if (toIgnore.getAndDecrement() <= 0) {
        replies.onNext(status);
        replies.onCompleted();
      }
    }

    @Override
    public void scan(ScanRequest request, StreamObserver<Page> replies) {
      var page = Page.newBuilder();
      revokedInCluster.forEach(
          serial -> page.addRowsBuilder().setKey(ByteString.copyFromUtf8(serial)));
      replies.onNext(page.build());
      replies.onCompleted();
    }

    @Override
    public void revoke(RevokeRequest request, StreamObserver<AdminReply> replies) {
      obey(replies);
    }

    @Override
    public void changeMember(ChangeMemberRequest request, StreamObserver<AdminReply> replies) {
      obey(replies);
    }

    private void obey(StreamObserver<AdminReply> replies) {
      replies.onNext(AdminReply.newBuilder().setMessage(status.getNode()).build());
      replies.onCompleted();
    }
  }
}
