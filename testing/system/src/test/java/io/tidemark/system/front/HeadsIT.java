package io.tidemark.system.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.api.history.CarriedHead;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import io.tidemark.client.Feed;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.server.heads.HeadSigner;
import io.tidemark.server.heads.HeadVerifier;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.identity.Credential;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.HeadRequest;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.RevokeRequest;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.ShownHeads;
import io.tidemark.wire.v1.TxRequest;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** Heads on each interface of a sound cluster, which nothing that a client shows may stop. */
@ExtendWith(Rig.Shared.class)
@Timeout(180)
class HeadsIT {
  static final String UNSIGNED = "Tidemark-Head";
  static final String SIGNED = "Tidemark-Signed-Head";

  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final String ROW = "/v1/kv/notes/heads";

  private final Rig rig;
  private final Https node;

  HeadsIT(Rig rig) throws IOException {
    this.rig = rig;
    node = rig.https(rig.leader(), rig.admin());
  }

  /** A leader that had taken up a false head would lack it, and so could not have committed. */
  @AfterEach
  void theClusterStillCommits() {
    assertThat(node.put(ROW, "after").ok().text("status")).isEqualTo("Committed");
    assertThat(rig.metric(rig.leader(), "tidemark_stopped")).isZero();
  }

  @Test
  void aReplyHasAShortHeadAndASignedOneOnlyForAClientThatShowsAnOlderOne() throws IOException {
    HttpResponse<String> plain = put();
    assertThat(plain.headers().firstValue(SIGNED)).isEmpty();
    assertThat(header(plain, UNSIGNED)).hasSizeLessThan(120);
    assertThat(head(plain, UNSIGNED).id()).isGreaterThanOrEqualTo(txid(plain));

    HttpResponse<String> asked = node.send("GET", "/v1/head", "", BodyHandlers.ofString());
    CertificateAuthority authority = rig.cluster.file().authority();
    var verifier =
        new HeadVerifier(authority.cluster(), () -> List.of(authority.certificate()), _ -> false);
    Bytes note = Bytes.utf8(new Https.Answer(200, asked.body()).text("note"));
    Head signed = verifier.verify(note).orElseThrow().head();
    assertThat(signed).isEqualTo(head(asked, SIGNED));
    assertThat(signed.id()).isGreaterThanOrEqualTo(txid(plain));

    String newer =
        Await.value(
            "a newer signed head",
            PATIENCE,
            () ->
                put(SIGNED, header(asked, SIGNED), UNSIGNED, header(plain, UNSIGNED))
                    .headers()
                    .firstValue(SIGNED));
    assertThat(CarriedHead.parse(newer).head().id()).isGreaterThan(signed.id());
  }

  @Test
  void theJavaClientKeepsAHashWithEachCommitAndGetsASignatureUnasked() {
    TidemarkClient client = rig.client(rig.follower());
    for (int i = 0; i < 200; i++) {
      TxId id = client.write(Write.put("notes", Bytes.utf8("heads"), Bytes.ofLong(i))).id();
      assertThat(client.heads().committed()).isGreaterThanOrEqualTo(id);
      assertThat(client.heads().toString()).doesNotContain(":0:");
    }
    Await.until("a signed head", PATIENCE, () -> !client.heads().awaitsSignature());
  }

  @Test
  void theReplyThatCallsAWriteCommittedBringsItsSignedHead() throws IOException {
    TidemarkClient client = rig.client(rig.follower());
    String signed = header(node.send("GET", "/v1/head", "", BodyHandlers.ofString()), SIGNED);
    for (int i = 0; i < 20; i++) {
      client.write(Write.put("notes", Bytes.utf8("heads"), Bytes.ofLong(i)));
      assertThat(client.heads().awaitsSignature()).as("awaits a signature").isFalse();

      HttpResponse<String> reply = put(SIGNED, signed);
      signed = header(reply, SIGNED);
      assertThat(head(reply, SIGNED).id()).isGreaterThanOrEqualTo(txid(reply));
    }
  }

