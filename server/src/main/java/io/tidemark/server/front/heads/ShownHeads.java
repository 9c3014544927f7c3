package io.tidemark.server.front.heads;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.CarriedHead;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.SignedHead;
import io.tidemark.consensus.history.HeadVerdict;
import io.tidemark.consensus.history.Stop;
import io.tidemark.replica.answer.Rehearsals;
import io.tidemark.replica.read.ReadView;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.front.admission.IdentityBudget;
import io.tidemark.server.heads.HeadVerifier;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.Version;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Checks the heads that a client shows. A signed one that the log lacks is verified and given to
 * consensus, which may stop the cluster. Any other can only fail that client's requests.
 */
public final class ShownHeads {
  private static final TidemarkException TOO_MANY =
      TidemarkException.overloaded(
          "this identity shows more heads than its share of the node", Duration.ofMillis(100));

  /** What a node can make of a head, short of refusing its holder. */
  enum Finding {
    CONTAINED,
    GIVEN_UP,
    REVOKED,
    /** The log leads up to the head, and has not reached it. */
    NOT_REACHED
  }

  private final ReplicaService replica;
  private final HeadVerifier verifier;

  public ShownHeads(ReplicaService replica, HeadVerifier verifier) {
    this.replica = replica;
    this.verifier = verifier;
  }

  /** All requests wait but for the node's status and the calls by which a stop is ended. */
  static boolean mustWait(Request request) {
    return switch (request.getOperationCase()) {
      case STATUS,
          TRANSFER_LEADER,
          RECOVER,
          FOUND,
          CHANGE_MEMBER,
          REVOKE,
          REPORT_ACT,
          ARCHIVE_WAIVE ->
          false;
      default -> !request.getDespiteHeads();
    };
  }

  /**
   * Whether the request is about one ID that is Committed here. A node that is only behind can
   * answer that, and in an outage it may be the last one left.
   */
  boolean isAboutACommit(Request request) {
    if (request.getPin().getPinId() != 0) {
      return true; // It renews or releases a pin that was.
    }
    Version named = versionNamedBy(request);
    return named.getSeqno() > 0
        && named.getTerm() > 0
        && replica.replicaStatus().finalStatus(Wire.txId(named)) == TxStatus.COMMITTED;
  }

  static Version versionNamedBy(Request request) {
    return switch (request.getOperationCase()) {
      case TX -> request.getTx().getTxid();
      case GET -> request.getGet().getOptions().getAt();
      case SCAN -> request.getScan().getOptions().getAt();
      case INDEX -> request.getIndex().getOptions().getAt();
      case QUERY -> request.getQuery().getOptions().getAt();
      case HISTORY -> request.getHistory().getAt();
      case TABLES -> request.getTables().getAt();
      case PIN -> request.getPin().getAt();
      case DIGEST -> request.getDigest().getAt();
      default -> Version.getDefaultInstance();
    };
  }

  /** The error for a client with a head that this node has not reached, or null. */
  @Nullable TidemarkException notReached(List<CarriedHead> heads, List<Finding> findings) {
    int first = findings.indexOf(Finding.NOT_REACHED);
    return first < 0
        ? null
        : refusal(heads.get(first).head(), HeadVerdict.AHEAD, replica.replicaStatus());
  }

  static List<CarriedHead> parse(List<String> tokens) {
    Limits.require("the number of heads shown", tokens.size(), CarriedHead.MAX_SHOWN);
    return tokens.stream().map(CarriedHead::parse).toList();
  }

