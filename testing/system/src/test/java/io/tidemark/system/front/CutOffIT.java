package io.tidemark.system.front;

import static io.tidemark.client.View.LINEARIZABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import io.grpc.Metadata;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.MetadataUtils;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Write;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.Statements;
import io.tidemark.server.identity.Credential;
import io.tidemark.system.front.Https.Answer;
import io.tidemark.system.operate.Shell;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.TidemarkGrpc.TidemarkBlockingStub;
import io.tidemark.wire.v1.View;
import io.tidemark.wire.v1.Wait;
import io.tidemark.wire.v1.WriteReply;
import io.tidemark.wire.v1.WriteRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What plain HTTPS and gRPC clients and a monitor see of a leader that loses its majority. */
@ExtendWith(Rig.Shared.class)
@Timeout(180)
class CutOffIT {
  private static final String TOKEN = "Tidemark-Client";
  private static final String NOTICED = "Tidemark-Noticed";
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Test
  void aWriteThatBecomesInvalidIsShownNowhereAndItsConnectionIsToldOnce(Rig rig) throws Exception {
    rig.untilJudged(take -> judgeAnInvalidWrite(rig, rig.issue("cut-" + take, Role.ADMIN)));
  }

  private static boolean judgeAnInvalidWrite(Rig rig, Credential admin) throws Exception {
    String old = rig.leader();
    Https writer = rig.https(old, admin);
    Https bystander = rig.https(old, admin);
    writer.put("/v1/kv/cut/k", "before").ok();
    bystander.get("/v1/status").ok();
    var unary = rig.grpc(old, admin);
    var session = rig.grpc(old, admin).withToken("session");
    Request read = Request.newBuilder().setGet(SessionIT.get("cut", "k")).build();
    WriteRequest lost = SessionIT.put("cut", "k", "lost").setWait(Wait.WAIT_PENDING).build();
    unary.stub().get(read.getGet());
    session.ask(read);
    var feed = bystander.lines("/v1/feed");

    rig.cluster.network().partition(List.of(old));
    var waiting = CompletableFuture.supplyAsync(() -> bystander.put("/v1/kv/cut/other", "lost"));
    String token = UUID.randomUUID().toString();
    var named = new Metadata();
    named.put(Metadata.Key.of(TOKEN, Metadata.ASCII_STRING_MARSHALLER), token + "-unary");
    var naming = MetadataUtils.newAttachHeadersInterceptor(named);
    Answer pending = putPending(writer, "/v1/kv/cut/k", token);
    if (pending.code() != 200
        || !takesAsPending(unary.stub().withInterceptors(naming), session, lost)) {
      var _ = waiting.join();
      return false;
    }
    String tx = "/v1/tx/" + pending.text("txid");
    assertThat(pending.text("status")).isEqualTo("Pending");

    List<String> others = rig.cluster.network().others(List.of(old));
    Https majority = rig.https(rig.cluster.nodes().awaitLeader(others), admin);
    await().atMost(PATIENCE).until(() -> majority.get(tx).text("status").equals("Invalid"));

    assertThat(bystander.get("/v1/kv/cut/k").code()).isEqualTo(503);
    assertThat(bystander.get("/v1/kv/cut/k?at=" + pending.text("txid")).code()).isEqualTo(503);
    assertThat(bystander.get("/v1/kv/cut/k?view=committed").ok().value()).isEqualTo("before");
    Answer unvouched = bystander.get(tx);
    assertThat(unvouched.code()).isEqualTo(503);
    assertThat(unvouched.json().has("status")).isFalse();
    assertThat(unvouched.json().has("last_known")).isTrue();
    assertThat(bystander.put("/v1/kv/cut/k", "refused").text("outcome")).isEqualTo("refused");
    assertThat(rig.probe(old, "/livez").code()).isEqualTo(200);
    assertThat(rig.probe(old, "/readyz").code()).isEqualTo(503);
    assertThat(rig.probe(old, "/readyz").body()).contains("[-]lease failed", "[+]core ok");
    assertThat(rig.probe(old, "/readyz/reads").code()).isEqualTo(200);
    assertThat(rig.metric(old, "tidemark_oldest_pending_seconds")).isPositive();
    assertThat(rig.probe(old, "/metrics").ok().body()).contains("tidemark_writable 0.0");
    assertThat(feed.toList().getLast().get("error").asText()).isEqualTo("UNAVAILABLE");

    rig.cluster.network().heal();
    await().atMost(PATIENCE).until(() -> bystander.get(tx).text("status").equals("Invalid"));
    await().atMost(PATIENCE).until(() -> rig.probe(old, "/readyz").code() == 200);

    Answer told = writer.send("GET", "/v1/kv/cut/k", "", TOKEN, token);
    assertThat(told.text("error")).isEqualTo("ROLLED_BACK");
    assertThat(told.text("txid")).isEqualTo(pending.text("txid"));
    assertThat(read(writer, "/v1/kv/cut/k", TOKEN, token, NOTICED, told.text("txid")).ok().value())
        .isEqualTo("before");
    assertTold(writer.get("/v1/kv/cut/k"), pending.text("txid"));
    assertThat(writer.get("/v1/kv/cut/k").ok().value()).isEqualTo("before");
    var stub = unary.stub().withInterceptors(naming);
    var notice = catchThrowableOfType(StatusRuntimeException.class, () -> stub.get(read.getGet()));
    assertThat(notice).hasMessageContaining("ABORTED");
    TxId noticed = Wire.txId(notice.getTrailers().get(Wire.FAILURE_TRAILER).getVersion());
    named.put(Metadata.Key.of(NOTICED, Metadata.ASCII_STRING_MARSHALLER), noticed.toString());
    assertThat(stub.get(read.getGet()).getValues(0).getValue().toStringUtf8()).isEqualTo("before");
    var failure = session.ask(read).getFailure();
    assertThat(failure.getCode()).isEqualTo("ROLLED_BACK");
    assertThat(
            session
                .ask(ClientMessage.newBuilder().setNoticed(failure.getVersion()).addRequests(read))
                .hasGet())
        .isTrue();
    assertThat(majority.get("/v1/kv/cut/k?after=" + pending.text("txid")).code()).isEqualTo(409);
    assertThat(waiting.join().text("status")).isNotEqualTo("Committed");
    assertNoSpanEndsAt(pending.text("txid"), majority, rig.client(old));
    return true;
  }

