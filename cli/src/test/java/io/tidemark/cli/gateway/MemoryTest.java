package io.tidemark.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.cli.gateway.Room.Use;
import io.tidemark.wire.v1.Event;
import io.tidemark.wire.v1.EventPage;
import io.tidemark.wire.v1.Reply;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the gateway holds stays within its room, whatever programs send or leave untaken. */
class MemoryTest extends GatewayFixture {
  private static final int MIB = 1 << 20;
  private static final int ROOM = 64 * MIB;

  private final CompletableFuture<Reply> held = new CompletableFuture<>();

  @Test
  void largeRepliesThatArriveTogetherAreKeptOnlyAsFarAsThereIsRoom() throws Exception {
    start(ROOM, FOR_EVER, FOR_EVER);
    var isWritable = new CompletableFuture<Boolean>();
    disk = isWritable::join;
    var answers = askHeld("/v1/kv/t/k", "", 60);

    held.complete(value(3 * MIB));
    isWritable.complete(true);

    var codes = answers.stream().map(answer -> answer.join().statusCode()).toList();
    assertThat(codes).containsOnly(200, 429);
    assertThat(Collections.frequency(codes, 200)).isBetween(5, ROOM / (4 * MIB));
    await(this::isEmpty);
  }

  @Test
  void untakenRepliesLeaveRoomForPaymentsAndSmallReadsAndGoWithTheirConnection() throws Exception {
    start(ROOM, FOR_EVER, FOR_EVER);
    var usual = nodes;
    nodes = _ -> held;
    var _ = sendUnread("GET /v1/kv/t/k", "", 60);
    await(() -> requests.size() == 60);
    held.complete(value(3 * MIB));

    nodes = usual;
    assertThat(answer(PAY, "{}")).contains("Committed");
    assertThat(answer("/v1/calls", list(2_000))).contains("Committed").doesNotContain("error");
    assertThat(answer("/v1/kv/t/k", "")).contains("value");
    assertThat(isEmpty()).isFalse();
    hangUp();
    await(this::isEmpty);
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET /v1/kv/t/k", "GET /v1/app/events", "POST /v1/calls"})
  void aProgramThatTakesNoReplyOrSendsNoBodyIsCutOff(String request) throws Exception {
    start(ROOM, FOR_EVER, Duration.ofMillis(100));
    nodes = _ -> CompletableFuture.completedFuture(value(3 * MIB));
    var event = Event.newBuilder().setJson(ByteString.copyFromUtf8("1".repeat(MIB)));
    events = () -> EventPage.newBuilder().addEvents(event).build();

    Socket socket =
        request.startsWith("GET")
            ? sendUnread(request, "", 5)
            : sendUnread(request, "Content-Length: 4000000\r\n", 1);

    // Empty lines between requests mean nothing, and a write fails once the other end has closed.
    if (request.startsWith("GET")) {
      assertThatThrownBy(() -> writeForEver(socket, "\r\n", 50)).isInstanceOf(IOException.class);
    } else {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    await(this::isEmpty);
  }

  @Test
  void soIsOneThatTakesNoReplyOverHttp2() throws Exception {
    start(ROOM, FOR_EVER, Duration.ofSeconds(3));
    await(() -> ask(request(PAY, "{}")).handle((_, thrown) -> thrown == null).join());
    nodes = _ -> CompletableFuture.completedFuture(value(20 * MIB));

    var get = request("/v1/kv/t/k", "").build();
    try (var _ = http.send(get, HttpResponse.BodyHandlers.ofInputStream()).body()) {
      await(this::isEmpty);
    }
  }

  @Test
  void refusalsThatAreNotTakenEndTheirConnection() throws Exception {
    start(ROOM, FOR_EVER, FOR_EVER);
    Socket socket = sendUnread("GET /v1/kv/t/k", "", 1);
    String stranger = "GET /v1/kv/t/k HTTP/1.1\r\nHost: localhost\r\n\r\n";

    assertThatThrownBy(() -> writeForEver(socket, stranger.repeat(100), 1))
        .isInstanceOf(IOException.class);
    assertThat(answer(PAY, "{}")).contains("Committed");
  }

  @Test
  void thousandsOfSmallReadsAreInFlightTogether() throws Exception {
    start();
    var answers = askHeld("/v1/kv/t/k", "", 8_000);

    held.complete(value(1_000));

    assertThat(answers).allMatch(answer -> answer.join().statusCode() == 200);
  }

  @Test
  void soAreAHundredThousandCallsAndAReadFindsRoomBesideTheirExcess() throws Exception {
    start();
    var usual = nodes;
    nodes = request -> request.hasWrite() ? held : usual.apply(request);
    List<CompletableFuture<HttpResponse<String>>> answers = new ArrayList<>();
    String list = list(10_000);
    for (int i = 1; i <= 10; i++) {
      answers.add(ask(request("/v1/calls", list)));
      int calls = i * 10_000;
      await(() -> requests.size() == calls);
    }
    var eleventh = ask(request("/v1/calls", list));
    await(() -> eleventh.isDone() || requests.size() == 110_000);

    assertThat(answer("/v1/calls", list)).contains("OVERLOADED", "nothing was sent");
    assertThat(answer("/v1/kv/t/k", "")).contains("value");
    held.complete(paid(100));
    assertThat(answers).allMatch(answer -> !answer.join().body().contains("error"));
  }

  @Test
  void aLargeResultWithoutRoomIsUnknownAndASmallOneAlwaysHasRoom() throws Exception {
    start(ROOM, FOR_EVER, FOR_EVER);
    for (int resultBytes : new int[] {200, 60_000}) {
      var result = new CompletableFuture<Reply>();
      nodes = _ -> result;
      requests.clear();
      var answers = List.of(ask(request(PAY, "{}")), ask(request("/v1/calls", LIST)));
      await(() -> requests.size() == 2);
      try (Room.Lease rest = room.new Lease(false)) {
        for (int bytes = ROOM; bytes > 0; bytes /= 2) {
          var _ = rest.tryTake(Use.RESULT, bytes);
        }
        result.complete(paid(resultBytes));

        String expected = resultBytes == 200 ? "Committed" : "UNKNOWN";
        assertThat(answers).allMatch(answer -> answer.join().body().contains(expected));
      }
      await(this::isEmpty);
    }
  }

  @Test
  void aShortBodyOfManyObjectsIsChargedForThemBeforeItIsParsed() throws Exception {
    start(4 * MIB, FOR_EVER, FOR_EVER);

    assertThat(answer("/v1/get", "{\"keys\": [%s{}]}".formatted("{},".repeat(49_999))))
        .contains("OVERLOADED");
  }

  @Test
  void aRequestKeepsItsRoomAfterAHangUpUntilTheNodesHaveAnswered() throws Exception {
    start(ROOM, FOR_EVER, FOR_EVER);
    nodes = _ -> held;
    Socket socket = sendUnread("GET /v1/kv/t/k", "", 1);
    requests.take();

    socket.shutdownOutput();
    assertThat(socket.getInputStream().read()).isEqualTo(-1);

    assertThat(isEmpty()).isFalse();
    held.complete(value(MIB));
    await(this::isEmpty);
  }

  /** Sends requests on one HTTP/2 connection, whose reply is {@link #held}. */
  private List<CompletableFuture<HttpResponse<String>>> askHeld(String target, String body, int n)
      throws Exception {
    assertThat(answer("/v1/none", "")).contains("NOT_FOUND");
    nodes = _ -> held;
    var answers = IntStream.range(0, n).mapToObj(_ -> ask(request(target, body))).toList();
    await(() -> requests.size() == n || answers.stream().anyMatch(CompletableFuture::isDone));
    return answers;
  }

  private boolean isEmpty() {
    try (Room.Lease all = room.new Lease(false)) {
      return all.tryTake(Use.RESULT, ROOM);
    }
  }

  private static void writeForEver(Socket socket, String text, int gapMillis) throws Exception {
    for (OutputStream out = socket.getOutputStream(); ; Thread.sleep(gapMillis)) {
      out.write(text.getBytes(StandardCharsets.US_ASCII));
    }
  }

  private static String list(int calls) {
    String call =
        "{\"request_id\": \"2030-01-31/payment-12345\", \"procedure\": \"ledger.transfer\", \"arguments\":"
            + " {\"from\": \"north/ops\", \"to\": \"south/ann\", \"amount\": 1000, \"currency\": \"EUR\"}}";
    return "{\"calls\": [%s]}".formatted(String.join(",", Collections.nCopies(calls, call)));
  }
}
