package io.tidemark.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.tidemark.server.config.ArchiveConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Answers that the S3 API allows, and that a small, healthy server never gives. */
final class S3StoreTest {
  /** With these, the SDK looks nowhere else for credentials. */
  private static final Map<String, String> PROPERTIES =
      Map.of(
          "aws.accessKeyId", "test-access",
          "aws.secretAccessKey", "test-secret",
          "aws.disableEc2Metadata", "true");

  private static final String TRUST_STORE = "javax.net.ssl.trustStore";
  private static final String PASSWORD = "password";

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
    System.clearProperty(TRUST_STORE);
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
  void theMarkerOfAFolderIsNoObject() throws IOException {
    serve(
        exchange ->
            answer(
                exchange,
                200,
                "<ListBucketResult><Contents><Key>p/a/</Key></Contents>"
                    + "<Contents><Key>p/a/b/</Key></Contents>"
                    + "<Contents><Key>p/a/b/1</Key></Contents></ListBucketResult>"));

    assertThat(store.list("a/", "", 1)).containsExactly("a/b/1");
  }

  /** Google Cloud Storage answers so. */
  @Test
  void anObjectThatIsAbsentCountsAsDeletedThoughTheBucketAnswers404() throws IOException {
    var deletions = new AtomicInteger();
    serve(
        exchange -> {
          deletions.incrementAndGet();
          answer(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
        });

    store.delete("a/1");

    assertThat(deletions).hasValue(1);
  }

  @Test
  void aMissingBucketIsAnOutageAndNoMissingObject() {
    serve(exchange -> answer(exchange, 404, "<Error><Code>NoSuchBucket</Code></Error>"));

    assertThatThrownBy(() -> store.get("a/1"))
        .isInstanceOf(IOException.class)
        .isNotInstanceOf(NoSuchFileException.class);
  }

  /** Closing a TLS socket can wait for the very write that it is meant to end. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anUploadThatStallsOverTlsIsEndedAndRepeated(@TempDir Path folder) throws Exception {
    var attempts = new AtomicInteger();
    var secure = HttpsServer.create(new InetSocketAddress(server.getAddress().getAddress(), 0), 0);
    secure.setHttpsConfigurator(new HttpsConfigurator(trustedKey(folder.resolve("keys"))));
    secure.createContext(
        "/",
        exchange -> {
          if (attempts.incrementAndGet() > 1) {
            answer(exchange, 200, "");
          }
        });
    secure.start();
    String endpoint = "https://127.0.0.1:" + secure.getAddress().getPort();
    URI url = URI.create("s3://bucket/p?region=us-east-1&endpoint=" + endpoint);

    try (var stalling = new S3Store(url, Duration.ofSeconds(5))) {
      stalling.put("a/1", new byte[32 << 20]);
    } finally {
      secure.stop(0);
    }

    assertThat(attempts).hasValueGreaterThan(1);
  }

  /** Makes a server's key, which clients trust until the test ends. */
  private static SSLContext trustedKey(Path file) throws Exception {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    var command = new ArrayList<>(List.of(keytool, "-genkeypair", "-keystore", file.toString()));
    command.addAll(List.of("-storepass", PASSWORD, "-storetype", "JKS", "-keyalg", "EC"));
    command.addAll(
        List.of("-keypass", PASSWORD, "-dname", "CN=bucket", "-ext", "san=ip:127.0.0.1"));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    System.setProperty(TRUST_STORE, file.toString());
    var keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
    var context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    return context;
  }

  @Test
  void throttlingIsRiddenOut() throws IOException {
    var attempts = new AtomicInteger();
    serve(
        exchange -> {
          boolean throttles = attempts.incrementAndGet() <= 4;
          answer(
              exchange,
              throttles ? 503 : 200,
              throttles ? "<Error><Code>SlowDown</Code></Error>" : "abc");
        });

    assertThat(store.get("a/1")).asString(UTF_8).isEqualTo("abc");
  }

  @Test
  void anObjectInAColdStorageClassIsNamedAsUnreadable() {
    serve(exchange -> answer(exchange, 403, "<Error><Code>InvalidObjectState</Code></Error>"));

    assertThatThrownBy(() -> store.get("a/1"))
        .hasMessageContainingAll("a/1", "cold storage class")
        .isInstanceOfSatisfying(
            DamagedObjectException.class, e -> assertThat(e.isUnreadable()).isTrue());
  }

  @Test
  void aBucketNeedNotHaveTheNameOfAHost() throws IOException {
    serve(exchange -> answer(exchange, 200, exchange.getRequestURI().getPath()));
    String query = "?region=us-east-1&endpoint=http://127.0.0.1:" + server.getAddress().getPort();

    for (String bucket : List.of("ledger.2027", "ledger_archive")) {
      var config = new ArchiveConfig(URI.create("s3://" + bucket + "/p" + query), Path.of("key"));
      try (var named = ObjectStore.open(config.url())) {
        assertThat(named.get("a")).asString(UTF_8).isEqualTo("/" + bucket + "/p/a");
      }
    }
  }

  @Test
  void anEndpointWithoutASchemeIsRefused() {
    URI url = URI.create("s3://bucket/p?endpoint=127.0.0.1:9000");

    assertThatThrownBy(() -> new ArchiveConfig(url, Path.of("key")))
        .hasMessageContaining("https://");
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