  /**
   * A finding for each head, or the error for the client's requests. It may complete on the core
   * thread.
   */
  CompletableFuture<List<Finding>> check(IdentityBudget account, List<CarriedHead> heads) {
    if (heads.isEmpty()) {
      return completedFuture(List.of());
    }
    if (!account.heads().tryTake(heads.size())) {
      return CompletableFuture.failedFuture(TOO_MANY);
    }
    List<CompletableFuture<Finding>> each = heads.stream().map(h -> check(account, h)).toList();
    return CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> account.heads().release(heads.size()))
        // An empty node may have learnt only meanwhile that it is a rehearsal's.
        .handle(
            (_, _) -> {
              Rehearsals.requireJudgesHeads(replica.replicaStatus().terms());
              return each.stream().map(CompletableFuture::join).toList();
            });
  }

  private CompletableFuture<Finding> check(IdentityBudget account, CarriedHead shown) {
    Head head = shown.head();
    if (replica.replicaStatus().terms().isRehearsal()) {
      return completedFuture(Finding.NOT_REACHED);
    }
    if (!shown.isSigned()) {
      return checkClaim(head);
    }
    if (isAhead(head)) {
      return prove(account, shown); // At once, as an election may be about to begin without it.
    }
    return replica
        .judge(head)
        .thenCompose(
            verdict ->
                verdict == HeadVerdict.CONTRADICTED || verdict == HeadVerdict.AHEAD
                    ? prove(account, shown)
                    : completedFuture(finding(head, verdict)));
  }

  private CompletableFuture<Finding> prove(IdentityBudget account, CarriedHead shown) {
    long nowNanos = System.nanoTime();
    var turn = new CompletableFuture<CarriedHead>();
    CompletableFuture<Finding> proved = turn.thenCompose(this::verifyAndShow);
    if (account.signatures().delayNanos(nowNanos) == 0
        && account.readers().offer(() -> turn.complete(shown), nowNanos)) {
      return proved;
    }
    var _ = account.signatures().delayNanos(-1, nowNanos);
    return replica
        .judge(shown.head())
        .thenApply(
            verdict -> {
              if (!verdict.isHeld()) {
                throw TOO_MANY;
              }
              return Finding.CONTAINED;
            });
  }

  private CompletableFuture<Finding> verifyAndShow(CarriedHead shown) {
    Optional<SignedHead> verified;
    try {
      verified = verifier.verify(shown.note());
    } catch (TidemarkException forged) {
      return checkClaim(shown.head());
    }
    if (verified.isEmpty()) {
      return completedFuture(Finding.REVOKED);
    }
    SignedHead signed = verified.get();
    return replica
        .show(signed.head(), signed.signer(), HeadVerifier.serialOf(signed))
        .thenApply(verdict -> finding(signed.head(), verdict));
  }

  /**
   * A node that lacks a commit may only be behind. If it still lacks it once it could serve a
   * linearizable read, the whole cluster does.
   */
  private CompletableFuture<Finding> checkClaim(Head head) {
    CompletableFuture<Boolean> clusterLacksIt =
        isAhead(head)
            ? replica
                .prepareRead(ReadView.LINEARIZABLE, null)
                .handle((_, failure) -> failure == null && isAhead(head))
            : completedFuture(false);
    return replica
        .judge(head)
        .thenApply(
            verdict -> {
              boolean isLost = verdict == HeadVerdict.AHEAD && clusterLacksIt.getNow(false);
              return finding(head, isLost ? HeadVerdict.CONTRADICTED : verdict);
            });
  }

  private boolean isAhead(Head head) {
    return head.id().compareTo(replica.replicaStatus().committed()) > 0;
  }

  private Finding finding(Head head, HeadVerdict verdict) {
    // A log that lacks the head's term may be of the other side of a fork.
    if (verdict == HeadVerdict.AHEAD
        && head.id().term() == replica.replicaStatus().committed().term()) {
      return Finding.NOT_REACHED;
    }
    return switch (verdict) {
      case CONTAINED, TOO_OLD -> Finding.CONTAINED;
      case GIVEN_UP -> Finding.GIVEN_UP;
      case AHEAD, CONTRADICTED, FOREIGN -> throw refusal(head, verdict, replica.replicaStatus());
    };
  }

  /** {@code LOST} ends a call, so a node says it only if it speaks for the cluster. */
  private static TidemarkException refusal(
      Head head, HeadVerdict verdict, ReplicaStatus replicaStatus) {
    Stop stop = replicaStatus.stop();
    boolean speaksForCluster =
        stop == null ? replicaStatus.serving() : stop.kind() == Stop.Kind.FORKED;
    if (speaksForCluster && verdict == HeadVerdict.FOREIGN) {
      return lost(head, "this cluster neither has that history, nor was restored from it");
    }
    boolean missedARecovery = head.epoch().firstTerm() > replicaStatus.terms().breakTerm();
    if (speaksForCluster && verdict == HeadVerdict.CONTRADICTED && !missedARecovery) {
      return lost(head, "the cluster has gone back to before it. Tell the cluster's operator");
    }
    return TidemarkException.unavailable(
        stop != null
            ? stop.reason()
            : "this node has not reached %s, which your head says is Committed; ask another"
                .formatted(head.id()));
  }

  static TidemarkException lost(Head head, String why) {
    return TidemarkException.about(
        ErrorCode.LOST,
        head.id(),
        "your head says that %s of history %s is Committed, but %s"
            .formatted(head.id(), head.epoch().history(), why));
  }
}
