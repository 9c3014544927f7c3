package io.tidemark.system.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.tidemark.admin.Await;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.identity.Credential;
import io.tidemark.system.front.Https.Answer;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.BackupRequest;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.FeedRequest;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.TidemarkGrpc;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** Nobody gets what is not theirs: each request, on each interface, on leader and follower. */
@ExtendWith(Rig.Shared.class)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(180)
class MembersApartIT {
  private static final String SECRET = "alphas-secret";
  private static final String KEY = Https.encode("alpha/k");
  private static final String PAYMENT =
      "{\"from\": \"alpha/a\", \"to\": \"gamma/a\", \"amount\": 1, \"currency\": \"EUR\"}";

  /** Method, target and body of what alpha may ask about its own things. */
  private static final List<String> ALPHAS_HTTPS =
      List.of(
          "GET /v1/kv/apart/alpha/k",
          "GET /v1/kv/apart/alpha/k?view=linearizable",
          "GET /v1/kv/l.av/alpha/a,EUR",
          "GET /v1/scan/apart?prefix=alpha/",
          "GET /v1/scan/l.pa?prefix=alpha/",
          "GET /v1/scan/apart?prefix=alpha/&reverse=true",
          "GET /v1/scan/l.pa?prefix=alpha/&reverse=true",
          "GET /v1/index/l.ho/l.payee/alpha/?reverse=true",
          "GET /v1/index/l.ho/l.payee/alpha/",
          "GET /v1/history/apart/alpha/k",
          "POST /v1/get {\"keys\": [{\"table\": \"apart\", \"key\": \"" + KEY + "\"}]}",
          "POST /v1/call/ledger.transfer " + PAYMENT,
          "POST /v1/call/ledger.account {\"account\": \"alpha/a\"}",
          "POST /v1/query/ledger.account {\"account\": \"alpha/a\"}",
          "PUT /v1/kv/apart/alpha/other x",
          "DELETE /v1/kv/apart/alpha/other");

  /** What no member may ask: the answer, or even a conflict, would tell of others. */
  private static final List<String> NO_MEMBERS_HTTPS =
      List.of(
          "GET /v1/scan/apart",
          "GET /v1/scan/apart?from=alpha/&to=beta0",
          "GET /v1/scan/apart?prefix=beta",
          "GET /v1/scan/apart?reverse=true&to=beta0",
          "GET /v1/index/l.ho/l.payee",
          "GET /v1/index/l.ho/l.payee?from=alpha/&to=beta0",
          "GET /v1/scan/sys.revoked?prefix=beta/",
          "GET /v1/digest",
          "GET /v1/backup",
          "POST /v1/archive/sync",
          "POST /v1/archive/waive",
          "POST /v1/commit {\"ranges\": [{\"table\": \"apart\"}]}",
          "PUT /v1/kv/l.av/beta/a,EUR 12345678",
          "POST /v1/call/sys.drop {\"table\": \"apart\"}",
          "POST /v1/query/sys.dropping {\"table\": \"apart\"}",
          "POST /v1/call/sys.put_jar_piece {\"piece\": \"AA==\"}",
          "POST /v1/call/sys.remove_application {\"application\": \"shop\"}",
          "POST /v1/call/sys.list_node {\"name\": \"west-1\", \"generation\": 0}",
          "POST /v1/call/sys.lead_from {}",
          "POST /v1/call/sys.drain {\"node\": \"west-1\", \"drained\": true}",
          "POST /v1/call/ledger.policy {}",
          "POST /v1/call/ledger.cutoff {}",
          "POST /v1/query/ledger.liquidity {}",
          "POST /v1/transfer-leader",
          "POST /v1/recover?accept_risk=true",
          "POST /v1/revoke?name=alpha");

  private static final List<String> ANYONES_HTTPS =
      List.of(
          "GET /v1/head",
          "GET /v1/receipts/1.1",
          "GET /v1/receipt-policy",
          "GET /v1/tree",
          "POST /v1/notarise note",
          "POST /v1/calls {\"calls\": []}",
          "GET /v1/feed/page",
          "GET /v1/ledger/events/page",
          "GET /v1/status",
          "GET /v1/tables",
          "GET /v1/tx/1.1",
          "POST /v1/pins",
          "GET /v1/feed");

