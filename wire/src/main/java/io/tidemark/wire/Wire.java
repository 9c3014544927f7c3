package io.tidemark.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Metadata;
import io.grpc.protobuf.ProtoUtils;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.wire.v1.Failure;
import io.tidemark.wire.v1.IndexKeys;
import io.tidemark.wire.v1.KeyName;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.ReadPoint;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.TxReply;
import io.tidemark.wire.v1.Version;
import java.time.Duration;

/** Conversions between protobuf messages and API values. */
public final class Wire {
  /** The largest message that a node accepts. */
  public static final int MESSAGE_BYTES = 8 << 20;

  /** The most requests in one message of a session. */
  public static final int MESSAGE_REQUESTS = 8192;

  /** The trailer in which a failed unary or server-streaming call carries its {@link Failure}. */
  public static final Metadata.Key<Failure> FAILURE_TRAILER =
      Metadata.Key.of(
          "tidemark-failure-bin", ProtoUtils.metadataMarshaller(Failure.getDefaultInstance()));

  /** With this header a session's client says that it heeds the purpose in a greeting. */
  public static final String READS_PURPOSE_HEADER = "tidemark-reads-purpose";

  private Wire() {}

  /** What a write takes from its session's credit. */
  public static long writeCost(Request request) {
    return writeCost(request.getSerializedSize());
  }

  /** The same, for a write of this size. */
  public static long writeCost(int requestBytes) {
    return requestBytes + 512L;
  }

  /** A status whose replicas include those that only the log lists, and that have no address. */
  public static NodeStatus withAllReplicas(NodeStatus status) {
    return status.toBuilder()
        .addAllReplicas(status.getUnlistedReplicasList())
        .clearUnlistedReplicas()
        .build();
  }

  public static Version version(TxId id) {
    return Version.newBuilder().setTerm(id.term()).setSeqno(id.seqno()).build();
  }

  public static TxId txId(Version version) {
    return new TxId(version.getTerm(), version.getSeqno());
  }

  /** Shares the bytes, which is safe because both types are immutable. */
  public static ByteString bytes(Bytes bytes) {
    return UnsafeByteOperations.unsafeWrap(bytes.array());
  }

  public static Bytes bytes(ByteString bytes) {
    return bytes.isEmpty() ? Bytes.EMPTY : Bytes.wrap(bytes.toByteArray());
  }

  /** Like {@link #bytes(ByteString)}, with no copy of a parsed field's own array. */
  public static Bytes shared(ByteString bytes) {
    byte[] whole = WholeArray.of(bytes);
    return whole == null ? bytes(bytes) : Bytes.wrap(whole);
  }

  public static Status status(TxStatus status) {
    return switch (status) {
      case PENDING -> Status.STATUS_PENDING;
      case COMMITTED -> Status.STATUS_COMMITTED;
      case INVALID -> Status.STATUS_INVALID;
    };
  }

  public static TxStatus status(Status status) {
    return switch (status) {
      case STATUS_PENDING -> TxStatus.PENDING;
      case STATUS_COMMITTED -> TxStatus.COMMITTED;
      case STATUS_INVALID -> TxStatus.INVALID;
      case STATUS_UNSPECIFIED, UNRECOGNIZED ->
          throw new TidemarkException(ErrorCode.UNKNOWN, "the reply has no known status");
    };
  }

  public static KeyName keyName(String table, Bytes key) {
    return KeyName.newBuilder().setTable(table).setKey(bytes(key)).build();
  }

  public static io.tidemark.wire.v1.KeyRange range(String table, KeyRange range) {
    var message = io.tidemark.wire.v1.KeyRange.newBuilder().setTable(table);
    Bytes to = range.to();
    if (to == null) {
      return message.setFrom(bytes(range.from())).build();
    }
    // An empty end means "no end" on the wire, so a range that ends before any key needs another.
    return to.isEmpty()
        ? message.setFrom(bytes(to.successor())).setTo(bytes(to.successor())).build()
        : message.setFrom(bytes(range.from())).setTo(bytes(to)).build();
  }

  public static KeyRange range(io.tidemark.wire.v1.KeyRange range) {
    return new KeyRange(
        bytes(range.getFrom()), range.getTo().isEmpty() ? null : bytes(range.getTo()));
  }

  public static IndexKeys indexKeys(KeyRange range) {
    IndexKeys.Builder message = IndexKeys.newBuilder().setFrom(bytes(range.from()));
    return (range.to() == null ? message : message.setTo(bytes(range.to()))).build();
  }

  public static KeyRange range(IndexKeys range) {
    return new KeyRange(bytes(range.getFrom()), range.hasTo() ? bytes(range.getTo()) : null);
  }

  public static io.tidemark.wire.v1.Row row(Row row) {
    return io.tidemark.wire.v1.Row.newBuilder()
        .setKey(bytes(row.key()))
        .setValue(bytes(row.value()))
        .setVersion(version(row.version()))
        .build();
  }

  public static Row row(io.tidemark.wire.v1.Row row) {
    return new Row(bytes(row.getKey()), bytes(row.getValue()), txId(row.getVersion()));
  }

  public static Failure failure(TidemarkException error) {
    Failure.Builder failure =
        Failure.newBuilder()
            .setCode(error.code().name())
            .setMessage(error.getMessage())
            .setOutcomeUnknown(error.code() == ErrorCode.UNKNOWN)
            .setRetryAfterMs((int) Math.min(error.retryAfter().toMillis(), Integer.MAX_VALUE));
    error.version().ifPresent(version -> failure.setVersion(version(version)));
    return failure.build();
  }

  public static TidemarkException exception(Failure failure) {
    return new TidemarkException(
        code(failure),
        failure.getMessage(),
        Duration.ofMillis(Integer.toUnsignedLong(failure.getRetryAfterMs())),
        failure.hasVersion() ? txId(failure.getVersion()) : null);
  }

  /** A code from a newer server still says whether the write was refused. */
  private static ErrorCode code(Failure failure) {
    try {
      return ErrorCode.valueOf(failure.getCode());
    } catch (IllegalArgumentException e) {
      return failure.getOutcomeUnknown() ? ErrorCode.UNKNOWN : ErrorCode.BAD_REQUEST;
    }
  }

  /** The version that the reply to a get, a scan, an index read or a query shows. */
  public static TxId asOf(Reply reply) {
    ReadPoint point =
        reply.hasGet()
            ? reply.getGet().getPoint()
            : reply.hasQuery() ? reply.getQuery().getPoint() : reply.getPage().getPoint();
    return txId(point.getAsOf());
  }

  /** The ID that a write's or a status's reply calls Committed, or 0.0. */
  public static TxId calledCommitted(Reply reply) {
    if (reply.getWrite().getStatus() == Status.STATUS_COMMITTED) {
      return txId(reply.getWrite().getTxid());
    }
    return calledCommitted(reply.getTx());
  }

  public static TxId calledCommitted(TxReply reply) {
    return reply.getStatus() == Status.STATUS_COMMITTED ? txId(reply.getTxid()) : TxId.ZERO;
  }
}
