package io.tidemark.server.front.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import com.linecorp.armeria.common.AggregatedHttpRequest;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.tidemark.api.Json;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.EventPage;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.WriteRequest;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * One HTTP request as the message that it means, and the way to write its answer. A node and a
 * bank's gateway both speak through this, so their JSON is the same.
 */
public final class JsonRequest {
  private final RequestHeaders headers;
  private final ByteString body;
  private final Target target;
  private final boolean quotesNumbers;
  private final Message message;

  /** Throws if the request is malformed. */
  public JsonRequest(ServiceRequestContext context, AggregatedHttpRequest http) {
    headers = http.headers();
    body = UnsafeByteOperations.unsafeWrap(http.content().array());
    target = new Target(context.rawPath());
    quotesNumbers = NumbersAsStrings.areAskedFor(context.path(), target);
    message = HttpRoutes.parse(target, headers, body);
  }

  /**
   * A {@link Request}; the request for a feed, events or a backup; or, for a list of {@link
   * #calls}, the {@link WriteRequest} that they have in common.
   */
  public Message message() {
    return message;
  }

  /** Whether its arguments' numbers may be in quotes, which {@link QuotedArguments} takes off. */
  public boolean mayQuoteArguments() {
    return quotesNumbers
        && (!(message instanceof Request request)
            || request.hasQuery()
            || request.getWrite().hasCall());
  }

  /** Reads a list of calls, which can take some milliseconds. See {@link CallList#read}. */
  public CallList calls(IntConsumer admit, Supplier<QuotedArguments> quoted) {
    UnaryOperator<Request> prepare = quotesNumbers ? quoted.get()::unquote : request -> request;
    return CallList.read(body, (WriteRequest) message, admit, prepare);
  }

  /** Whether it asks for the next page of a stream, and not for the stream. */
  public boolean asksForOnePage() {
    return target.asksForOnePage();
  }

  /** The type of the answer, if it asks for a feed or for events. */
  public MediaType typeOfPages() {
    return asksForOnePage() ? MediaType.JSON : HttpApi.JSON_LINES;
  }

  public HttpData encode(EventPage page) {
    var lines = new EventLines(quotesNumbers);
    return asksForOnePage() ? lines.asOneObject(page) : lines.of(page);
  }

  /** The answer to a {@link Request}, which may have failed. */
  public HttpResponse respond(Reply reply) {
    if (reply.hasFailure()) {
      return Responses.error(headers.method(), Wire.exception(reply.getFailure()));
    }
    return reply.hasGet() && headers.method() == HttpMethod.GET
        ? Responses.value(reply.getGet(), prefersBareValue())
        : Responses.success(asAsked(reply));
  }

  /** The answer to a list of {@link #calls}. */
  public HttpResponse respond(List<Reply> replies) {
    ObjectNode answer = Json.MAPPER.createObjectNode();
    ArrayNode results = answer.putArray("results");
    int bytes = 0;
    for (Reply reply : replies) {
      results.add(
          reply.hasFailure()
              ? Responses.writeErrorBody(Wire.exception(reply.getFailure()))
              : JsonOutput.of(asAsked(reply).getWrite()));
      bytes += 64 + reply.getSerializedSize();
    }
    return Responses.success(answer, bytes);
  }

  private Reply asAsked(Reply reply) {
    return quotesNumbers ? NumbersAsStrings.in(reply) : reply;
  }

  /** JSON is the default, so it also wins where the header has only a wildcard for both. */
  private boolean prefersBareValue() {
    return headers.contains(HttpHeaderNames.ACCEPT)
        && MediaType.OCTET_STREAM.equals(
            headers.accept().stream()
                .filter(type -> type.qualityFactor() > 0)
                .map(MediaType::withoutParameters)
                .filter(type -> MediaType.JSON.is(type) || MediaType.OCTET_STREAM.is(type))
                .findFirst()
                .orElse(null));
  }
}