  private static boolean takesAsPending(
      TidemarkBlockingStub unary, Grpc session, WriteRequest write) throws Exception {
    try {
      assertThat(unary.write(write).getStatus()).isEqualTo(Status.STATUS_PENDING);
    } catch (StatusRuntimeException refused) {
      return false;
    }
    Reply reply = session.ask(Request.newBuilder().setWrite(write).build());
    if (reply.hasFailure()) {
      return false;
    }
    assertThat(reply.getWrite().getStatus()).isEqualTo(Status.STATUS_PENDING);
    return true;
  }

  /** Its sequence number is used again, so a poller would miss payments. */
  private static void assertNoSpanEndsAt(String invalid, Https node, TidemarkClient client) {
    String committed = node.put("/v1/kv/cut/later", "v").ok().text("txid");
    for (String end : List.of("appended_after=", "appended_through=")) {
      String scan = "/v1/scan/l.pa?view=committed&" + end;
      assertThat(node.get(scan + invalid).text("error")).isEqualTo("ROLLED_BACK");
      node.get(scan + committed).ok();
    }
    try (var snapshot = client.pin(TxId.parse(committed))) {
      assertThatThrownBy(() -> snapshot.scanInStretches("l.pa", KeyRange.ALL, TxId.parse(invalid)))
          .hasMessageContaining(invalid);
    }
  }

  @Test
  void aCursorOnCommittedEntriesGoesOnUnderTheNextLeader(Rig rig) throws Exception {
    String old = rig.leader();
    var account = new Open.NewAccount("paged/1", "EUR", 5, null);
    var first = new Statements.Query(null, "paged", null, null, null, null, null);
    TidemarkClient client = rig.client(old);
    client.write(Write.call(Ledger.OPEN, new Open(List.of(account))));
    Statements.Page page =
        client.query(Ledger.STATEMENT, first, LINEARIZABLE).result(Statements.Page.class);

    rig.cluster.network().partition(List.of(old));
    String next = rig.cluster.nodes().awaitLeader(rig.cluster.network().others(List.of(old)));

    assertThat(
            rig.client(next)
                .query(Ledger.STATEMENT, first.at(page.next()), LINEARIZABLE)
                .result(Statements.Page.class))
        .returns(List.of(), Statements.Page::entries)
        .returns(page.closing(), Statements.Page::closing);
  }

  @Test
  void onlyTheNoticeOfALostWriteLetsLaterReadsGoOnWithoutIt(Rig rig) throws Exception {
    rig.untilJudged(take -> judgeLostWrites(rig, "pooled-" + take));
  }

