package io.tidemark.server.front.grpc;

import com.linecorp.armeria.common.grpc.GrpcSerializationFormats;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.grpc.DecompressorRegistry;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.channel.Channel;
import io.tidemark.server.front.heads.HeadHeaders;
import io.tidemark.server.front.operation.Operations;
import io.tidemark.server.front.request.CallContext;
import io.tidemark.server.front.request.CallInterceptor;
import io.tidemark.server.front.request.RequestIdHeader;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.AdminReply;
import io.tidemark.wire.v1.ArchiveSyncReply;
import io.tidemark.wire.v1.ArchiveSyncRequest;
import io.tidemark.wire.v1.ArchiveWaiveRequest;
import io.tidemark.wire.v1.BackupChunk;
import io.tidemark.wire.v1.BackupRequest;
import io.tidemark.wire.v1.ChangeMemberRequest;
import io.tidemark.wire.v1.DigestReply;
import io.tidemark.wire.v1.DigestRequest;
import io.tidemark.wire.v1.EventPage;
import io.tidemark.wire.v1.EventsRequest;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.FeedRequest;
import io.tidemark.wire.v1.FoundReply;
import io.tidemark.wire.v1.FoundRequest;
import io.tidemark.wire.v1.GetReply;
import io.tidemark.wire.v1.GetRequest;
import io.tidemark.wire.v1.HeadReply;
import io.tidemark.wire.v1.HeadRequest;
import io.tidemark.wire.v1.HistoryReply;
import io.tidemark.wire.v1.HistoryRequest;
import io.tidemark.wire.v1.IndexRequest;
import io.tidemark.wire.v1.LookUpOfRequest;
import io.tidemark.wire.v1.LookUpRequest;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.NotariseReply;
import io.tidemark.wire.v1.NotariseRequest;
import io.tidemark.wire.v1.Page;
import io.tidemark.wire.v1.PinReply;
import io.tidemark.wire.v1.PinRequest;
import io.tidemark.wire.v1.PolicyReply;
import io.tidemark.wire.v1.PolicyRequest;
import io.tidemark.wire.v1.QueryReply;
import io.tidemark.wire.v1.QueryRequest;
import io.tidemark.wire.v1.ReceiptReply;
import io.tidemark.wire.v1.ReceiptRequest;
import io.tidemark.wire.v1.RecoverRequest;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.ReportActRequest;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.RevokeRequest;
import io.tidemark.wire.v1.ScanRequest;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.StatusRequest;
import io.tidemark.wire.v1.TablesReply;
import io.tidemark.wire.v1.TablesRequest;
import io.tidemark.wire.v1.TidemarkGrpc;
import io.tidemark.wire.v1.TransferLeaderRequest;
import io.tidemark.wire.v1.TreeReply;
import io.tidemark.wire.v1.TreeRequest;
import io.tidemark.wire.v1.TxReply;
import io.tidemark.wire.v1.TxRequest;
import io.tidemark.wire.v1.WriteReply;
import io.tidemark.wire.v1.WriteRequest;
import java.util.Objects;
import java.util.function.Function;

/** The gRPC service. */
public final class GrpcApi extends TidemarkGrpc.TidemarkImplBase {
  private final Operations operations;
  private final Sessions sessions;

  public GrpcApi(Operations operations, Sessions sessions) {
    this.operations = operations;
    this.sessions = sessions;
  }

  /** Adds this service, and reflection on it, behind the gate. */
  public void addTo(ServerBuilder server, CallInterceptor interceptor) {
    GrpcService service =
        GrpcService.builder()
            .addService(RawSessions.in(bindService(), this::openSession))
            .addService(ProtoReflectionServiceV1.newInstance())
            .supportedSerializationFormats(GrpcSerializationFormats.PROTO)
            .decompressorRegistry(DecompressorRegistry.emptyInstance())
            .maxRequestMessageLength(Wire.MESSAGE_BYTES)
            .exceptionHandler(GrpcProtocol::status)
            .build();
    server.service(service, inner -> interceptor.guard(inner, new GrpcProtocol(sessions)));
  }

  private StreamObserver<byte[]> openSession(StreamObserver<ServerMessage> replies) {
    Channel connection =
        Objects.requireNonNull(ServiceRequestContext.current().log().partial().channel());
    return sessions.open(
        callContext(), connection, (ServerCallStreamObserver<ServerMessage>) replies);
  }

  @Override
  public void write(WriteRequest request, StreamObserver<WriteReply> reply) {
    if (request.getRequestId().isEmpty()) {
      RequestIdHeader.refuseLookalikes(
          ServiceRequestContext.current().request().headers(), "set the field request_id");
    }
    unary(Request.newBuilder().setWrite(request), Reply::getWrite, reply);
  }

  @Override
  public void lookUp(LookUpRequest request, StreamObserver<WriteReply> reply) {
    unary(Request.newBuilder().setLookUp(request), Reply::getWrite, reply);
  }

  @Override
  public void lookUpOf(LookUpOfRequest request, StreamObserver<WriteReply> reply) {
    unary(Request.newBuilder().setLookUpOf(request), Reply::getWrite, reply);
  }

  @Override
  public void query(QueryRequest request, StreamObserver<QueryReply> reply) {
    unary(Request.newBuilder().setQuery(request), Reply::getQuery, reply);
  }

  @Override
  public void get(GetRequest request, StreamObserver<GetReply> reply) {
    unary(Request.newBuilder().setGet(request), Reply::getGet, reply);
  }

  @Override
  public void scan(ScanRequest request, StreamObserver<Page> reply) {
    unary(Request.newBuilder().setScan(request), Reply::getPage, reply);
  }

