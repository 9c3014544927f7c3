package io.tidemark.system.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.api.Limits;
import io.tidemark.api.TxId;
import io.tidemark.store.history.Restore;
import io.tidemark.system.front.Https.Answer;
import java.io.ByteArrayInputStream;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The HTTPS interface as documented, on a healthy cluster, mostly through a follower. */
@ExtendWith(Rig.Shared.class)
@Timeout(120)
class HttpsIT {
  private final Rig rig;
  private final Https node;

  HttpsIT(Rig rig) throws Exception {
    this.rig = rig;
    this.node = rig.https(rig.follower(), rig.admin());
  }

  @ParameterizedTest
  @EnumSource(HttpClient.Version.class)
  void aValueIsWrittenReadInEveryViewAndDeleted(HttpClient.Version version) throws Exception {
    Https https = rig.https(rig.follower(), rig.admin(), version);
    String key = "/v1/kv/views/a//b%20%ff+" + version;

    Answer written = https.put(key, "one").ok();
    String txid = written.text("txid");

    assertThat(written.text("status")).isEqualTo("Committed");
    assertThat(https.get("/v1/tx/" + txid).ok().text("status")).isEqualTo("Committed");
    for (String view : List.of("", "?view=committed", "?view=linearizable", "?at=" + txid)) {
      Answer read = https.get(key + view).ok();
      assertThat(read.value()).isEqualTo("one");
      assertThat(read.text("version")).isEqualTo(txid);
      assertThat(TxId.parse(read.text("as_of"))).isGreaterThanOrEqualTo(TxId.parse(txid));
      assertThat(read.json().get("committed").booleanValue()).isTrue();
    }
    var bare =
        https.send(
            "GET",
            key,
            "",
            HttpResponse.BodyHandlers.ofString(),
            "Accept",
            "application/octet-stream");
    assertThat(bare.body()).isEqualTo("one");
    assertThat(bare.headers().firstValue("Tidemark-Version")).contains(txid);
    assertThat(https.get(key.replace("a//b", "a/b")).code()).isEqualTo(404);

    https.send("DELETE", key, "").ok();
    assertThat(https.get(key).code()).isEqualTo(404);
    assertThat(https.get(key + "?at=" + txid).ok().value()).isEqualTo("one");
  }

  @Test
  void aKeyThatNoUrlMayHoldIsGivenInBase64() {
    String key = Https.encode("\0/../k");

    node.put("/v1/kv/raw/" + key + "?keys=base64", "v").ok();

    assertThat(node.get("/v1/kv/raw/" + key + "?keys=base64").ok().value()).isEqualTo("v");
    assertThat(node.get("/v1/scan/raw?keys=base64&prefix=AA").json().findValuesAsText("key"))
        .containsExactly(key);
  }

  @Test
  void aFollowerShowsAPendingWriteAsSoonAsItHasAnsweredIt() throws Exception {
    Https otherConnection = rig.https(rig.follower(), rig.admin());
    for (int i = 0; i < 20; i++) {
      String txid =
          node.send("PUT", "/v1/kv/own/k?wait=pending", "v" + i, "Tidemark-Client", "own")
              .ok()
              .text("txid");

      assertThat(otherConnection.get("/v1/kv/own/k").ok().value()).isEqualTo("v" + i);
      assertThat(node.get("/v1/tx/" + txid + "?wait=final").text("status")).isEqualTo("Committed");
    }
  }

  @Test
  void aMemberThatPollsWithoutRestIsAnsweredAtItsPace() throws Exception {
    String txid = node.put("/v1/kv/polled/k", "v").ok().text("txid");
    Https poller = rig.https(rig.follower(), rig.member("poller"));
    long startNanos = System.nanoTime();

    List<String> answers =
        IntStream.range(0, 4000)
            .boxed()
            .gather(Gatherers.mapConcurrent(32, _ -> poller.get("/v1/tx/" + txid).text("status")))
            .toList();

    assertThat(answers).containsOnly("Committed");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .as("2,000 at once, and 500 a second after that")
        .isGreaterThan(Duration.ofMillis(3900));
  }

