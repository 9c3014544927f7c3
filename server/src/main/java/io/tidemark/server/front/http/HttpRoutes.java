package io.tidemark.server.front.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.RequestHeaders;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.server.app.ApplicationNames;
import io.tidemark.server.front.request.RequestIdHeader;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ArchiveSyncRequest;
import io.tidemark.wire.v1.ArchiveWaiveRequest;
import io.tidemark.wire.v1.BackupRequest;
import io.tidemark.wire.v1.Call;
import io.tidemark.wire.v1.Commit;
import io.tidemark.wire.v1.DigestRequest;
import io.tidemark.wire.v1.EventsRequest;
import io.tidemark.wire.v1.FeedRequest;
import io.tidemark.wire.v1.GetRequest;
import io.tidemark.wire.v1.HeadRequest;
import io.tidemark.wire.v1.HistoryRequest;
import io.tidemark.wire.v1.IndexRequest;
import io.tidemark.wire.v1.KeyName;
import io.tidemark.wire.v1.LookUpRequest;
import io.tidemark.wire.v1.Mutation;
import io.tidemark.wire.v1.NotariseRequest;
import io.tidemark.wire.v1.PinRequest;
import io.tidemark.wire.v1.PolicyRequest;
import io.tidemark.wire.v1.QueryRequest;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.ReceiptRequest;
import io.tidemark.wire.v1.RecoverRequest;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.RevokeRequest;
import io.tidemark.wire.v1.ScanRequest;
import io.tidemark.wire.v1.StatusRequest;
import io.tidemark.wire.v1.TablesRequest;
import io.tidemark.wire.v1.TransferLeaderRequest;
import io.tidemark.wire.v1.TreeRequest;
import io.tidemark.wire.v1.TxRequest;
import io.tidemark.wire.v1.View;
import io.tidemark.wire.v1.Wait;
import io.tidemark.wire.v1.WriteRequest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Turns an HTTP request into the protobuf message that means the same. */
final class HttpRoutes {
  private static final ByteString JSON_NULL = ByteString.copyFromUtf8("null");
  private static final Map<String, Wait> WAITS =
      Map.of("committed", Wait.WAIT_COMMITTED, "pending", Wait.WAIT_PENDING);
  private static final Map<String, View> VIEWS =
      Map.of(
          "current", View.VIEW_CURRENT,
          "committed", View.VIEW_COMMITTED,
          "linearizable", View.VIEW_LINEARIZABLE);
  private static final Set<String> POSTED_READS = Set.of("POST /v1/query", "POST /v1/get");

  private final Target target;
  private final RequestHeaders headers;
  private final ByteString body;

  private HttpRoutes(Target target, RequestHeaders headers, ByteString body) {
    this.target = target;
    this.headers = headers;
    this.body = body;
  }

  /** Returns the {@linkplain JsonRequest#message message}. */
  static Message parse(Target target, RequestHeaders headers, ByteString body) {
    Message message = new HttpRoutes(target, headers, body).route().build();
    target.finish();
    return message;
  }

