package io.tidemark.server.front.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.CancellationException;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.ResponseHeadersBuilder;
import com.linecorp.armeria.common.stream.ClosedStreamException;
import com.linecorp.armeria.common.util.Exceptions;
import com.linecorp.armeria.server.HttpStatusException;
import com.linecorp.armeria.server.ServerErrorHandler;
import com.linecorp.armeria.server.ServiceConfig;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.PooledByteBufAllocator;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.TidemarkException;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.front.request.ClientErrors;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.GetReply;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.TxRequest;
import io.tidemark.wire.v1.Value;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Replies and errors as HTTP responses. */
public final class Responses {
  /** Answers a request that the HTTP server itself would not take. */
  public static final ServerErrorHandler TO_MALFORMED =
      new ServerErrorHandler() {
        @Override
        public @Nullable HttpResponse onServiceException(
            ServiceRequestContext context, Throwable thrown) {
          return null;
        }

        @Override
        public @Nullable AggregatedHttpResponse onProtocolViolation(
            ServiceConfig config,
            @Nullable RequestHeaders headers,
            HttpStatus status,
            @Nullable String description,
            @Nullable Throwable cause) {
          return status.equals(HttpStatus.BAD_REQUEST) ? malformed(description) : null;
        }
      };

  private Responses() {}

  /** Any reply that is not a failure. */
  static HttpResponse success(Reply reply) {
    var field = Reply.getDescriptor().findFieldByNumber(reply.getResultCase().getNumber());
    return HttpResponse.of(headers(HttpStatus.OK).build(), line((Message) reply.getField(field)));
  }

  static HttpResponse success(ObjectNode body, int aboutBytes) {
    return HttpResponse.of(headers(HttpStatus.OK).build(), line(body, aboutBytes));
  }

  /** The reply to a get of one key. A bare value has no JSON around it. */
  static HttpResponse value(GetReply reply, boolean bare) {
    Value value = reply.getValues(0);
    if (bare && value.getFound()) {
      return HttpResponse.of(
          headers(HttpStatus.OK)
              .contentType(MediaType.OCTET_STREAM)
              .add(HttpHeaderNames.X_CONTENT_TYPE_OPTIONS, "nosniff")
              .addObject("tidemark-version", Wire.txId(value.getVersion()))
              .addObject("tidemark-as-of", Wire.txId(reply.getPoint().getAsOf()))
              .addObject("tidemark-committed", reply.getPoint().getCommitted())
              .build(),
          // A copy, since HTTP/1.1 fails to cut a read-only buffer into TLS records.
          HttpData.wrap(value.getValue().toByteArray()));
    }
    ObjectNode body =
        value.getFound()
            ? JsonOutput.of(value).without("found")
            : errorBody(new TidemarkException(ErrorCode.NOT_FOUND, "the key is absent"));
    body.setAll(JsonOutput.of(reply.getPoint()));
    HttpStatus status = value.getFound() ? HttpStatus.OK : HttpStatus.NOT_FOUND;
    return HttpResponse.of(headers(status).build(), line(body, reply.getSerializedSize()));
  }

  static HttpResponse error(TidemarkException error) {
    return json(headers(error), errorBody(error));
  }

  /** The error as the answer to a request with this method. */
  public static HttpResponse error(HttpMethod method, TidemarkException error) {
    return method == HttpMethod.GET ? error(error) : json(headers(error), writeErrorBody(error));
  }

  /** Answers a request that failed before it reached an operation, unless its client is gone. */
  public static @Nullable HttpResponse toThrown(ServiceRequestContext context, Throwable thrown) {
    return switch (Exceptions.peel(thrown)) {
      case TidemarkException error -> error(context.method(), error);
      case HttpStatusException status when status.getCause() != null ->
          toThrown(context, status.getCause());
      case ClosedStreamException _, CancellationException _, HttpStatusException _ -> null;
      case Throwable unexpected -> error(context.method(), ClientErrors.explain(unexpected));
    };
  }

  /** Ends a stream of lines with its reason. */
  public static HttpData lastLine(TidemarkException error) {
    return line(errorBody(error));
  }

