package io.tidemark.server.front.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.RequestHeaders;
import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Commit;
import io.tidemark.wire.v1.EventsRequest;
import io.tidemark.wire.v1.FeedRequest;
import io.tidemark.wire.v1.Request;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpRoutesTest {
  private static Request parse(HttpMethod method, String target, String body) {
    return (Request)
        HttpRoutes.parse(
            new Target(target), RequestHeaders.of(method, "/"), ByteString.copyFromUtf8(body));
  }

  private static ByteString keyOf(String target) {
    return parse(HttpMethod.GET, target, "").getGet().getKeys(0).getKey();
  }

  @Property(tries = 200, seed = "1")
  void anyBytesCanBeAKey(@ForAll @Size(min = 1) byte[] key) {
    StringBuilder target = new StringBuilder("/v1/kv/t/");
    for (byte b : key) {
      target.append("%%%02x".formatted(b));
    }

    assertThat(keyOf(target.toString()).toByteArray()).isEqualTo(key);
  }

  @Test
  void aKeyKeepsItsSlashesAndPlusSigns() {
    assertThat(keyOf("/v1/kv/t/a//b+c/?view=committed").toStringUtf8()).isEqualTo("a//b+c/");
  }

  @Test
  void aCancelCarriesItsFirstAttempt() {
    var headers = RequestHeaders.of(HttpMethod.POST, "/", "tidemark-first-attempt-ms", "1234");
    var cancel =
        (Request) HttpRoutes.parse(new Target("/v1/request/r/cancel"), headers, ByteString.EMPTY);

    assertThat(cancel.getWrite().getCancel()).isTrue();
    assertThat(cancel.getWrite().getFirstAttemptMs()).isEqualTo(1234);
  }

  @Test
  void aRequestIdInAHeaderIsUtf8AsInAUrl() {
    var target = "/v1/kv/t/k";
    var latin1 = RequestHeaders.of(HttpMethod.PUT, "/", "idempotency-key", "Müller");
    assertThatThrownBy(() -> HttpRoutes.parse(new Target(target), latin1, ByteString.EMPTY))
        .isInstanceOf(TidemarkException.class)
        .hasMessageContainingAll("UTF-8", "/v1/request/%4D%FC%6C%6C%65%72");

    var utf8 = RequestHeaders.of(HttpMethod.PUT, "/", "idempotency-key", "MÃ¼ller");
    var put = (Request) HttpRoutes.parse(new Target(target), utf8, ByteString.EMPTY);
    assertThat(put.getWrite().getRequestId().toStringUtf8()).isEqualTo("Müller");
  }

  @Test
  void aFeedCanAskForAppendsOnly() {
    var headers = RequestHeaders.of(HttpMethod.GET, "/");
    var feed =
        HttpRoutes.parse(new Target("/v1/feed?appends_only=true"), headers, ByteString.EMPTY);

    assertThat(feed).isEqualTo(FeedRequest.newBuilder().setAppendsOnly(true).build());
  }

  @Test
  void aScanStaysWithinItsPrefix() {
    Request scan = parse(HttpMethod.GET, "/v1/scan/t?prefix=b/&from=a&to=z&next=Yi94", "");

    assertThat(Wire.range(scan.getScan().getRange()))
        .isEqualTo(new KeyRange(Bytes.utf8("b/x"), Bytes.utf8("b0")));
  }

  @Test
  void aCommitIsReadFromJson() {
    String json =
        """
        {"reads": [{"table": "t", "key": "YQ==", "version": "2.40"}],
         "mutations": [{"table": "t", "key": "Yg==", "add": {"delta": -5, "min": 0}}]}
        """;

    Commit commit = parse(HttpMethod.POST, "/v1/commit", json).getWrite().getCommit();

    assertThat(commit.getReads(0).getVersion().getSeqno()).isEqualTo(40);
    assertThat(commit.getMutations(0).getAdd().getDelta()).isEqualTo(-5);
    assertThat(commit.getMutations(0).getAdd().hasMin()).isTrue();
    assertThat(commit.getMutations(0).getAdd().hasMax()).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GET  | /v1/kv/t/k?veiw=committed      |                                                | veiw
          GET  | /v1/kv/t/k?view=fresh          |                                                | linearizable
          GET  | /v1/kv/t/k?at=1.1&at=1.2       |                                                | twice
          GET  | /v1/kv/t/k?at=-1.2             |                                                | 2.451
          GET  | /v1/kv/t/%zz                   |                                                | percent
          GET  | /v1/kv/t                       |                                                | key
          GET  | /v1/status/more                |                                                | more
          GET  | /v1/scan/t?limit=-1            |                                                | limit
          POST | /v1/commit                     | {"mutation": []}                               | mutation
          POST | /v1/commit                     | {"mutations": [{"put": "", "delete": true}]}   | only
          POST | /v1/commit                     | {"mutations": [{"add": {"delta": 1.5}}]}       | integer
          POST | /v1/commit                     | {"mutations": [{"add": {"min": null}}]}        | integer
          POST | /v1/commit                     | {"mutations": [{"key": "not base64"}]}         | Base64
          POST | /v1/commit                     | {"mutations": [{"table": "t\\ud83d"}]}         | surrogate
          POST | /v1/status                     |                                                | there is no
          """)
  void aMistakeIsRefusedByName(HttpMethod method, String target, String body, String named) {
    assertThatThrownBy(() -> parse(method, target, body == null ? "" : body))
        .isInstanceOf(TidemarkException.class)
        .hasMessageContaining(named);
  }

  @Test
  void aBodyIsRefusedAtItsFirstMistakeWithoutReadingTheRest() {
    assertThatThrownBy(() -> parse(HttpMethod.POST, "/v1/get", "{\"keys\":[[[ not JSON"))
        .hasMessageContaining("keys must be an object");
    String endless = "{\"mutations\":[" + "{},".repeat(Limits.TRANSACTION_KEYS + 1) + "not JSON";
    assertThatThrownBy(() -> parse(HttpMethod.POST, "/v1/commit", endless))
        .hasMessageContaining("over the limit");
  }

  @ParameterizedTest
  @CsvSource({
    "PUT, /v1/kv/t/k",
    "DELETE, /v1/kv/t/k",
    "POST, /v1/call/p",
    "POST, /v1/commit",
    "POST, /v1/request/r/cancel",
    "DELETE, /v1/pins/1",
    "POST, /v1/revoke?name=north",
    "POST, /v1/transfer-leader"
  })
  void aHeaderThatWouldQualifyAChangeIsRefusedByName(HttpMethod method, String target) {
    for (String name :
        List.of(
            "if-match",
            "if-none-match",
            "if-unmodified-since",
            "if",
            "content-range",
            "content-encoding",
            "x-http-method-override")) {
      var headers = RequestHeaders.of(method, "/", name, "*");
      assertThatThrownBy(
              () -> HttpRoutes.parse(new Target(target), headers, ByteString.copyFromUtf8("{}")))
          .isInstanceOf(TidemarkException.class)
          .hasMessageContaining('"' + name + '"');
    }
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /v1/kv/t/k, if-modified-since, 0",
    "POST, /v1/query/q, if-none-match, *",
    "PUT, /v1/kv/t/k, content-encoding, identity"
  })
  void aConditionOnAReadAndAnUnencodedBodyPass(
      HttpMethod method, String target, String name, String value) {
    var headers = RequestHeaders.of(method, "/", name, value);

    assertThat(HttpRoutes.parse(new Target(target), headers, ByteString.EMPTY))
        .isEqualTo(parse(method, target, ""));
  }

  @Test
  void anApplicationHasItsEventsUnlessThePathNamesATable() {
    var headers = RequestHeaders.of(HttpMethod.GET, "/");
    for (String name : List.of("receipts", "tx", "status", "feed", "backup", "tables", "shop")) {
      assertThat(HttpRoutes.parse(new Target("/v1/" + name + "/events"), headers, ByteString.EMPTY))
          .isEqualTo(EventsRequest.newBuilder().setApplication(name).build());
    }
    assertThat(parse(HttpMethod.GET, "/v1/scan/events", "").hasScan()).isTrue();
    assertThat(keyOf("/v1/kv/events/page").toStringUtf8()).isEqualTo("page");
  }
}
