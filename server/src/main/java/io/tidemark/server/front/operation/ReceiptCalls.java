package io.tidemark.server.front.operation;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.log.TermHistory;
import io.tidemark.log.TrimmedException;
import io.tidemark.replica.receipt.ReceiptIssuer;
import io.tidemark.replica.receipt.ReceiptIssuer.Answer;
import io.tidemark.replica.receipt.ReceiptIssuer.Basis;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.archive.Reading;
import io.tidemark.server.front.admission.IdentityBudget;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.NotariseReply;
import io.tidemark.wire.v1.NotariseRequest;
import io.tidemark.wire.v1.PolicyReply;
import io.tidemark.wire.v1.PolicyRequest;
import io.tidemark.wire.v1.ReceiptReply;
import io.tidemark.wire.v1.ReceiptRequest;
import io.tidemark.wire.v1.TreeReply;
import io.tidemark.wire.v1.TreeRequest;
import io.tidemark.wire.v1.TxRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Waits, without a thread, until the {@link ReceiptIssuer} can answer, and then gives it one. */
final class ReceiptCalls {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(8);
  private static final Duration POLL = Duration.ofMillis(50);

  /** Each one that waits for a head costs a timer at every {@link #POLL}. */
  private static final int MOST_OPEN_PER_IDENTITY = 1024;

  private final Multiset<Principal> open = ConcurrentHashMultiset.create();
  private final Sources sources;
  private final ReceiptIssuer issuer;
  private final TxStatuses statuses;

  ReceiptCalls(Sources sources, ReceiptIssuer issuer, TxStatuses statuses) {
    this.sources = sources;
    this.issuer = issuer;
    this.statuses = statuses;
  }

  CompletableFuture<ReceiptReply> receipt(ReplyChannel origin, ReceiptRequest request) {
    Principal caller = origin.caller().principal();
    if (open.count(caller) >= MOST_OPEN_PER_IDENTITY) {
      throw Tasks.overloaded("receipts");
    }
    CompletableFuture<ReceiptReply> reply = issue(origin, request);
    open.add(caller);
    return reply.whenComplete((_, _) -> open.remove(caller));
  }

  private CompletableFuture<ReceiptReply> issue(ReplyChannel origin, ReceiptRequest request) {
    Caller caller = origin.caller();
    TxId id = Wire.txId(request.getTxid());
    var question = TxRequest.newBuilder().setTxid(request.getTxid()).setWaitUntilFinal(true);
    // The first question refuses an ID that has not been issued, for which the second would wait.
    return sources
        .replica()
        .status(id)
        .thenComposeAsync(_ -> statuses.status(origin, question.build()), origin.mailbox()::post)
        .thenCompose(
            status ->
                switch (Wire.status(status.getStatus())) {
                  case COMMITTED -> await(id, request);
                  case INVALID -> throw ReplicaStatus.rolledBack(id);
                  case PENDING -> throw TidemarkException.unavailable(id + " is still Pending");
                })
        .thenCompose(basis -> read(caller, log -> issuer.receipt(caller, request, basis, log)))
        .thenCompose(answer -> finish(caller, request, answer));
  }

  CompletableFuture<PolicyReply> policy(Caller caller, PolicyRequest request) {
    return await(() -> issuer.basis(false), "", LONGEST_WAIT)
        .thenCompose(
            basis ->
                Tasks.run(
                    Tasks.now(), caller.account().readers(), () -> issuer.policy(request, basis)));
  }

  CompletableFuture<TreeReply> tree(Caller caller, TreeRequest request) {
    return await(() -> issuer.basis(true), "", LONGEST_WAIT)
        .thenCompose(basis -> read(caller, log -> issuer.tree(request, basis, log)));
  }

  CompletableFuture<NotariseReply> notarise(ReplyChannel origin, NotariseRequest request) {
    origin.slowDown(origin.caller().account().reports().delayNanos(System.nanoTime()));
    issuer.notarise(origin.caller().principal(), request);
    return CompletableFuture.completedFuture(NotariseReply.getDefaultInstance());
  }

  private CompletableFuture<ReceiptReply> finish(
      Caller caller, ReceiptRequest request, Answer answer) {
    return switch (answer) {
      case Answer.Ready(ReceiptReply reply) -> CompletableFuture.completedFuture(reply);
      case Answer.Restating(CompletableFuture<TxId> restatement, ReceiptReply reply) ->
          restatement.thenCompose(id -> restated(caller, request, id, reply));
    };
  }

  private CompletableFuture<ReceiptReply> restated(
      Caller caller, ReceiptRequest request, TxId restatement, ReceiptReply reply) {
    return await(restatement, request)
        .thenCompose(
            basis -> read(caller, log -> issuer.restated(restatement, reply, request, basis, log)));
  }

  private CompletableFuture<Basis> await(TxId id, ReceiptRequest request) {
    String notaries =
        request.getNotariesCount() == 0 ? "" : " and the notaries " + request.getNotariesList();
    return await(() -> issuer.basisFor(id, request), notaries, LONGEST_WAIT);
  }

  private CompletableFuture<Basis> await(
      Supplier<Optional<Basis>> basis, String others, Duration left) {
    ReplicaStatus status = sources.replica().replicaStatus();
    status.requireServing();
    Optional<Basis> found = basis.get();
    if (found.isPresent()) {
      return CompletableFuture.completedFuture(found.get());
    }
    if (left.isPositive()) {
      return Tasks.after(POLL).thenCompose(_ -> await(basis, others, left.minus(POLL)));
    }
    throw TidemarkException.unavailable(
        status.head() == null
            ? "this node signs no head yet; it does once it serves"
            : "this node has no head for that yet which is signed by a majority of the voters"
                + others);
  }

  /** Tries without the archive first, so that only the threads that are kept for it wait for it. */
  private <T> CompletableFuture<T> read(Caller caller, Function<LogReader, T> work) {
    IdentityBudget account = caller.account();
    Supplier<TermHistory> terms = () -> sources.replica().replicaStatus().terms();
    return ArchiveNeeded.ifSo(
        Tasks.run(Tasks.now(), account.auditors(), () -> work.apply(new LocalLog(sources.log()))),
        () ->
            Tasks.run(
                Tasks.now(),
                account.archiveReaders(),
                () -> work.apply(sources.archive().log(terms, Reading.APPENDS))));
  }

  /** The log on the node's disk, which asks for the archive where it has been trimmed. */
  private record LocalLog(LogReader log) implements LogReader {
    @Override
    public TxId base() {
      return log.base();
    }

    @Override
    public List<LogEntry> read(long seqno, int maxBytes) {
      try {
        return log.read(seqno, maxBytes);
      } catch (TrimmedException _) {
        throw new ArchiveNeeded();
      }
    }

    @Override
    public LogPosition positionAt(long seqno) {
      return log.positionAt(seqno);
    }
  }
}