  /** An error on a write, which always says whether the write may still take effect. */
  static ObjectNode writeErrorBody(TidemarkException error) {
    return errorBody(error)
        .put("outcome", error.code() == ErrorCode.UNKNOWN ? "unknown" : "refused");
  }

  /** An error on a status question, with what this node last knew in place of a guess. */
  static HttpResponse statusError(
      TidemarkException error, TxRequest question, ReplicaStatus replicaStatus) {
    ObjectNode body = errorBody(error).put("txid", Wire.txId(question.getTxid()).toString());
    body.putObject("last_known")
        .put("term", replicaStatus.term())
        .put("applied", replicaStatus.applied().toString())
        .put("committed", replicaStatus.committed().toString());
    return json(headers(error), body);
  }

  private static AggregatedHttpResponse malformed(@Nullable String reason) {
    String message =
        Objects.requireNonNullElse(reason, "malformed request")
            + "; write % as %25, and give a key with control characters or .. with keys=base64";
    ObjectNode body = errorBody(TidemarkException.badRequest(message)).put("outcome", "refused");
    return AggregatedHttpResponse.of(headers(HttpStatus.BAD_REQUEST).build(), line(body));
  }

  private static ObjectNode errorBody(TidemarkException error) {
    ObjectNode body = Json.MAPPER.createObjectNode();
    body.put("error", error.code().name()).put("message", error.getMessage());
    body.put("retryable", error.code().retryable());
    if (error.retryAfter().isPositive()) {
      body.put("retry_after_ms", error.retryAfter().toMillis());
    }
    String versionName = error.code() == ErrorCode.TOO_OLD ? "oldest_available" : "txid";
    error.version().ifPresent(version -> body.put(versionName, version.toString()));
    return body;
  }

  static HttpData line(Message message) {
    return line(JsonOutput.of(message), message.getSerializedSize());
  }

  static HttpData line(ObjectNode json) {
    return line(json, 0);
  }

  /**
   * Writes into the kind of buffer that the socket takes, with room for Base64 and field names. The
   * server releases it.
   */
  private static HttpData line(ObjectNode json, int binaryBytes) {
    ByteBuf text = PooledByteBufAllocator.DEFAULT.directBuffer(256 + binaryBytes * 3 / 2);
    try {
      Json.MAPPER.writeValue((OutputStream) new ByteBufOutputStream(text), json);
    } catch (IOException e) {
      text.release();
      throw new UncheckedIOException(e);
    }
    return HttpData.wrap(text.writeByte('\n'));
  }

  private static HttpResponse json(ResponseHeadersBuilder headers, ObjectNode body) {
    return HttpResponse.of(headers.build(), line(body));
  }

  private static ResponseHeadersBuilder headers(HttpStatus status) {
    return ResponseHeaders.builder(status)
        .contentType(MediaType.JSON)
        .add(HttpHeaderNames.CACHE_CONTROL, "no-store");
  }

  private static ResponseHeadersBuilder headers(TidemarkException error) {
    ResponseHeadersBuilder headers = headers(status(error.code()));
    if (error.retryAfter().isPositive()) {
      headers.addLong(
          HttpHeaderNames.RETRY_AFTER, Math.ceilDiv(error.retryAfter().toMillis(), 1000));
    }
    return headers;
  }

  private static HttpStatus status(ErrorCode code) {
    return switch (code) {
      case BAD_REQUEST -> HttpStatus.BAD_REQUEST;
      case TOO_LARGE -> HttpStatus.REQUEST_ENTITY_TOO_LARGE;
      case FORBIDDEN -> HttpStatus.FORBIDDEN;
      case NOT_FOUND -> HttpStatus.NOT_FOUND;
      case REQUEST_ID_REUSED, REQUEST_EXPIRED, PROCEDURE_FAILED -> HttpStatus.UNPROCESSABLE_ENTITY;
      case CONFLICT, ROLLED_BACK -> HttpStatus.CONFLICT;
      case TOO_OLD, LOST -> HttpStatus.GONE;
      case OVERLOADED -> HttpStatus.TOO_MANY_REQUESTS;
      case UNAVAILABLE -> HttpStatus.SERVICE_UNAVAILABLE;
      case UNKNOWN -> HttpStatus.GATEWAY_TIMEOUT;
    };
  }
}
