package io.tidemark.server.front.operation;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.Names;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.consensus.history.ArchiveEvidence;
import io.tidemark.consensus.history.Missing;
import io.tidemark.consensus.rejoin.RecoveryPlan;
import io.tidemark.log.Floor;
import io.tidemark.log.Membership;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.server.front.forward.Forwarder;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.ClientErrors;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.server.identity.Identity;
import io.tidemark.store.Snapshot;
import io.tidemark.store.rights.Rights;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.AdminReply;
import io.tidemark.wire.v1.RecoverRequest;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.Survivor;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An administrator's {@code recover}. The node may have lost its disk, and with it all revocations.
 * So each member that it would go on with first checks the caller and the request, changing
 * nothing. Then all of them put the revocations in force, and only then may a leader be elected.
 */
final class Recoveries {
  private static final Logger LOG = LoggerFactory.getLogger(Recoveries.class);
  private static final int MOST_LISTED = 1000;
  private static final String NOT_WAITING =
      "this node is not waiting for a roll call; nothing was done";
  private static final String CONFIRM_NEXT =
      ". Only administrators are served until you have repeated any lost revocation, and run"
          + " 'tidemark cert confirm-revocations'";

  /**
   * The revocations that are known apart from the survivors' disks.
   *
   * @param remark for the operator, if some could not be read or are unsigned
   */
  private record Gathered(Set<String> keys, String remark) {}

  private final Sources sources;
  private final Forwarder forwarder;
  private final Supplier<Identity> self;

  Recoveries(Sources sources, Forwarder forwarder, Supplier<Identity> self) {
    this.sources = sources;
    this.forwarder = forwarder;
    this.self = self;
  }

  /** The caller's role has been checked. */
  CompletableFuture<AdminReply> recover(ReplyChannel origin, Request request) {
    RecoverRequest asked = request.getRecover();
    Set<String> named = namesIn(asked);
    Caller caller = origin.caller();
    if (origin.isForwarded() && asked.getChecked()) {
      return takeUp(caller, Set.copyOf(asked.getRevokedList()))
          .thenApply(_ -> AdminReply.getDefaultInstance());
    }
    Set<String> revoked = revokedIn(asked, caller);
    List<TxId> lost = lostIn(asked);
    CompletableFuture<Optional<RecoveryPlan>> planned = sources.replica().planRecovery(named, lost);
    CompletableFuture<Optional<RecoveryPlan>> checked =
        Tasks.run(
            planned,
            caller.account().readers(),
            () -> {
              requireNoRevocation(caller);
              return planned.join();
            });
    if (origin.isForwarded()) {
      return checked
          .thenCompose(plan -> checkArchive(plan, caller))
          .thenApply(_ -> AdminReply.newBuilder().setSurvivor(describeSelf()).build());
    }
    TxId keep = Wire.txId(asked.getKeep());
    return checked
        .thenCompose(
            plan ->
                plan.isEmpty()
                    ? CompletableFuture.completedFuture(NOT_WAITING)
                    : gather(plan.get(), revoked, caller)
                        .thenCompose(known -> goOn(plan.get(), origin, named, lost, keep, known)))
        .thenApply(message -> report(caller, message));
  }

  /** A node that would refuse its own order for want of the archive says so before any goes on. */
  private CompletableFuture<?> checkArchive(Optional<RecoveryPlan> plan, Caller caller) {
    return plan.isPresent() && awaitsArchive() ? gather(plan.get(), Set.of(), caller) : Tasks.now();
  }

  private boolean awaitsArchive() {
    return sources.archive().evidence().state() == ArchiveEvidence.State.NOT_REACHED;
  }

