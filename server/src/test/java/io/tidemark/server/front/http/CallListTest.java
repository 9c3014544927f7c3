package io.tidemark.server.front.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.server.front.request.ManyReplies;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.WriteReply;
import io.tidemark.wire.v1.WriteRequest;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.NotEmpty;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallListTest {
  private static final String GOOD = "{'request_id':'r','procedure':'p','arguments':{'a':1}}";

  private static CallList read(String body) {
    return read(ByteString.copyFromUtf8(body.replace('\'', '"')));
  }

  private static CallList read(ByteString body) {
    return CallList.read(body, WriteRequest.getDefaultInstance(), _ -> {}, request -> request);
  }

  @Property(tries = 300, seed = "1")
  void anyTextSurvivesAsAnIdAndInArguments(
      @ForAll @NotEmpty String id,
      @ForAll Map<String, List<String>> arguments,
      @ForAll boolean wide)
      throws IOException {
    var call = Map.of("request_id", id, "procedure", "p", "arguments", arguments);
    var writer = wide ? Json.MAPPER.writerWithDefaultPrettyPrinter() : Json.MAPPER.writer();

    CallList list =
        read(ByteString.copyFrom(writer.writeValueAsBytes(Map.of("calls", List.of(call, call)))));

    WriteRequest second = list.requests().get(1).getWrite();
    assertThat(second.getRequestId().toStringUtf8()).isEqualTo(id);
    assertThat(Json.MAPPER.readTree(second.getCall().getArguments().toByteArray()))
        .isEqualTo(Json.MAPPER.<JsonNode>valueToTree(arguments));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "7",
        "null",
        "[]",
        "{}",
        "{'procedure':'p'}",
        "{'request_id':'r'}",
        "{'request_id':'','procedure':'p'}",
        "{'request_id':17,'procedure':'p'}",
        "{'request_id':null,'procedure':'p'}",
        "{'request_id':'\\ud800','procedure':'p'}",
        "{'request_id':'\\x','procedure':'p'}",
        "{'request_id':'r','request_id':'s','procedure':'p'}",
        "{'request_id':'r','procedure':'p','argument':{}}",
        "{'request_id':'r' 'procedure':'p'}",
        "{'request_id':'r','procedure':'p',}",
        "{'request_id':'r','procedure':'p']"
      })
  void aBadCallIsRefusedAloneAndInItsPlace(String bad) {
    CallList list = read("{'calls':[%s,%s,%1$s]}".formatted(GOOD, bad));

    assertThat(list.requests()).map(Request::getTag).containsExactly(0L, 2L);
    list.requests().forEach(good -> list.replies().add(result(good.getTag(), 0)));
    assertThat(list.replies().all())
        .map(reply -> reply.getFailure().getCode())
        .containsExactly("", "BAD_REQUEST", "");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'a':NaN}", "{'a':1,'a':2}", "[[[[[[[[1]]]]]]]]", "'}'", "-1e5"})
  void argumentsAreLeftForTheirRunToJudge(String arguments) {
    String call = "{'arguments': %s ,'request_id':'r','procedure':'p'}".formatted(arguments);

    Request request = read("\uFEFF {'calls':[" + call + "]}\n").requests().getFirst();

    assertThat(request.getWrite().getCall().getArguments().toStringUtf8())
        .isEqualTo(arguments.replace('\'', '"'));
  }

  @Test
  void aBodyThatIsCutShortAnywhereRunsNoCall() {
    String whole = "{'calls':[%s,{'request_id':'a\\\\','procedure':'p'}]}".formatted(GOOD);
    assertThat(read(whole).requests()).hasSize(2);

    for (int length = 0; length < whole.length(); length++) {
      assertRefused(whole.substring(0, length), ErrorCode.BAD_REQUEST);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "[]",
        "{'calls':null}",
        "{'calls':[,]}",
        "{'calls':[],'calls':[]}",
        "{'calls':[],'wait':true}",
        "{'calls':[]}{}"
      })
  void anythingButOneListIsRefusedWhole(String body) {
    assertRefused(body, ErrorCode.BAD_REQUEST);
  }

  @Test
  void theListHasALimit() {
    String full = String.join(",", Collections.nCopies(Limits.REQUEST_CALLS, GOOD));

    assertThat(read("{'calls':[" + full + "]}").requests()).hasSize(Limits.REQUEST_CALLS);
    assertRefused("{'calls':[" + full + "," + GOOD + "]}", ErrorCode.TOO_LARGE);
  }

  @Test
  void largeResultsPastTheLimitAreUnknownAndSmallOnesStillCome() {
    var replies = new ManyReplies(101);
    for (int tag = 0; tag < 100; tag++) {
      replies.add(result(tag, Limits.RESULT_BYTES));
    }
    replies.add(result(100, 50));

    assertThat(replies.heldBytes()).isLessThan(Limits.REQUEST_RESULTS_BYTES + 100 * 256);
    assertThat(replies.all().get(0).hasWrite()).isTrue();
    assertThat(replies.all().get(99).getFailure().getCode()).isEqualTo("UNKNOWN");
    assertThat(replies.all().get(100).hasWrite()).isTrue();
  }

  private static Reply result(long tag, int bytes) {
    var write = WriteReply.newBuilder().setResult(ByteString.copyFrom(new byte[bytes]));
    return Reply.newBuilder().setTag(tag).setWrite(write).build();
  }

  private static void assertRefused(String body, ErrorCode code) {
    assertThatThrownBy(() -> read(body), body)
        .isInstanceOfSatisfying(
            TidemarkException.class, error -> assertThat(error.code()).isEqualTo(code));
  }
}