  private Message.Builder route() {
    String api = headers.method() + " /" + target.segment() + "/";
    String resource = target.segment();
    String route = api + resource;
    if (headers.method() != HttpMethod.GET && !POSTED_READS.contains(route)) {
      UnsupportedHeaders.refuse(headers);
    }
    if (api.equals("GET /v1/")
        && ApplicationNames.canHaveEvents(resource)
        && target.skip("events")) {
      return events(resource);
    }
    Request.Builder request = Request.newBuilder();
    return switch (route) {
      case "PUT /v1/kv" -> request.setWrite(change(Mutation.newBuilder().setPut(body)));
      case "DELETE /v1/kv" -> request.setWrite(change(Mutation.newBuilder().setDelete(true)));
      case "POST /v1/call" -> request.setWrite(write().setCall(call()));
      case "POST /v1/calls" -> commonToCalls();
      case "POST /v1/query" ->
          request.setQuery(QueryRequest.newBuilder().setCall(call()).setOptions(readOptions()));
      case "POST /v1/commit" ->
          request.setWrite(write().setCommit(JsonInput.read(body, Commit.newBuilder())));
      case "GET /v1/request" ->
          request.setLookUp(LookUpRequest.newBuilder().setRequestId(target.key()));
      case "POST /v1/request" ->
          request.setWrite(
              WriteRequest.newBuilder()
                  .setRequestId(target.keyBefore("/cancel"))
                  .setFirstAttemptMs(firstAttemptMs())
                  .setCancel(true));
      case "GET /v1/kv" ->
          request.setGet(GetRequest.newBuilder().addKeys(keyName()).setOptions(readOptions()));
      case "POST /v1/get" -> request.setGet(multiGet());
      case "GET /v1/scan" -> request.setScan(scan());
      case "GET /v1/index" -> request.setIndex(index());
      case "GET /v1/tables" -> request.setTables(tables());
      case "GET /v1/history" -> request.setHistory(history());
      case "GET /v1/tx" -> request.setTx(tx());
      case "GET /v1/head" -> request.setHead(HeadRequest.getDefaultInstance());
      case "GET /v1/receipts" -> request.setReceipt(receipt());
      case "GET /v1/receipt-policy" ->
          request.setReceiptPolicy(
              PolicyRequest.newBuilder().setAfterSigners(target.count("after_signers")));
      case "GET /v1/tree" ->
          request.setTree(
              TreeRequest.newBuilder()
                  .setFromSize(number("from_size", target.text("from_size").orElse("0"))));
      case "POST /v1/notarise" ->
          request.setNotarise(NotariseRequest.newBuilder().setNote(body.toStringUtf8()));
      case "GET /v1/feed" -> feed();
      case "POST /v1/pins" -> request.setPin(newPin());
      case "PUT /v1/pins" -> request.setPin(heldPin().setLeaseMs(target.count("lease_ms")));
      case "DELETE /v1/pins" -> request.setPin(heldPin().setRelease(true));
      case "GET /v1/status" ->
          request.setStatus(
              StatusRequest.newBuilder()
                  .setTraffic(
                      target.choice("traffic", Map.of("true", true, "false", false), false)));
      case "GET /v1/digest" -> request.setDigest(digest());
      case "GET /v1/backup" -> backup();
      case "POST /v1/archive" -> archive(request);
      case "POST /v1/transfer-leader" ->
          request.setTransferLeader(
              TransferLeaderRequest.newBuilder().setTo(target.text("to").orElse("")));
      case "POST /v1/recover" ->
          request.setRecover(
              RecoverRequest.newBuilder()
                  .addAllNodes(target.text("nodes").map(Splitter.on(',')::split).orElse(List.of()))
                  .addAllRevoked(
                      target.text("revoked").map(Splitter.on(',')::split).orElse(List.of()))
                  .addAllGiveUp(
                      target.text("give_up").stream()
                          .flatMap(Splitter.on(',')::splitToStream)
                          .map(id -> Wire.version(TxId.parse(id)))
                          .toList())
                  .setKeep(Wire.version(target.text("keep").map(TxId::parse).orElse(TxId.ZERO)))
                  .setAcceptRisk(target.choice("accept_risk", Map.of("true", true), false)));
      case "POST /v1/revoke" ->
          request.setRevoke(
              RevokeRequest.newBuilder()
                  .setSerial(target.text("serial").orElse(""))
                  .setName(target.text("name").orElse(""))
                  .setConfirm(
                      target.choice("confirm", Map.of("true", true, "false", false), false)));
      default ->
          throw new TidemarkException(ErrorCode.NOT_FOUND, "there is no " + Bytes.utf8(route));
    };
  }

