package io.tidemark.server.front.http;

import com.google.protobuf.ByteString;
import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.server.front.request.ManyReplies;
import io.tidemark.wire.v1.Call;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.WriteRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;

/**
 * The body of {@code POST /v1/calls}.
 *
 * @param requests the calls that are well formed, each tagged with its place in the list
 * @param replies already has the refusal of each of the others
 */
public record CallList(List<Request> requests, ManyReplies replies) {
  private static final ByteString BYTE_ORDER_MARK = ByteString.copyFromUtf8("\uFEFF");
  private static final Set<String> FIELDS = Set.of("request_id", "procedure", "arguments");

  /**
   * Throws only if the body is no list of calls, is too long a one, or is not admitted.
   *
   * @param common what the request's headers say of all its calls
   * @param admit is given the number of calls before any is read, and may refuse them all
   * @param prepare is applied to each call, and may refuse it
   */
  static CallList read(
      ByteString body, WriteRequest common, IntConsumer admit, UnaryOperator<Request> prepare) {
    List<ByteString> calls = split(body);
    admit.accept(calls.size());
    var replies = new ManyReplies(calls.size());
    List<Request> requests = new ArrayList<>(calls.size());
    for (int place = 0; place < calls.size(); place++) {
      try {
        WriteRequest.Builder write = write(calls.get(place), common);
        requests.add(prepare.apply(Request.newBuilder().setTag(place).setWrite(write).build()));
      } catch (TidemarkException refusal) {
        replies.fail(place, refusal);
      }
    }
    return new CallList(requests, replies);
  }

  private static List<ByteString> split(ByteString body) {
    ByteString json =
        body.startsWith(BYTE_ORDER_MARK) ? body.substring(BYTE_ORDER_MARK.size()) : body;
    ByteString list = required(fields(json, "the body", Set.of("calls")), "the body", "calls");
    List<ByteString> calls = new ArrayList<>();
    JsonSpans.forEachElement(
        list,
        "calls",
        call -> {
          calls.add(call);
          Limits.require("the number of calls", calls.size(), Limits.REQUEST_CALLS);
        });
    return calls;
  }

  private static WriteRequest.Builder write(ByteString call, WriteRequest common) {
    Map<String, ByteString> fields = fields(call, "a call", FIELDS);
    String requestId = JsonSpans.text(required(fields, "a call", "request_id"), "request_id");
    if (requestId.isEmpty()) {
      throw TidemarkException.badRequest("a call needs a request_id that is not empty");
    }
    String procedure = JsonSpans.text(required(fields, "a call", "procedure"), "procedure");
    // A copy, as a call may be kept for longer than the body.
    ByteString arguments =
        ByteString.copyFrom(
            fields.getOrDefault("arguments", ByteString.EMPTY).asReadOnlyByteBuffer());
    return common.toBuilder()
        .setRequestId(ByteString.copyFromUtf8(requestId))
        .setCall(
            Call.newBuilder().setProcedure(procedure).setArguments(HttpRoutes.orNone(arguments)));
  }

  private static Map<String, ByteString> fields(ByteString json, String what, Set<String> known) {
    Map<String, ByteString> fields = HashMap.newHashMap(known.size());
    JsonSpans.forEachField(
        json,
        what,
        (name, value) -> {
          if (!known.contains(name)) {
            throw TidemarkException.badRequest(
                "bad JSON: " + what + " has no field " + Bytes.utf8(name));
          }
          if (fields.put(name, value) != null) {
            throw TidemarkException.badRequest("bad JSON: " + what + " has " + name + " twice");
          }
        });
    return fields;
  }

  private static ByteString required(Map<String, ByteString> fields, String what, String name) {
    ByteString value = fields.get(name);
    if (value == null) {
      throw TidemarkException.badRequest(what + " needs the field " + name);
    }
    return value;
  }
}
