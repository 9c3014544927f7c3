package io.tidemark.server.front.grpc;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.RequestContext;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.server.front.request.CallInterceptor;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Failure;
import io.tidemark.wire.v1.TidemarkGrpc;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How gRPC calls pass the gate, and how those that never reach an operation are refused. */
final class GrpcProtocol implements CallInterceptor.Protocol {
  /** What gRPC puts before each message. */
  private static final int PREFIX_BYTES = 5;

  private static final String SESSION_PATH =
      "/" + TidemarkGrpc.getSessionMethod().getFullMethodName();

  private static final Set<String> STREAMING_PATHS =
      Set.of(
          SESSION_PATH,
          "/" + ServerReflectionGrpc.getServerReflectionInfoMethod().getFullMethodName());

  private final Sessions sessions;

  GrpcProtocol(Sessions sessions) {
    this.sessions = sessions;
  }

  @Override
  public void checkHeaders(ServiceRequestContext context) {
    if (context.path().equals(SESSION_PATH)
        && !context.request().headers().contains(Wire.READS_PURPOSE_HEADER)) {
      sessions.requireSafeToGreet();
    }
    // A compressed message could take far more memory than the gate has counted.
    if (!context.request().headers().get("grpc-encoding", "identity").equals("identity")) {
      throw TidemarkException.badRequest("messages cannot be compressed; turn compression off");
    }
  }

  @Override
  public boolean streamsRequests(ServiceRequestContext context) {
    return STREAMING_PATHS.contains(context.path());
  }

  @Override
  public int maxBodyBytes() {
    return PREFIX_BYTES + Wire.MESSAGE_BYTES;
  }

  @Override
  public HttpResponse refusal(ServiceRequestContext context, TidemarkException error) {
    return GrpcErrors.response(error);
  }

  /** The status of a call that threw. gRPC's own for a large message would invite a retry. */
  static @Nullable Status status(
      RequestContext context, Status status, Throwable cause, Metadata trailers) {
    TidemarkException error;
    if (cause instanceof TidemarkException refusal) {
      error = refusal;
    } else if (status.getCode() == Status.Code.RESOURCE_EXHAUSTED) {
      error =
          new TidemarkException(
              ErrorCode.TOO_LARGE,
              "a message is over the limit of " + Wire.MESSAGE_BYTES + " bytes");
    } else {
      return null;
    }
    Failure failure = GrpcErrors.shortened(Wire.failure(error));
    trailers.put(Wire.FAILURE_TRAILER, failure);
    return GrpcErrors.exception(failure).getStatus();
  }
}
