package io.tidemark.server.front.operation;

import io.tidemark.api.Limits;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.answer.ReadRights;
import io.tidemark.replica.answer.ReadVersions;
import io.tidemark.replica.answer.Rehearsals;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.replica.feed.Feeds;
import io.tidemark.server.archive.Reading;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.founding.OrderIntake;
import io.tidemark.server.front.admission.FairBudget;
import io.tidemark.server.front.admission.Footprint;
import io.tidemark.server.front.forward.Forwarder;
import io.tidemark.server.front.heads.GivenHeads;
import io.tidemark.server.front.heads.Heads;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.ClientErrors;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.server.front.request.Source;
import io.tidemark.server.identity.Identity;
import io.tidemark.server.provenance.Attestor;
import io.tidemark.store.rights.Rights;
import io.tidemark.wire.v1.AdminReply;
import io.tidemark.wire.v1.BackupChunk;
import io.tidemark.wire.v1.BackupRequest;
import io.tidemark.wire.v1.EventPage;
import io.tidemark.wire.v1.EventsRequest;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.FeedRequest;
import io.tidemark.wire.v1.GetReply;
import io.tidemark.wire.v1.Purpose;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.ReportActRequest;
import io.tidemark.wire.v1.Request;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Every request, from whichever interface or node it came. */
public final class Operations {
  private static final TidemarkException STOPPING =
      TidemarkException.unavailable("this node is stopping; nothing was written, so ask another");

  private final Sources sources;
  private final Revocations revocations;
  private final Feeds feeds;
  private final NodeStatuses nodeStatuses;
  private final RequestCounts tally;
  private final Heads heads;
  private final AuditedRequests acts;
  private final ReadVersions versions;
  private final Writes writes;
  private final Reads reads;
  private final TimeWaits timeWaits;
  private final Audits audits;
  private final Backups backups;
  private final TxStatuses txStatuses;
  private final ReceiptCalls receipts;
  private final Administration administration;
  private final Recoveries recoveries;
  private final OrderIntake orders;
  private final ExportSigning exports;
  private final String self;
  private final EventReaders eventReaders;
  private final long incarnation;
  private volatile boolean stopping;

  /** Once true it stays so, and saves each request a look at the replica's status. */
  private boolean isReal;

