package io.tidemark.server.front.operation;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.Limits;
import io.tidemark.api.Names;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.replica.answer.ReadRights;
import io.tidemark.server.audit.ActsFile;
import io.tidemark.server.audit.AuditTrail;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.server.provenance.Attestor;
import io.tidemark.server.provenance.Provenance;
import io.tidemark.server.provenance.RowChain;
import io.tidemark.store.Snapshot;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.audit.Act;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.AdminReply;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.ReportActRequest;
import io.tidemark.wire.v1.Request;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which requests are acts, and hands those to the {@link AuditTrail}. Every request of an
 * administrator or operator is one unless it is listed here as changing nothing, so a new kind of
 * request is recorded with no code of its own.
 */
public final class AuditedRequests implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditedRequests.class);

  /** An act may be the very cure for a stalled disk or leader, so neither holds it up for long. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private static final String EXPORT = "export";
  private static final Pattern REPORTABLE =
      Pattern.compile(EXPORT + "|archive_move|(cert|key)_[a-z]{1,16}");
  private static final JsonFormat.Printer JSON =
      JsonFormat.printer().preservingProtoFieldNames().omittingInsignificantWhitespace();

  private final String node;
  private final Sources sources;
  private final Attestor attestor;
  private final AuditTrail trail;
  private final ScheduledExecutorService thread =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().daemon().name("audit").factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  public AuditedRequests(NodeConfig config, Sources sources, Attestor attestor) {
    this.node = config.name();
    this.sources = sources;
    this.attestor = attestor;
    this.trail =
        new AuditTrail(new ActsFile(new FileDisk(config.data())), new OwnCommitter(), thread);
    var _ = thread.scheduleWithFixedDelay(this::commitEnded, 250, 250, TimeUnit.MILLISECONDS);
  }

  /** Runs a request. If it is an act, its reply waits a moment for its row to commit. */
  CompletableFuture<Reply.Builder> around(
      ReplyChannel origin, Request request, Supplier<CompletableFuture<Reply.Builder>> work) {
    if (!isAct(origin, request)) {
      return work.get();
    }
    AuditTrail.Begun begun =
        trail.begin(actOf(origin.caller(), request), Wire.bytes(request.getActId()));
    return briefly(begun.noted())
        .thenComposeAsync(_ -> work.get(), origin.mailbox()::post)
        .whenComplete((_, thrown) -> noteFailure(begun, thrown))
        .thenCompose(reply -> end(begun, reply).thenApply(_ -> reply));
  }

  /** Of the requests that one export takes, only the last is an act. */
  private CompletableFuture<?> end(AuditTrail.Begun begun, Reply.Builder reply) {
    if (reply.getAdmin().getProgress().isEmpty()) {
      return briefly(trail.end(begun, outcomeOf(reply)));
    }
    trail.drop(begun);
    return Tasks.now();
  }

  /** Records that a backup is about to leave this node. It waits for the disk. */
  void backupBegins(Caller caller, TxId version, boolean isResumed) {
    AuditTrail.Begun begun =
        trail.begin(actOf(caller, "backup", Json.write(Map.of("at", version))));
    var _ = trail.end(begun, isResumed ? "resumed" : "begun");
    briefly(begun.noted()).join();
  }

  /**
   * Answers a report with a signed note that the caller has made it. It may read the store.
   *
   * @param rows what nodes have read for an export
   */
  AdminReply acknowledge(Caller caller, ReportActRequest report, @Nullable RowChain rows) {
    if (!mayReport(caller, report)) {
      throw TidemarkException.forbidden(
          "only an administrator may report an act, and an auditor an export");
    }
    if (!REPORTABLE.matcher(report.getAct()).matches()) {
      throw TidemarkException.badRequest(
          "only an act that no node sees can be reported: " + REPORTABLE);
    }
    Limits.require(
        "the size of an act's details", report.getDetailsBytes().size(), Act.DETAILS_BYTES);
    ReadRights.toCommitted(caller, sources).close();
    if (rows == null && report.getAct().equals(EXPORT)) {
      throw TidemarkException.forbidden(
          "a node signs an export only with its rows; use the command of release 0.4.0 or later");
    }
    String statement =
        Provenance.statementOf(report.getAct(), report.getDetails())
            + Provenance.BY
            + caller.principal().name()
            + (rows == null ? "" : Provenance.WITH_ROWS + rows.hex());
    return AdminReply.newBuilder()
        .setMessage("reported by the caller")
        .setNote(attestor.sign(statement).asUtf8())
        .build();
  }

  @Override
  public void close() {
    thread.close();
  }

  /** A forwarded request was recorded by the node that the client asked. */
  private static boolean isAct(ReplyChannel origin, Request request) {
    boolean runsTheCluster = origin.caller().principal().role().runsTheCluster();
    return !origin.isForwarded()
        && switch (request.getOperationCase()) {
          case GET,
              SCAN,
              INDEX,
              TABLES,
              QUERY,
              LOOK_UP,
              LOOK_UP_OF,
              HISTORY,
              PIN,
              TX,
              HEAD,
              RECEIPT,
              RECEIPT_POLICY,
              TREE,
              NOTARISE,
              STATUS,
              DIGEST,
              ARCHIVE_SYNC,
              OPERATION_NOT_SET ->
              false;
          case REPORT_ACT -> mayReport(origin.caller(), request.getReportAct());
          case FOUND ->
              runsTheCluster
                  && !request.getFound().getOrder().isEmpty()
                  && !request.getFound().getCheckOnly();
          default -> runsTheCluster;
        };
  }

  private static boolean mayReport(Caller caller, ReportActRequest report) {
    return caller.principal().role() == Role.ADMIN
        || (caller.principal().readsEverything() && report.getAct().equals(EXPORT));
  }

  private Act actOf(Caller caller, Request request) {
    if (request.hasReportAct()) {
      return actOf(
          caller, request.getReportAct().getAct(), Bytes.utf8(request.getReportAct().getDetails()));
    }
    var field = Request.getDescriptor().findFieldByNumber(request.getOperationCase().getNumber());
    try {
      return actOf(
          caller, field.getName(), Bytes.utf8(JSON.print((Message) request.getField(field))));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Act actOf(Caller caller, String name, Bytes details) {
    return Act.of(
        Instant.ofEpochMilli(sources.clock().millis()),
        caller.principal(),
        caller.serial(),
        node,
        Names.require("act", name),
        details);
  }

  private void noteFailure(AuditTrail.Begun begun, @Nullable Throwable thrown) {
    if (thrown == null) {
      return;
    }
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    if (cause instanceof TidemarkException refusal && refusal.code() != ErrorCode.UNKNOWN) {
      trail.drop(begun);
    } else {
      var _ = trail.end(begun, "unknown: " + requireNonNullElse(cause, thrown).getMessage());
    }
  }

  private static String outcomeOf(Reply.Builder reply) {
    return reply.getAdmin().getMessage().isEmpty() ? "done" : reply.getAdmin().getMessage();
  }

  private static CompletableFuture<?> briefly(CompletableFuture<?> step) {
    return step.handle((_, _) -> true)
        .completeOnTimeout(false, PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void commitEnded() {
    try {
      trail.commitEnded();
    } catch (RuntimeException e) {
      LOG.debug("The audit trail will be tried again", e);
    }
  }

  /** Writes as the node, since whoever acted may have been revoked by then. */
  private final class OwnCommitter implements AuditTrail.Committer {
    @Override
    public boolean mayCommit() {
      return sources.replica().replicaStatus().serving() && sources.replica().hasLease();
    }

    @Override
    public boolean has(String key) {
      try (Snapshot state =
          sources.store().snapshotAt(sources.replica().replicaStatus().committed())) {
        return state.get(Act.TABLE, Bytes.utf8(key)) != null;
      }
    }

    @Override
    public CompletableFuture<?> commit(Map<String, Act> rows) {
      var write =
          Operation.ServerWrite.of(
              Act.TABLE.name(), Maps.transformValues(rows, act -> Json.write(act).asUtf8()));
      return OwnWrite.commit(
          sources.replica(), new Principal(node, Role.NODE), "", write.mutations());
    }
  }
}
