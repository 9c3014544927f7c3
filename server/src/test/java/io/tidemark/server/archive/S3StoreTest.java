package io.tidemark.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Answers that the S3 API allows, and that a small, healthy server never gives. */
final class S3StoreTest {
  /** With these, the SDK looks nowhere else for credentials. */
  private static final Map<String, String> PROPERTIES =
      Map.of(
          "aws.accessKeyId", "test-access",
          "aws.secretAccessKey", "test-secret",
          "aws.disableEc2Metadata", "true");

  private HttpServer server;
  private ObjectStore store;

  @BeforeEach
  void start() throws IOException {
    PROPERTIES.forEach(System::setProperty);
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.start();
    int port = server.getAddress().getPort();
    store =
        ObjectStore.open(
            URI.create("s3://bucket/p?region=us-east-1&endpoint=http://127.0.0.1:" + port));
  }

  @AfterEach
  void stop() {
    store.close();
    server.stop(0);
    PROPERTIES.keySet().forEach(System::clearProperty);
  }

  @Test
  void aDownloadThatIsCutShortIsTriedAgain() throws IOException {
    var attempts = new AtomicInteger();
    serve(
        exchange -> {
          exchange.sendResponseHeaders(200, 100_000);
          exchange.getResponseBody().write(new byte[attempts.getAndIncrement() == 0 ? 9 : 100_000]);
          exchange.getResponseBody().flush();
          exchange.close();
        });

    assertThat(store.get("a/1")).hasSize(100_000);
  }

  @Test
  void aListingGoesOnPastShortAndEmptyPages() throws IOException {
    var pages =
        List.of(
                "<IsTruncated>true</IsTruncated><NextContinuationToken>1</NextContinuationToken>"
                    + "<Contents><Key>p/a/1</Key></Contents>",
                "<IsTruncated>true</IsTruncated><NextContinuationToken>2</NextContinuationToken>",
                "<IsTruncated>false</IsTruncated><Contents><Key>p/a/2</Key></Contents>")
            .iterator();
    serve(
        exchange ->
            answer(exchange, 200, "<ListBucketResult>" + pages.next() + "</ListBucketResult>"));

    assertThat(store.list("a/", "", 16)).containsExactly("a/1", "a/2");
  }

  @Test
  void aMissingBucketIsAnOutageAndNoMissingObject() {
    serve(exchange -> answer(exchange, 404, "<Error><Code>NoSuchBucket</Code></Error>"));

    assertThatThrownBy(() -> store.get("a/1"))
        .isInstanceOf(IOException.class)
        .isNotInstanceOf(NoSuchFileException.class);
  }

  /** A bucket with Object Lock refuses an upload without one. */
  @Test
  void anUploadCarriesItsDigest() throws IOException {
    List<String> digests = new CopyOnWriteArrayList<>();
    serve(
        exchange -> {
          digests.addAll(exchange.getRequestHeaders().getOrDefault("Content-MD5", List.of()));
          answer(exchange, 200, "");
        });

    store.put("a/1", "abc".getBytes(UTF_8));

    assertThat(digests).containsExactly("kAFQmDzST7DWlj99KOF/cg==");
  }

  private void serve(HttpHandler handler) {
    server.createContext("/", handler);
  }

  private static void answer(HttpExchange exchange, int status, String body) throws IOException {
    var _ = exchange.getRequestBody().readAllBytes();
    exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }
}
