package io.tidemark.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.EventPage;
import io.tidemark.wire.v1.EventsRequest;
import io.tidemark.wire.v1.GetReply;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.Value;
import io.tidemark.wire.v1.WriteReply;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** A gateway in this process, whose cluster and disk do what the test says. */
@Timeout(300)
abstract class GatewayFixture implements Cluster {
  static final Duration FOR_EVER = Duration.ofHours(1);
  static final String PAY = "/v1/call/ledger.transfer";
  static final String LIST = "{\"calls\": [{\"request_id\": \"a\", \"procedure\": \"p\"}]}";

  final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  final List<String> warnings = new CopyOnWriteArrayList<>();
  private final ExecutorService threads = Executors.newFixedThreadPool(2);
  final HttpClient http = HttpClient.newBuilder().executor(threads).build();
  volatile HeadSaver.Save disk = () -> {};
  volatile Pages events = () -> EventPage.newBuilder().setCursor("2.9").build();
  volatile Function<Request, CompletableFuture<Reply>> nodes =
      request -> CompletableFuture.completedFuture(request.hasWrite() ? paid(2) : value(2));
  Room room;
  URI url;

  private final List<Socket> sockets = new ArrayList<>();
  private HeadSaver heads;
  private Gateway gateway;

  void start(long roomBytes, Duration timeout, Duration patience) throws IOException {
    room = new Room(roomBytes);
    heads = new HeadSaver(() -> disk.run(), timeout, warnings::add);
    gateway = new Gateway(0, new Door("secret"), this, heads, room, patience);
    url = URI.create(gateway.url());
  }

  void start() throws IOException {
    start(Gateway.ROOM_BYTES, FOR_EVER, FOR_EVER);
  }

  @AfterEach
  void stop() throws IOException {
    hangUp();
    http.shutdownNow();
    threads.shutdown();
    gateway.close();
    heads.close();
  }

  @Override
  public CompletableFuture<Reply> send(Request request) {
    CompletableFuture<Reply> reply = nodes.apply(request);
    requests.add(request);
    return reply;
  }

  @Override
  public void follow(EventsRequest request, Reader reader) throws InterruptedException {
    reader.read(events);
  }

  static Reply paid(int resultBytes) {
    var write =
        WriteReply.newBuilder()
            .setTxid(Wire.version(new TxId(2, 9)))
            .setStatus(Status.STATUS_COMMITTED)
            .setResult(ByteString.copyFromUtf8('"' + "r".repeat(resultBytes - 2) + '"'));
    return Reply.newBuilder().setWrite(write).build();
  }

  static Reply value(int bytes) {
    var value = Value.newBuilder().setFound(true).setValue(ByteString.copyFrom(new byte[bytes]));
    return Reply.newBuilder().setGet(GetReply.newBuilder().addValues(value)).build();
  }

  /** A GET if the body is empty. */
  HttpRequest.Builder request(String target, String body) {
    var request = HttpRequest.newBuilder(url.resolve(target));
    if (target.equals(PAY)) {
      request.header("Idempotency-Key", "id");
    }
    return request
        .header("Authorization", "Bearer secret")
        .method(body.isEmpty() ? "GET" : "POST", HttpRequest.BodyPublishers.ofString(body));
  }

  CompletableFuture<HttpResponse<String>> ask(HttpRequest.Builder request) {
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  String answer(String target, String body) {
    return ask(request(target, body)).join().body();
  }

  /** Sends a request so many times on a new connection, of which it reads nothing. */
  Socket sendUnread(String methodAndTarget, String moreHeaders, int times) throws IOException {
    var socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
    String request =
        "%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer secret\r\n%s\r\n"
            .formatted(methodAndTarget, moreHeaders);
    socket.getOutputStream().write(request.repeat(times).getBytes(UTF_8));
    return socket;
  }

  void hangUp() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(5);
    }
  }
}
