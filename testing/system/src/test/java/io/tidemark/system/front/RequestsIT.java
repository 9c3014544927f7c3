package io.tidemark.system.front;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.tidemark.api.Role;
import io.tidemark.system.front.Https.Answer;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.WriteRequest;
import java.io.IOException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** What became of a request: by look-up, by cancellation and in the feed, through a follower. */
@ExtendWith(Rig.Shared.class)
class RequestsIT {
  private final Rig rig;
  private final Https leader;
  private final Https follower;
  private final Https stranger;

  RequestsIT(Rig rig) throws IOException {
    this.rig = rig;
    leader = rig.https(rig.leader(), rig.member("asker"));
    follower = rig.https(rig.follower(), rig.member("asker"));
    stranger = rig.https(rig.follower(), rig.member("stranger"));
  }

  @Test
  void aRequestIsFoundOnAnyNodeAsSoonAsItIsCommittedAndOnlyByItsSender() {
    String id = LocalDate.now(ZoneOffset.UTC) + "/ref/1";
    assertThat(follower.get("/v1/request/" + id).code()).isEqualTo(404);
    String txid = put(id).ok().text("txid");

    for (Answer found :
        new Answer[] {
          follower.get("/v1/request/" + id), follower.post("/v1/request/" + id + "/cancel", "")
        }) {
      assertThat(found.ok().text("txid")).isEqualTo(txid);
      assertThat(found.text("status")).isEqualTo("Committed");
      assertThat(found.text("declined")).isEqualTo("false");
      assertThat(found.json().has("cancelled")).isFalse();
    }
    assertThat(stranger.get("/v1/request/" + id).code()).isEqualTo(404);
    assertThat(stranger.get("/v1/request/" + id).text("message"))
        .contains("of the member stranger is not Committed");
  }

  @Test
  void aCancelledRequestNeverRuns() {
    assertThat(follower.post("/v1/request/late/cancel", "").ok().text("cancelled"))
        .isEqualTo("true");

    assertThat(put("late").ok().text("declined")).isEqualTo("true");
    assertThat(follower.get("/v1/request/late").ok().text("cancelled")).isEqualTo("true");
    assertThat(leader.get("/v1/kv/requests/asker/late").code()).isEqualTo(404);
  }

  @Test
  void aCancellationNamesWhoseRequestItStopsAndAnothersStillRuns() {
    assertThat(stranger.post("/v1/request/shared/cancel", "").ok().text("cancelled_for"))
        .isEqualTo("stranger");
    assertThat(stranger.get("/v1/request/shared").ok().text("cancelled_for")).isEqualTo("stranger");
    assertThat(rig.client(rig.follower()).cancel("shared").cancelledFor()).hasValue("admin");

    assertThat(put("shared").ok().text("declined")).isEqualTo("false");
  }

  @Test
  void aQuotedIdIsRefusedOverHttpsAndGrpc() throws Exception {
    String path = "/v1/kv/requests/asker/quoted";
    var cancel =
        WriteRequest.newBuilder().setRequestId(ByteString.copyFromUtf8("\"q\"")).setCancel(true);
    Reply reply =
        rig.grpc(rig.follower(), rig.member("asker"))
            .ask(Request.newBuilder().setWrite(cancel).build());

    assertThat(reply.getFailure().getMessage()).contains("double quotes");
    assertThat(follower.send("PUT", path, "x", "Idempotency-Key", "\"q\"").text("message"))
        .contains("double quotes");
    assertThat(leader.get(path).code()).isEqualTo(404);
  }

  @Test
  void aWriteThatSaysNotToCancelCancelsNothing() throws Exception {
    var write =
        WriteRequest.newBuilder().setRequestId(ByteString.copyFromUtf8("kept")).setCancel(false);
    Reply reply =
        rig.grpc(rig.follower(), rig.member("asker"))
            .ask(Request.newBuilder().setWrite(write).build());

    assertThat(reply.getFailure().getCode()).isEqualTo("BAD_REQUEST");
    assertThat(put("kept").ok().text("declined")).isEqualTo("false");
  }