  /** A client shows its heads again at each change of leader, while its writes are under way. */
  @Test
  void aReplyThatLeavesWhileTheSessionsHeadsAreCheckedAgainBringsItsSignedHead() throws Exception {
    String token = CarriedHead.unsigned(ahead()).token();
    var session = rig.grpc(rig.leader(), rig.admin()).session();
    session.write(
        ClientMessage.newBuilder()
            .setHeads(ShownHeads.newBuilder().setNumber(1))
            .addRequests(Request.newBuilder().setWrite(SessionIT.put("notes", "heads", "x")))
            .build());
    session.write(
        ClientMessage.newBuilder()
            .setHeads(ShownHeads.newBuilder().setNumber(2).addHeads(token))
            .build());
    ByteString start = ByteString.EMPTY;
    ByteString key = ByteString.EMPTY;
    boolean isRefused = false;
    ServerMessage message;
    do {
      message = session.read();
      start = message.getSignedHead().isEmpty() ? start : message.getSignedHead();
      key = message.getHeadKey().isEmpty() ? key : message.getHeadKey();
      isRefused |= message.getHeadsChecked().hasFailure();
    } while (message.getRepliesCount() == 0);
    session.cancel("answered", null);

    assumeFalse(isRefused, "the check ended before the write");
    assertThat(CarriedHead.signed(Wire.bytes(start.concat(key))).head().id())
        .isGreaterThanOrEqualTo(Wire.calledCommitted(message.getReplies(0)));
  }

  @Test
  void aJavaClientThatOnlyReadsKeepsAHeadOfWhatItSaw() {
    TidemarkClient client = rig.client(rig.follower());
    for (int i = 0; i < 20; i++) {
      TxId id = txid(put());
      client.get("notes", Bytes.utf8("heads"), View.LINEARIZABLE);
      assertThat(client.heads().committed()).isGreaterThanOrEqualTo(id);
    }
  }

  @Test
  void aJavaClientThatOnlyListensKeepsAHeadAndGetsASignature() throws InterruptedException {
    TidemarkClient client = rig.client(rig.follower());
    try (Feed feed = client.feed(txid(put()), List.of("notes"))) {
      for (int i = 0; i < 20; i++) {
        TxId id = txid(put());
        while (feed.position().compareTo(id) < 0) {
          feed.poll(PATIENCE);
        }
        assertThat(client.heads().committed()).isGreaterThanOrEqualTo(id);
      }
      Await.until("a signed head", PATIENCE, () -> !client.heads().awaitsSignature());
    }
  }

  @Test
  void thePageThatShowsACommitBringsItsSignedHead() throws InterruptedException {
    TidemarkClient client = rig.client(rig.follower());
    client.get("notes", Bytes.utf8("heads"), View.LINEARIZABLE);
    try (Feed feed = client.feed(txid(put()), List.of("notes"))) {
      for (int i = 0; i < 20; i++) {
        TxId id = txid(put());
        while (feed.position().compareTo(id) < 0) {
          feed.poll(PATIENCE);
        }
        Stream<CarriedHead> kept =
            client
                .heads()
                .toString()
                .lines()
                .filter(line -> line.startsWith("head "))
                .map(line -> CarriedHead.parse(line.substring("head ".length())));
        assertThat(kept).anyMatch(head -> head.isSigned() && head.head().id().compareTo(id) >= 0);
      }
    }
  }

  @Test
  void aPageOverHttpsBringsItsSignedHeadToACallerThatShowsOne() {
    for (String path : List.of("/v1/feed", "/v1/ledger/events")) {
      String shown = header(node.send("GET", "/v1/head", "", BodyHandlers.ofString()), SIGNED);
      try (Stream<String> lines =
          node.send("GET", path, "", BodyHandlers.ofLines(), SIGNED, shown).body()) {
        TxId id = txid(put());
        CarriedHead signed = CarriedHead.parse(shown);
        TxId shownThrough = TxId.ZERO;
        for (Iterator<String> each = lines.iterator(); shownThrough.compareTo(id) < 0; ) {
          String line = each.next();
          var page = new Https.Answer(200, line);
          shownThrough = CarriedHead.parse(page.text("head")).head().id();
          if (line.contains("signed_head")) {
            signed = CarriedHead.parse(page.text("signed_head"));
          }
        }
        assertThat(signed.isSigned()).isTrue();
        assertThat(signed.head().id()).isGreaterThanOrEqualTo(shownThrough);
      }
    }
  }

