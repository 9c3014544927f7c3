package io.tidemark.server.front.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.WriteReply;
import org.junit.jupiter.api.Test;

/** Whatever a procedure has returned can be quoted. */
class NumbersAsStringsTest {
  @Test
  void onlyTheNumbersChangeWhateverTheNamesAre() {
    String json = "{'\\uD83C':%s,'é\\\\uD1':[%s,{'a':%s},'2'],'z':%s}".replace('\'', '"');

    assertThat(quoted(json.formatted("1", "-0.50", "1e3", "0")))
        .isEqualTo(json.formatted("\"1\"", "\"-0.50\"", "\"1e3\"", "\"0\""));
    assertThat(quoted("-17")).isEqualTo("\"-17\"");
  }

  @Test
  void aNumberOfAnyLengthIsQuotedAsItWasWritten() {
    String digits = "7".repeat(1500);
    assertThat(quoted("[%s,-0.%1$s,1E+400]".formatted(digits)))
        .isEqualTo("[\"%s\",\"-0.%1$s\",\"1E+400\"]".formatted(digits));
  }

  @Test
  void whatARequestMayNotContainIsLeftAsItIs() {
    String longName = "{\"%s\":true}".formatted("n".repeat(60_000));
    String deep = "[".repeat(1500) + "]".repeat(1500);
    String twice = "{\"a\":true,\"a\":false}";
    assertThat(quoted(longName)).isEqualTo(longName);
    assertThat(quoted(deep)).isEqualTo(deep);
    assertThat(quoted(twice)).isEqualTo(twice);
  }

  private static String quoted(String result) {
    var write = WriteReply.newBuilder().setResult(ByteString.copyFromUtf8(result));
    Reply reply = NumbersAsStrings.in(Reply.newBuilder().setWrite(write).build());
    return reply.getWrite().getResult().toStringUtf8();
  }
}