  @Test
  void anIdDatedBeforeTheRetentionIsTooOldToRunOrToTell() {
    assertThat(put("2020-01-01/ref").text("error")).isEqualTo("REQUEST_EXPIRED");
    assertThat(follower.get("/v1/request/2020-01-01/ref").code()).isEqualTo(410);
    assertThat(follower.post("/v1/request/2020-01-01/ref/cancel", "").code()).isEqualTo(410);
  }

  @Test
  void theFeedShowsWhoAskedAndTheOutcomeOnlyToTheCallerAndToAuditors() throws IOException {
    Https admin = rig.https(rig.leader(), rig.admin());
    String account = "{\"account\":\"%s/feed\",\"currency\":\"FED\",\"balance\":5}";
    String accounts = account.formatted("asker") + "," + account.formatted("stranger");
    String start =
        admin.post("/v1/call/ledger.open", "{\"accounts\":[" + accounts + "]}").ok().text("txid");
    String pay =
        "{\"from\":\"asker/feed\",\"to\":\"stranger/feed\",\"amount\":%d,\"currency\":\"FED\"}";
    leader.post("/v1/call/ledger.transfer", pay.formatted(9), "Idempotency-Key", "too-much").ok();
    long before = System.currentTimeMillis();
    leader.post("/v1/call/ledger.transfer", pay.formatted(1), "Idempotency-Key", "paid").ok();

    for (Https reader :
        List.of(follower, rig.https(rig.follower(), rig.issue("eye", Role.AUDITOR)))) {
      List<JsonNode> both = feed(reader, start, 2);
      assertThat(both)
          .map(one -> one.get("request_id").asText())
          .containsExactly("too-much", "paid");
      assertThat(both).map(one -> one.get("caller").asText()).containsOnly("asker");
      assertThat(both.getFirst().at("/outcome/result/declined").asText())
          .isEqualTo("insufficient_funds");
      assertThat(both.getFirst().get("changes")).isEmpty();
    }
    JsonNode payees = feed(stranger, start, 1).getFirst();
    assertThat(payees.fieldNames())
        .toIterable()
        .containsOnly("txid", "changes", "time_ms", "procedure");
    assertThat(payees.get("procedure").asText()).isEqualTo("ledger.transfer");
    assertThat(payees.get("time_ms").asLong())
        .isBetween(before - 1000, System.currentTimeMillis() + 1000);
  }

  private static List<JsonNode> feed(Https reader, String after, int count) {
    try (var pages = reader.lines("/v1/feed?after=" + after)) {
      return pages.flatMap(page -> page.get("transactions").valueStream()).limit(count).toList();
    }
  }

  private Answer put(String id) {
    return leader.send("PUT", "/v1/kv/requests/asker/" + id, "x", "Idempotency-Key", id);
  }

  @Test
  void amountsComeAsExactStringsOnRequest() throws Exception {
    Https admin = rig.https(rig.leader(), rig.admin());
    admin
        .post(
            "/v1/call/ledger.open",
            "{\"accounts\": [{\"account\": \"rich/1\", \"currency\": \"XJS\", \"balance\": 9007199254740993}, {\"account\": \"rich/2\", \"currency\": \"XJS\", \"balance\": 0}]}")
        .ok();
    Https rich = rig.https(rig.leader(), rig.member("rich"));
    String account = "{\"account\": \"rich/1\"}";
    String tooMuch =
        "{\"from\": \"rich/2\", \"to\": \"rich/1\", \"amount\": 7, \"currency\": \"XJS\"}";

    assertThat(rich.post("/v1/query/ledger.account", account).body())
        .contains("\"balance\":9007199254740993,");
    assertThat(rich.post("/v1/query/ledger.account?numbers=strings", account).body())
        .contains("\"balance\":\"9007199254740993\",");
    assertThat(rich.post("/v1/call/ledger.transfer?numbers=strings", tooMuch).body())
        .contains("\"short\":[{\"key\":\"rich/2,XJS\",\"amount\":\"7\"}]");
    assertThat(rich.get("/v1/status?numbers=strings").code()).isEqualTo(400);
  }
}