  private static final List<String> OTHERS_GRPC =
      List.of(
          "write { commit { mutations { table: 'apart' key: 'alpha/k' put: 'x' } } }",
          "write { commit { mutations { table: 'apart' key: 'alpha/n' add { delta: 1 } } } }",
          "write { commit { reads { table: 'apart' key: 'alpha/k' } } }",
          "write { call { procedure: 'ledger.transfer' arguments: '" + PAYMENT + "' } }",
          "get { keys { table: 'apart' key: 'beta/k' } keys { table: 'apart' key: 'alpha/k' } }",
          "scan { range { table: 'apart' from: 'alpha/' to: 'alpha0' } }",
          "scan { range { table: 'apart' from: 'alpha/' to: 'alpha0' } reverse: true }",
          "index { table: 'l.ho' index: 'l.payee' index_key: 'alpha/' }",
          "index { table: 'l.ho' index: 'l.payee' range { from: 'alpha/' to: 'alpha0' } }",
          "history { key { table: 'apart' key: 'alpha/k' } }",
          "query { call { procedure: 'ledger.account' arguments: '{\"account\": \"alpha/a\"}' } }",
          "digest {}",
          "archive_sync {}",
          "archive_waive {}",
          "transfer_leader {}",
          "recover { accept_risk: true }",
          "found {}",
          "look_up_of { identity: 'alpha' request_id: 'own' }",
          "status { explain { identity: 'alpha' request_id: 'own' } }",
          "status { support: true }",
          "change_member { kind: REMOVE name: 'west-1' }",
          "report_act { act: 'export' }",
          "revoke { name: 'alpha' }");

  private static final List<String> ANYONES_GRPC =
      List.of(
          "tx { txid { term: 1 seqno: 1 } }",
          "pin {}",
          "head {}",
          "receipt { txid { term: 1 seqno: 1 } }",
          "receipt_policy {}",
          "tree {}",
          "notarise { note: 'note' }",
          "tables {}",
          "look_up { request_id: 'own' }",
          "status {}");

  private Rig rig;
  private List<String> nodes;
  private String start;

  @BeforeAll
  void giveAlphaSomethingToHide(Rig shared) throws Exception {
    rig = shared;
    nodes = List.of(rig.leader(), rig.follower());
    String accounts =
        """
        {"accounts": [{"account": "alpha/a", "currency": "EUR", "balance": 1000},
                      {"account": "gamma/a", "currency": "EUR", "balance": 1000}]}
        """;
    String hold =
        """
        {"hold": "gamma/h", "from": "gamma/a", "to": "alpha/a", "amount": 5, "currency": "EUR"}
        """;
    Https admin = rig.https(rig.leader(), rig.admin());
    start = admin.put("/v1/kv/apart/start", "").ok().text("txid");
    admin.post("/v1/call/ledger.open", accounts).ok();
    rig.https(rig.leader(), rig.member("gamma")).post("/v1/call/ledger.hold", hold).ok();
    rig.https(rig.follower(), rig.member("alpha")).put("/v1/kv/apart/alpha/k", SECRET).ok();
  }

  @Test
  void theseRequestsCoverEveryOperation() {
    assertThat(everyGrpcRequest().map(Request::getOperationCase).distinct())
        .hasSize(Request.OperationCase.values().length - 1);
  }

  @Test
  void theOwnerMayAskAllThatIsRefusedToOthers() throws Exception {
    for (String node : nodes) {
      Https alpha = rig.https(node, rig.member("alpha"));
      ALPHAS_HTTPS.forEach(request -> send(alpha, request).ok());
      assertThat(alpha.get("/v1/index/l.ho/l.payee/alpha/").json().get("rows")).hasSize(1);
    }
  }

  @Test
  void anotherMemberIsForbiddenOnEveryInterface() throws Exception {
    for (String node : nodes) {
      // A name that begins like the owner's must not pass for it.
      for (Credential other : List.of(rig.member("beta"), rig.member("alph"))) {
        Https https = rig.https(node, other);
        Stream.concat(ALPHAS_HTTPS.stream(), NO_MEMBERS_HTTPS.stream())
            .forEach(request -> assertForbidden(https, request));
        Grpc grpc = rig.grpc(node, other);
        for (String text : OTHERS_GRPC) {
          assertThat(grpc.ask(parse(text)).getFailure().getCode()).as(text).isEqualTo("FORBIDDEN");
          assertThat(unary(grpc, parse(text))).as(text).isEqualTo(Status.Code.PERMISSION_DENIED);
        }
        assertThatThrownBy(() -> grpc.stub().backup(BackupRequest.getDefaultInstance()).next())
            .hasMessageContaining("PERMISSION_DENIED");
      }
    }
  }

