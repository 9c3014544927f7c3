package io.tidemark.server.front.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.google.protobuf.ByteString;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.store.Catalog;
import io.tidemark.store.txn.request.QuotedNumbers;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Call;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;

/** Quotes the numbers in a procedure's result, since JavaScript rounds those above 2^53. */
final class NumbersAsStrings {
  /** A result has been accepted as it is, so none of the limits on a request's JSON apply. */
  private static final JsonFactory ANY_RESULT =
      JsonFactory.builder()
          .streamWriteConstraints(
              StreamWriteConstraints.builder().maxNestingDepth(Integer.MAX_VALUE).build())
          .build();

  private NumbersAsStrings() {}

  /** Only a request whose reply has a result, or events, takes the parameter. */
  static boolean areAskedFor(String path, Target target) {
    return (path.startsWith("/v1/call/")
            || path.startsWith("/v1/query/")
            || path.startsWith("/v1/request/")
            || path.endsWith("/events")
            || path.endsWith("/events/page"))
        && target.choice("numbers", Map.of("strings", true), false);
  }

  /** The call or the query, with its {@link QuotedArguments} as numbers. */
  static Request unquote(Request request, Catalog catalog) {
    Request.Builder plain = request.toBuilder();
    Call.Builder call =
        request.hasQuery()
            ? plain.getQueryBuilder().getCallBuilder()
            : plain.getWriteBuilder().getCallBuilder();
    Bytes arguments =
        QuotedArguments.unquote(catalog, call.getProcedure(), Wire.bytes(call.getArguments()));
    call.setArguments(
        Wire.bytes(
            request.getWrite().getRequestId().isEmpty()
                ? arguments
                : QuotedNumbers.mark(arguments)));
    return plain.build();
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
    ByteString.Output quoted = ByteString.newOutput();
    try (JsonParser in = Json.parserOfWritten(Wire.bytes(json));
        JsonGenerator out = ANY_RESULT.createGenerator(quoted)) {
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