  private WriteRequest.Builder write() {
    List<String> requestIds = headers.getAll("idempotency-key");
    if (requestIds.size() > 1 || requestIds.contains("")) {
      throw TidemarkException.badRequest("give one Idempotency-Key that is not empty, or none");
    }
    if (requestIds.isEmpty()) {
      RequestIdHeader.refuseLookalikes(headers, "spell it Idempotency-Key");
    }
    ByteString requestId = ByteString.copyFrom(headers.get("idempotency-key", ""), ISO_8859_1);
    if (!requestId.isValidUtf8()) {
      throw TidemarkException.badRequest(
          ("send the Idempotency-Key as UTF-8 or ASCII, since other interfaces would take its text"
                  + " for another ID. If this is a resend, first look at /v1/request/%s")
              .formatted(
                  HexFormat.of()
                      .withPrefix("%")
                      .withUpperCase()
                      .formatHex(requestId.toByteArray())));
    }
    RequestIdHeader.refuseQuestionMarks(Wire.bytes(requestId));
    return WriteRequest.newBuilder()
        .setWait(target.choice("wait", WAITS, Wait.WAIT_COMMITTED))
        .setRequestId(requestId)
        .setFirstAttemptMs(firstAttemptMs());
  }

  private WriteRequest.Builder commonToCalls() {
    RequestIdHeader.refuseLookalikes(headers, "give each call its own request_id");
    return WriteRequest.newBuilder()
        .setWait(
            target.choice("wait", Map.of("committed", Wait.WAIT_COMMITTED), Wait.WAIT_COMMITTED))
        .setFirstAttemptMs(firstAttemptMs());
  }

  private long firstAttemptMs() {
    return number("Tidemark-First-Attempt-Ms", headers.get("tidemark-first-attempt-ms", "0"));
  }

  private WriteRequest.Builder change(Mutation.Builder mutation) {
    mutation.setTable(target.segment()).setKey(target.key());
    return write().setCommit(Commit.newBuilder().addMutations(mutation));
  }

  private Call.Builder call() {
    return Call.newBuilder().setProcedure(target.segment()).setArguments(orNone(body));
  }

  /** A generated client sends {@code null} where it was given no arguments. */
  static ByteString orNone(ByteString arguments) {
    boolean hasNone = arguments.isEmpty() || arguments.equals(JSON_NULL);
    return hasNone ? ByteString.copyFromUtf8("{}") : arguments;
  }

  private KeyName.Builder keyName() {
    return KeyName.newBuilder().setTable(target.segment()).setKey(target.key());
  }

  private ReadOptions.Builder readOptions() {
    ReadOptions.Builder options = ReadOptions.newBuilder();
    target.version("at").ifPresent(options::setAt);
    target.version("after").ifPresent(options::setAfter);
    return options.setView(target.choice("view", VIEWS, View.VIEW_CURRENT));
  }

  private GetRequest.Builder multiGet() {
    GetRequest.Builder get = JsonInput.read(body, GetRequest.newBuilder());
    if (get.hasOptions()) {
      throw TidemarkException.badRequest("give view, at and after in the query");
    }
    return get.setOptions(readOptions());
  }

  private ScanRequest.Builder scan() {
    boolean reverse = target.flag("reverse");
    KeyRange range = range();
    Bytes next = target.base64("next").map(Wire::bytes).orElse(null);
    if (next != null) {
      range = reverse ? range.before(next) : range.intersect(new KeyRange(next, null));
    }
    ScanRequest.Builder scan = ScanRequest.newBuilder();
    target
        .version("appended_after")
        .ifPresent(id -> scan.addSpanIds(id).setAppendedAfter(id.getSeqno()));
    target
        .version("appended_through")
        .ifPresent(id -> scan.addSpanIds(id).setAppendedThrough(id.getSeqno()));
    return scan.setRange(Wire.range(target.segment(), range))
        .setReverse(reverse)
        .setSkipArchived(target.flag("skip_archived"))
        .setOptions(readOptions())
        .setLimit(target.count("limit"));
  }

  private KeyRange range() {
    return KeyRange.prefix(orEmpty(target.key("prefix")))
        .intersect(
            new KeyRange(
                orEmpty(target.key("from")), target.key("to").map(Wire::bytes).orElse(null)));
  }

  private static Bytes orEmpty(Optional<ByteString> key) {
    return key.map(Wire::bytes).orElse(Bytes.EMPTY);
  }