  @Test
  void onlyAPaymentsPartiesGetItsReceipt() throws Exception {
    Https alpha = rig.https(rig.leader(), rig.member("alpha"));
    TxId paid = TxId.parse(alpha.post("/v1/call/ledger.transfer", PAYMENT).ok().text("txid"));
    Request asking =
        parse("receipt { txid { term: %d seqno: %d } }".formatted(paid.term(), paid.seqno()));

    for (String node : nodes) {
      Https payee = rig.https(node, rig.member("gamma"));
      Await.until(
          "a receipt",
          Duration.ofMinutes(1),
          () -> payee.get("/v1/receipts/" + paid).code() == 200);
      Credential beta = rig.member("beta");
      assertThat(rig.https(node, beta).get("/v1/receipts/" + paid).code()).isEqualTo(404);
      assertThat(rig.grpc(node, beta).ask(asking).getFailure().getCode()).isEqualTo("NOT_FOUND");
    }
  }

  @Test
  void aRefusalIsTheSameWhetherOrNotTheKeyExists() throws Exception {
    Https beta = rig.https(rig.follower(), rig.member("beta"));

    assertThat(beta.get("/v1/kv/apart/alpha/k").body())
        .isEqualTo(beta.get("/v1/kv/apart/alpha/z").body().replace("alpha/z", "alpha/k"));
  }

  @Test
  void aMemberIsNotToldOfTablesThatOnlyOthersHaveWritten() throws Exception {
    Https alpha = rig.https(rig.follower(), rig.member("alpha"));
    alpha.put("/v1/kv/alphas-takeover/alpha/k", "").ok();

    assertThat(alpha.get("/v1/tables").ok().body()).contains("alphas-takeover", "l.av");
    assertThat(rig.https(rig.leader(), rig.admin()).get("/v1/tables").body())
        .contains("alphas-takeover");
    assertThat(rig.https(rig.follower(), rig.member("alph")).get("/v1/tables").ok().body())
        .contains("l.av")
        .doesNotContain("takeover", "sys.set.applications");
  }

  @Test
  void theFeedShowsAMemberOnlyItsOwn() throws Exception {
    Https beta = rig.https(rig.follower(), rig.member("beta"));
    String own = beta.put("/v1/kv/apart/beta/k", "mine").ok().text("txid");

    try (var pages = beta.lines("/v1/feed?after=" + start)) {
      JsonNode first = pages.filter(page -> !page.get("transactions").isEmpty()).findFirst().get();
      assertThat(first.findValuesAsText("txid")).containsExactly(own);
      assertThat(first.findValues("key")).extracting(Https::decode).containsExactly("beta/k");
    }
    var request = FeedRequest.newBuilder().setAfter(Wire.version(TxId.parse(start))).build();
    var pages = rig.grpc(rig.leader(), rig.member("beta")).stub().feed(request);
    FeedPage page = pages.next();
    while (page.getTransactionsCount() == 0) {
      page = pages.next();
    }
    assertThat(page.toString()).contains("beta/k").doesNotContain("alpha", "gamma");
  }

  @Test
  void requestIdsAndPinsBelongToOneMember() throws Exception {
    Https alpha = rig.https(rig.follower(), rig.member("alpha"));
    Https delta = rig.https(rig.follower(), rig.member("delta"));
    String query = "{\"account\": \"alpha/a\"}";
    alpha.post("/v1/call/ledger.account", query, "Idempotency-Key", "same").ok();
    String pin = "/v1/pins/" + alpha.post("/v1/pins", "").ok().text("pin_id");

    assertThat(delta.post("/v1/call/ledger.account", query, "Idempotency-Key", "same").code())
        .isEqualTo(403);
    assertThat(delta.get("/v1/request/same").code()).isEqualTo(404);
    assertThat(delta.put(pin, "").code()).isEqualTo(404);
    delta.send("DELETE", pin, "");
    alpha.put(pin, "").ok();
    alpha.send("DELETE", pin, "").ok();
  }

  @Test
  void anAuditorReadsEverythingAndChangesNothing() throws Exception {
    Https auditor = rig.https(rig.follower(), rig.issue("audit", Role.AUDITOR));

    assertThat(auditor.get("/v1/kv/apart/alpha/k").ok().value()).isEqualTo(SECRET);
    assertForbidden(auditor, "PUT /v1/kv/apart/audit/k x");
    assertForbidden(auditor, "POST /v1/call/ledger.transfer " + PAYMENT);
    assertForbidden(auditor, "POST /v1/revoke?name=alpha");
  }

  @Test
  void noCertificateOrAForeignOneGetsNoConnection() throws Exception {
    var lookalike = CertificateAuthority.create(rig.cluster.file().cluster());
    for (Credential stranger :
        Arrays.asList(null, lookalike.issue(new Principal("alpha", Role.ADMIN)))) {
      Https https = rig.https(rig.follower(), stranger);
      everyHttpsRequest()
          .forEach(
              request ->
                  assertThatThrownBy(() -> send(https, request))
                      .isInstanceOf(UncheckedIOException.class));
      Grpc grpc = rig.grpc(rig.follower(), stranger);
      everyGrpcRequest()
          .forEach(request -> assertThat(unary(grpc, request)).isEqualTo(Status.Code.UNAVAILABLE));
    }
  }