  @Test
  void aCallerWithoutATokenIsNeverToldPending(Rig rig) throws Exception {
    String old = rig.leader();
    Https writer = rig.https(old, rig.admin());
    WriteRequest write = SessionIT.put("nameless", "k", "v").setWait(Wait.WAIT_PENDING).build();
    assertThat(rig.grpc(old, rig.admin()).stub().write(write).getStatus())
        .isEqualTo(Status.STATUS_COMMITTED);
    assertThat(
            rig.grpc(old, rig.admin())
                .ask(Request.newBuilder().setWrite(write).build())
                .getWrite()
                .getStatus())
        .isEqualTo(Status.STATUS_COMMITTED);
    assertThat(writer.put("/v1/kv/nameless/k?wait=pending", "v").text("status"))
        .isEqualTo("Committed");

    rig.cluster.network().partition(List.of(old));
    var answer =
        CompletableFuture.supplyAsync(() -> writer.put("/v1/kv/nameless/k?wait=pending", "lost"));
    rig.cluster.nodes().awaitLeader(rig.cluster.network().others(List.of(old)));
    rig.cluster.network().heal();

    assertThat(answer.join().text("status")).isNotEqualTo("Pending");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNoticeOfALostWriteOutlastsARestartOfItsNode(boolean damaged, Rig rig) throws Exception {
    rig.untilJudged(take -> judgeARestart(rig, "restarted-" + damaged + take, damaged));
  }

  @Test
  void theNoticeOfAWriteWithATokenGoesToThatTokenAlone(Rig rig) throws Exception {
    rig.untilJudged(take -> judgeTokens(rig, "tokens-" + take));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aProgramThatMixesASessionAndUnaryCallsIsTold(boolean readerHasToken, Rig rig)
      throws Exception {
    rig.untilJudged(take -> judgeMixedCalls(rig, "mixed-" + readerHasToken + take, readerHasToken));
  }

  private static boolean judgeMixedCalls(Rig rig, String name, boolean readerHasToken)
      throws Exception {
    String old = rig.leader();
    Credential caller = rig.issue(name, Role.ADMIN);
    List<Grpc> bare = List.of(rig.grpc(old, caller), rig.grpc(old, caller));
    List<Grpc> named = List.of(bare.get(0).withToken("first"), bare.get(1).withToken("second"));
    List<Grpc> sessions = List.of(named.get(0), (readerHasToken ? named : bare).get(1));
    Request read = Request.newBuilder().setGet(SessionIT.get("mixed", "k")).build();
    Request write =
        Request.newBuilder()
            .setWrite(SessionIT.put("mixed", "k", "v").setWait(Wait.WAIT_PENDING))
            .build();
    for (Grpc each : sessions) {
      each.ask(read);
    }

    rig.cluster.network().partition(List.of(old));
    WriteReply lost = sessions.get(0).ask(write).getWrite();
    if (lost.getStatus() != Status.STATUS_PENDING) {
      return false;
    }
    try {
      named.get(1).stub().write(write.getWrite());
    } catch (StatusRuntimeException refused) {
      return false;
    }
    rig.cluster.nodes().awaitLeader(rig.cluster.network().others(List.of(old)));
    rig.heal();

    assertThatThrownBy(() -> named.get(0).stub().get(read.getGet()))
        .hasMessageContaining("ABORTED");
    assertThat(sessions.get(1).ask(read).getFailure().getCode()).isEqualTo("ROLLED_BACK");
    Grpc anew = rig.grpc(old, caller).withToken("first");
    assertThat(anew.ask(read).getFailure().getVersion()).isEqualTo(lost.getTxid());
    assertThat(
            anew.ask(ClientMessage.newBuilder().setNoticed(lost.getTxid()).addRequests(read))
                .hasGet())
        .isTrue();
    return true;
  }

  /** All requests share one connection, as behind a proxy. */
  private static boolean judgeTokens(Rig rig, String name) throws Exception {
    String path = "/v1/kv/notices/" + name + "/k";
    String old = rig.leader();
    Https proxy = rig.https(old, rig.member(name));
    Function<String, Answer> readAs =
        token ->
            await()
                .atMost(PATIENCE)
                .until(
                    () -> proxy.send("GET", path, "", "Tidemark-Client", token),
                    got -> got.code() != 503);
    proxy.put(path, "before").ok();
    rig.cluster.network().partition(List.of(old));
    Answer lost = proxy.send("PUT", path + "?wait=pending", "lost", "Tidemark-Client", "writer");
    if (lost.code() != 200) {
      return false;
    }
    rig.cluster.nodes().awaitLeader(rig.cluster.network().others(List.of(old)));
    rig.cluster.network().heal();
    rig.cluster.nodes().awaitHealthy(rig.cluster.file().names());

    assertThat(readAs.apply("other").ok().value()).isEqualTo("before");
    assertTold(read(proxy, path), lost.text("txid"));
    assertTold(readAs.apply("writer"), lost.text("txid"));
    assertTold(readAs.apply("writer"), lost.text("txid"));
    assertThat(read(proxy, path, TOKEN, "writer", NOTICED, "yes").code()).isEqualTo(400);
    read(proxy, path, TOKEN, "writer", NOTICED, lost.text("txid")).ok();
    assertThat(readAs.apply("writer").ok().value()).isEqualTo("before");
    assertThat(readAs.apply("two words").text("message")).contains("Tidemark-Client");
    return true;
  }

  private static boolean judgeARestart(Rig rig, String name, boolean damaged) throws Exception {
    var bank = rig.member(name);
    String path = "/v1/kv/notices/" + name + "/k";
    String old = rig.leader();
    Https writer = rig.https(old, bank);
    writer.put(path, "before").ok();
    rig.cluster.network().partition(List.of(old));
    Answer lost = putPending(writer, path, "writer");
    if (lost.code() != 200) {
      return false;
    }

    rig.cluster.process(old).kill();
    List<Path> lists =
        Stream.of("pending-0", "pending-1")
            .map(Path.of(rig.cluster.file().node(old).data())::resolve)
            .toList();
    for (Path list : damaged ? lists : List.<Path>of()) {
      byte[] bytes = Files.readAllBytes(list);
      bytes[20] ^= 1;
      Files.write(list, bytes);
    }
    rig.cluster.nodes().awaitLeader(rig.cluster.network().others(List.of(old)));
    rig.cluster.network().heal();
    rig.cluster.start(List.of(old));
    rig.cluster.nodes().awaitHealthy(rig.cluster.file().names());

    Https reader = rig.https(old, bank);
    Answer told =
        await()
            .atMost(PATIENCE)
            .until(() -> reader.send("GET", path, "", TOKEN, "writer"), got -> got.code() != 503);
    assertThat(told.code()).isEqualTo(409);
    assertThat(told.text("txid")).matches(damaged ? "0[.]\\d+" : lost.text("txid"));
    assertThat(read(reader, path, TOKEN, "writer", NOTICED, told.text("txid")).ok().value())
        .isEqualTo("before");
    if (damaged) { // Other tests share the node, and expect no such notice.
      rig.cluster.process(old).stop();
      for (Path list : lists) {
        Files.delete(list);
      }
      rig.cluster.start(List.of(old));
    }
    return true;
  }

  private static boolean judgeLostWrites(Rig rig, String name) throws Exception {
    String old = rig.leader();
    var bank = rig.member(name);
    Https writer = rig.https(old, bank);
    String path = "/v1/kv/notices/" + name + "/k";
    String older = writer.put(path, "before").ok().text("txid");
    putPending(writer, path + "-warm", "pooled").ok();
    writer.put(path + "-warm", "v").ok();

    rig.cluster.network().partition(List.of(old));
    List<String> tokens = List.of("pooled", "asker", "asker", "namer");
    var lost =
        tokens.stream()
            .map(token -> putPending(writer, path, token))
            .takeWhile(answer -> answer.code() == 200)
            .map(answer -> answer.text("txid"))
            .toList();
    if (lost.size() < 4) {
      return false;
    }
    rig.cluster.nodes().awaitLeader(rig.cluster.network().others(List.of(old)));
    rig.cluster.network().heal();
    rig.cluster.nodes().awaitHealthy(rig.cluster.file().names());
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                read(writer, "/v1/tx/" + lost.get(2), TOKEN, "asker")
                    .text("status")
                    .equals("Invalid"));

    assertThat(writer.get("/v1/tx/0.0").code()).isEqualTo(404);
    assertTold(read(writer, path + "?after=" + older, TOKEN, "namer"), lost.get(3));
    assertTold(read(writer, path, TOKEN, "asker", NOTICED, lost.get(2)), lost.get(1));
    for (String token : List.of("pooled", "asker", "namer")) {
      String first = lost.get(tokens.indexOf(token));
      assertTold(read(writer, path, TOKEN, token), first);
      assertTold(read(rig.https(old, bank), path, TOKEN, token), first);
      assertThat(read(writer, path, TOKEN, token, NOTICED, first).ok().value()).isEqualTo("before");
      assertThat(read(rig.https(old, bank), path, TOKEN, token).ok().value()).isEqualTo("before");
    }
    return true;
  }

  private static Answer putPending(Https caller, String path, String token) {
    return caller.send("PUT", path + "?wait=pending", "lost", TOKEN, token);
  }

  private static Answer read(Https member, String target, String... headers) {
    return Https.withRecentRights(() -> member.send("GET", target, "", headers));
  }

  private static void assertTold(Answer answer, String lost) {
    assertThat(answer.text("error")).as(answer.body()).isEqualTo("ROLLED_BACK");
    assertThat(answer.text("txid")).isEqualTo(lost);
  }

  @Test
  void recoverFailsIfItDoesNothingForNodesThatDoNotServe(Rig rig) throws Exception {
    String apart = rig.follower();
    rig.cluster.network().partition(List.of(apart));
    await().atMost(PATIENCE).until(() -> !rig.cluster.nodes().awaitStatus(apart).getHasLease());

    Shell.Result result =
        new Shell(rig.cluster.folder().root())
            .run("tidemark recover --dir . --no-heads --accept-risk " + apart);

    assertThat(result.output()).contains("nothing was done");
    assertThat(result.exitCode()).isOne();
  }

  @Test
  void aCutOffNodeShowsARevokedBankNothing(Rig rig) throws Exception {
    String apart = rig.follower();
    Https admin = rig.https(rig.cluster.network().others(List.of(apart)).getFirst(), rig.admin());
    Https bank = rig.https(apart, rig.member("struck-off"));
    String path = "/v1/kv/notices/struck-off/k";
    String own = bank.put(path, "its own").ok().text("txid");
    await()
        .atMost(PATIENCE)
        .until(() -> bank.get(path + "?view=committed&after=" + own).code() == 200);

    rig.cluster.network().partition(List.of(apart));
    await()
        .atMost(PATIENCE)
        .until(() -> admin.post("/v1/revoke?name=struck-off", "").code() == 200);

    bank.post("/v1/pins?at=" + own + "&lease_ms=1000", "").ok();
    for (String target :
        List.of(
            path + "?view=committed",
            path + "?at=" + own,
            path.replace("/kv/", "/history/"),
            "/v1/scan/notices?view=committed&prefix=struck-off/")) {
      assertThat(bank.get(target)).matches(Answer::lacksRecentRights);
    }
    assertThat(rig.https(apart, rig.admin()).get(path + "?view=committed").ok().value())
        .isEqualTo("its own");
    assertThat(rig.probe(apart, "/readyz/reads").code()).isEqualTo(200);
  }

  @Test
  void aBacklogOfWritesHoldsUpNoReadOnItsSessionAndIsAnsweredWithoutAMajority(Rig rig)
      throws Exception {
    int writes = 12_000;
    String old = rig.leader();
    rig.https(old, rig.admin()).put("/v1/kv/backlog/k", "before").ok();
    var session = rig.grpc(old, rig.admin()).session();
    assertThat(session.read().getWriteCredit()).isPositive();
    Request.Builder write = Request.newBuilder().setWrite(SessionIT.put("backlog", "k", "lost"));
    Request read =
        Request.newBuilder()
            .setTag(writes)
            .setGet(
                SessionIT.get("backlog", "k")
                    .setOptions(ReadOptions.newBuilder().setView(View.VIEW_COMMITTED)))
            .build();

    rig.cluster.network().partition(List.of(old));
    try {
      for (int tag = 0; tag < writes; ) {
        var message = ClientMessage.newBuilder();
        for (int i = 0; i < 1000; i++) {
          message.addRequests(write.setTag(tag++));
        }
        session.write(message.build());
      }
      session.write(ClientMessage.newBuilder().addRequests(read).build());
      var replies = new TreeMap<Long, Reply>();
      while (replies.size() <= writes) {
        session.read().getRepliesList().forEach(reply -> replies.put(reply.getTag(), reply));
      }

      Reply got = replies.pollLastEntry().getValue();
      assertThat(got.getGet().getValues(0).getValue().toStringUtf8()).isEqualTo("before");
      assertThat(replies.values().stream().map(reply -> reply.getFailure().getCode()).distinct())
          .isSubsetOf("UNKNOWN", "UNAVAILABLE");
    } finally {
      rig.cluster.network().heal();
      rig.cluster.nodes().awaitHealthy(rig.cluster.file().names());
    }
  }
}
