package io.tidemark.server.front.http;

import com.fasterxml.jackson.core.JsonParser;
import com.google.protobuf.ByteString;
import io.tidemark.api.json.WrittenJson;
import io.tidemark.wire.v1.Reply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;

/** Quotes the numbers in a procedure's result, since JavaScript rounds those above 2^53. */
final class NumbersAsStrings {
  private NumbersAsStrings() {}

  /** Only a request whose reply has a result, or events, takes the parameter. */
  static boolean areAskedFor(String path, Target target) {
    return (path.startsWith("/v1/call/")
            || path.equals("/v1/calls")
            || path.startsWith("/v1/query/")
            || path.startsWith("/v1/request/")
            || path.endsWith("/events")
            || path.endsWith("/events/page"))
        && target.choice("numbers", Map.of("strings", true), false);
  }

  static Reply in(Reply reply) {
    Reply.Builder quoted = reply.toBuilder();
    if (reply.hasQuery()) {
      quoted.getQueryBuilder().setResult(quote(reply.getQuery().getResult()));
    } else if (reply.hasWrite()) {
      quoted.getWriteBuilder().setResult(quote(reply.getWrite().getResult()));
      if (reply.getWrite().hasShort()) {
        quoted.getWriteBuilder().setShort(quote(reply.getWrite().getShort()));
      }
    }
    return quoted.build();
  }

  static ByteString quote(ByteString json) {
    byte[] plain = json.toByteArray();
    ByteString.Output quoted = ByteString.newOutput();
    int copied = 0;
    try (JsonParser in = WrittenJson.tokensOf(plain)) {
      while (in.nextToken() != null) {
        if (in.currentToken().isNumeric()) {
          int start = WrittenJson.offsetOf(in);
          quoted.write(plain, copied, start - copied);
          quoted.write('"');
          quoted.write(plain, start, in.getTextLength());
          quoted.write('"');
          copied = start + in.getTextLength();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    quoted.write(plain, copied, plain.length - copied);
    return quoted.toByteString();
  }
}