  private IndexRequest.Builder index() {
    IndexRequest.Builder index =
        IndexRequest.newBuilder().setTable(target.segment()).setIndex(target.segment());
    if (target.isAtEnd()) {
      index.setRange(Wire.indexKeys(range()));
    } else {
      index.setIndexKey(target.key());
    }
    return index
        .setReverse(target.flag("reverse"))
        .setFrom(target.base64("next").orElse(ByteString.EMPTY))
        .setOptions(readOptions())
        .setLimit(target.count("limit"));
  }

  private TablesRequest.Builder tables() {
    TablesRequest.Builder tables = TablesRequest.newBuilder();
    target.version("at").ifPresent(tables::setAt);
    return tables.setNext(target.text("next").orElse(""));
  }

  private HistoryRequest.Builder history() {
    HistoryRequest.Builder history = HistoryRequest.newBuilder().setKey(keyName());
    target.version("at").ifPresent(history::setAt);
    return history.setLimit(target.count("limit"));
  }

  private TxRequest.Builder tx() {
    return TxRequest.newBuilder()
        .setTxid(Wire.version(TxId.parse(target.segment())))
        .setWaitUntilFinal(target.choice("wait", Map.of("final", true), false));
  }

  private ReceiptRequest.Builder receipt() {
    return ReceiptRequest.newBuilder()
        .setTxid(Wire.version(TxId.parse(target.segment())))
        .setFrom(target.count("from"))
        .addAllNotaries(target.text("notaries").map(Splitter.on(',')::split).orElse(List.of()))
        .setNotaryQuorum(target.count("notary_quorum"))
        .setUnder(target.key("under").orElse(ByteString.EMPTY));
  }

  private FeedRequest.Builder feed() {
    target.allowOnePage();
    FeedRequest.Builder feed = FeedRequest.newBuilder();
    target.version("after").ifPresent(feed::setAfter);
    target.text("tables").map(Splitter.on(',')::split).ifPresent(feed::addAllTables);
    return feed.setAppendsOnly(target.flag("appends_only"));
  }

  private EventsRequest.Builder events(String application) {
    target.allowOnePage();
    Optional<String> after = target.text("after");
    // Starting now would skip events in silence, for a caller whose stored cursor is missing.
    if (after.filter(String::isEmpty).isPresent()) {
      throw TidemarkException.badRequest("after is empty; leave it out to start now");
    }
    return EventsRequest.newBuilder().setApplication(application).setAfter(after.orElse(""));
  }

  private PinRequest.Builder newPin() {
    PinRequest.Builder pin = PinRequest.newBuilder().setLeaseMs(target.count("lease_ms"));
    target.version("at").ifPresent(pin::setAt);
    return pin;
  }

  private PinRequest.Builder heldPin() {
    long id = number("a pin's ID", target.segment());
    if (id == 0) {
      throw TidemarkException.badRequest("no pin has the ID 0");
    }
    return PinRequest.newBuilder().setPinId(id);
  }

  private DigestRequest.Builder digest() {
    DigestRequest.Builder digest = DigestRequest.newBuilder();
    target.version("at").ifPresent(digest::setAt);
    return digest;
  }

  private Request.Builder archive(Request.Builder request) {
    return switch (target.segment()) {
      case "sync" -> request.setArchiveSync(archiveSync());
      case "waive" -> request.setArchiveWaive(ArchiveWaiveRequest.getDefaultInstance());
      default ->
          throw new TidemarkException(
              ErrorCode.NOT_FOUND, "POST /v1/archive has only /sync and /waive");
    };
  }

  private ArchiveSyncRequest.Builder archiveSync() {
    ArchiveSyncRequest.Builder sync = ArchiveSyncRequest.newBuilder();
    target.version("through").ifPresent(sync::setThrough);
    return sync;
  }

  private BackupRequest.Builder backup() {
    BackupRequest.Builder backup = BackupRequest.newBuilder();
    target.version("at").ifPresent(backup::setAt);
    return backup;
  }

  private static long number(String what, String text) {
    try {
      return Long.parseUnsignedLong(text);
    } catch (NumberFormatException _) {
      throw TidemarkException.badRequest(what + " must be a whole number, not " + Bytes.utf8(text));
    }
  }
}