  public Operations(
      Supplier<NodeConfig> config,
      Supplier<Identity> self,
      Sources sources,
      OrderIntake orders,
      FeedTicker feedTicker,
      Forwarder forwarder,
      NodeStatuses nodeStatuses,
      RequestCounts tally,
      Heads heads,
      Attestor attestor,
      AuditedRequests acts) {
    this.acts = acts;
    exports = new ExportSigning(config.get().cluster(), sources, attestor, acts);
    this.heads = heads;
    this.sources = sources;
    this.self = config.get().name();
    incarnation = config.get().incarnation();
    eventReaders = tally.eventReaders();
    this.orders = orders;
    this.revocations = sources.revocations();
    this.nodeStatuses = nodeStatuses;
    this.tally = tally;
    this.versions = new ReadVersions(sources.replica(), sources.store(), Tasks::within);
    this.feeds = new Feeds(sources, versions, feedTicker.tail());
    this.writes = new Writes(sources.replica(), tally, sources.procedureMeters());
    this.reads = new Reads(sources, versions);
    this.timeWaits = new TimeWaits(sources, versions);
    this.audits = new Audits(sources, versions);
    this.backups =
        new Backups(sources, versions, config.get().cluster(), this::check, attestor, acts);
    this.txStatuses = new TxStatuses(sources.replica());
    this.receipts = new ReceiptCalls(sources, heads.receipts(), txStatuses);
    this.administration = new Administration(config, sources, forwarder, heads.receipts());
    this.recoveries = new Recoveries(sources, forwarder, self);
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
      throw Rights.revoked(principal);
    }
    // A node that may be real lets a bank show its heads, and refuses only its requests.
    if (purpose() == Purpose.PURPOSE_REHEARSAL) {
      Rehearsals.requireServed(principal, Purpose.PURPOSE_REHEARSAL);
    }
    revocations.requireCompleteFor(principal);
    if (sources.clock().millis() > caller.expiryMillis()) {
      throw TidemarkException.forbidden("the certificate of " + principal.name() + " has expired");
    }
    tally.countCaller(caller);
  }

  /** What this node's cluster is for. Any thread may ask. */
  public Purpose purpose() {
    if (isReal) {
      return Purpose.PURPOSE_REAL;
    }
    TermHistory terms = sources.replica().replicaStatus().terms();
    if (terms.size() > 0 && !terms.isRehearsal()) {
      isReal = true;
    }
    return Rehearsals.purposeOf(terms, incarnation);
  }

  /**
   * Gives the origin exactly one reply, now or later. Call it on the origin's loop, after {@link
   * #check}.
   */
  public void handle(ReplyChannel origin, Request request) {
    tally.countRequest(request.getOperationCase());
    try {
      Limits.require("a request's size", request.getSerializedSize(), Limits.REQUEST_BYTES);
      if (!request.hasStatus()) {
        Rehearsals.requireServed(origin.caller().principal(), purpose());
      }
      long bytes = Footprint.of(request, origin.caller().account());
      if (request.hasWrite()) {
        if (stopping) {
          throw STOPPING;
        }
        writes.admit(origin, request, bytes);
      } else {
        answer(origin, request, bytes);
      }
    } catch (RuntimeException e) {
      TidemarkException error = ClientErrors.explain(e);
      if (request.hasWrite()) {
        Principal sender = origin.caller().principal();
        tally.identities().refused(sender);
        tally.notes().turnedAway(sender, request.getWrite().getRequestId(), error);
      }
      tally.fail(origin, request.getTag(), error);
    }
  }

  /** Answers a request that was turned away before it was parsed. Call it on the origin's loop. */
  public void refuse(ReplyChannel origin, long tag, TidemarkException reason) {
    tally.fail(origin, tag, reason);
  }

  /** Refuses writes from now on, as the node is about to stop. Any thread may call this. */
  public void refuseWrites() {
    stopping = true;
  }

  public boolean takesWrites() {
    return !stopping && !sources.isDrained(self);
  }

  /** As {@link #handle}, for a request that another node has passed on. It checks the caller. */
  public void handleForwarded(ReplyChannel origin, Request request) {
    try {
      check(origin.caller());
      handle(origin, request);
    } catch (TidemarkException e) {
      tally.fail(origin, request.getTag(), e);
    }
  }

  /** Whoever calls {@link #handle} or {@link #feed} for a client must first check its heads. */
  public Heads heads() {
    return heads;
  }

  public Source<FeedPage> feed(Caller caller, FeedRequest request) {
    if (request.getFromArchive()) {
      requireReadsEverything(caller);
    }
    var reading =
        new Reading(request.getFromArchive(), request.getAppendsOnly(), request.getSinceMs());
    return FeedThreads.asSource(feeds.changes(request, feedThreads(caller, reading)));
  }

  /** Like {@link #feed}, for an application's events. */
  public Source<EventPage> events(Caller caller, EventsRequest request) {
    return eventReaders.watch(
        caller.principal(),
        request.getApplication(),
        FeedThreads.asSource(feeds.events(request, feedThreads(caller, Reading.WHOLE))));
  }

  private FeedThreads feedThreads(Caller caller, Reading reading) {
    Supplier<TermHistory> terms = () -> sources.replica().replicaStatus().terms();
    return new FeedThreads(
        caller,
        this::check,
        sources.archive().log(terms, reading),
        sources.archive().log(terms, reading.ofFetched()));
  }

  public Source<BackupChunk> backup(Caller caller, BackupRequest request) {
    requireAdmin(caller);
    return backups.start(caller, request);
  }

  private void answer(ReplyChannel origin, Request request, long bytes) {
    GetReply got = request.hasGet() ? reads.getAtOnce(origin, request.getGet()) : null;
    if (got != null) {
      origin.reply(Reply.newBuilder().setTag(request.getTag()).setGet(got).build());
      return;
    }
    FairBudget.Share budget = origin.caller().account().readBytes();
    if (!origin.hasReserved(budget, bytes) && !budget.tryTake(bytes)) {
      throw Tasks.overloaded("reads");
    }
    long tag = request.getTag();
    CompletableFuture<Reply.Builder> answer;
    try {
      answer = acts.around(origin, request, () -> run(origin, request));
    } catch (RuntimeException e) {
      budget.release(bytes);
      throw e;
    }

    var _ =
        answer.whenComplete(
            (reply, thrown) -> {
              budget.release(bytes);
              if (thrown == null) {
                Reply built = reply.setTag(tag).build();
                origin
                    .mailbox()
                    .offerAnswer(
                        origin.caller(),
                        origin::countPosted,
                        built,
                        () -> origin.reply(built),
                        refusal -> tally.fail(origin, tag, refusal));
              } else {
                origin.mailbox().post(() -> tally.fail(origin, tag, ClientErrors.explain(thrown)));
              }
            });
  }

  private CompletableFuture<Reply.Builder> run(ReplyChannel origin, Request request) {
    Caller caller = origin.caller();
    Reply.Builder reply = Reply.newBuilder();
    return switch (request.getOperationCase()) {
      case GET -> reads.get(origin, request.getGet()).thenApply(reply::setGet);
      case SCAN -> reads.scan(origin, request.getScan()).thenApply(reply::setPage);
      case INDEX -> reads.index(origin, request.getIndex()).thenApply(reply::setPage);
      case TABLES ->
          TableList.read(sources, versions, origin, request.getTables())
              .thenApply(reply::setTables);
      case QUERY -> timeWaits.query(origin, request.getQuery()).thenApply(reply::setQuery);
      case LOOK_UP -> reads.lookUp(origin, request.getLookUp()).thenApply(reply::setWrite);
      case LOOK_UP_OF -> {
        requireReadsEverything(caller);
        yield reads.lookUpOf(origin, request.getLookUpOf()).thenApply(reply::setWrite);
      }
      case HISTORY -> audits.history(origin, request.getHistory()).thenApply(reply::setHistory);
      case PIN -> audits.pin(caller, request.getPin()).thenApply(reply::setPin);
      case TX -> txStatuses.status(origin, request.getTx()).thenApply(reply::setTx);
      case RECEIPT -> receipts.receipt(origin, request.getReceipt()).thenApply(reply::setReceipt);
      case RECEIPT_POLICY ->
          receipts.policy(caller, request.getReceiptPolicy()).thenApply(reply::setReceiptPolicy);
      case TREE -> receipts.tree(caller, request.getTree()).thenApply(reply::setTree);
      case NOTARISE ->
          receipts.notarise(origin, request.getNotarise()).thenApply(reply::setNotarise);
      case HEAD -> {
        origin.slowDown(caller.account().reports().delayNanos(System.nanoTime()));
        yield Tasks.run(Tasks.now(), caller.account().readers(), heads.given()::signNow)
            .thenApply(GivenHeads::replyWith)
            .thenApply(reply::setHead);
      }
      case STATUS -> {
        origin.slowDown(caller.account().reports().delayNanos(System.nanoTime()));
        yield nodeStatuses
            .status()
            .thenApply(
                status ->
                    reply.setStatus(
                        nodeStatuses.answer(caller.principal(), request.getStatus(), status)));
      }
      case DIGEST -> {
        requireReadsEverything(caller);
        yield audits.digest(origin, request.getDigest()).thenApply(reply::setDigest);
      }
      case ARCHIVE_SYNC -> {
        requireAdmin(caller);
        yield backups.syncArchive(request.getArchiveSync()).thenApply(reply::setArchiveSync);
      }
      case ARCHIVE_WAIVE -> {
        requireAdmin(caller);
        yield CompletableFuture.completedFuture(reply.setAdmin(backups.waiveArchive()));
      }
      case TRANSFER_LEADER -> {
        requireAdmin(caller);
        yield administration.transferLeader(origin, request).thenApply(reply::setAdmin);
      }
      case CHANGE_MEMBER -> {
        requireAdmin(caller);
        yield Tasks.run(
                Tasks.now(),
                caller.account().readers(),
                () -> administration.checkChange(stillAdmitted(caller), request.getChangeMember()))
            .thenCompose(administration::changeMember)
            .thenApply(reply::setAdmin);
      }
      case RECOVER -> {
        requireAdmin(caller);
        yield recoveries.recover(origin, request).thenApply(reply::setAdmin);
      }
      case FOUND -> {
        requireAdmin(caller);
        yield Tasks.run(
                Tasks.now(), caller.account().readers(), () -> orders.answer(request.getFound()))
            .thenApply(reply::setFound);
      }
      case REVOKE -> {
        requireAdmin(caller);
        yield administration.revoke(origin, request).thenApply(reply::setAdmin);
      }
      case REPORT_ACT -> report(origin, request.getReportAct()).thenApply(reply::setAdmin);
      case WRITE, OPERATION_NOT_SET ->
          throw TidemarkException.badRequest("the request has no operation that this node knows");
    };
  }

  private CompletableFuture<AdminReply> report(ReplyChannel origin, ReportActRequest report) {
    Caller caller = origin.caller();
    if (!report.hasRows()) {
      return Tasks.run(
          Tasks.now(), caller.account().readers(), () -> acts.acknowledge(caller, report, null));
    }
    requireReadsEverything(caller);
    return exports.step(
        origin,
        report,
        new ExportWalk.Readers(
            tables -> TableList.read(sources, versions, origin, tables),
            scan -> reads.scan(origin, scan),
            feed -> feed(caller, feed)));
  }

  /** Unlike {@link #check}, this goes by the watermark of now, and may read the store. */
  private Caller stillAdmitted(Caller caller) {
    ReadRights.toCommitted(caller, sources).close();
    return caller;
  }

  private static void requireReadsEverything(Caller caller) {
    if (!caller.principal().readsEverything()) {
      throw TidemarkException.forbidden("only an administrator or an auditor may do this");
    }
  }

  private static void requireAdmin(Caller caller) {
    if (caller.principal().role() != Role.ADMIN) {
      throw TidemarkException.forbidden("only an administrator may do this");
    }
  }
}