  @Override
  public void readIndex(IndexRequest request, StreamObserver<Page> reply) {
    unary(Request.newBuilder().setIndex(request), Reply::getPage, reply);
  }

  @Override
  public void history(HistoryRequest request, StreamObserver<HistoryReply> reply) {
    unary(Request.newBuilder().setHistory(request), Reply::getHistory, reply);
  }

  @Override
  public void tx(TxRequest request, StreamObserver<TxReply> reply) {
    unary(Request.newBuilder().setTx(request), Reply::getTx, reply);
  }

  @Override
  public void pin(PinRequest request, StreamObserver<PinReply> reply) {
    unary(Request.newBuilder().setPin(request), Reply::getPin, reply);
  }

  @Override
  public void getStatus(StatusRequest request, StreamObserver<NodeStatus> reply) {
    unary(Request.newBuilder().setStatus(request), Reply::getStatus, reply);
  }

  @Override
  public void getHead(HeadRequest request, StreamObserver<HeadReply> reply) {
    unary(Request.newBuilder().setHead(request), Reply::getHead, reply);
  }

  @Override
  public void getReceipt(ReceiptRequest request, StreamObserver<ReceiptReply> reply) {
    unary(Request.newBuilder().setReceipt(request), Reply::getReceipt, reply);
  }

  @Override
  public void getReceiptPolicy(PolicyRequest request, StreamObserver<PolicyReply> reply) {
    unary(Request.newBuilder().setReceiptPolicy(request), Reply::getReceiptPolicy, reply);
  }

  @Override
  public void getTree(TreeRequest request, StreamObserver<TreeReply> reply) {
    unary(Request.newBuilder().setTree(request), Reply::getTree, reply);
  }

  @Override
  public void notarise(NotariseRequest request, StreamObserver<NotariseReply> reply) {
    unary(Request.newBuilder().setNotarise(request), Reply::getNotarise, reply);
  }

  @Override
  public void listTables(TablesRequest request, StreamObserver<TablesReply> reply) {
    unary(Request.newBuilder().setTables(request), Reply::getTables, reply);
  }

  @Override
  public void digest(DigestRequest request, StreamObserver<DigestReply> reply) {
    unary(Request.newBuilder().setDigest(request), Reply::getDigest, reply);
  }

  @Override
  public void transferLeader(TransferLeaderRequest request, StreamObserver<AdminReply> reply) {
    unary(Request.newBuilder().setTransferLeader(request), Reply::getAdmin, reply);
  }

  @Override
  public void changeMember(ChangeMemberRequest request, StreamObserver<AdminReply> reply) {
    unary(Request.newBuilder().setChangeMember(request), Reply::getAdmin, reply);
  }

  @Override
  public void recover(RecoverRequest request, StreamObserver<AdminReply> reply) {
    unary(Request.newBuilder().setRecover(request), Reply::getAdmin, reply);
  }

  @Override
  public void found(FoundRequest request, StreamObserver<FoundReply> reply) {
    unary(Request.newBuilder().setFound(request), Reply::getFound, reply);
  }

  @Override
  public void archiveSync(ArchiveSyncRequest request, StreamObserver<ArchiveSyncReply> reply) {
    unary(Request.newBuilder().setArchiveSync(request), Reply::getArchiveSync, reply);
  }

  @Override
  public void archiveWaive(ArchiveWaiveRequest request, StreamObserver<AdminReply> reply) {
    unary(Request.newBuilder().setArchiveWaive(request), Reply::getAdmin, reply);
  }

  @Override
  public void revoke(RevokeRequest request, StreamObserver<AdminReply> reply) {
    unary(Request.newBuilder().setRevoke(request), Reply::getAdmin, reply);
  }

  @Override
  public void reportAct(ReportActRequest request, StreamObserver<AdminReply> reply) {
    unary(Request.newBuilder().setReportAct(request), Reply::getAdmin, reply);
  }

  @Override
  public void feed(FeedRequest request, StreamObserver<FeedPage> pages) {
    GrpcPump.start(
        callContext(),
        caller -> {
          HeadHeaders heads = heads().signingPages();
          return heads.guard(operations.feed(caller, request), heads::stamp);
        },
        pages);
  }

  @Override
  public void events(EventsRequest request, StreamObserver<EventPage> pages) {
    GrpcPump.start(
        callContext(),
        caller -> {
          HeadHeaders heads = heads().signingPages();
          return heads.guard(operations.events(caller, request), heads::stamp);
        },
        pages);
  }

  @Override
  public void backup(BackupRequest request, StreamObserver<BackupChunk> chunks) {
    GrpcPump.start(
        callContext(),
        caller -> heads().guard(operations.backup(caller, request), chunk -> chunk),
        chunks);
  }

  private <T> void unary(Request.Builder request, Function<Reply, T> part, StreamObserver<T> out) {
    // With a handler set, a reply to a client that has gone is dropped instead of throwing.
    ((ServerCallStreamObserver<T>) out).setOnCancelHandler(() -> {});
    var answered =
        heads()
            .run(request.build(), operations::handle)
            .thenAccept(
                reply -> {
                  if (reply.hasFailure()) {
                    out.onError(GrpcErrors.exception(reply.getFailure()));
                  } else {
                    out.onNext(part.apply(reply));
                    out.onCompleted();
                  }
                });
    callContext().keepReservedUntil(answered);
  }

  private HeadHeaders heads() {
    return new HeadHeaders(operations.heads(), ServiceRequestContext.current());
  }

  private static CallContext callContext() {
    return CallInterceptor.callContext(ServiceRequestContext.current());
  }
}