  @Test
  void aStreamGivesHeadsToACallerThatShowsOne() {
    for (String path : List.of("/v1/feed", "/v1/ledger/events")) {
      try (Stream<String> lines =
          node.send("GET", path, "", BodyHandlers.ofLines(), UNSIGNED, header(put(), UNSIGNED))
              .body()) {
        TxId id = txid(put());
        Stream<Head> heads =
            lines.map(line -> CarriedHead.parse(new Https.Answer(200, line).text("head")).head());
        assertThat(heads.anyMatch(head -> head.id().compareTo(id) >= 0)).isTrue();
      }
    }
  }

  @Test
  void everyOperationFailsForALostHeadButThoseThatEndAStop() throws IOException {
    EveryCall.assertThatNoneHidesTheLoss(
        rig.cluster.file(), rig.leader(), CarriedHead.unsigned(contradicted()).token());
  }

  @Test
  void aNodeThatDoesNotServeAnswersNothingToASessionWhoseHeadItContradicts() throws Exception {
    Head head = contradicted();
    String lone = rig.follower();
    rig.awaitCaughtUp();
    rig.cluster.process(lone).stop();
    rig.cluster.network().partition(List.of(lone));
    rig.cluster.start(List.of(lone));
    try {
      rig.cluster.nodes().awaitStatus(lone);
      var session = rig.grpc(lone, rig.admin()).session();
      session.write(
          ClientMessage.newBuilder()
              .setHeads(ShownHeads.newBuilder().addHeads(CarriedHead.unsigned(head).token()))
              .addRequests(
                  Request.newBuilder()
                      .setTx(TxRequest.newBuilder().setTxid(Wire.version(head.id()))))
              .build());
      ServerMessage message = session.read();
      while (message.getRepliesCount() == 0) {
        message = session.read();
      }
      session.cancel("answered", null);

      assertThat(message.getReplies(0).getFailure().getCode()).isEqualTo("UNAVAILABLE");
    } finally {
      rig.heal();
    }
  }

