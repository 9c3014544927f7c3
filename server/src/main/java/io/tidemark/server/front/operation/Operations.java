package io.tidemark.server.front.operation;

import io.tidemark.api.Limits;
import io.tidemark.api.Names;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.front.admission.Admission;
import io.tidemark.server.front.admission.FairBudget;
import io.tidemark.server.front.forward.ForwardLane;
import io.tidemark.server.front.forward.Forwarder;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.Failures;
import io.tidemark.server.front.request.Origin;
import io.tidemark.server.front.request.Source;
import io.tidemark.wire.v1.BackupChunk;
import io.tidemark.wire.v1.BackupRequest;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.FeedRequest;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.ShippedCall;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Every request, from whichever interface or node it came. */
public final class Operations implements ForwardLane.Handler {
  private final String cluster;
  private final Sources sources;
  private final Revocations revocations;
  private final NodeStatuses nodeStatuses;
  private final Tally tally;
  private final Versions versions;
  private final Writes writes;
  private final Reads reads;
  private final Audits audits;
  private final TxStatuses txStatuses;
  private final Administration administration;

  public Operations(
      Supplier<NodeConfig> config,
      Sources sources,
      Revocations revocations,
      Forwarder forwarder,
      NodeStatuses nodeStatuses,
      Tally tally) {
    this.cluster = config.get().cluster();
    this.sources = sources;
    this.revocations = revocations;
    this.nodeStatuses = nodeStatuses;
    this.tally = tally;
    this.versions = new Versions(sources.replica(), sources.store());
    this.writes = new Writes(sources.replica(), forwarder, tally);
    this.reads = new Reads(sources, versions);
    this.audits = new Audits(sources, versions);
    this.txStatuses = new TxStatuses(sources.replica());
    this.administration = new Administration(config, sources.replica(), forwarder, revocations);
  }

  /**
   * Throws unless the caller may still use this node. Connections outlive a check, so repeat it.
   */
  public void check(Caller caller) {
    Principal principal = caller.principal();
    if (principal.role() == Role.NODE) {
      throw TidemarkException.forbidden("a node's certificate is for other nodes only");
    }
    if (revocations.isRevoked(principal, caller.serial())) {
      throw TidemarkException.forbidden("the certificate of " + principal.name() + " is revoked");
    }
    if (System.currentTimeMillis() > caller.expiryMillis()) {
      throw TidemarkException.forbidden("the certificate of " + principal.name() + " has expired");
    }
  }

  /**
   * Gives the origin exactly one reply, now or later. Call it on the origin's loop, after {@link
   * #check}.
   */
  @Override
  public void handle(Origin origin, Request request) {
    tally.countRequest(request.getOperationCase());
    try {
      Limits.require("a request's size", request.getSerializedSize(), Limits.REQUEST_BYTES);
      long bytes = (long) request.getSerializedSize() + Admission.REQUEST_OVERHEAD_BYTES;
      if (request.hasWrite()) {
        writes.admit(origin, request, bytes);
      } else {
        answer(origin, request, bytes);
      }
    } catch (RuntimeException e) {
      tally.fail(origin, request.getTag(), Failures.explain(e));
    }
  }

  /** As {@link #handle(Origin, Request)}, for a call that a follower has run. */
  @Override
  public void handle(Origin origin, ShippedCall call) {
    tally.countRequest(Request.OperationCase.WRITE);
    try {
      writes.admit(origin, call);
    } catch (RuntimeException e) {
      tally.fail(origin, call.getTag(), Failures.explain(e));
    }
  }

  public Source<FeedPage> feed(Caller caller, FeedRequest request) {
    Limits.require("the number of tables in a feed", request.getTablesCount(), 1000);
    request.getTablesList().forEach(table -> Names.require("table", table));
    var after = versions.committed(request.hasAfter() ? request.getAfter() : null);
    return new Feed(sources, caller, Set.copyOf(request.getTablesList()), after, this::check);
  }

  public Source<BackupChunk> backup(Caller caller, BackupRequest request) {
    requireAdmin(caller);
    var version = versions.drained(request.hasAt() ? request.getAt() : null);
    return new BackupStream(sources.history(), cluster, caller, version, this::check);
  }

  private void answer(Origin origin, Request request, long bytes) {
    FairBudget.Share budget = origin.caller().account().readBytes();
    if (!budget.hasRoomFor(bytes)) {
      throw Tasks.overloaded("reads");
    }
    long tag = request.getTag();
    CompletableFuture<Reply.Builder> answer = run(origin, request);
    budget.take(bytes);
    var _ =
        answer.whenComplete(
            (reply, thrown) -> {
              budget.release(bytes);
              if (thrown == null) {
                Reply built = reply.setTag(tag).build();
                origin
                    .mailbox()
                    .postReply(
                        origin.caller(), built.getSerializedSize(), () -> origin.reply(built));
              } else {
                origin.mailbox().post(() -> tally.fail(origin, tag, Failures.explain(thrown)));
              }
            });
  }

  private CompletableFuture<Reply.Builder> run(Origin origin, Request request) {
    Caller caller = origin.caller();
    Reply.Builder reply = Reply.newBuilder();
    return switch (request.getOperationCase()) {
      case GET -> reads.get(origin, request.getGet()).thenApply(reply::setGet);
      case SCAN -> reads.scan(origin, request.getScan()).thenApply(reply::setPage);
      case INDEX -> reads.index(origin, request.getIndex()).thenApply(reply::setPage);
      case HISTORY -> audits.history(origin, request.getHistory()).thenApply(reply::setHistory);
      case PIN -> audits.pin(caller, request.getPin()).thenApply(reply::setPin);
      case TX -> txStatuses.status(origin, request.getTx()).thenApply(reply::setTx);
      case STATUS -> {
        origin.slowDown(caller.account().reports().delayNanos(System.nanoTime()));
        yield nodeStatuses.status().thenApply(reply::setStatus);
      }
      case DIGEST -> {
        if (!caller.principal().readsEverything()) {
          throw TidemarkException.forbidden("only an administrator or an auditor may do this");
        }
        yield audits.digest(caller, request.getDigest()).thenApply(reply::setDigest);
      }
      case TRANSFER_LEADER -> {
        requireAdmin(caller);
        yield administration.transferLeader(origin, request).thenApply(reply::setAdmin);
      }
      case RECOVER -> {
        requireAdmin(caller);
        yield administration.recover(caller, request.getRecover()).thenApply(reply::setAdmin);
      }
      case REVOKE -> {
        requireAdmin(caller);
        yield administration.revoke(origin, request).thenApply(reply::setAdmin);
      }
      case WRITE, OPERATION_NOT_SET ->
          throw TidemarkException.badRequest("the request has no operation that this node knows");
    };
  }

  private static void requireAdmin(Caller caller) {
    if (caller.principal().role() != Role.ADMIN) {
      throw TidemarkException.forbidden("only an administrator may do this");
    }
  }
}
