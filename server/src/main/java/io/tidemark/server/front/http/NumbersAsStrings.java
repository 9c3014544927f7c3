package io.tidemark.server.front.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.google.protobuf.ByteString;
import io.tidemark.api.Json;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Reply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;

/** Quotes the numbers in a procedure's result, since JavaScript rounds those above 2^53. */
final class NumbersAsStrings {
  private NumbersAsStrings() {}

  /** Only a request whose reply has a result takes the parameter. */
  static boolean areAskedFor(String path, Target target) {
    return (path.startsWith("/v1/call/")
            || path.startsWith("/v1/query/")
            || path.startsWith("/v1/request/"))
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

  private static ByteString quote(ByteString json) {
    ByteString.Output quoted = ByteString.newOutput();
    try (JsonParser in = Json.parser(Wire.bytes(json));
        JsonGenerator out = Json.MAPPER.createGenerator(quoted)) {
      while (in.nextToken() != null) {
        if (in.currentToken().isNumeric()) {
          out.writeString(in.getText());
        } else {
          out.copyCurrentEvent(in);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return quoted.toByteString();
  }
}