  @Test
  void aUnaryCallShowsAndGetsHeadsInItsMetadata() {
    var key = Metadata.Key.of(UNSIGNED, Metadata.ASCII_STRING_MARSHALLER);
    var stub = rig.cluster.nodes().stub(rig.follower(), PATIENCE);
    var got = new AtomicReference<Metadata>();
    var reply =
        stub.withInterceptors(
                MetadataUtils.newCaptureMetadataInterceptor(got, new AtomicReference<>()))
            .getHead(HeadRequest.getDefaultInstance());
    assertThat(CarriedHead.parse(got.get().get(key)).head().id())
        .isGreaterThanOrEqualTo(Wire.txId(reply.getCommitted()));

    var shown = new Metadata();
    shown.put(key, CarriedHead.unsigned(contradicted()).token());
    var showing = stub.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(shown));
    assertThatThrownBy(() -> showing.getHead(HeadRequest.getDefaultInstance()))
        .hasMessageContaining("DATA_LOSS");
  }

  @Test
  void anUnsignedOrForgedHeadFailsOnlyItsOwnRequest() throws IOException {
    Credential member = rig.member("ghost");
    Credential stranger = ghost(CertificateAuthority.create(rig.cluster.file().cluster()));
    List<Https.Answer> answers =
        Stream.of(ahead(), contradicted())
            .flatMap(
                h -> Stream.of(CarriedHead.unsigned(h).token(), sign(h, member), sign(h, stranger)))
            .gather(
                Gatherers.mapConcurrent(
                    6, token -> node.send("PUT", ROW + "2", "x", SIGNED, token)))
            .toList();
    assertThat(answers).map(answer -> answer.text("error")).hasSize(6).containsOnly("LOST");
    assertThat(node.get(ROW + "2?view=linearizable").code()).isEqualTo(404);
    String token = CarriedHead.unsigned(contradicted()).token();
    assertThat(node.send("GET", "/v1/feed", "", UNSIGNED, token).code()).isEqualTo(410);
  }

  @Test
  void aClientWhoseHeadIsNotFoundIsGivenNoneToReplaceIt() {
    String token = CarriedHead.unsigned(contradicted()).token();
    assertThat(put(UNSIGNED, token).headers().firstValue(UNSIGNED)).isEmpty();
    var status = node.send("GET", "/v1/status", "", BodyHandlers.ofString(), UNSIGNED, token);
    assertThat(status.statusCode()).isEqualTo(200);
    assertThat(status.headers().firstValue(UNSIGNED)).isEmpty();
  }

  @Test
  void aHeadOfAnotherHistoryUnderTheSameAuthorityIsLost() throws IOException {
    var rehearsal = new Epoch(new HistoryId("f".repeat(32)), 0);
    String token =
        sign(new Head(rehearsal, ahead().id(), 1), ghost(rig.cluster.file().authority()));
    assertThat(put(SIGNED, token).statusCode()).isEqualTo(410);
  }

  @Test
  void aRevokedSignersHeadIsIgnored() throws IOException {
    Credential stolen = ghost(rig.cluster.file().authority());
    var revocation = RevokeRequest.newBuilder();
    rig.cluster.nodes().revoke(revocation.setSerial(stolen.identity().serial()).build());
    // Revocations are taken up in order, and this one can be seen.
    Credential marker = rig.member("revoked-after-the-node");
    rig.cluster.nodes().revoke(revocation.setSerial(marker.identity().serial()).build());
    Https shutOut = rig.https(rig.leader(), marker);
    Await.until("the revocations", PATIENCE, () -> shutOut.get("/v1/status").code() == 403);

    assertThat(put(SIGNED, sign(ahead(), stolen)).statusCode()).isEqualTo(200);
    assertThat(put(SIGNED, sign(contradicted(), stolen)).statusCode()).isEqualTo(200);
  }

  @Test
  void anIdentitysForgeriesAreRationedButNotItsTrueHeads() throws IOException {
    Credential flooder = rig.issue("ghost", Role.AUDITOR);
    Https line = rig.https(rig.leader(), flooder);
    String forged = sign(contradicted(), flooder);
    String contained = sign(head(put(), UNSIGNED), flooder);
    Await.until("a refusal", PATIENCE, () -> burst(line, forged).contains(429));
    assertThat(burst(line, contained)).containsOnly(200);
    assertThat(put(SIGNED, forged).statusCode()).as("another identity's").isEqualTo(410);
  }

  @Test
  void whatIsNotAHeadIsABadRequest() {
    String one = header(put(), UNSIGNED);
    for (String bad : List.of("3.24", "aGVsbG8=", one + ":", (one + ",").repeat(17))) {
      assertThat(put(UNSIGNED, bad).statusCode()).as(bad).isIn(400, 413);
    }
  }

  private static List<Integer> burst(Https line, String token) {
    return IntStream.range(0, 200)
        .boxed()
        .gather(Gatherers.mapConcurrent(20, _ -> line.send("GET", ROW, "", SIGNED, token).code()))
        .toList();
  }

  private Head ahead() {
    Head now = head(put(), UNSIGNED);
    var id = new TxId(now.id().term(), now.id().seqno() + 1_000_000_000);
    return new Head(now.epoch(), id, 1, now.termStart(), now.termHash());
  }

  private Head contradicted() {
    Head now = head(put(), UNSIGNED);
    return new Head(now.epoch(), now.id(), ~now.logHash(), now.termStart(), now.termHash());
  }

  private static Credential ghost(CertificateAuthority authority) {
    return authority.issue(new Principal("ghost", Role.NODE), List.of("localhost"), PATIENCE);
  }

  private static String sign(Head head, Credential credential) {
    return CarriedHead.signed(new HeadSigner("ghost", () -> credential).sign(head).note()).token();
  }

  private HttpResponse<String> put(String... headers) {
    return node.send("PUT", ROW, "x", BodyHandlers.ofString(), headers);
  }

  private static TxId txid(HttpResponse<String> written) {
    return TxId.parse(new Https.Answer(200, written.body()).text("txid"));
  }

  private static Head head(HttpResponse<?> response, String header) {
    return CarriedHead.parse(header(response, header)).head();
  }

  static String header(HttpResponse<?> response, String name) {
    return response.headers().firstValue(name).orElseThrow();
  }
}