  @Test
  void aCallSentTwiceTakesEffectOnceAndADeclineIsATransaction() throws Exception {
    String accounts =
        """
        {"accounts": [{"account": "once/a", "currency": "EUR", "balance": 100},
                      {"account": "once/b", "currency": "EUR", "balance": 0}]}
        """;
    String pay =
        "{\"from\": \"once/a\", \"to\": \"once/b\", \"amount\": 60, \"currency\": \"EUR\"}";
    Answer opened = node.post("/v1/call/ledger.open", accounts).ok();
    assertThat(opened.json().at("/result/opened").intValue()).isEqualTo(2);
    Https bank = rig.https(rig.follower(), rig.member("once"));

    Answer first = bank.post("/v1/call/ledger.transfer", pay, "Idempotency-Key", "p1").ok();
    Answer again = bank.post("/v1/call/ledger.transfer", pay, "Idempotency-Key", "p1").ok();
    Answer second = bank.post("/v1/call/ledger.transfer", pay, "Idempotency-Key", "p2").ok();
    Answer reused =
        bank.post("/v1/call/ledger.transfer", pay.replace("60", "1"), "Idempotency-Key", "p1");

    assertThat(again.text("txid")).isEqualTo(first.text("txid"));
    assertThat(again.text("duplicate")).isEqualTo("true");
    assertThat(again.text("declined")).isEqualTo("false");
    assertThat(second.text("status")).isEqualTo("Committed");
    assertThat(second.json().at("/result/declined").asText()).isEqualTo("insufficient_funds");
    assertThat(reused.text("error")).isEqualTo("REQUEST_ID_REUSED");
  }

  @Test
  void aStaleClientTransactionIsRefusedAndNamesTheKey() {
    String version = node.put("/v1/kv/cas/k", "one").ok().text("txid");
    String commit =
        """
        {"reads": [{"table": "cas", "key": "%1$s", "version": "%2$s"}],
         "mutations": [{"table": "cas", "key": "%1$s", "put": "%3$s"}]}
        """
            .formatted(Https.encode("k"), version, Https.encode("two"));

    node.post("/v1/commit", commit).ok();
    Answer stale = node.post("/v1/commit", commit);

    assertThat(stale.code()).isEqualTo(409);
    assertThat(stale.text("outcome")).isEqualTo("refused");
    assertThat(stale.text("message")).contains("\"k\"");
    String keys = "{\"keys\": [{\"table\": \"cas\", \"key\": \"aw==\"}, {\"table\": \"cas\"}]}";
    JsonNode values = node.post("/v1/get", keys).ok().json().get("values");
    assertThat(Https.decode(values.at("/0/value"))).isEqualTo("two");
    assertThat(values.at("/1/found").booleanValue()).isFalse();
  }

  @Test
  void aScanContinuesOnAnotherNodeAtTheSameVersion() throws Exception {
    for (int i = 0; i < 5; i++) {
      node.put("/v1/kv/pages/p/" + i, "old").ok();
    }
    Answer page = node.get("/v1/scan/pages?prefix=p/&limit=2&view=committed").ok();
    node.put("/v1/kv/pages/p/3", "new").ok();
    node.put("/v1/kv/pages/p/33", "new").ok();

    Https other = rig.https(rig.leader(), rig.admin());
    List<String> rows = new ArrayList<>();
    while (true) {
      for (JsonNode row : page.json().get("rows")) {
        rows.add(Https.decode(row.get("key")) + "=" + Https.decode(row.get("value")));
      }
      if (!page.json().has("next")) {
        break;
      }
      String next = URLEncoder.encode(page.text("next"), StandardCharsets.UTF_8);
      page =
          other
              .get("/v1/scan/pages?prefix=p/&limit=2&at=" + page.text("as_of") + "&next=" + next)
              .ok();
    }

    assertThat(rows).containsExactly("p/0=old", "p/1=old", "p/2=old", "p/3=old", "p/4=old");
  }

