package io.tidemark.system.front;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.api.Json;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.server.identity.Credential;
import io.tidemark.server.identity.Pem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.Base64;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A plain HTTPS client of one node: the JDK's, with nothing of Tidemark's client in it. */
final class Https implements AutoCloseable {
  record Answer(int code, String body) {
    JsonNode json() {
      try {
        return Json.MAPPER.readTree(body);
      } catch (IOException e) {
        throw new UncheckedIOException(code + " " + body, e);
      }
    }

    String text(String field) {
      return json().path(field).asText();
    }

    String value() {
      return decode(json().get("value"));
    }

    boolean lacksRecentRights() {
      return code == 503 && body.contains("cannot tell who may read");
    }

    Answer ok() {
      if (code != 200) {
        throw new AssertionError("expected 200, got " + this);
      }
      return this;
    }
  }

  private final URI node;
  private final HttpClient client;

  /** A null credential presents no certificate. */
  Https(ClusterFile cluster, String node, Credential credential, HttpClient.Version version) {
    this.node = cluster.node(node).url();
    this.client =
        HttpClient.newBuilder().version(version).sslContext(tls(cluster, credential)).build();
  }

  /**
   * Repeats a member's read while its node's rights are too old, as just after a long cut. That
   * refusal comes before anything is read, and any other answer is returned.
   */
  static Answer withRecentRights(Callable<Answer> read) {
    return await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .atMost(Duration.ofMinutes(1))
        .until(read, answer -> !answer.lacksRecentRights());
  }

  static String decode(JsonNode base64) {
    return new String(Base64.getDecoder().decode(base64.asText()), UTF_8);
  }

  static String encode(String text) {
    return Base64.getEncoder().encodeToString(text.getBytes(UTF_8));
  }

  Answer get(String target) {
    return send("GET", target, "");
  }

  Answer put(String target, String body) {
    return send("PUT", target, body);
  }

  Answer post(String target, String body, String... headers) {
    return send("POST", target, body, headers);
  }

  Answer send(String method, String target, String body, String... headers) {
    var response = send(method, target, body, HttpResponse.BodyHandlers.ofString(), headers);
    return new Answer(response.statusCode(), response.body());
  }

  /** The pages of a feed, as they come. */
  Stream<JsonNode> lines(String target) {
    return send("GET", target, "", HttpResponse.BodyHandlers.ofLines())
        .body()
        .map(line -> new Answer(200, line).json());
  }

  <T> HttpResponse<T> send(
      String method,
      String target,
      String body,
      HttpResponse.BodyHandler<T> as,
      String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(node + target))
            .timeout(Duration.ofSeconds(30))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    try {
      return client.send((headers.length == 0 ? request : request.headers(headers)).build(), as);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  static SSLContext tls(ClusterFile cluster, Credential credential) {
    try {
      char[] password = {'x'};
      KeyStore store = KeyStore.getInstance("JKS");
      store.load(null, null);
      store.setCertificateEntry("ca", Pem.readCertificates(Path.of(cluster.ca())).getFirst());
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      if (credential != null) {
        Certificate[] chain = {credential.certificate()};
        store.setKeyEntry("own", credential.key(), password, chain);
      }
      var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(store, password);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException | IOException e) {
      throw new AssertionError(e);
    }
  }
}
