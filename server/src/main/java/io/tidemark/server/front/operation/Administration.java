package io.tidemark.server.front.operation;

import io.tidemark.api.Bytes;
import io.tidemark.api.Names;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.membership.MemberChange;
import io.tidemark.log.NodeId;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.replica.lead.MemberNames;
import io.tidemark.replica.receipt.ReceiptIssuer;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.archive.ArchiveService;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.front.forward.Forwarder;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.server.identity.Identity;
import io.tidemark.store.txn.Mutation;
import io.tidemark.wire.v1.AdminReply;
import io.tidemark.wire.v1.ChangeMemberRequest;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.RevokeRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What an administrator asks of the cluster. The caller's role has been checked. */
final class Administration {
  private static final Logger LOG = LoggerFactory.getLogger(Administration.class);

  private static final Duration HAND_OVER_WAIT = Duration.ofSeconds(6);

  private final Supplier<NodeConfig> config;
  private final ReceiptIssuer receipts;
  private final ReplicaService replica;
  private final Forwarder forwarder;
  private final Revocations revocations;
  private final ArchiveService archive;
  private final RightsSpread spread;

  Administration(
      Supplier<NodeConfig> config, Sources sources, Forwarder forwarder, ReceiptIssuer receipts) {
    this.receipts = receipts;
    this.config = config;
    replica = sources.replica();
    this.forwarder = forwarder;
    revocations = sources.revocations();
    archive = sources.archive();
    spread = new RightsSpread(forwarder, ConsensusSettings.chosenLease());
  }

  CompletableFuture<AdminReply> transferLeader(ReplyChannel origin, Request request) {
    String to = request.getTransferLeader().getTo();
    if (!to.isEmpty() && config.get().member(to).isEmpty()) {
      throw TidemarkException.badRequest("there is no node " + Bytes.utf8(to));
    }
    ReplicaStatus replicaStatus = replica.replicaStatus();
    if (!replicaStatus.leading()) {
      return forwarder.forward(replicaStatus, origin, request).thenApply(Reply::getAdmin);
    }
    LOG.info("{} asks to transfer leadership", origin.caller().principal().name());
    return replica
        .transferLeadership(to.isEmpty() ? null : to)
        .thenApply(leader -> done(leader + " leads now"));
  }

  /** The members would refuse a new machine of a revoked name. */
  private void requireUnrevokedName(MemberChange change, TxId committed) {
    if (change.kind() == MemberChange.Kind.ADD || change.kind() == MemberChange.Kind.REPLACE) {
      revocations.refresh(committed);
      if (revocations.keys().contains(Revocations.NAME_PREFIX + change.name())) {
        throw TidemarkException.badRequest(
            change.name() + " was revoked by name, which is for good; use another name");
      }
    }
  }

  /** A change against which nothing speaks in the state at this sequence number. */
  record CheckedChange(MemberChange change, long seqno) {}

  /** It reads the store. */
  CheckedChange checkChange(Caller caller, ChangeMemberRequest request) {
    String name = Names.require("node", request.getName());
    MemberChange.Kind kind =
        switch (request.getKind()) {
          case ADD -> MemberChange.Kind.ADD;
          case PROMOTE -> MemberChange.Kind.PROMOTE;
          case REMOVE -> MemberChange.Kind.REMOVE;
          case REPLACE -> MemberChange.Kind.REPLACE;
          case KIND_UNSPECIFIED, UNRECOGNIZED ->
              throw TidemarkException.badRequest("the change is of no kind that this node knows");
        };
    var change = new MemberChange(kind, name);
    ReplicaStatus replicaStatus = replica.replicaStatus();
    requireUnrevokedName(change, replicaStatus.committed());
    if (replicaStatus.leading() && !replicaStatus.serving()) {
      throw TidemarkException.unavailable("this node cannot yet tell who is revoked; ask again");
    }
    LOG.info("{} asks for a change of members: {} {}", caller.principal().name(), kind, name);
    return new CheckedChange(change, replicaStatus.committed().seqno());
  }