  /** Adds the archive's revocations to those of the request, if any can have been lost. */
  private CompletableFuture<Gathered> gather(RecoveryPlan plan, Set<String> asked, Caller caller) {
    if (!plan.mayLoseCommits()) {
      return CompletableFuture.completedFuture(new Gathered(asked, ""));
    }
    return sources
        .archive()
        .readRevocations(Sets.union(asked, sources.revocations().keys()))
        .handle(
            (archived, thrown) -> {
              if (thrown == null) {
                requireNotAmong(archived.signed(), caller);
                return new Gathered(
                    Sets.union(asked, archived.signed()), remarkOn(archived.unsigned(), caller));
              }
              // The roll call would wait for such an archive anyway. Any other must not block it.
              String why = ClientErrors.explain(thrown).getMessage();
              if (awaitsArchive()) {
                throw TidemarkException.unavailable(
                    "the archive's revocations cannot be read (%s); mend it, or run 'tidemark archive waive'"
                        .formatted(why));
              }
              return new Gathered(asked, ". The archive's revocations were NOT read (" + why + ")");
            });
  }

  /**
   * An unsigned revocation may be forged or real, so somebody whom it does not name must judge it.
   */
  private static String remarkOn(Set<String> unsigned, Caller caller) {
    if (Revocations.keysOf(caller).stream().anyMatch(unsigned::contains)) {
      throw new TidemarkException(
          ErrorCode.FORBIDDEN,
          "the archive has a revocation of %s that no node has signed. Recover as another administrator, and check it"
              .formatted(caller.principal().name()));
    }
    return unsigned.isEmpty()
        ? ""
        : ". The archive has %d revocations that no node has signed, which were NOT applied: %s. Repeat those that are real"
            .formatted(unsigned.size(), String.join(", ", Iterables.limit(unsigned, MOST_LISTED)));
  }

  private CompletableFuture<String> goOn(
      RecoveryPlan planned,
      ReplyChannel origin,
      Set<String> named,
      List<TxId> lost,
      TxId keep,
      Gathered known) {
    List<String> peers = planned.peers();
    var request =
        RecoverRequest.newBuilder()
            .setAcceptRisk(true)
            .addAllNodes(named)
            .addAllGiveUp(lost.stream().map(Wire::version).toList())
            .build();
    long startNanos = System.nanoTime();
    return askAll(peers, origin, request)
        .thenCompose(
            answers -> {
              answers.put(self.get().principal().name(), describeSelf());
              var survivors =
                  new Survivors(answers, Duration.ofNanos(System.nanoTime() - startNanos));
              Instant date = survivors.date();
              Optional<String> refusal = planned.tail().refusal(keep);
              if (refusal.isPresent()) {
                throw TidemarkException.badRequest(refusal.get());
              }
              Set<String> keys = survivors.keysInForce(planned, known.keys(), UUID.randomUUID());
              String remarks = known.remark() + (planned.mayLoseCommits() ? CONFIRM_NEXT : "");
              var order = request.toBuilder().setChecked(true).addAllRevoked(keys).build();
              return takeUp(origin.caller(), keys)
                  .thenCompose(
                      _ ->
                          askAll(peers, origin, order)
                              .thenCompose(_ -> sources.replica().recover(named, lost, date))
                              .exceptionally(Recoveries::failHalfWay))
                  .thenApply(
                      done ->
                          done.map(plan -> describe(plan, survivors.using(known.keys())) + remarks)
                              .orElse(NOT_WAITING));
            });
  }

  /** A plain refusal would say that nothing has changed. */
  private static Optional<RecoveryPlan> failHalfWay(Throwable thrown) {
    throw new TidemarkException(
        ErrorCode.UNKNOWN,
        "the recovery's revocations are in force, which may shut clients out until they are confirmed, but this node has not gone on (%s); repeat the request"
            .formatted(ClientErrors.explain(thrown).getMessage()));
  }

  private CompletableFuture<?> takeUp(Caller caller, Set<String> keys) {
    return Tasks.run(
        Tasks.now(),
        caller.account().readers(),
        () -> {
          try {
            sources.revocations().takeUp(keys);
          } catch (DiskFullException _) {
            throw TidemarkException.unavailable(
                "the disk of %s is full".formatted(self.get().principal().name()));
          }
          return keys;
        });
  }

