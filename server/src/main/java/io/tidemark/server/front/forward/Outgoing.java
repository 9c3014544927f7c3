package io.tidemark.server.front.forward;

import io.tidemark.api.Principal;
import io.tidemark.server.front.request.Caller;
import io.tidemark.wire.v1.Forwarded;
import io.tidemark.wire.v1.ForwardedRequest;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.ShippedCall;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The requests of one message to the leader. A caller is named once for each run of its own. */
final class Outgoing {
  private static final int FULL_BYTES = 256 << 10;
  private static final long LONGEST_WAIT_NANOS = 1_000_000;

  private final String node;
  private final long openedNanos;
  private final Forwarded.Builder message = Forwarded.newBuilder();
  private ForwardedRequest.@Nullable Builder run;
  private @Nullable Principal runPrincipal;
  private int bytes;

  Outgoing(String node, long nowNanos) {
    this.node = node;
    this.openedNanos = nowNanos;
  }

  String node() {
    return node;
  }

  /** Whether a request for this node belongs in this message rather than in the next. */
  boolean takes(String leader, long nowNanos) {
    return leader.equals(node) && bytes < FULL_BYTES && !isOverdue(nowNanos);
  }

  private boolean isOverdue(long nowNanos) {
    return nowNanos - openedNanos > LONGEST_WAIT_NANOS;
  }

  void add(Caller caller, Request request) {
    runOf(caller).addRequests(request);
    bytes += request.getSerializedSize();
  }

  void add(Caller caller, ShippedCall call) {
    runOf(caller).addCalls(call);
    bytes += call.getSerializedSize();
  }

  Stream<Long> tags() {
    return message.getRequestsList().stream().flatMap(Outgoing::tags);
  }

  static Stream<Long> tags(ForwardedRequest run) {
    return Stream.concat(
        run.getRequestsList().stream().map(Request::getTag),
        run.getCallsList().stream().map(ShippedCall::getTag));
  }

  private ForwardedRequest.Builder runOf(Caller caller) {
    if (run == null
        || !caller.serial().equals(run.getSerial())
        || !caller.principal().equals(runPrincipal)) {
      runPrincipal = caller.principal();
      run =
          message
              .addRequestsBuilder()
              .setName(caller.principal().name())
              .setRole(caller.principal().role().name())
              .setSerial(caller.serial());
    }
    return run;
  }

  Forwarded build() {
    return message.build();
  }
}
