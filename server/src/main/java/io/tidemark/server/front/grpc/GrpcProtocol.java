package io.tidemark.server.front.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.RequestContext;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.protobuf.ProtoMethodDescriptorSupplier;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.server.front.admission.Footprint;
import io.tidemark.server.front.admission.IdentityBudget;
import io.tidemark.server.front.admission.ReservedRoom;
import io.tidemark.server.front.request.CallInterceptor;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Failure;
import io.tidemark.wire.v1.TidemarkGrpc;
import io.tidemark.wire.v1.WriteRequest;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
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

  private static final Map<String, Descriptor> REQUESTS_BY_PATH =
      TidemarkGrpc.getServiceDescriptor().getMethods().stream()
          .collect(
              Collectors.toUnmodifiableMap(
                  method -> "/" + method.getFullMethodName(),
                  method ->
                      ((ProtoMethodDescriptorSupplier)
                              Objects.requireNonNull(method.getSchemaDescriptor()))
                          .getMethodDescriptor()
                          .getInputType()));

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
  public @Nullable ReservedRoom reserve(
      ServiceRequestContext context, ByteBuffer body, IdentityBudget account) {
    int bytes = body.remaining() - PREFIX_BYTES;
    Descriptor type =
        bytes < ReservedRoom.LEAST_BODY_BYTES ? null : REQUESTS_BY_PATH.get(context.path());
    if (type == null) {
      return null;
    }
    if (body.getInt(body.position() + 1) != bytes) {
      throw TidemarkException.badRequest("this call takes one whole message");
    }
    ByteBuffer message = body.slice(body.position() + PREFIX_BYTES, bytes);
    int elements = WireElements.count(CodedInputStream.newInstance(message), type);
    boolean isWrite = type.equals(WriteRequest.getDescriptor());
    return ReservedRoom.take(
        account, isWrite, Footprint.ofRequest(isWrite, 2L * bytes, elements, account));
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
