package io.tidemark.lab.bench.wide;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectReader;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TxId;
import io.tidemark.server.identity.Credential;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** JSON over HTTPS to one node, through the JDK's own client. */
public final class HttpsDoor implements Door.WithFeed {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final ObjectReader REPLIES =
      Json.MAPPER
          .readerFor(Body.class)
          .without(
              DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /** The fields that are read from any reply, or from any part of one. */
  private record Body(
      Bytes value,
      TxId version,
      TxId asOf,
      String status,
      @Nullable String next,
      List<Body> values,
      List<Body> rows,
      List<Body> transactions,
      List<Body> changes,
      TxId through) {}

  private final URI node;
  private final HttpClient http;

  public HttpsDoor(URI node, Path ca, Credential caller) throws IOException {
    this.node = node;
    var tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(ca.toFile())
                .keyManager(caller.key(), caller.certificate())
                .build();
    http =
        HttpClient.newBuilder()
            .sslContext(tls.context())
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
  }

  @Override
  public String name() {
    return "https";
  }

  @Override
  public void put(Map<Bytes, Bytes> rows) {
    commit(List.of(), rows);
  }

  @Override
  public TxId settle() {
    return post("/v1/get?view=linearizable", Map.of("keys", List.of())).asOf();
  }

  @Override
  public List<Bytes> get(List<Bytes> keys, Sight sight, TxId version) {
    String query =
        sight == Sight.AT_VERSION
            ? "?at=" + version
            : "?view=" + sight.name().toLowerCase(Locale.ROOT);
    if (keys.size() == 1) {
      return List.of(json(request(path(keys.getFirst()) + query)).value());
    }
    var names = keys.stream().map(key -> Map.of("table", TABLE, "key", key)).toList();
    return post("/v1/get" + query, Map.of("keys", names)).values().stream()
        .map(Body::value)
        .toList();
  }

  @Override
  public List<Bytes> scan(KeyRange range) {
    String path =
        "/v1/scan/%s?limit=10000&from=%s&to=%s"
            .formatted(
                TABLE,
                escape(range.from().asUtf8()),
                escape(Objects.requireNonNull(range.to()).asUtf8()));
    List<Bytes> values = new ArrayList<>();
    Body page = json(request(path + "&view=committed"));
    while (true) {
      page.rows().forEach(row -> values.add(row.value()));
      if (page.next() == null) {
        return values;
      }
      page = json(request(path + "&at=" + page.asOf() + "&next=" + escape(page.next())));
    }
  }

  @Override
  public void update(Bytes key, UnaryOperator<Bytes> change) {
    Body row = json(request(path(key)));
    commit(
        List.of(Map.of("table", TABLE, "key", key, "version", row.version())),
        Map.of(key, change.apply(row.value())));
  }

  @Override
  public long follow(TxId after, TxId through) {
    long changes = 0;
    try (InputStream body =
            send(
                request("/v1/feed?tables=" + TABLE + "&after=" + after),
                BodyHandlers.ofInputStream());
        MappingIterator<Body> pages = REPLIES.readValues(body)) {
      for (TxId position = after; position.compareTo(through) < 0; ) {
        Body page = pages.nextValue();
        changes += page.transactions().stream().mapToLong(tx -> tx.changes().size()).sum();
        position = page.through();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return changes;
  }

  private void commit(List<Object> reads, Map<Bytes, Bytes> rows) {
    var mutations =
        rows.entrySet().stream()
            .map(row -> Map.of("table", TABLE, "key", row.getKey(), "put", row.getValue()))
            .toList();
    Body reply = post("/v1/commit", Map.of("reads", reads, "mutations", mutations));
    if (!reply.status().equals("Committed")) {
      throw new IllegalStateException("a write over HTTPS was not Committed: " + reply);
    }
  }

  private Body post(String path, Object body) {
    return json(request(path).POST(BodyPublishers.ofByteArray(Json.write(body).array())));
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(node.resolve(path)).timeout(TIMEOUT);
  }

  private Body json(HttpRequest.Builder request) {
    try {
      return REPLIES.readValue(send(request, BodyHandlers.ofByteArray()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private <T> T send(HttpRequest.Builder request, BodyHandler<T> handler) throws IOException {
    try {
      HttpResponse<T> response = http.send(request.build(), handler);
      if (response.statusCode() != 200) {
        String reason = response.body() instanceof byte[] text ? Bytes.wrap(text).asUtf8() : "";
        throw new IOException(
            "%s gave %d %s".formatted(response.uri(), response.statusCode(), reason));
      }
      return response.body();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
  }

  private static String path(Bytes key) {
    return "/v1/kv/" + TABLE + "/" + escape(key.asUtf8());
  }

  private static String escape(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8);
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
