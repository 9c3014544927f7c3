package io.tidemark.server.front.request;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.server.replica.Standing;
import io.tidemark.wire.OwnWrites;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.View;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The writes that this node has answered as Pending to one caller, so that a client with no library
 * never silently steps back. Each was visible here by then, so a read never has to wait for one.
 */
final class PendingWrites {
  private final Supplier<Standing> standing;

  /** The connection's, and for a single request also its identity's, which a pool shares. */
  private final List<OwnWrites> scopes;

  PendingWrites(Supplier<Standing> standing, List<OwnWrites> scopes) {
    this.standing = standing;
    this.scopes = scopes;
  }

  /** The caller is about to be told that this write is Pending. */
  void add(TxId id) {
    inEachScope(own -> own.pending(id));
  }

  /**
   * Throws if a current read of this version may lack one of the writes.
   *
   * @param heard whether the caller still listens, so that a notice counts as given
   */
  void requireIn(TxId version, ReadOptions options, boolean heard) {
    if (options.getView() != View.VIEW_CURRENT || options.hasAt()) {
      return;
    }
    // Whoever names an ID from behind a pool is following its writes itself.
    for (OwnWrites own : options.hasAfter() ? scopes.subList(0, 1) : scopes) {
      TidemarkException notice;
      synchronized (own) {
        settle(own);
        notice = own.notice();
        if (notice == null) {
          own.requireSettledBefore(version, TxId.ZERO);
          continue;
        }
        if (heard) {
          // At once, or two connections might both be told.
          notice.version().ifPresent(own::noticeGiven);
        }
      }
      if (heard) {
        notice.version().ifPresent(id -> inEachScope(each -> each.noticeGiven(id)));
      }
      throw notice;
    }
  }

  /** Notes any other reply that calls an ID Invalid. */
  void observe(Reply reply) {
    if (reply.getTx().getStatus() == Status.STATUS_INVALID) {
      inEachScope(own -> own.toldInvalid(Wire.txId(reply.getTx().getTxid())));
    } else if (reply.getFailure().getCode().equals(ErrorCode.ROLLED_BACK.name())) {
      inEachScope(own -> own.toldInvalid(Wire.txId(reply.getFailure().getVersion())));
    }
  }

  private void inEachScope(Consumer<OwnWrites> action) {
    for (OwnWrites own : scopes) {
      synchronized (own) {
        settle(own);
        action.accept(own);
      }
    }
  }

  private void settle(OwnWrites own) {
    Standing now = standing.get();
    for (TxId id = own.oldestUnsettled(); id != null; id = own.oldestUnsettled()) {
      TxStatus status = now.finalStatus(id);
      TidemarkException never = status == null ? now.unanswerable(id) : null;
      if (status == TxStatus.COMMITTED) {
        own.committed(id);
      } else if (status == TxStatus.INVALID) {
        own.invalid(id);
      } else if (never != null) {
        own.unanswerable(id, never);
      } else {
        return;
      }
    }
  }
}
