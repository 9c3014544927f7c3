import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.grpc.ConnectivityState;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.MetadataUtils;
import io.tidemark.wire.v1.Failure;
import io.tidemark.wire.v1.GetRequest;
import io.tidemark.wire.v1.IndexRequest;
import io.tidemark.wire.v1.LookUpRequest;
import io.tidemark.wire.v1.ScanRequest;
import io.tidemark.wire.v1.TidemarkGrpc;
import io.tidemark.wire.v1.TxRequest;
import io.tidemark.wire.v1.WriteRequest;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * One gRPC connection, with nothing but the generated stub on it. Requests and replies are in
 * protobuf's JSON. A call gives its {@code reply}, a {@code failure}, or why it is {@code broken}.
 */
final class Unary implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final JsonFormat.Printer PRINTER =
      JsonFormat.printer().preservingProtoFieldNames().alwaysPrintFieldsWithNoPresence();
  private static final Metadata.Key<byte[]> FAILURE =
      Metadata.Key.of("tidemark-failure-bin", Metadata.BINARY_BYTE_MARSHALLER);

  private final ManagedChannel channel;
  private final Duration timeout;

  Unary(String[] identity, String address, Duration timeout) throws IOException {
    var credentials =
        TlsChannelCredentials.newBuilder()
            .trustManager(new File(identity[0]))
            .keyManager(new File(identity[1]), new File(identity[2]));
    channel = Grpc.newChannelBuilder(address, credentials.build()).disableRetry().build();
    this.timeout = timeout;
  }

  boolean connect() throws InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (System.nanoTime() < deadline) {
      switch (channel.getState(true)) {
        case READY -> {
          return true;
        }
        case IDLE, CONNECTING -> Thread.sleep(20);
        default -> {
          return false;
        }
      }
    }
    return false;
  }

  ObjectNode call(String method, JsonNode request, JsonNode metadata) throws IOException {
    ObjectNode answer = JSON.createObjectNode();
    // The channel would dial again by itself, and a new connection owes nothing to earlier writes.
    if (channel.getState(false) != ConnectivityState.READY) {
      return answer.put("broken", "the connection has ended");
    }
    try {
      return answer.set("reply", json(invoke(method, request.toString(), metadata)));
    } catch (StatusRuntimeException e) {
      byte[] failure = e.getTrailers() == null ? null : e.getTrailers().get(FAILURE);
      return failure == null
          ? answer.put("broken", e.getMessage())
          : answer.set("failure", json(Failure.parseFrom(failure)));
    }
  }

  private Message invoke(String method, String request, JsonNode metadata) throws IOException {
    var headers = new Metadata();
    for (var field : metadata.properties()) {
      var key = Metadata.Key.of(field.getKey(), Metadata.ASCII_STRING_MARSHALLER);
      headers.put(key, field.getValue().asText());
    }
    var stub =
        TidemarkGrpc.newBlockingStub(channel)
            .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
            .withDeadlineAfter(timeout.toMillis(), TimeUnit.MILLISECONDS);
    return switch (method) {
      case "Write" -> stub.write(parse(request, WriteRequest.newBuilder()).build());
      case "LookUp" -> stub.lookUp(parse(request, LookUpRequest.newBuilder()).build());
      case "Get" -> stub.get(parse(request, GetRequest.newBuilder()).build());
      case "Scan" -> stub.scan(parse(request, ScanRequest.newBuilder()).build());
      case "ReadIndex" -> stub.readIndex(parse(request, IndexRequest.newBuilder()).build());
      case "Tx" -> stub.tx(parse(request, TxRequest.newBuilder()).build());
      default -> throw new IllegalArgumentException(method);
    };
  }

  private static <B extends Message.Builder> B parse(String json, B builder) throws IOException {
    JsonFormat.parser().merge(json, builder);
    return builder;
  }

  private static JsonNode json(Message message) throws IOException {
    return JSON.readTree(PRINTER.print(message));
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