  CompletableFuture<AdminReply> changeMember(CheckedChange checked) {
    MemberChange change = checked.change();
    return receipts
        .prepareFor(change)
        .completeOnTimeout(false, HAND_OVER_WAIT.toNanos(), TimeUnit.NANOSECONDS)
        .thenCompose(
            isReady -> {
              if (!isReady) {
                throw TidemarkException.unavailable(
                    "the voters have not yet signed the change of their keys, which receipt policies need; ask again, and if this lasts, transfer the lead");
              }
              return replica.changeMembers(change, checked.seqno());
            })
        .thenApply(
            members ->
                AdminReply.newBuilder()
                    .setMessage("the voters are " + members.voters())
                    .setGeneration(members.named(change.name()).map(NodeId::generation).orElse(0))
                    .build());
  }

  CompletableFuture<AdminReply> revoke(ReplyChannel origin, Request request) {
    Caller caller = origin.caller();
    if (request.getRevoke().getConfirm()) {
      return confirmRevocations(caller, request.getRevoke());
    }
    Mutation row = revocation(caller, request.getRevoke());
    return requireNoMember(request.getRevoke().getName())
        .thenCompose(
            _ -> OwnWrite.commit(replica, caller.principal(), caller.serial(), List.of(row)))
        .thenComposeAsync(
            id -> {
              LOG.info("{} revoked {} at {}", caller.principal().name(), row.key(), id);
              revocations.refresh(replica.replicaStatus().committed());
              origin.liftDeadline();
              List<String> peers =
                  request.getRevoke().getAtOnce()
                      ? List.of()
                      : config.get().peers().stream().map(NodeConfig.Member::name).toList();
              return CompletableFuture.allOf(
                      archive.awaitRevocations(id), spread.await(id, peers, caller))
                  .thenApply(_ -> id);
            })
        .thenApply(
            id -> done("revoked at " + id + "; every node in touch refuses it within a second"));
  }

  private CompletableFuture<AdminReply> confirmRevocations(Caller caller, RevokeRequest request) {
    if (!request.getSerial().isEmpty() || !request.getName().isEmpty()) {
      throw TidemarkException.badRequest("revoke first, and confirm in a request of its own");
    }
    return new Revoker(config.get().name(), replica, revocations)
        .confirm(caller.principal(), caller.serial())
        .thenApplyAsync(
            confirmed -> {
              if (confirmed.isEmpty()) {
                return done("no recovery waits for a confirmation");
              }
              TxId id = confirmed.get();
              LOG.warn("{} confirmed the revocations at {}", caller.principal().name(), id);
              revocations.refresh(replica.replicaStatus().committed());
              return done(
                  "confirmed at "
                      + id
                      + "; every node in touch serves all clients within a second");
            });
  }

  private Mutation revocation(Caller caller, RevokeRequest request) {
    if (request.getSerial().isEmpty() == request.getName().isEmpty()) {
      throw TidemarkException.badRequest("give either a serial number or a name to revoke");
    }
    if (request.getName().isEmpty()) {
      String serial = Identity.parseSerial(request.getSerial());
      requireOther(serial.equals(caller.serial()));
      return Revocations.rowOf(serial, caller.principal());
    }
    String name = Names.require("identity", request.getName());
    requireOther(name.equals(caller.principal().name()));
    return Revocations.ofName(name, caller.principal());
  }

  /** The log lists a new member before any configuration has its address. */
  private CompletableFuture<Void> requireNoMember(String name) {
    return replica
        .report()
        .thenAcceptAsync(
            report -> {
              if (config.get().member(name).isPresent()
                  || report.members().stream().anyMatch(member -> member.name().equals(name))) {
                throw MemberNames.notRevocable(name);
              }
            });
  }

  private static void requireOther(boolean own) {
    if (own) {
      throw TidemarkException.badRequest(
          "this would shut you out for good; revoke it with another administrator's certificate");
    }
  }

  private static AdminReply done(String message) {
    return AdminReply.newBuilder().setMessage(message).build();
  }
}
