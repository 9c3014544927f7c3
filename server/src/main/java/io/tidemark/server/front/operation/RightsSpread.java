package io.tidemark.server.front.operation;

import io.tidemark.api.TxId;
import io.tidemark.replica.status.Recency;
import io.tidemark.server.front.forward.Forwarder;
import io.tidemark.server.front.request.Caller;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.StatusRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Waits until no other node goes by older rights than those of one commit. A node that is not seen
 * to have that commit stops showing data by itself, as its {@link Recency} runs out.
 */
final class RightsSpread {
  private static final Duration FIRST_PAUSE = Duration.ofMillis(50);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);
  private static final Request STATUS =
      Request.newBuilder().setStatus(StatusRequest.getDefaultInstance()).build();

  private final Forwarder forwarder;
  private final Duration lease;

  RightsSpread(Forwarder forwarder, Duration lease) {
    this.forwarder = forwarder;
    this.lease = lease;
  }

  /** Call it once the ID is Committed. The peers are asked in the caller's name. It never fails. */
  CompletableFuture<?> await(TxId commit, Collection<String> peers, Caller caller) {
    return CompletableFuture.allOf(
        peers.stream()
            .map(peer -> await(commit, peer, caller))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Boolean> await(TxId commit, String peer, Caller caller) {
    var done =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(false, Recency.outlasted(lease).toNanos(), TimeUnit.NANOSECONDS);
    ask(commit, peer, caller, FIRST_PAUSE.toNanos(), done);
    return done;
  }

  private void ask(
      TxId commit, String peer, Caller caller, long pauseNanos, CompletableFuture<Boolean> done) {
    var _ =
        forwarder
            .forwardTo(peer, caller, STATUS)
            .whenComplete(
                (reply, thrown) -> {
                  if (thrown == null
                      && reply.getStatus().getCommitted().getSeqno() >= commit.seqno()) {
                    done.complete(true);
                  } else if (!done.isDone()) {
                    long next = Math.min(2 * pauseNanos, LONGEST_PAUSE.toNanos());
                    CompletableFuture.delayedExecutor(pauseNanos, TimeUnit.NANOSECONDS)
                        .execute(() -> ask(commit, peer, caller, next, done));
                  }
                });
  }
}
