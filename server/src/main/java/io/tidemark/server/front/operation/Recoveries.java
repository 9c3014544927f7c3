package io.tidemark.server.front.operation;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.Names;
import io.tidemark.api.TidemarkException;
import io.tidemark.consensus.RecoveryPlan;
import io.tidemark.log.Membership;
import io.tidemark.server.front.forward.Forwarder;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.Failures;
import io.tidemark.server.front.request.Origin;
import io.tidemark.store.Snapshot;
import io.tidemark.wire.v1.AdminReply;
import io.tidemark.wire.v1.RecoverRequest;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An administrator's {@code recover}. The node may have lost its disk, and with it all revocations.
 * So each member that it would go on with first checks the caller and the request, changing
 * nothing.
 */
final class Recoveries {
  private static final Logger LOG = LoggerFactory.getLogger(Recoveries.class);

  private final Sources sources;
  private final Forwarder forwarder;

  Recoveries(Sources sources, Forwarder forwarder) {
    this.sources = sources;
    this.forwarder = forwarder;
  }

  /** The caller's role has been checked. */
  CompletableFuture<AdminReply> recover(Origin origin, Request request) {
    Set<String> named = namesIn(request.getRecover());
    Caller caller = origin.caller();
    CompletableFuture<Optional<RecoveryPlan>> planned = sources.replica().planRecovery(named);
    CompletableFuture<Optional<RecoveryPlan>> checked =
        Tasks.run(
            planned,
            caller.account().readers(),
            () -> {
              requireNoRevocation(caller);
              return planned.join();
            });
    if (origin.isForwarded()) {
      return checked.thenApply(_ -> AdminReply.getDefaultInstance());
    }
    return checked
        .thenCompose(
            plan ->
                plan.isEmpty()
                    ? checked
                    : askAll(plan.get().peers(), origin, request)
                        .thenCompose(_ -> sources.replica().recover(named, Instant.now())))
        .thenApply(done -> report(caller, done));
  }

  private static Set<String> namesIn(RecoverRequest request) {
    if (!request.getAcceptRisk()) {
      throw TidemarkException.badRequest(
          "recover loses Committed writes if every remaining disk is older than they are;"
              + " set accept_risk to go ahead");
    }
    Limits.require("the number of nodes", request.getNodesCount(), Membership.MAX_MEMBERS);
    request.getNodesList().forEach(name -> Names.require("node", name));
    return Set.copyOf(request.getNodesList());
  }

  /** With no leader, a revocation may be Committed without this node's knowing so. */
  private void requireNoRevocation(Caller caller) {
    try (Snapshot head = sources.store().snapshot()) {
      Access.to(head, caller, sources).close();
    }
  }

  private CompletableFuture<?> askAll(List<String> peers, Origin origin, Request request) {
    return CompletableFuture.allOf(
        peers.stream()
            .map(peer -> ask(peer, origin, request))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Reply> ask(String peer, Origin origin, Request request) {
    return forwarder
        .forwardTo(peer, origin.caller(), request)
        .exceptionally(
            thrown -> {
              TidemarkException failure = Failures.explain(thrown);
              throw failure.code() == ErrorCode.UNKNOWN
                  ? TidemarkException.unavailable(peer + " did not check the request; ask again")
                  : failure;
            });
  }

  private static AdminReply report(Caller caller, Optional<RecoveryPlan> done) {
    String message =
        done.map(Recoveries::describe)
            .orElse("this node is not waiting for a roll call; nothing was done");
    LOG.warn("{} vouches for the remaining disks: {}", caller.principal().name(), message);
    return AdminReply.newBuilder().setMessage(message).build();
  }

  private static String describe(RecoveryPlan plan) {
    return "the roll call goes on "
        + (plan.givenUp().isEmpty()
            ? "with the disks as they are"
            : "without " + String.join(", ", plan.givenUp()))
        + (plan.mayLoseCommits()
            ? ". A majority of disks is gone, empty, damaged or copied, so the last Committed writes may be lost,"
                + " and the last Invalid ones may have returned"
            : "");
  }
}