  @Test
  void historyAndTheFeedListEveryChangeInOrder() {
    String start = node.put("/v1/kv/other/k", "x").ok().text("txid");
    String first = node.put("/v1/kv/past/k", "one").ok().text("txid");
    node.put("/v1/kv/other/k", "y").ok();
    String second = node.send("DELETE", "/v1/kv/past/k", "").ok().text("txid");

    Answer newest = node.get("/v1/history/past/k?limit=1").ok();
    Answer older = node.get("/v1/history/past/k?at=" + newest.text("next")).ok();
    assertThat(newest.json().at("/changes/0/found").booleanValue()).isFalse();
    assertThat(newest.json().findValuesAsText("version")).containsExactly(second);
    assertThat(older.json().findValuesAsText("version")).containsExactly(first);

    try (var pages = node.lines("/v1/feed?tables=past&after=" + start)) {
      String live = node.put("/v1/kv/past/k", "three").ok().text("txid");
      assertThat(pages.flatMap(page -> page.findValuesAsText("txid").stream()).limit(3))
          .containsExactly(first, second, live);
    }
  }

  @Test
  void aFeedOfAQuietTableSleepsThroughOtherWritesAndMissesNoneOfItsOwn() {
    List<String> written = new ArrayList<>();
    long beganNanos = System.nanoTime();
    try (var lines = node.lines("/v1/feed?tables=quiet")) {
      for (int i = 1; i <= 120; i++) {
        String id = node.put("/v1/kv/" + (i % 40 == 0 ? "quiet" : "loud") + "/k", "v").text("txid");
        if (i % 40 == 0) {
          written.add(id);
        }
      }
      List<String> fed = new ArrayList<>();
      int pages = 0;
      for (var each = lines.iterator(); fed.size() < written.size(); pages++) {
        fed.addAll(each.next().findValuesAsText("txid"));
      }

      assertThat(fed).isEqualTo(written);
      long heartbeats = Duration.ofNanos(System.nanoTime() - beganNanos).toSeconds();
      assertThat(pages).isLessThan(12 + (int) heartbeats);
    }
  }

  @Test
  void aPinShowsInTheStatusUntilItIsReleased() {
    // No pin that another test has left on this node can be older.
    String oldest = node.get("/v1/status").text("oldest_available");
    Answer pin = node.post("/v1/pins?lease_ms=30000&at=" + oldest, "").ok();
    String path = "/v1/pins/" + pin.text("pin_id");

    assertThat(node.get("/v1/status").text("oldest_pin")).isEqualTo(pin.text("at"));
    assertThat(node.put(path, "").ok().text("at")).isEqualTo(pin.text("at"));
    node.send("DELETE", path, "").ok();
    assertThat(node.put(path, "").code()).isEqualTo(404);
  }

  @Test
  void aBackupHasTheDigestOfEveryReplica() throws Exception {
    String at = node.put("/v1/kv/saved/k", "x".repeat(Limits.VALUE_BYTES)).ok().text("txid");

    byte[] backup =
        node.send("GET", "/v1/backup?at=" + at, "", HttpResponse.BodyHandlers.ofByteArray()).body();

    String hash = new Restore(new ByteArrayInputStream(backup)).verify().hash();
    for (String name : rig.cluster.file().names()) {
      String digest = rig.https(name, rig.admin()).get("/v1/digest?at=" + at).ok().text("digest");
      assertThat(digest).isEqualTo(hash);
    }
  }

