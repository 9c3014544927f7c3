package io.tidemark.system.front;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.api.Limits;
import io.tidemark.api.TxId;
import io.tidemark.api.history.CarriedHead;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import io.tidemark.system.front.Https.Answer;
import java.net.http.HttpClient;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** {@code POST /v1/calls} on real nodes. */
@ExtendWith(Rig.Shared.class)
@Timeout(120)
class ManyCallsIT {
  private final Rig rig;

  ManyCallsIT(Rig rig) {
    this.rig = rig;
  }

  @Test
  void eachCallHasItsOwnOutcomeAndAResendPaysNothing() throws Exception {
    Https bank = open("each");
    String body =
        calls(
            List.of(
                transfer("each", "é?", "5"),
                transfer("each", "nan", "NaN"),
                transfer("each", "much", "9000000"),
                "{\"procedure\": \"ledger.transfer\"}",
                "{\"request_id\": \"none\", \"procedure\": \"ledger.none\"}",
                transfer("other", "theirs", "1"),
                transfer("each", "twice", "7"),
                transfer("each", "twice", "7")));

    Answer first = bank.post("/v1/calls", body).ok();
    Answer again = rig.https(rig.leader(), rig.member("each")).post("/v1/calls", body).ok();

    assertThat(verdicts(first))
        .isEqualTo(verdicts(again))
        .containsExactly(
            "paid",
            "BAD_REQUEST",
            "declined",
            "BAD_REQUEST",
            "NOT_FOUND",
            "FORBIDDEN",
            "paid",
            "paid");
    assertThat(again.json().findValuesAsText("duplicate")).containsOnly("true");
    assertThat(again.json().findValuesAsText("txid"))
        .isEqualTo(first.json().findValuesAsText("txid"));
    assertThat(first.json().findValuesAsText("outcome")).containsOnly("refused");
    assertThat(received(bank, "each")).isEqualTo(12);
  }

  @Test
  void aCallIsTheSameRequestAloneInAListAndWithQuotedNumbers() throws Exception {
    Https bank = open("same");
    String txid =
        bank.post("/v1/call/ledger.transfer", arguments("same", "5"), "Idempotency-Key", "one")
            .ok()
            .text("txid");

    List<String> quoted =
        List.of(
            transfer("same", "one", "\"5\""),
            transfer("same", "much", "\"9007199254740993\""),
            transfer("same", "one", "6"));
    JsonNode results = bank.post("/v1/calls?numbers=strings", calls(quoted)).ok().json();

    assertThat(results.at("/results/0/txid").asText()).isEqualTo(txid);
    assertThat(results.at("/results/1/short/0/amount").textValue()).isEqualTo("9007199253740998");
    assertThat(results.at("/results/2/error").asText()).isEqualTo("REQUEST_ID_REUSED");
  }

  @Test
  void theLongestListPaysAndALongerOneRunsNothing() throws Exception {
    Https bank = open("long");
    List<String> calls =
        IntStream.rangeClosed(0, Limits.REQUEST_CALLS)
            .mapToObj(i -> transfer("long", "p" + i, "1"))
            .toList();

    Answer tooMany = bank.post("/v1/calls", calls(calls));
    Answer keyed = bank.post("/v1/calls", calls(calls.subList(0, 1)), "Idempotency-Key", "all");
    assertThat(tooMany.text("error") + " " + tooMany.text("outcome"))
        .isEqualTo("TOO_LARGE refused");
    assertThat(keyed.text("message")).contains("request_id");
    assertThat(bank.post("/v1/calls", calls(List.of())).ok().json().get("results")).isEmpty();
    assertThat(received(bank, "long")).isZero();

    // A cold node may leave some for a resend.
    String longest = calls(calls.subList(0, Limits.REQUEST_CALLS));
    List<String> verdicts;
    do {
      verdicts = verdicts(bank.post("/v1/calls", longest).ok());
      assertThat(verdicts)
          .hasSize(Limits.REQUEST_CALLS)
          .isSubsetOf("paid", "OVERLOADED", "UNKNOWN");
    } while (!verdicts.stream().allMatch("paid"::equals));
    assertThat(received(bank, "long")).isEqualTo(Limits.REQUEST_CALLS);
  }

  @Test
  void theReplysHeadReachesEveryCallAndALostHeadStopsThemAll() throws Exception {
    Https bank = open("heads");
    String body = calls(List.of(transfer("heads", "a", "1"), transfer("heads", "b", "1")));

    var reply = bank.send("POST", "/v1/calls", body, BodyHandlers.ofString());

    String head = reply.headers().firstValue(HeadsIT.UNSIGNED).orElseThrow();
    assertThat(new Answer(200, reply.body()).json().findValuesAsText("txid"))
        .hasSize(2)
        .allMatch(id -> TxId.parse(id).compareTo(CarriedHead.parse(head).head().id()) <= 0);
    String later = calls(List.of(transfer("heads", "c", "1")));
    var foreign = new Head(new Epoch(new HistoryId("f".repeat(32)), 0), new TxId(1, 1), 1);
    Answer refused =
        bank.post("/v1/calls", later, HeadsIT.UNSIGNED, CarriedHead.unsigned(foreign).token());
    assertThat(refused.text("error") + " " + refused.text("outcome")).isEqualTo("LOST refused");
    assertThat(received(bank, "heads")).isEqualTo(2);
  }

  private Https open(String bank) throws Exception {
    String accounts =
        """
        {"accounts": [{"account": "%s/from", "currency": "EUR", "balance": 1000000},
                      {"account": "%1$s/to", "currency": "EUR", "balance": 0}]}"""
            .formatted(bank);
    rig.https(rig.leader(), rig.admin()).post("/v1/call/ledger.open", accounts).ok();
    return rig.https(rig.follower(), rig.member(bank), HttpClient.Version.HTTP_1_1);
  }

  private static long received(Https node, String bank) {
    String account = "{\"account\": \"" + bank + "/to\"}";
    Answer answer = node.post("/v1/query/ledger.account?view=linearizable", account).ok();
    return answer.json().at("/result/balance").asLong(-1);
  }

  private static List<String> verdicts(Answer answer) {
    return answer
        .json()
        .get("results")
        .valueStream()
        .map(
            result ->
                result.path("status").asText().equals("Committed")
                    ? (result.get("declined").asBoolean() ? "declined" : "paid")
                    : result.path("error").asText())
        .toList();
  }

  private static String calls(List<String> calls) {
    return "{\"calls\": [" + String.join(", ", calls) + "]}";
  }

  private static String transfer(String bank, String id, String amount) {
    return "{\"request_id\": \"%s\", \"procedure\": \"ledger.transfer\", \"arguments\": %s}"
        .formatted(id, arguments(bank, amount));
  }

  private static String arguments(String bank, String amount) {
    return "{\"from\": \"%s/from\", \"to\": \"%1$s/to\", \"amount\": %s, \"currency\": \"EUR\"}"
        .formatted(bank, amount);
  }
}