  @Test
  void aNodesCertificateIsNoClient() throws Exception {
    var node = new Principal(rig.leader(), Role.NODE);
    CertificateAuthority authority = rig.cluster.file().authority();

    assertShutOut(rig.follower(), authority.issue(node, List.of("127.0.0.1"), Duration.ofDays(1)));
  }

  @Test
  void aRevokedCertificateLosesEverythingAlsoOnOpenConnections() throws Exception {
    Credential revoked = rig.member("alpha");
    var session = rig.grpc(rig.follower(), revoked).session();
    session.read();
    var feed = rig.grpc(rig.leader(), revoked).stub().feed(FeedRequest.getDefaultInstance());
    feed.next();

    Https admin = rig.https(rig.follower(), rig.admin());
    admin.post("/v1/revoke?serial=" + revoked.identity().serial(), "").ok();

    for (String node : nodes) {
      Https https = rig.https(node, revoked);
      await().atMost(Duration.ofSeconds(30)).until(() -> https.get("/v1/status").code() == 403);
      assertShutOut(node, revoked);
      rig.https(node, rig.member("alpha")).get("/v1/kv/apart/alpha/k").ok();
    }
    assertThatThrownBy(
            () -> {
              // It sends nothing, and may be told of the leader before it is ended.
              while (true) {
                assertThat(session.read().getRepliesList()).isEmpty();
              }
            })
        .hasMessageContaining("revoked");
    assertThatThrownBy(() -> feed.forEachRemaining(new ArrayList<>()::add))
        .hasMessageContaining("revoked");
  }

  @Test
  void revokingANameShutsOutItsLaterCertificatesToo() throws Exception {
    rig.https(rig.leader(), rig.admin()).post("/v1/revoke?name=expelled", "").ok();

    assertForbidden(rig.https(rig.leader(), rig.member("expelled")), "GET /v1/status");
  }

  private void assertShutOut(String node, Credential credential) throws Exception {
    Https https = rig.https(node, credential);
    everyHttpsRequest().forEach(request -> assertForbidden(https, request));
    Grpc grpc = rig.grpc(node, credential);
    everyGrpcRequest()
        .forEach(r -> assertThat(unary(grpc, r)).isEqualTo(Status.Code.PERMISSION_DENIED));
    assertThatThrownBy(() -> grpc.session().read()).hasMessageContaining("PERMISSION_DENIED");
    assertThatThrownBy(() -> grpc.stub().feed(FeedRequest.getDefaultInstance()).next())
        .hasMessageContaining("PERMISSION_DENIED");
  }

  private static void assertForbidden(Https https, String request) {
    Answer answer = send(https, request);
    assertThat(answer.code()).as("%s gave %s", request, answer).isEqualTo(403);
    assertThat(answer.body()).doesNotContain(SECRET, Https.encode(SECRET));
  }

  private static Stream<String> everyHttpsRequest() {
    return Stream.of(ALPHAS_HTTPS, NO_MEMBERS_HTTPS, ANYONES_HTTPS).flatMap(List::stream);
  }

  private static Stream<Request> everyGrpcRequest() {
    return Stream.concat(OTHERS_GRPC.stream(), ANYONES_GRPC.stream()).map(MembersApartIT::parse);
  }

  private static Answer send(Https https, String request) {
    String[] parts = request.split(" ", 3);
    return https.send(parts[0], parts[1], parts.length > 2 ? parts[2] : "");
  }

  private static Request parse(String text) {
    try {
      return TextFormat.parse(text, Request.class);
    } catch (TextFormat.ParseException e) {
      throw new AssertionError(e);
    }
  }

  /** Makes the unary call that takes the request's operation. */
  @SuppressWarnings("unchecked") // The method is chosen by the type of its request.
  private static Status.Code unary(Grpc grpc, Request request) {
    Message operation = (Message) request.getAllFields().values().iterator().next();
    var method =
        (MethodDescriptor<Message, ?>)
            TidemarkGrpc.getServiceDescriptor().getMethods().stream()
                .filter(
                    candidate ->
                        ((MethodDescriptor.ReflectableMarshaller<?>)
                                candidate.getRequestMarshaller())
                            .getMessageClass()
                            .isInstance(operation))
                .findAny()
                .orElseThrow();
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(30, TimeUnit.SECONDS);
    Throwable thrown =
        catchThrowable(
            () -> ClientCalls.blockingUnaryCall(grpc.channel(), method, options, operation));
    return thrown == null ? Status.Code.OK : Status.fromThrowable(thrown).getCode();
  }
}
