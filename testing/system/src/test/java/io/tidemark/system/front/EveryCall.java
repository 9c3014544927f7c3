package io.tidemark.system.front;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.server.identity.Credential;
import io.tidemark.wire.v1.EventsRequest;
import io.tidemark.wire.v1.TidemarkGrpc;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * Makes each call of the protocol with a head that the cluster lacks. A new call is covered too.
 */
final class EveryCall {
  private static final Metadata.Key<String> HEAD =
      Metadata.Key.of(HeadsIT.UNSIGNED, Metadata.ASCII_STRING_MARSHALLER);

  /** These run whatever is shown. They are made by a member, so that they change nothing. */
  private static final Set<String> ENDING_A_STOP =
      Set.of(
          "GetStatus",
          "TransferLeader",
          "Recover",
          "Found",
          "ChangeMember",
          "Revoke",
          "ReportAct",
          "ArchiveWaive");

  private EveryCall() {}

  /** A call either says {@code LOST}, or gives no head that would replace the lost one. */
  static void assertThatNoneHidesTheLoss(ClusterFile cluster, String node, String lostHead)
      throws IOException {
    Credential bank =
        cluster
            .authority()
            .issue(new Principal("walker", Role.MEMBER), List.of(), Duration.ofHours(1));
    try (var admin = new Grpc(cluster, node, cluster.adminCredential());
        var member = new Grpc(cluster, node, bank)) {
      for (MethodDescriptor<?, ?> method : TidemarkGrpc.getServiceDescriptor().getMethods()) {
        check(
            ENDING_A_STOP.contains(method.getBareMethodName()) ? member : admin, method, lostHead);
      }
    }
  }

  private static void check(Grpc caller, MethodDescriptor<?, ?> method, String lostHead) {
    String name = method.getBareMethodName();
    var headers = new AtomicReference<Metadata>();
    var trailers = new AtomicReference<Metadata>();
    var shown = new Metadata();
    shown.put(HEAD, lostHead);
    Channel channel =
        ClientInterceptors.intercept(
            caller.channel(),
            MetadataUtils.newAttachHeadersInterceptor(shown),
            MetadataUtils.newCaptureMetadataInterceptor(headers, trailers));
    if (ENDING_A_STOP.contains(name)) {
      assertThat(call(channel, method)).as(name).isNotEqualTo(Status.Code.DATA_LOSS);
      assertThat(Stream.of(headers.get(), trailers.get()))
          .as(name)
          .noneMatch(got -> got != null && got.containsKey(HEAD));
    } else if (method.getType().clientSendsOneMessage()) {
      assertThat(call(channel, method)).as(name).isEqualTo(Status.Code.DATA_LOSS);
    }
  }

  private static <Q> Status.Code call(Channel channel, MethodDescriptor<Q, ?> method) {
    ByteString request =
        method.equals(TidemarkGrpc.getEventsMethod())
            ? EventsRequest.newBuilder().setApplication("ledger").build().toByteString()
            : ByteString.EMPTY;
    try {
      ClientCalls.blockingServerStreamingCall(
              channel, method, CallOptions.DEFAULT, method.parseRequest(request.newInput()))
          .next();
      return Status.Code.OK;
    } catch (StatusRuntimeException e) {
      return e.getStatus().getCode();
    }
  }
}
