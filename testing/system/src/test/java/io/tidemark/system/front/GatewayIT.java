package io.tidemark.system.front;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.api.Limits;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.client.KeptHeads;
import io.tidemark.system.front.Https.Answer;
import io.tidemark.system.operate.Shell;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** {@code tidemark gateway} as its own process, held against a node. */
@ExtendWith(Rig.Shared.class)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(180)
class GatewayIT {
  private static final String PAYMENT =
      "{\"from\": \"gate/a\", \"to\": \"gate/b\", \"amount\": %s, \"currency\": \"EUR\", \"reference\": \"r\"}";

  private final HttpClient http = HttpClient.newHttpClient();
  private Rig rig;
  private Shell shell;
  private Https node;
  private Shell.Job gateway;
  private String url;
  private String token;
  private String opened;

  @BeforeAll
  void start(Rig shared, @TempDir Path folder) throws Exception {
    rig = shared;
    shell = new Shell(folder);
    node = rig.https(rig.leader(), rig.member("gate"));
    String accounts =
        """
        {"accounts": [{"account": "gate/a", "currency": "EUR", "balance": 1000},
                      {"account": "gate/b", "currency": "EUR", "balance": 0}]}""";
    opened =
        rig.https(rig.leader(), rig.admin())
            .post("/v1/call/ledger.open", accounts)
            .ok()
            .text("txid");
    startGateway();
  }

  @AfterAll
  void stop() {
    gateway.close();
    http.shutdownNow();
  }

  @Test
  void itAnswersInTheNodesOwnJson() throws Exception {
    String paid = call("same-1", "1");
    String batch =
        "{\"request_id\": \"same-3\", \"procedure\": \"ledger.batch\", \"arguments\": {\"calls\": [{\"procedure\": \"ledger.transfer\", \"arguments\": %s}]}}"
            .formatted(PAYMENT.formatted(5000));
    String calls =
        "{\"calls\": [%s, %s, %s, %s, 7]}"
            .formatted(paid, call("same-2", "\"9007199254740993\""), batch, call("same-4", "0"));
    String txid =
        send("POST", "/v1/calls?numbers=strings", calls).ok().json().findPath("txid").asText();
    String put =
        send("PUT", "/v1/kv/gated/gate/k", "v", "Idempotency-Key", "put").ok().text("txid");
    send("POST", "/v1/request/never/cancel", "").ok();

    for (String request :
        List.of(
            "POST /v1/calls?numbers=strings " + calls,
            "POST /v1/calls {\"calls\": [" + paid,
            "POST /v1/request/never/cancel",
            "GET /v1/request/same-2",
            "GET /v1/request/absent",
            "GET /v1/tx/" + txid + "?wait=final",
            "GET /v1/kv/gated/gate/k?at=" + put,
            "GET /v1/kv/gated/gate/absent?at=" + put,
            "GET /v1/kv/gated/other/k",
            "GET /v1/scan/gated?prefix=gate/&at=" + put,
            "GET /v1/history/gated/gate/k?at=" + put,
            "POST /v1/query/ledger.account?numbers=strings&at="
                + put
                + " {\"account\": \"gate/b\"}",
            "POST /v1/query/ledger.payment?at=" + put + " {\"reference\": \"r\"}",
            "GET /v1/none/events",
            "GET /v1/none")) {
      String[] words = (request + " ").split(" ", 3);
      assertThat(send(words[0], words[1], words[2].strip()))
          .as(request)
          .isEqualTo(node.send(words[0], words[1], words[2].strip()));
    }
    assertThat(send("GET", "/v1/receipts/" + txid, "").ok().json().get("proofs")).hasSize(1);
  }

  @Test
  void eventsComeAsAStreamAndInPages() throws Exception {
    String txid = pay("heard").ok().text("txid");
    String after = "?numbers=strings&after=" + opened;

    JsonNode page = send("GET", "/v1/ledger/events/page" + after, "").ok().json();
    JsonNode nodes = node.get("/v1/ledger/events/page" + after).ok().json();
    assertThat(page.at("/events/0"))
        .isInstanceOf(ObjectNode.class)
        .isEqualTo(nodes.at("/events/0"));
    assertThat(page.at("/events/0/reference").asText()).isEqualTo("r");
    try (Stream<String> lines =
        send("GET", "/v1/ledger/events?after=" + txid, "", BodyHandlers.ofLines()).body()) {
      String later = pay("streamed").ok().text("txid");
      assertThat(
              lines
                  .map(line -> new Answer(200, line))
                  .dropWhile(line -> !line.text("txid").equals(later))
                  .limit(2)
                  .map(line -> line.text("type")))
          .containsExactly("payment", "heartbeat");
    }
  }