  private Survivor describeSelf() {
    return Survivors.answerOf(self.get().serial(), sources.revocations(), Instant.now());
  }

  private static Set<String> revokedIn(RecoverRequest request, Caller caller) {
    var keys = new HashSet<String>();
    for (String key : request.getRevokedList()) {
      if (key.startsWith(Revocations.NAME_PREFIX)) {
        Names.require("identity", key.substring(Revocations.NAME_PREFIX.length()));
        keys.add(key);
      } else {
        keys.add(Identity.parseSerial(key));
      }
    }
    requireNotAmong(keys, caller);
    return keys;
  }

  private static void requireNotAmong(Set<String> revoked, Caller caller) {
    if (Revocations.keysOf(caller).stream().anyMatch(revoked::contains)) {
      throw Rights.revoked(caller.principal());
    }
  }

  private static List<TxId> lostIn(RecoverRequest request) {
    Limits.require("the number of IDs to give up", request.getGiveUpCount(), Floor.MAX_KEPT);
    return request.getGiveUpList().stream().map(Wire::txId).toList();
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

  /**
   * With no leader, a revocation may be Committed without this node's knowing so. Unlike a read,
   * this does not ask for recent rights, which a cluster that needs a recovery cannot have.
   */
  private void requireNoRevocation(Caller caller) {
    try (Snapshot head = sources.store().snapshot()) {
      TxId watermark = sources.replica().replicaStatus().committed();
      sources.revocations().check(caller, head.version(), () -> head, watermark);
    }
  }

  private CompletableFuture<Map<String, Survivor>> askAll(
      List<String> peers, ReplyChannel origin, RecoverRequest asked) {
    Request request = Request.newBuilder().setRecover(asked).build();
    Map<String, Survivor> answers = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            peers.stream()
                .map(
                    peer ->
                        ask(peer, origin, request)
                            .thenAccept(reply -> answers.put(peer, reply.getAdmin().getSurvivor())))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> answers);
  }

  private CompletableFuture<Reply> ask(String peer, ReplyChannel origin, Request request) {
    return forwarder
        .forwardTo(peer, origin.caller(), request)
        .exceptionally(
            thrown -> {
              TidemarkException failure = ClientErrors.explain(thrown);
              throw failure.code() == ErrorCode.UNKNOWN
                  ? TidemarkException.unavailable(peer + " did not check the request; ask again")
                  : failure;
            });
  }

  private static AdminReply report(Caller caller, String message) {
    LOG.warn("{} vouches for the remaining disks: {}", caller.principal().name(), message);
    return AdminReply.newBuilder().setMessage(message).build();
  }

  private static String describe(RecoveryPlan plan, List<String> revokedNodes) {
    return "the roll call goes on "
        + (plan.givenUp().isEmpty()
            ? "with the disks as they are"
            : "without " + String.join(", ", plan.givenUp()))
        + describeLoss(plan)
        + describe(plan.tail())
        + revokedNodes.stream()
            .map(node -> ". " + node + " uses a certificate that was revoked, which stays in use")
            .collect(Collectors.joining());
  }

  private static String describe(RecoveryPlan.Tail tail) {
    var text = new StringBuilder();
    if (tail.isInDoubt()) {
      text.append(
          ". %s. They are kept, though they may have been reported Invalid"
              .formatted(tail.describeDoubt()));
    }
    if (tail.last().seqno() > tail.keptSeqno()) {
      text.append(
          ". A head shows that sequence numbers %d to %d were undone, so they are dropped"
              .formatted(tail.keptSeqno() + 1, tail.last().seqno()));
    }
    return text.toString();
  }

  private static String describeLoss(RecoveryPlan plan) {
    if (!plan.lost().isEmpty()) {
      return ". The Committed writes through %s are given up, and later Committed writes may be lost too"
          .formatted(Missing.describe(plan.lost()));
    }
    return plan.mayLoseCommits()
        ? ". A majority of disks is gone, empty, damaged or copied, so the last Committed writes may be lost,"
            + " and the last Invalid ones may have returned"
        : "";
  }
}
