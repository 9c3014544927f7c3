package io.tidemark.system.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.reflection.v1.ServiceResponse;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.MetadataUtils;
import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.Commit;
import io.tidemark.wire.v1.FeedRequest;
import io.tidemark.wire.v1.GetRequest;
import io.tidemark.wire.v1.Mutation;
import io.tidemark.wire.v1.Replica;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.TidemarkGrpc;
import io.tidemark.wire.v1.TransferLeaderRequest;
import io.tidemark.wire.v1.TxReply;
import io.tidemark.wire.v1.Version;
import io.tidemark.wire.v1.Wait;
import io.tidemark.wire.v1.WriteRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The session stream as its contract describes it. */
@ExtendWith(Rig.Shared.class)
@Timeout(120)
class SessionIT {
  private final Rig rig;

  SessionIT(Rig rig) {
    this.rig = rig;
  }

  static WriteRequest.Builder put(String table, String key, String value) {
    Mutation.Builder put =
        Mutation.newBuilder()
            .setTable(table)
            .setKey(ByteString.copyFromUtf8(key))
            .setPut(ByteString.copyFromUtf8(value));
    return WriteRequest.newBuilder().setCommit(Commit.newBuilder().addMutations(put));
  }

  static GetRequest.Builder get(String table, String key) {
    return GetRequest.newBuilder().addKeys(Wire.keyName(table, Bytes.utf8(key)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyPendingWriteHasItsFinalStatusPushedAfterItsReply(boolean onLeader) throws Exception {
    var session =
        rig.grpc(onLeader ? rig.leader() : rig.follower(), rig.admin())
            .withToken("pushed")
            .session();
    ClientMessage.Builder writes = ClientMessage.newBuilder();
    for (int tag = 0; tag < 500; tag++) {
      var write = put("pushed", "k" + tag, "v").setWait(Wait.WAIT_PENDING);
      writes.addRequests(Request.newBuilder().setTag(tag).setWrite(write));
    }
    session.write(writes.build());

    Set<Long> answered = new HashSet<>();
    Set<Version> pending = new HashSet<>();
    while (answered.size() < 500 || !pending.isEmpty()) {
      ServerMessage message = session.read();
      for (Reply reply : message.getRepliesList()) {
        assertThat(answered.add(reply.getTag())).isTrue();
        assertThat(reply.getWrite().getStatus())
            .as("%s", reply)
            .isIn(Status.STATUS_PENDING, Status.STATUS_COMMITTED);
        if (reply.getWrite().getStatus() == Status.STATUS_PENDING) {
          pending.add(reply.getWrite().getTxid());
        }
      }
      for (TxReply settled : message.getFinalsList()) {
        assertThat(pending.remove(settled.getTxid())).isTrue();
        assertThat(settled.getStatus()).isEqualTo(Status.STATUS_COMMITTED);
      }
    }
  }

  @Test
  void aHalfClosedSessionEndsOnlyOnceItsPendingWritesAreFinal() throws Exception {
    Grpc grpc = rig.grpc(rig.leader(), rig.admin()).withToken("leaving");
    var write = put("leaving", "k", "v").setWait(Wait.WAIT_PENDING).setUntracked(true);
    for (int toldPending = 0; toldPending < 20; ) {
      var session = grpc.session();
      session.write(
          ClientMessage.newBuilder().addRequests(Request.newBuilder().setWrite(write)).build());
      session.halfClose();

      Set<Version> pending = new HashSet<>();
      for (ServerMessage message = session.read(); message != null; message = session.read()) {
        for (Reply reply : message.getRepliesList()) {
          if (reply.getWrite().getStatus() == Status.STATUS_PENDING) {
            pending.add(reply.getWrite().getTxid());
            toldPending++;
          }
        }
        message.getFinalsList().forEach(settled -> pending.remove(settled.getTxid()));
      }
      assertThat(pending).isEmpty();
    }
  }

  @Test
  void aSessionIsWelcomedAnswersPingsAndHearsOfANewLeader() throws Exception {
    String follower = rig.follower();
    Grpc grpc = rig.grpc(follower, rig.admin());
    var session = grpc.session();

    ServerMessage first = session.read();
    assertThat(first.getWelcome().getNode()).isEqualTo(follower);
    assertThat(first.getWelcome().getReplicasCount()).isEqualTo(3);
    assertThat(first.getLeadership().getLeader()).isEqualTo(rig.leader());
    session.write(ClientMessage.newBuilder().setPing(7).build());
    assertThat(nextPong(session)).isEqualTo(7);

    grpc.stub().transferLeader(TransferLeaderRequest.newBuilder().setTo(follower).build());
    ServerMessage news = session.read();
    while (!news.getLeadership().getLeader().equals(follower)) {
      news = session.read();
    }
    assertThat(news.getLeadership().getTerm()).isGreaterThan(first.getLeadership().getTerm());
  }

  /** A request with no operation is refused at once, so the replies' order is that of arrival. */
  @Test
  void smallAndLargeMessagesKeepTheirOrderInBothDirections() throws Exception {
    var session = rig.grpc(rig.follower(), rig.admin()).session();
    long sent = 0;
    long answered = 0;
    for (int round = 0; round < 300; round++) {
      for (int count : List.of(1, 20, round % 50 == 0 ? 4000 : 2, 1)) {
        ClientMessage.Builder message = ClientMessage.newBuilder();
        while (message.getRequestsCount() < count) {
          message.addRequests(Request.newBuilder().setTag(++sent));
        }
        session.write(message.build());
      }
      while (answered < sent) {
        for (Reply reply : session.read().getRepliesList()) {
          assertThat(reply.getTag()).isEqualTo(++answered);
        }
      }
    }

    session.halfClose();
    for (ServerMessage last = session.read(); last != null; last = session.read()) {
      assertThat(last.getRepliesList()).isEmpty();
    }
  }

  @Test
  void aSessionIsWelcomedAgainWhenAMemberMoves() throws Exception {
    String node = rig.follower();
    String oldUrl = rig.cluster.file().node(rig.leader()).url().toString();
    String newUrl = "https://moved.invalid:7400";
    Path file = rig.cluster.folder().configFile(node);
    String config = Files.readString(file);
    var session = rig.grpc(node, rig.admin()).session();
    session.read();

    for (String url : List.of(newUrl, oldUrl)) {
      Path draft = Files.writeString(file.resolveSibling("draft"), config.replace(oldUrl, url));
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      ServerMessage message = session.read();
      while (!message.hasWelcome()) {
        message = session.read();
      }
      assertThat(message.getWelcome().getReplicasList()).map(Replica::getUrl).contains(url);
    }
  }

  @Test
  void aSessionIsWelcomedAgainWhenACertificateIsRevoked() throws Exception {
    var session = rig.grpc(rig.follower(), rig.admin()).session();
    session.read();

    rig.https(rig.leader(), rig.admin()).post("/v1/revoke?serial=5e551014", "").ok();
    ServerMessage message = session.read();
    while (!message.getWelcome().getRevokedSerialsList().contains("5e551014")) {
      message = session.read();
    }
    assertThat(message.getWelcome().getReplicasCount()).isEqualTo(3);
  }

  @Test
  void aWrongClusterIdEndsTheSessionBeforeAnyRequestRuns() throws Exception {
    Grpc grpc = rig.grpc(rig.leader(), rig.admin());
    var session = grpc.session();
    session.read();

    session.write(
        ClientMessage.newBuilder()
            .setClusterId("elsewhere")
            .addRequests(Request.newBuilder().setWrite(put("strayed", "k", "v")))
            .build());

    assertThatThrownBy(() -> nextPong(session))
        .hasMessageContainingAll("PERMISSION_DENIED", "elsewhere");
    assertThat(grpc.stub().get(get("strayed", "k").build()).getValues(0).getFound()).isFalse();
  }

  @Test
  void aBadRequestFailsAloneAndTheSessionGoesOn() throws Exception {
    var session = rig.grpc(rig.leader(), rig.admin()).session();
    var negative = get("t", "k");
    negative.getOptionsBuilder().getAtBuilder().setTerm(-1);
    session.write(
        ClientMessage.newBuilder()
            .addRequests(Request.newBuilder().setTag(0))
            .addRequests(Request.newBuilder().setTag(1).setWrite(WriteRequest.newBuilder()))
            .addRequests(Request.newBuilder().setTag(2).setGet(negative))
            .addRequests(
                Request.newBuilder().setTag(3).setWrite(put("t", "k", "x".repeat(5 << 20))))
            .addRequests(Request.newBuilder().setTag(4).setWrite(put("t", "k", "fine")))
            .build());
    session.halfClose();

    String[] codes = new String[5];
    for (ServerMessage message = session.read(); message != null; message = session.read()) {
      message.getRepliesList().forEach(r -> codes[(int) r.getTag()] = r.getFailure().getCode());
    }

    assertThat(codes).containsExactly("BAD_REQUEST", "BAD_REQUEST", "BAD_REQUEST", "TOO_LARGE", "");
  }

  @Test
  void callsThatCanNeverSucceedAreToldSo() throws Exception {
    Grpc grpc = rig.grpc(rig.leader(), rig.admin());
    var huge = put("never", "k", "x".repeat(9 << 20));
    var headers = new Metadata();
    headers.put(Metadata.Key.of("idempotency-key", Metadata.ASCII_STRING_MARSHALLER), "1");
    var keyed = grpc.stub().withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
    WriteRequest small = put("never", "k", "v").build();

    assertThatThrownBy(() -> grpc.stub().write(huge.build()))
        .hasMessageContainingAll("INVALID_ARGUMENT", "limit");
    assertThatThrownBy(() -> grpc.ask(Request.newBuilder().setWrite(huge).build()))
        .hasMessageContainingAll("INVALID_ARGUMENT", "limit");
    assertThatThrownBy(() -> grpc.stub().withCompression("gzip").write(small))
        .hasMessageContainingAll("INVALID_ARGUMENT", "compress");
    assertThatThrownBy(() -> keyed.write(small))
        .hasMessageContainingAll("INVALID_ARGUMENT", "request_id");
    assertThat(grpc.stub().get(get("never", "k").build()).getValues(0).getFound()).isFalse();
  }

  @Test
  void cancelledCallsDoNotEndTheSessionBesideThem() throws Exception {
    Grpc grpc = rig.grpc(rig.leader(), rig.admin());
    var session = grpc.session();
    session.read();

    for (int i = 0; i < 600; i++) {
      var other = grpc.session();
      other.read();
      other.cancel("enough", null);
    }

    session.write(ClientMessage.newBuilder().setPing(7).build());
    assertThat(nextPong(session)).isEqualTo(7);
  }

  /** News of credit or of the leader may come first. */
  private static long nextPong(BlockingClientCall<ClientMessage, ServerMessage> session)
      throws Exception {
    ServerMessage message = session.read();
    while (message.getPong() == 0) {
      message = session.read();
    }
    return message.getPong();
  }

  @Test
  void aClientThatStopsReadingHarmsOnlyItself() throws Exception {
    Grpc deaf = rig.grpc(rig.leader(), rig.member("deaf"));
    deaf.stub().write(put("big", "deaf/k", "x".repeat(Limits.VALUE_BYTES)).build());
    var session = deaf.session();
    ClientMessage.Builder twoGibibytes = ClientMessage.newBuilder();
    for (int i = 0; i < 2048; i++) {
      twoGibibytes.addRequests(Request.newBuilder().setTag(i).setGet(get("big", "deaf/k")));
    }
    session.write(twoGibibytes.build());

    var other = rig.grpc(rig.leader(), rig.member("other")).stub();
    for (int i = 0; i < 20; i++) {
      other.write(put("big", "other/k", "v" + i).build());
      var read = other.get(get("big", "other/k").build());
      assertThat(read.getValues(0).getValue().toStringUtf8()).isEqualTo("v" + i);
    }

    List<String> codes = new ArrayList<>();
    while (codes.size() < 2048) {
      session.read().getRepliesList().forEach(reply -> codes.add(reply.getFailure().getCode()));
    }
    assertThat(codes).containsOnly("", "OVERLOADED");
    assertThat(deaf.stub().get(get("big", "deaf/k").build()).getValues(0).getFound()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void manyStreamsThatNobodyReadsStayWithinTheNodesBuffers(boolean feeds) throws Exception {
    String node = rig.leader();
    try (Grpc deaf = rig.grpc(node, rig.member("hoarder"))) {
      Version before = deaf.stub().write(put("hoard", "hoarder/k", "").build()).getTxid();
      deaf.stub().write(put("hoard", "hoarder/k", "x".repeat(Limits.VALUE_BYTES)).build());
      var feed = FeedRequest.newBuilder().setAfter(before).build();
      var read =
          ClientMessage.newBuilder()
              .addRequests(Request.newBuilder().setGet(get("hoard", "hoarder/k")))
              .build();
      for (int i = 0; i < 500; i++) {
        if (feeds) {
          sendAndIgnore(deaf, TidemarkGrpc.getFeedMethod(), feed).halfClose();
        } else {
          sendAndIgnore(deaf, TidemarkGrpc.getSessionMethod(), read);
        }
      }
      Await.until(
          "replies to pile up", Duration.ofSeconds(30), () -> rig.bufferBytes(node) > 100 << 20);
      Await.sleep(Duration.ofSeconds(2));

      assertThat(rig.bufferBytes(node)).isLessThan(256 << 20);
    }
    Await.until(
        "the buffers to be freed", Duration.ofSeconds(30), () -> rig.bufferBytes(node) < 1 << 20);
  }

  @Test
  void pagesThatAreReadFasterThanTheClientTakesThemWaitAndAreNotRefused() throws Exception {
    int pages = 60;
    try (Grpc bank = rig.grpc(rig.leader(), rig.member("pager"))) {
      bank.stub().write(put("paged", "pager/k", "x".repeat(Limits.VALUE_BYTES)).build());
      ClientMessage.Builder scans = ClientMessage.newBuilder();
      for (int tag = 0; tag < pages; tag++) {
        scans
            .addRequestsBuilder()
            .setTag(tag)
            .getScanBuilder()
            .setLimit(Limits.PAGE_ROWS)
            .getRangeBuilder()
            .setTable("paged")
            .setFrom(ByteString.copyFromUtf8("pager/a"))
            .setTo(ByteString.copyFromUtf8("pager/z"));
      }
      var session = bank.session();
      session.write(scans.build());
      Await.until(
          "pages to pile up",
          Duration.ofSeconds(30),
          () -> rig.bufferBytes(rig.leader()) > 16 << 20);

      for (int answered = 0; answered < pages; ) {
        for (Reply reply : session.read().getRepliesList()) {
          assertThat(reply.getPage().getRowsCount()).as("%s", reply.getFailure()).isOne();
          answered++;
        }
      }
    }
  }

  static <T, R> ClientCall<T, R> sendAndIgnore(
      Grpc client, MethodDescriptor<T, R> method, T request) {
    var call = client.channel().newCall(method, CallOptions.DEFAULT);
    call.start(new ClientCall.Listener<>() {}, new Metadata());
    call.sendMessage(request);
    return call;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFloodIsHeldBackOrToldToRetryAndEachWriteIsAnsweredOnce(boolean onLeader) throws Exception {
    int messages = 6;
    String node = onLeader ? rig.leader() : rig.follower();
    var session = rig.grpc(node, rig.member("flood")).session();
    for (int message = 0; message < messages; message++) {
      ClientMessage.Builder writes = ClientMessage.newBuilder();
      for (int i = 0; i < Wire.MESSAGE_REQUESTS; i++) {
        var write = put("flooded", "flood/" + i, "v");
        writes
            .addRequestsBuilder()
            .setTag((long) message * Wire.MESSAGE_REQUESTS + i)
            .setWrite(write);
      }
      session.write(writes.build());
    }
    session.halfClose();

    var bystander = rig.grpc(node, rig.member("calm")).stub();
    assertThat(bystander.write(put("flooded", "calm/k", "v").build()).getStatus())
        .isEqualTo(Status.STATUS_COMMITTED);
    List<Reply> replies = new ArrayList<>();
    for (ServerMessage message = session.read(); message != null; message = session.read()) {
      replies.addAll(message.getRepliesList());
    }
    assertThat(replies).hasSize(messages * Wire.MESSAGE_REQUESTS);
    assertThat(replies.stream().map(Reply::getTag).distinct().count()).isEqualTo(replies.size());
    assertThat(replies)
        .filteredOn(Reply::hasFailure)
        .allMatch(reply -> reply.getFailure().getRetryAfterMs() > 0)
        .noneMatch(reply -> reply.getFailure().getOutcomeUnknown());
  }

  @Test
  void toolsFindTheServiceByReflection() throws Exception {
    var channel = rig.grpc(rig.follower(), rig.admin()).channel();
    var reflection = ServerReflectionGrpc.newBlockingV2Stub(channel).serverReflectionInfo();

    reflection.write(ServerReflectionRequest.newBuilder().setListServices("").build());

    assertThat(reflection.read().getListServicesResponse().getServiceList())
        .extracting(ServiceResponse::getName)
        .contains("tidemark.v1.Tidemark");
  }
}