  @Test
  void whatItMustNotDoIsRefusedAndHasNoEffect() throws Exception {
    String transfer = "/v1/call/ledger.transfer";
    String body = PAYMENT.formatted(1);
    String key = "Idempotency-Key";

    assertRefused(send("POST", transfer, body), 400, "request ID");
    assertRefused(send("PUT", "/v1/kv/gated/gate/bare", "v"), 400, "request ID");
    assertRefused(
        send("POST", transfer, body, key, "no", "Authorization", "Bearer x"), 403, "token");
    assertRefused(
        send("POST", transfer, body, key, "no", "Origin", "http://localhost"), 403, "web");
    assertRefused(
        send("POST", transfer, body + " ".repeat(Limits.REQUEST_BYTES), key, "no"), 413, "limit");
    assertRefused(send("POST", "/v1/transfer-leader", ""), 404, "ask a node");
    assertThat(node.get("/v1/request/no").code()).isEqualTo(404);
    assertThat(node.get("/v1/kv/gated/gate/bare?view=linearizable").code()).isEqualTo(404);
    assertThat(url).startsWith("http://127.0.0.1:");
    assertThat(gateway.output()).doesNotContain(token);
    Shell.Result second = shell.run(command() + " --port " + URI.create(url).getPort());
    assertThat(second.exitCode()).isNotZero();
    assertThat(second.output()).contains("cannot listen").doesNotContain("\tat ");
  }

  @Test
  void aKilledGatewayHasKeptAHeadForItsLastReplyAndItsToken() throws Exception {
    String before = token;
    Answer paid = pay("killed").ok();
    gateway.close();

    KeptHeads kept = KeptHeads.parse(Files.readString(shell.folder().resolve("heads")));
    assertThat(kept.committed()).isGreaterThanOrEqualTo(TxId.parse(paid.text("txid")));
    startGateway();
    assertThat(token).isEqualTo(before);
    assertThat(pay("killed").body()).isEqualTo(paid.body().replace("e\":false", "e\":true"));
  }

  private String command() throws IOException {
    var keys = rig.cluster.file().identity(new Principal("gate", Role.MEMBER));
    return "tidemark gateway --json --heads heads --url %s --ca '%s' --cert '%s' --key '%s'"
        .formatted(
            rig.cluster.file().node(rig.follower()).url(),
            rig.cluster.file().ca(),
            keys.cert(),
            keys.key());
  }

  private void startGateway() throws IOException {
    gateway = shell.start(command() + " --port 0 --timeout 60");
    gateway.awaitOutput("token_file");
    // The output has the error stream too, on which a warning may come first.
    Stream<String> printed = gateway.output().lines().filter(line -> line.contains("token_file"));
    var serving = new Answer(200, printed.findFirst().orElseThrow());
    url = serving.text("url");
    token = Files.readString(Path.of(serving.text("token_file")));
  }

  private static void assertRefused(Answer answer, int code, String why) {
    assertThat(answer.code()).as(answer.body()).isEqualTo(code);
    assertThat(answer.text("outcome")).isEqualTo("refused");
    assertThat(answer.text("message")).contains(why);
  }

  private static String call(String id, String amount) {
    return "{\"request_id\": \"%s\", \"procedure\": \"ledger.transfer\", \"arguments\": %s}"
        .formatted(id, PAYMENT.formatted(amount));
  }

  private Answer pay(String id) throws Exception {
    return send("POST", "/v1/call/ledger.transfer", PAYMENT.formatted(1), "Idempotency-Key", id);
  }

  private Answer send(String method, String target, String body, String... headers)
      throws Exception {
    var response = send(method, target, body, BodyHandlers.ofString(), headers);
    return new Answer(response.statusCode(), response.body());
  }

  private <T> HttpResponse<T> send(
      String method, String target, String body, HttpResponse.BodyHandler<T> as, String... headers)
      throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + target))
            .version(HttpClient.Version.HTTP_1_1)
            .header("Authorization", "Bearer " + token)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    for (int i = 0; i < headers.length; i += 2) {
      request.setHeader(headers[i], headers[i + 1]);
    }
    return http.send(request.build(), as);
  }
}
