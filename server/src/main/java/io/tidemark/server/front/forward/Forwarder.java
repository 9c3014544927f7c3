package io.tidemark.server.front.forward;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.front.admission.Admission;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.Mailbox;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.server.peer.CallFailedException;
import io.tidemark.server.peer.Calls;
import io.tidemark.server.peer.Peers;
import io.tidemark.server.peer.Topic;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ForwardedRequest;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Both ends of forwarding. A request is forwarded at most once, and never sent again. */
public final class Forwarder {
  private static final Duration DEADLINE = Duration.ofSeconds(8);

  private static final TidemarkException NO_LEADER =
      new TidemarkException(
          ErrorCode.UNAVAILABLE,
          "this node cannot reach a leader now; try again or ask another node",
          Duration.ofMillis(50),
          null);

  private final Mailbox loop;
  private final Admission admission;
  private final BiConsumer<ReplyChannel, Request> handler;
  private final Calls calls;

  /**
   * Opens the lane.
   *
   * @param handler checks the caller of another node's request, and answers it. It runs on the loop
   */
  public Forwarder(
      Peers peers, Mailbox loop, Admission admission, BiConsumer<ReplyChannel, Request> handler) {
    this.loop = loop;
    this.admission = admission;
    this.handler = handler;
    calls = peers.openCalls(Topic.ADMIN, this::serve);
  }

  /** Asks the leader. The future fails with the leader's error, or with one of forwarding. */
  public CompletableFuture<Reply> forward(
      ReplicaStatus replicaStatus, ReplyChannel origin, Request request) {
    String leader = replicaStatus.leader();
    if (leader == null
        || replicaStatus.leading()
        || origin.isForwarded()
        || !replicaStatus.serving()) {
      return CompletableFuture.failedFuture(NO_LEADER);
    }
    return call(leader, origin.caller(), request, NO_LEADER);
  }

  /** Asks one member, whatever its role. */
  public CompletableFuture<Reply> forwardTo(String peer, Caller caller, Request request) {
    return call(
        peer, caller, request, TidemarkException.unavailable("this node cannot reach " + peer));
  }

  private CompletableFuture<Reply> call(
      String peer, Caller caller, Request request, TidemarkException unsent) {
    ForwardedRequest forwarded =
        ForwardedRequest.newBuilder()
            .setName(caller.principal().name())
            .setRole(caller.principal().role().name())
            .setSerial(caller.serial())
            .setRequest(request)
            .build();
    return calls
        .call(peer, forwarded.toByteArray(), DEADLINE)
        .handle((bytes, thrown) -> answer(bytes, thrown, unsent));
  }

  private static Reply answer(byte[] bytes, @Nullable Throwable thrown, TidemarkException unsent) {
    if (thrown instanceof CallFailedException e
        && e.fate() == CallFailedException.Fate.NEVER_SENT) {
      throw unsent;
    }
    if (thrown != null) {
      throw new TidemarkException(
          ErrorCode.UNKNOWN, thrown.getMessage() + ", and the request may still take effect");
    }
    try {
      Reply reply = Reply.parseFrom(bytes);
      if (reply.hasFailure()) {
        throw Wire.exception(reply.getFailure());
      }
      return reply;
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private CompletableFuture<byte[]> serve(String peer, byte[] bytes) {
    try {
      ForwardedRequest forwarded = ForwardedRequest.parseFrom(bytes);
      var principal = new Principal(forwarded.getName(), Role.valueOf(forwarded.getRole()));
      var origin =
          new Remote(
              new Caller(
                  principal, forwarded.getSerial(), Long.MAX_VALUE, admission.account(principal)),
              loop);
      loop.post(() -> handler.accept(origin, forwarded.getRequest()));
      return origin.answer;
    } catch (InvalidProtocolBufferException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static final class Remote extends ReplyChannel {
    private final CompletableFuture<byte[]> answer = new CompletableFuture<>();

    Remote(Caller caller, Mailbox loop) {
      super(caller, loop);
    }

    @Override
    public void reply(Reply reply) {
      answer.complete(reply.toByteArray());
    }

    @Override
    public boolean isForwarded() {
      return true;
    }
  }
}
