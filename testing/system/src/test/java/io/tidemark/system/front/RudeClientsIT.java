package io.tidemark.system.front;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.Limits;
import io.tidemark.api.Role;
import io.tidemark.server.identity.Credential;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that stall, or send more than they take, on bare HTTP/1.1 connections. */
@ExtendWith(Rig.Shared.class)
@Timeout(180)
class RudeClientsIT {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final Rig rig;
  private final String node;

  RudeClientsIT(Rig rig) {
    this.rig = rig;
    this.node = rig.leader();
  }

  @ParameterizedTest
  @ValueSource(strings = {"PUT /v1/kv/t/staller/k", "POST /tidemark.v1.Tidemark/Write"})
  void halfSentBodiesAreChargedAndRefusedPastTheShare(String request) throws Exception {
    Credential staller = rig.member("staller");
    List<Socket> stalled = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      stalled.add(rig.socket(node, staller));
      send(stalled.getLast(), head(request, Limits.REQUEST_BYTES) + "x".repeat(1000));
    }
    await().atMost(PATIENCE).until(() -> rig.bufferBytes(node) > 100 << 20);

    Socket last = rig.socket(node, staller);
    send(last, head(request, Limits.REQUEST_BYTES) + "x");
    assertThat(reader(last).lines().takeWhile(line -> !line.isEmpty()))
        .containsAnyOf("HTTP/1.1 429 Too Many Requests", "grpc-status: 8");
    assertThat(rig.bufferBytes(node)).isLessThan(140 << 20);
    rig.https(node, rig.member("polite")).put("/v1/kv/t/polite/k", "x".repeat(1 << 20)).ok();

