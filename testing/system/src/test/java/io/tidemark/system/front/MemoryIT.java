package io.tidemark.system.front;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import io.tidemark.api.Limits;
import io.tidemark.api.Role;
import io.tidemark.system.front.Https.Answer;
import io.tidemark.wire.v1.FeedRequest;
import io.tidemark.wire.v1.KeyRead;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.TidemarkGrpc;
import io.tidemark.wire.v1.Version;
import io.tidemark.wire.v1.WriteRequest;
import java.net.Socket;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a node shares its memory among large requests, and among replies that nobody takes. */
@ExtendWith(Rig.Shared.class)
@Timeout(180)
class MemoryIT {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final Rig rig;
  private final String node;
  private final List<AutoCloseable> rude = new ArrayList<>();

  MemoryIT(Rig rig) {
    this.rig = rig;
    node = rig.leader();
  }

  @AfterEach
  void everythingIsGivenBack() throws Exception {
    for (AutoCloseable client : rude) {
      client.close();
    }
    await().atMost(PATIENCE).until(() -> rig.writeBytes(node) + rig.bufferBytes(node) < 1 << 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"https", "unary", "session"})
  void aWideTransactionIsChargedForItsKeys(String transport) throws Exception {
    var read = KeyRead.newBuilder().setTable("t").setKey(ByteString.copyFromUtf8("wide/r")).build();
    WriteRequest.Builder write = SessionIT.put("t", "wide/w", "v");
    write.getCommitBuilder().addAllReads(Collections.nCopies(Limits.TRANSACTION_KEYS, read));
    String json =
        "{\"reads\": [%s], \"mutations\": [{\"table\": \"t\", \"key\": \"%s\", \"delete\": true}]}"
            .formatted(
                repeated(
                    "{\"table\": \"t\", \"key\": \"" + Https.encode("wide/r") + "\"}",
                    Limits.TRANSACTION_KEYS),
                Https.encode("wide/w"));
    Https https = rig.https(node, rig.member("wide"));
    Grpc grpc = rig.grpc(node, rig.member("wide"));
    Callable<?> send =
        switch (transport) {
          case "https" -> () -> https.post("/v1/commit", json);
          case "unary" -> () -> grpc.stub().write(write.build());
          default -> () -> grpc.ask(Request.newBuilder().setWrite(write).build());
        };

    var isSeen = new AtomicBoolean();
    try (var thread = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> sending =
          thread.submit(
              () -> {
                while (!isSeen.get()) {
                  try {
                    send.call();
                  } catch (StatusRuntimeException _) {
                    // A busy machine may not finish it in time, and it was charged all the same.
                  }
                }
                return true;
              });
      try {
        await().atMost(PATIENCE).until(() -> sending.isDone() || rig.writeBytes(node) > 18 << 20);
      } finally {
        isSeen.set(true);
      }
      sending.get();
    }
  }

  @Test
  void aListIsRefusedWholeOrNoneOfItsCallsLacksMemory() throws Exception {
    String call = "{\"request_id\": \"1\", \"procedure\": \"x\"}";
    String body = "{\"calls\": [" + repeated(call, Limits.REQUEST_CALLS) + "]}";
    Https bank = rig.https(node, rig.member("eager"), HttpClient.Version.HTTP_1_1);
    double pausedBefore = pausedSeconds();

    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Callable<Answer> send = () -> bank.post("/v1/calls", body);
      List<Answer> answers =
          threads.invokeAll(Collections.nCopies(20, send)).stream().map(Future::resultNow).toList();

      assertThat(answers).map(Answer::code).contains(200).isSubsetOf(200, 429);
      assertThat(answers)
          .filteredOn(answer -> answer.code() == 200)
          .map(answer -> answer.body().contains("its share"))
          .containsOnly(false);
    }
    assertThat(pausedSeconds()).isEqualTo(pausedBefore);
  }

  @Test
  void readersWhoHaveStoppedShutNobodyElseOut() throws Exception {
    FeedRequest feed = heavyFeed();
    for (int i = 0; i < 80; i++) {
      Grpc reader = rig.grpc(node, rig.issue("stopped-" + i, Role.AUDITOR));
      rude.add(reader);
      SessionIT.sendAndIgnore(reader, TidemarkGrpc.getFeedMethod(), feed).halfClose();
    }
    await().atMost(PATIENCE).until(() -> rig.bufferBytes(node) > 200 << 20);

    Https bank = rig.https(node, rig.member("newcomer"));
    for (int i = 0; i < 20; i++) {
      String value = i + "x".repeat(50_000);
      bank.put("/v1/kv/t/newcomer/k", value).ok();
      assertThat(bank.get("/v1/kv/t/newcomer/k").ok().value()).isEqualTo(value);
      assertThat(rig.bufferBytes(node)).isLessThan(256 << 20);
    }
  }

  @Test
  void aStalledConnectionsLargeWriteIsRefusedAndDoesNotJoinItsIdentitysLine() throws Exception {
    FeedRequest feed = heavyFeed();
    var identity = rig.issue("stalled", Role.ADMIN);
    Grpc stalled = rig.grpc(node, identity);
    rude.add(stalled);
    for (int i = 0; i < 80; i++) {
      SessionIT.sendAndIgnore(stalled, TidemarkGrpc.getFeedMethod(), feed).halfClose();
    }

    WriteRequest large = SessionIT.put("t", "stalled/k", "x".repeat(5000)).build();
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> stalled.stub().write(large))
                    .hasMessageContaining("more replies"));
    rig.https(node, identity).put("/v1/kv/t/stalled/other", "v").ok();
  }

  @Test
  void aSessionWhoseMessageHasNoRoomIsToldSo() throws Exception {
    var bank = rig.member("uploader");
    String start =
        "PUT /v1/kv/t/uploader/k HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\nx"
            .formatted(Limits.REQUEST_BYTES);
    for (int i = 0; i < 31; i++) {
      Socket socket = rig.socket(node, bank);
      rude.add(socket);
      socket.getOutputStream().write(start.getBytes(US_ASCII));
    }
    await().atMost(PATIENCE).until(() -> rig.bufferBytes(node) >= 124 << 20);

    var large =
        Request.newBuilder().setWrite(SessionIT.put("t", "uploader/k", "x".repeat(7 << 20)));
    assertThatThrownBy(() -> rig.grpc(node, bank).ask(large.build()))
        .hasMessageContainingAll("RESOURCE_EXHAUSTED", "half sent");
  }

  /** A feed that begins with a transaction of 4 MB. */
  private FeedRequest heavyFeed() throws Exception {
    var writer = rig.grpc(node, rig.admin()).stub();
    Version before = writer.write(SessionIT.put("heavy", "k", "").build()).getTxid();
    WriteRequest.Builder heavy = WriteRequest.newBuilder();
    for (String key : List.of("a", "b", "c", "d")) {
      heavy.mergeFrom(SessionIT.put("heavy", key, "x".repeat(1_000_000)).build());
    }
    writer.write(heavy.build());
    return FeedRequest.newBuilder().setAfter(before).addTables("heavy").build();
  }

  private double pausedSeconds() {
    return rig.metric(node, "tidemark_gate_wait_seconds_total{gate=\"untaken_replies\"");
  }

  private static String repeated(String element, int times) {
    return String.join(",", Collections.nCopies(times, element));
  }
}
