package io.tidemark.replica.service;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.consensus.Overview;
import io.tidemark.consensus.rejoin.RecoveryPlan;
import io.tidemark.replica.Replica;
import io.tidemark.replica.status.ReplicaStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an operator can ask of consensus. Runs on the core thread. */
final class ReplicaAdmin {
  private static final long TRANSFER_NANOS = 10_000_000_000L;

  private record Transfer(
      String to, long term, long deadlineNanos, CompletableFuture<String> result) {}

  private final Replica replica;
  private final LongSupplier clock;
  private final long seqnoAtStart;
  private @Nullable Transfer transfer;

  ReplicaAdmin(Replica replica, LongSupplier clock) {
    this.replica = replica;
    this.clock = clock;
    seqnoAtStart = replica.consensus().overview().last().seqno();
  }

  CompletableFuture<String> transfer(@Nullable String requested) {
    if (!replica.consensus().isLeader() || transfer != null) {
      throw TidemarkException.unavailable("this node does not lead, or is already handing over");
    }
    String to = requested != null ? requested : nearestFollower();
    if (members().noneMatch(member -> member.name().equals(to))) {
      throw TidemarkException.badRequest("there is no member " + Bytes.utf8(to));
    }
    if (!replica.consensus().transferLeadership(to)) {
      throw TidemarkException.unavailable(
          to + " is not a voter that is reachable and confirmed, or it is stopping");
    }
    transfer =
        new Transfer(
            to,
            replica.replicaStatus().term(),
            clock.getAsLong() + TRANSFER_NANOS,
            new CompletableFuture<>());
    return transfer.result();
  }

  /** Ends a transfer once its target is in office, or its time is up. */
  void check() {
    Transfer running = transfer;
    if (running == null) {
      return;
    }
    ReplicaStatus replicaStatus = replica.replicaStatus();
    if (running.to().equals(replicaStatus.leader())
        && replicaStatus.committed().term() == replicaStatus.term()) {
      transfer = null;
      running.result().complete(running.to());
    } else if (clock.getAsLong() > running.deadlineNanos()) {
      transfer = null;
      String failure = running.to() + " did not take over in ten seconds";
      running
          .result()
          .completeExceptionally(
              replicaStatus.leading() && replicaStatus.term() == running.term()
                  ? TidemarkException.unavailable(failure)
                  : new TidemarkException(
                      ErrorCode.UNKNOWN,
                      failure + ", but the leader has stepped down; see who leads now"));
    }
  }

  Optional<RecoveryPlan> planRecovery(Set<String> named, List<TxId> lost) {
    // The caller's revocation may be in the part of its log that it has yet to read.
    Overview overview = replica.consensus().overview();
    long ownSeqno = Math.min(seqnoAtStart, overview.last().seqno());
    if (replica.replicaStatus().applied().seqno() < ownSeqno && !overview.stalled()) {
      throw TidemarkException.unavailable("a node is still replaying its log; ask again");
    }
    return orRefuse(() -> replica.consensus().planRecovery(named, lost));
  }

  Optional<RecoveryPlan> recover(Set<String> named, List<TxId> lost, Instant date) {
    return orRefuse(() -> replica.consensus().recover(named, lost, date));
  }

  private static Optional<RecoveryPlan> orRefuse(Supplier<Optional<RecoveryPlan>> step) {
    try {
      return step.get();
    } catch (IllegalArgumentException e) {
      throw TidemarkException.badRequest(String.valueOf(e.getMessage()));
    }
  }

  private String nearestFollower() {
    String self = replica.consensus().leader();
    return members()
        .filter(member -> member.counts() && !member.name().equals(self))
        .min(
            Comparator.comparing((Overview.Member member) -> !member.couldLead())
                .thenComparing(
                    member -> Objects.requireNonNullElse(member.roundTrip(), Duration.ZERO)))
        .orElseThrow(() -> TidemarkException.unavailable("no follower could take over"))
        .name();
  }

  private Stream<Overview.Member> members() {
    return replica.consensus().overview().members().stream();
  }
}