  @ParameterizedTest
  @EnumSource(HttpClient.Version.class)
  void badInputIsRefusedClearlyAndHasNoEffect(HttpClient.Version version) throws Exception {
    Https https = rig.https(rig.follower(), rig.admin(), version);

    assertRefused(https.put("/v1/kv/bad/k", "x".repeat(Limits.VALUE_BYTES + 1)), 413, "value");
    assertRefused(https.put("/v1/kv/bad/" + "k".repeat(Limits.KEY_BYTES + 1), "x"), 413, "key");
    assertRefused(https.put("/v1/kv/bad/k?wait=never", "x"), 400, "wait");
    assertRefused(https.put("/v1/kv/b%20d/k", "x"), 400, "table");
    assertRefused(https.put("/v1/kv/l.av/k", "x"), 403, "application");
    assertRefused(https.put("/v1/kv/sys.revoked/k", "x"), 403, "server");
    assertRefused(https.post("/v1/call/nothing", "{}"), 404, "nothing");
    assertRefused(https.post("/v1/call/ledger.transfer", "{\"from\":"), 400, "JSON");
    assertRefused(https.put("/v1/kv/bad/%00", ""), 400, "base64");
    assertRefused(https.put("/v1/kv/bad/k", "x".repeat(Limits.REQUEST_BYTES + 1)), 413, "body");
    assertRefused(https.post("/v1/pins?lease_ms=600001", ""), 413, "lease");
    for (String header : List.of("Idempotency_Key", "X-Idempotency-Key", "IdempotencyKey")) {
      assertRefused(https.send("PUT", "/v1/kv/bad/k", "x", header, "1"), 400, "Idempotency-Key");
    }
    Answer mistyped = https.get("/v1/feed?tables=l.payments");
    assertThat(mistyped.code()).isEqualTo(404);
    assertThat(mistyped.text("message")).contains("l.payments", "l.av");
    assertRefused(
        https.post("/v1/commit", "{\"mutations\": [{\"table\": \"bad\", \"put\": \"\"}]}"),
        400,
        "key");
    assertRefused(https.post("/v1/recover", ""), 400, "accept_risk");

    assertThat(https.get("/v1/scan/bad?view=linearizable").ok().json().get("rows")).isEmpty();
    assertThat(https.get("/v1/tx/999999.1000000000").code()).isEqualTo(404);
    assertThat(
            https
                .get("/v1/kv/bad/k?at=0.0&after=" + https.get("/v1/status").text("committed"))
                .code())
        .isEqualTo(400);
    assertThat(https.get("/v1/tx/soon").code()).isEqualTo(400);
    assertThat(https.get("/v1/scan/bad?limit=10001").code()).isEqualTo(413);
  }

  private static void assertRefused(Answer answer, int code, String named) {
    assertThat(answer.code()).as(answer.body()).isEqualTo(code);
    assertThat(answer.text("outcome")).isEqualTo("refused");
    assertThat(answer.text("message")).contains(named);
  }

  @Test
  void aNodesNewCertificateReachesNewConnectionsAndOldOnesGoOn() throws Exception {
    String name = rig.follower();
    node.get("/v1/status").ok();

    rig.cluster.folder().certify(name, rig.cluster.file().node(name).url().getHost());

    String serial = rig.cluster.folder().serial(name);
    await().atMost(Duration.ofSeconds(30)).until(() -> servedSerial(name).equals(serial));
    node.put("/v1/kv/rotated/k", "v").ok();
  }

  private String servedSerial(String name) throws Exception {
    var response =
        rig.https(name, rig.admin())
            .send("GET", "/v1/status", "", HttpResponse.BodyHandlers.discarding());
    var served = (X509Certificate) response.sslSession().orElseThrow().getPeerCertificates()[0];
    return served.getSerialNumber().toString(16);
  }

  @Test
  void statusNamesTheLeaderAndTheLeaderKnowsItsMargin() throws Exception {
    Answer follower = node.get("/v1/status").ok();
    Answer leader = rig.https(rig.leader(), rig.admin()).get("/v1/status").ok();

    assertThat(follower.text("role")).isEqualTo("follower");
    assertThat(follower.text("leader")).isEqualTo(leader.text("node"));
    assertThat(leader.text("role")).isEqualTo("leader");
    assertThat(leader.json().get("term").isIntegralNumber()).isTrue();
    assertThat(leader.text("committed")).matches("\\d+\\.\\d+");
    assertThat(leader.text("failures_survivable")).isEqualTo("1");
  }
}
