package io.tidemark.client;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.RequestId;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.AdminReply;
import io.tidemark.wire.v1.ArchiveSyncRequest;
import io.tidemark.wire.v1.ArchiveWaiveRequest;
import io.tidemark.wire.v1.BackupRequest;
import io.tidemark.wire.v1.DigestReply;
import io.tidemark.wire.v1.DigestRequest;
import io.tidemark.wire.v1.FeedRequest;
import io.tidemark.wire.v1.LookUpOfRequest;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.RecordSpan;
import io.tidemark.wire.v1.RecoverRequest;
import io.tidemark.wire.v1.ReportActRequest;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.RevokeRequest;
import io.tidemark.wire.v1.StatusRequest;
import io.tidemark.wire.v1.TransferLeaderRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Status, which anyone may ask for, and the calls that need an admin's certificate. */
public final class Admin {
  /** Nodes heed an act's ID for a minute, so a long export renews its own in time. */
  private static final long ACT_ID_MILLIS = 40_000;

  private final Dispatcher dispatcher;

  /** A hash of one replica's whole state at a version. */
  public record Digest(TxId at, String hash, long keys) {}

  /**
   * A hash of a run of one replica's rows.
   *
   * @param lastKey where the next part goes on; null at the end of the state
   */
  public record DigestPart(Digest digest, @Nullable Bytes lastKey) {}

  /**
   * A file of the record, with the rows that were appended after one sequence number, up to and
   * with another. Replicas that give the same hash, which is in hexadecimal, wrote the same rows.
   */
  public record RecordFileHash(long after, long through, String hash) {}

