package io.tidemark.server.front.grpc;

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
import java.util.Base64;

/** Failures as gRPC statuses, each with the whole failure in a trailer. */
final class GrpcErrors {
  private GrpcErrors() {}

  static StatusRuntimeException exception(Failure failure) {
    var trailers = new Metadata();
    trailers.put(Wire.FAILURE_TRAILER, failure);
    return status(Wire.exception(failure).code())
        .withDescription(failure.getMessage())
        .asRuntimeException(trailers);
  }

  /** Refuses a call that never reached the gRPC service. */
  static HttpResponse response(TidemarkException error) {
    return HttpResponse.of(
        ResponseHeaders.builder(HttpStatus.OK)
            .add(HttpHeaderNames.CONTENT_TYPE, "application/grpc")
            .addInt("grpc-status", status(error.code()).getCode().value())
            .add("grpc-message", UrlEscapers.urlFragmentEscaper().escape(error.getMessage()))
            .add(
                Wire.FAILURE_TRAILER.name(),
                Base64.getEncoder().encodeToString(Wire.failure(error).toByteArray()))
            .endOfStream(true)
            .build());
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
