package io.tidemark.server.front.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.UrlEscapers;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.ResponseHeaders;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Failure;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Base64;

/** Failures as gRPC statuses, each with the failure in a trailer. */
final class GrpcErrors {
  /**
   * A message is sent twice, percent-encoded and in Base64. Many clients take only 8 KiB of
   * trailers, and report more as {@code RESOURCE_EXHAUSTED}, which invites a resend.
   */
  private static final int MESSAGE_BYTES = 1500;

  private GrpcErrors() {}

  static StatusRuntimeException exception(Failure whole) {
    Failure failure = shortened(whole);
    var trailers = new Metadata();
    trailers.put(Wire.FAILURE_TRAILER, failure);
    return status(Wire.exception(failure).code())
        .withDescription(failure.getMessage())
        .asRuntimeException(trailers);
  }

  /** Refuses a call that never reached the gRPC service. */
  static HttpResponse response(TidemarkException error) {
    Failure failure = shortened(Wire.failure(error));
    return HttpResponse.of(
        ResponseHeaders.builder(HttpStatus.OK)
            .add(HttpHeaderNames.CONTENT_TYPE, "application/grpc")
            .addInt("grpc-status", status(error.code()).getCode().value())
            .add("grpc-message", UrlEscapers.urlFragmentEscaper().escape(failure.getMessage()))
            .add(
                Wire.FAILURE_TRAILER.name(),
                Base64.getEncoder().encodeToString(failure.toByteArray()))
            .endOfStream(true)
            .build());
  }

  /** The same failure, with as much of its message as fits into trailers. */
  static Failure shortened(Failure failure) {
    CharBuffer message = CharBuffer.wrap(failure.getMessage());
    return UTF_8.newEncoder().encode(message, ByteBuffer.allocate(MESSAGE_BYTES), true).isOverflow()
        ? failure.toBuilder().setMessage(message.flip() + "...").build()
        : failure;
  }

  private static Status status(ErrorCode code) {
    return switch (code) {
      case BAD_REQUEST, TOO_LARGE -> Status.INVALID_ARGUMENT;
      case FORBIDDEN -> Status.PERMISSION_DENIED;
      case NOT_FOUND -> Status.NOT_FOUND;
      case REQUEST_ID_REUSED -> Status.ALREADY_EXISTS;
      case REQUEST_EXPIRED, PROCEDURE_FAILED -> Status.FAILED_PRECONDITION;
      case CONFLICT, ROLLED_BACK -> Status.ABORTED;
      case TOO_OLD -> Status.OUT_OF_RANGE;
      case LOST -> Status.DATA_LOSS;
      case OVERLOADED -> Status.RESOURCE_EXHAUSTED;
      case UNAVAILABLE -> Status.UNAVAILABLE;
      case UNKNOWN -> Status.UNKNOWN;
    };
  }
}