  Admin(Dispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  /** The leader's status, which has every replica's lag, or failing that another node's. */
  public NodeStatus status() {
    return dispatcher.call(statusOf(Route.LEADER));
  }

  public NodeStatus status(String node) {
    return dispatcher.call(statusOf(Route.only(node)));
  }

  public CompletableFuture<NodeStatus> statusAsync(String node, Duration timeout) {
    return dispatcher.submit(statusOf(Route.only(node)), timeout);
  }

  /** A node's status with its counts of writes, by identity and by procedure. */
  public CompletableFuture<NodeStatus> trafficAsync(String node, Duration timeout) {
    return statusAsync(node, StatusRequest.newBuilder().setTraffic(true).build(), timeout);
  }

  /** A node's status with what else is wanted. A node leaves out what its release lacks. */
  public CompletableFuture<NodeStatus> statusAsync(
      String node, StatusRequest wanted, Duration timeout) {
    var request = Request.newBuilder().setStatus(wanted);
    return dispatcher.submit(
        new Query<>(
            Route.only(node), request, (reply, from) -> Wire.withAllReplicas(reply.getStatus())),
        timeout);
  }

  /**
   * As {@link TidemarkClient#lookUp}, for any identity's request. It needs an administrator or an
   * auditor, and a node of 0.5.0 or later.
   */
  public Optional<Outcome> lookUp(String node, String identity, String requestId) {
    var request =
        LookUpOfRequest.newBuilder()
            .setIdentity(identity)
            .setRequestId(Wire.bytes(Bytes.utf8(requestId)));
    try {
      return Optional.of(
          dispatcher.call(
              new Query<>(
                  Route.only(node),
                  Request.newBuilder().setLookUpOf(request),
                  (reply, from) -> Outcome.of(reply.getWrite()))));
    } catch (TidemarkException e) {
      if (e.code() == ErrorCode.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** The keys most fought over on a node in the last minute, as the JSON of {@code sys.hot}. */
  public CompletableFuture<Bytes> hotKeysAsync(String node) {
    return hotKeysAsync(node, "{}");
  }

  /** The same of the last few seconds. Nodes before release 0.5.0 refuse it. */
  public CompletableFuture<Bytes> hotKeysNowAsync(String node) {
    return hotKeysAsync(node, "{\"now\":true}");
  }

  private CompletableFuture<Bytes> hotKeysAsync(String node, String arguments) {
    return new Reads(dispatcher, () -> Route.only(node))
        .query("sys.hot", Bytes.utf8(arguments), View.COMMITTED)
        .thenApply(Answer::json);
  }

  /** Reads the node's whole state, so the timeout should suit its size. */
  public CompletableFuture<Digest> digestAsync(String node, TxId at, Duration timeout) {
    Request.Builder request =
        Request.newBuilder().setDigest(DigestRequest.newBuilder().setAt(Wire.version(at)));
    return dispatcher.submit(
        new Query<>(Route.only(node), request, (reply, from) -> digest(reply.getDigest())),
        timeout);
  }

  /**
   * Hashes about {@code mostBytes} of the node's rows after a part's last key, which may be empty.
   */
  public CompletableFuture<DigestPart> digestPartAsync(
      String node, TxId at, Bytes afterKey, long mostBytes) {
    return digestPartAsync(node, at, afterKey, mostBytes, List.of());
  }

  /** The same, without the rows of some files, oldest first. Give each part the same ones. */
  public CompletableFuture<DigestPart> digestPartAsync(
      String node, TxId at, Bytes afterKey, long mostBytes, List<RecordFileHash> without) {
    var part = DigestRequest.newBuilder().setAt(Wire.version(at)).setMostBytes(mostBytes);
    RecordSpan.Builder span = null;
    for (RecordFileHash file : without) {
      if (span == null || span.getThrough() != file.after()) {
        span = part.addWithoutBuilder().setAfter(file.after());
      }
      span.setThrough(file.through());
    }
    return dispatcher.submit(
        new Query<>(
            Route.only(node),
            Request.newBuilder().setDigest(part.setAfterKey(Wire.bytes(afterKey))),
            (reply, from) -> {
              DigestReply hashed = reply.getDigest();
              return new DigestPart(
                  digest(hashed), hashed.hasLastKey() ? Wire.bytes(hashed.getLastKey()) : null);
            }));
  }

  /**
   * A node's next files of the record after a sequence number. It checks each against its checksum.
   * Ask on until there are none.
   */
  public CompletableFuture<List<RecordFileHash>> recordFilesAsync(
      String node, TxId at, long after) {
    var list = DigestRequest.newBuilder().setAt(Wire.version(at)).setMostBytes(1);
    return dispatcher.submit(
        new Query<>(
            Route.only(node),
            Request.newBuilder().setDigest(list.setRecordFilesAfter(after)),
            (reply, from) ->
                reply.getDigest().getRecordFilesList().stream().map(Admin::recordFile).toList()));
  }

  public Digest digest(String node, TxId at) {
    return dispatcher.await(digestAsync(node, at, dispatcher.timeout()));
  }

  /**
   * A feed of appended rows that is read from the archive alone, and is {@code TOO_OLD} at a hole
   * in that.
   */
  public Feed archivedFeed(TxId after, List<String> tables) {
    var wanted = FeedRequest.newBuilder().setFromArchive(true).setAppendsOnly(true);
    return new Feed(dispatcher, after, wanted.addAllTables(tables));
  }

  /**
   * Waits until a Committed ID is in the archive and all that a restore needs has been read back,
   * and returns how far that reaches.
   */
  public TxId syncArchive(TxId through, Duration timeout) {
    var sync = ArchiveSyncRequest.newBuilder().setThrough(Wire.version(through));
    return dispatcher.await(
        dispatcher.submit(
            new Query<>(
                Route.NEARBY,
                Request.newBuilder().setArchiveSync(sync),
                (reply, from) -> Wire.txId(reply.getArchiveSync().getThrough())),
            timeout));
  }

  /**
   * Lets a node end a roll call without the archive, until it next reaches the archive or is
   * restarted. Call it for every node.
   */
  public String waiveArchive(String node) {
    return command(
        Route.only(node),
        Request.newBuilder().setArchiveWaive(ArchiveWaiveRequest.getDefaultInstance()));
  }

  /** Hands leadership to the node, or to the best placed follower if the name is empty. */
  public String transferLeader(String to) {
    // Sent to one node only. It causes a change of leader, on which it must not be sent again.
    return command(
        Route.only(status().getNode()),
        Request.newBuilder().setTransferLeader(TransferLeaderRequest.newBuilder().setTo(to)));
  }

  /** As {@link #recover(String, Collection)}, when every member answers. */
  public String recover(String node) {
    return recover(node, List.of());
  }

  /**
   * Has a node go on with these members, and give up the others. It refuses unless they are exactly
   * those that answer it. A Committed write that none of them holds is lost.
   */
  public String recover(String node, Collection<String> survivors) {
    return recover(node, survivors, List.of());
  }

  /**
   * As {@link #recover(String, Collection)}, with revocations that must outlast the loss.
   *
   * @param revoked serial numbers in hexadecimal, and {@code name/NAME} for a whole identity
   */
  public String recover(String node, Collection<String> survivors, Collection<String> revoked) {
    return recover(node, survivors, revoked, List.of());
  }

  /**
   * As {@link #recover(String, Collection, Collection)}, for a cluster that has stopped because it
   * lacks commits that a head proves.
   *
   * @param giveUp those commits, by the last ID in each term, as the node's refusal lists them
   */
  public String recover(
      String node,
      Collection<String> survivors,
      Collection<String> revoked,
      Collection<TxId> giveUp) {
    return recover(node, survivors, revoked, giveUp, TxId.ZERO);
  }

  /**
   * As {@link #recover(String, Collection, Collection, Collection)}, for a log whose last entries
   * are in doubt. They are committed, though they may have been reported Invalid.
   *
   * @param keep the end of that log, as the node's refusal names it
   */
  public String recover(
      String node,
      Collection<String> survivors,
      Collection<String> revoked,
      Collection<TxId> giveUp,
      TxId keep) {
    var request =
        RecoverRequest.newBuilder()
            .setKeep(Wire.version(keep))
            .setAcceptRisk(true)
            .addAllNodes(survivors)
            .addAllRevoked(revoked)
            .addAllGiveUp(giveUp.stream().map(Wire::version).toList());
    return command(Route.only(node), Request.newBuilder().setRecover(request));
  }

  /** Shuts out the certificate with this serial number, in hexadecimal. */
  public String revokeCertificate(String serial) {
    return command(
        Route.LEADER, Request.newBuilder().setRevoke(RevokeRequest.newBuilder().setSerial(serial)));
  }

  /** Shuts out every certificate of an identity. */
  public String revokeIdentity(String name) {
    return command(
        Route.LEADER, Request.newBuilder().setRevoke(RevokeRequest.newBuilder().setName(name)));
  }

  /**
   * Says that no revocation is missing. After a recovery that may have lost commits, only
   * administrators are served until then.
   */
  public String confirmRevocations() {
    return command(
        Route.LEADER, Request.newBuilder().setRevoke(RevokeRequest.newBuilder().setConfirm(true)));
  }

  /**
   * Adds to the audit trail an act that no node sees, such as an export. Returns a signed head that
   * says who reported what.
   */
  public String reportAct(String act, String details) {
    var report = ReportActRequest.newBuilder().setAct(act).setDetails(details);
    return send(Route.NEARBY, report, newActId()).getNote();
  }

  /** The same for an export. Nodes first read its rows too, which takes about as long again. */
  public String reportExport(String details, Snapshot of, TxId recordAfter, TxId recordThrough) {
    var report = ReportActRequest.newBuilder().setAct("export").setDetails(details);
    report
        .getRowsBuilder()
        .setAt(Wire.version(of.version()))
        .setRecordAfter(Wire.version(recordAfter))
        .setRecordThrough(Wire.version(recordThrough));
    // An attempt that was left on one node may finish the export, while another needs more steps.
    Bytes id = newActId();
    AdminReply reply;
    do {
      boolean isOld = System.currentTimeMillis() - RequestId.dateMillis(id) > ACT_ID_MILLIS;
      id = isOld ? newActId() : id;
      reply = send(of.route(), report.clone(), id);
      report.getRowsBuilder().setProgress(reply.getProgress());
    } while (!reply.getProgress().isEmpty());
    return reply.getNote();
  }

  private AdminReply send(Route route, ReportActRequest.Builder report, Bytes id) {
    Request.Builder request = Request.newBuilder().setReportAct(report).setActId(Wire.bytes(id));
    return dispatcher.call(new Query<>(route, request, (reply, from) -> reply.getAdmin()));
  }

  /**
   * Streams a backup from a nearby follower, or from another node if that one cannot begin it, and
   * returns its version.
   *
   * @param at null for a version with all that has been Committed by now
   */
  public TxId backup(@Nullable TxId at, OutputStream out) throws IOException, InterruptedException {
    BackupRequest.Builder request = BackupRequest.newBuilder();
    if (at != null) {
      request.setAt(Wire.version(at));
    }
    return download(request, out);
  }

  /** Streams what an interrupted backup of {@code at} lacks, after its last stored key. */
  public void resumeBackup(TxId at, Bytes afterKey, OutputStream out)
      throws IOException, InterruptedException {
    download(
        BackupRequest.newBuilder().setAt(Wire.version(at)).setAfterKey(Wire.bytes(afterKey)), out);
  }

  private TxId download(BackupRequest.Builder request, OutputStream out)
      throws IOException, InterruptedException {
    NodeStatus first = dispatcher.call(statusOf(Route.NEARBY));
    if (first.getRole().equals("leader")) {
      first = dispatcher.call(statusOf(Route.avoiding(Set.of(first.getNode()))));
    }
    return new BackupDownload(dispatcher, request.build(), out).startingAt(first);
  }

  private String command(Route route, Request.Builder request) {
    return dispatcher.call(new AdminCommand(route, request.setActId(Wire.bytes(newActId()))));
  }

  /** However many nodes an act is sent to under one ID, the audit trail gets one row. */
  private static Bytes newActId() {
    return RequestIds.next(System.currentTimeMillis());
  }

  private static Query<NodeStatus> statusOf(Route route) {
    return new Query<>(
        route, statusRequest(), (reply, from) -> Wire.withAllReplicas(reply.getStatus()));
  }

  private static Request.Builder statusRequest() {
    return Request.newBuilder().setStatus(StatusRequest.getDefaultInstance());
  }

  private static RecordFileHash recordFile(RecordSpan file) {
    String hash = HexFormat.of().formatHex(file.getHash().toByteArray());
    return new RecordFileHash(file.getAfter(), file.getThrough(), hash);
  }

  private static Digest digest(DigestReply reply) {
    String hash = HexFormat.of().formatHex(reply.getDigest().toByteArray());
    return new Digest(Wire.txId(reply.getAt()), hash, reply.getKeys());
  }
}