    for (Socket socket : stalled) {
      socket.close();
    }
    await().atMost(PATIENCE).until(() -> rig.bufferBytes(node) < 1 << 20);
  }

  @Test
  void theUntakenRefusalsOfAListOfBadCallsAreCharged() throws Exception {
    String body = "{\"calls\": [" + "7,".repeat(Limits.REQUEST_CALLS - 1) + "7]}";
    String counted = "{\"calls\": [{\"request_id\": \"1\", \"procedure\": \"x\"}]}";
    Socket socket = rig.socket(node, rig.member("lister"));

    // Most of 30 lists at once would be refused, for the room that reading them takes.
    for (int i = 0; i < 30; i++) {
      double before = requests("write");
      send(socket, head("POST /v1/calls", body.length()) + body);
      send(socket, head("POST /v1/calls", counted.length()) + counted);
      await().atMost(PATIENCE).until(() -> requests("write") > before);
    }

    // The charge for reading the lists is over sooner. Their replies count as 53 MiB, less the few
    // that the socket's buffers take.
    await()
        .during(Duration.ofSeconds(2))
        .atMost(PATIENCE)
        .until(() -> rig.bufferBytes(node) > 32 << 20);
    socket.close();
    await().atMost(PATIENCE).until(() -> rig.bufferBytes(node) < 1 << 20);
  }

  @Test
  void aListIsChargedForItsCallsAndNotForItsShortText() throws Exception {
    String call = "{\"request_id\": \"1\", \"procedure\": \"x\"}";
    String body = "{\"calls\": [" + (call + ",").repeat(Limits.REQUEST_CALLS - 1) + call + "]}";
    Https bank = rig.https(node, rig.member("terse"));
    var isSeen = new AtomicBoolean();

    try (var thread = Executors.newVirtualThreadPerTaskExecutor()) {
      thread.execute(
          () -> {
            while (!isSeen.get()) {
              bank.post("/v1/calls", body).ok();
            }
          });
      try {
        await().atMost(PATIENCE).until(() -> rig.writeBytes(node) > 9 << 20);
      } finally {
        isSeen.set(true);
      }
    }
    await().atMost(PATIENCE).until(() -> rig.writeBytes(node) + rig.bufferBytes(node) < 1 << 20);
  }

  @Test
  void aBodyWithATransferCodingIsRefusedAndAChunkedOneIsStored() throws Exception {
    for (String coding : List.of("gzip, chunked", "chunked")) {
      Socket socket = rig.socket(node, rig.admin());
      send(
          socket,
          "PUT /v1/kv/t/coded HTTP/1.1\r\nHost: n\r\nTransfer-Encoding: "
              + coding
              + "\r\n\r\n1\r\nx\r\n0\r\n\r\n");

      assertThat(reader(socket).readLine()).contains(coding.equals("chunked") ? "200" : "400");
    }
  }

  @Test
  void aPipelineIsReadOnlyAsFastAsItsRepliesAreTaken() throws Exception {
    int requests = 20_000;
    Credential piper = rig.member("piper");
    rig.https(node, piper).put("/v1/kv/t/piper/k", "x".repeat(5000)).ok();
    double before = gets();
    Socket socket = rig.socket(node, piper);
    var sending =
        new FutureTask<>(() -> send(socket, head("GET /v1/kv/t/piper/k", 0).repeat(requests)));
    Thread.ofPlatform().daemon().start(sending);

    await().atMost(PATIENCE).until(() -> gets() > before);
    await()
        .during(Duration.ofSeconds(2))
        .atMost(PATIENCE)
        .until(() -> gets() - before < requests / 4.0);

    assertThat(reader(socket).lines().filter(line -> line.startsWith("HTTP/1.1")).limit(requests))
        .hasSize(requests);
    sending.get();
  }

  @Test
  void aMalformedPathGetsItsErrorThoughTheBodyIsStillOnItsWay() throws Exception {
    for (int i = 0; i < 10; i++) {
      Socket socket = rig.socket(node, rig.admin());
      send(socket, head("PUT /v1/kv/t/%00", 3 << 20) + "x".repeat(3 << 20));
      assertThat(reader(socket).readLine()).contains("400");
      socket.close();
    }
  }

  @Test
  void aStrangerWhoKeepsFailingHandshakesIsTurnedAwayAndOthersAreNot() throws Exception {
    int port = rig.cluster.file().node(node).url().getPort();
    InetAddress stranger = InetAddress.ofLiteral("127.0.0.77");
    for (int round = 0; round < 20 && refusedConnections() == 0; round++) {
      for (int i = 0; i < 500; i++) {
        try (var socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), port, stranger, 0)) {
          send(socket, "\u0016").shutdownOutput();
          socket.getInputStream().readAllBytes();
        }
      }
    }

    assertThat(refusedConnections()).isPositive();
    rig.https(node, rig.member("polite")).get("/v1/status").ok();
  }

  @Test
  void theLogNamesARefusedCertificateAndItsFaultOnce() throws Exception {
    Credential expired = rig.issue("late", Role.MEMBER, Duration.ofSeconds(1));
    await()
        .atMost(PATIENCE)
        .until(() -> Instant.now().isAfter(expired.identity().expiry().plusSeconds(1)));
    for (int i = 0; i < 5; i++) {
      Socket socket = rig.socket(node, expired);
      assertThatIOException().isThrownBy(() -> reader(send(socket, "GET")).readLine());
    }

    await().atMost(PATIENCE).until(() -> log().contains("CN=late"));
    assertThat(log().lines().filter(line -> line.contains("CN=late")))
        .singleElement()
        .asString()
        .contains(expired.identity().serial(), "expired at");
    assertThat(log()).doesNotContain("TLS handshake failed");
  }

  private String log() throws IOException {
    return Files.readString(rig.cluster.process(node).log());
  }

  @Test
  void aLargeBareValueComesWholeOverHttp1() throws Exception {
    String value = "x".repeat(100_000);
    Https https = rig.https(node, rig.admin(), HttpClient.Version.HTTP_1_1);
    https.put("/v1/kv/t/bare", value).ok();

    assertThat(https.send("GET", "/v1/kv/t/bare", "", "Accept", "application/octet-stream").body())
        .isEqualTo(value);
  }

  private double refusedConnections() {
    return rig.metric(node, "tidemark_gate_refusals_total{gate=\"connections\"");
  }

  private double gets() {
    return requests("get");
  }

  private double requests(String operation) {
    return rig.metric(node, "tidemark_requests_total{operation=\"" + operation + "\"");
  }

  private static String head(String request, int bodyBytes) {
    return "%s HTTP/1.1\r\nHost: a\r\nContent-Type: application/grpc\r\nContent-Length: %d\r\n\r\n"
        .formatted(request, bodyBytes);
  }

  private static Socket send(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(US_ASCII));
    return socket;
  }

  private static BufferedReader reader(Socket socket) throws IOException {
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
  }
}
