package io.tidemark.server.front.request;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.server.replica.Standing;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.Version;
import io.tidemark.wire.v1.View;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The writes that one connection was told are Pending. Its current reads wait for them, and it is
 * told once if they became Invalid, so that a client with no library never silently steps back.
 */
public final class OwnWrites {
  private final Supplier<Standing> standing;

  /** The newest of each term: if that one commits, so have the others. */
  private final NavigableMap<Long, TxId> newest = new TreeMap<>();

  OwnWrites(Supplier<Standing> standing) {
    this.standing = standing;
  }

  /** Gives a current read that names no version an implicit {@code after}. */
  public Request apply(Request request) {
    if (newest.isEmpty() || request.hasWrite()) {
      return request;
    }
    Standing now = standing.get();
    newest.values().removeIf(id -> now.finalStatus(id) == TxStatus.COMMITTED);
    if (newest.isEmpty()) {
      return request;
    }
    Request.Builder read = request.toBuilder();
    ReadOptions.Builder options =
        switch (request.getOperationCase()) {
          case GET -> read.getGetBuilder().getOptionsBuilder();
          case SCAN -> read.getScanBuilder().getOptionsBuilder();
          case QUERY -> read.getQueryBuilder().getOptionsBuilder();
          case INDEX -> read.getIndexBuilder().getOptionsBuilder();
          default -> null;
        };
    if (options == null
        || options.getView() != View.VIEW_CURRENT
        || options.hasAt()
        || options.hasAfter()) {
      return request;
    }
    // A write of a later term settles all earlier terms, so if several are left, this is Invalid.
    options.setAfter(Wire.version(newest.firstEntry().getValue()));
    return read.build();
  }

  /** Notes what the connection has been told. */
  public void observe(Reply reply) {
    if (reply.getWrite().getStatus() == Status.STATUS_PENDING) {
      TxId id = Wire.txId(reply.getWrite().getTxid());
      newest.merge(id.term(), id, (held, next) -> held.compareTo(next) > 0 ? held : next);
    } else if (reply.getTx().getStatus() == Status.STATUS_INVALID) {
      forget(reply.getTx().getTxid());
    } else if (reply.getFailure().getCode().equals(ErrorCode.ROLLED_BACK.name())) {
      forget(reply.getFailure().getVersion());
    }
  }

  private void forget(Version invalid) {
    newest.remove(invalid.getTerm(), Wire.txId(invalid));
  }
}
