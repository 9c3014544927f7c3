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
import io.tidemark.wire.v1.View;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The writes that this node has answered as Pending to one caller, so that a client with no library
 * never silently steps back. Each was visible here by then, so only a rollback or a restart can
 * hide one.
 */
final class PendingWrites {
  private final Supplier<Standing> standing;

  /** The connection's, and for a single request also those of {@link PooledWrites}. */
  private final List<OwnWrites> scopes;

  /** The newest write from before this start, which the node may not have got back yet. */
  private final TxId recalled;

  /** Has the scopes that outlast a restart written to disk. */
  private final Supplier<CompletableFuture<Void>> save;

  PendingWrites(
      Supplier<Standing> standing,
      List<OwnWrites> scopes,
      TxId recalled,
      Supplier<CompletableFuture<Void>> save) {
    this.standing = standing;
    this.scopes = scopes;
    this.recalled = recalled;
    this.save = save;
  }

  /** Notes a write. The caller may be told that it is Pending once the result is complete. */
  CompletableFuture<Void> add(TxId id) {
    inEachScope(own -> own.pending(id));
    return save.get();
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
    // One at a time for the identity, or two connections might each get one scope's notice.
    synchronized (scopes.getLast()) {
      requireNoLoss(version, options, heard);
    }
    if (!options.hasAfter() && version.compareTo(recalled) < 0) {
      throw TidemarkException.unavailable(
          "this node has restarted, and does not have your write " + recalled + " yet; try again");
    }
  }

  private void requireNoLoss(TxId version, ReadOptions options, boolean heard) {
    // Whoever names an ID from behind a pool is following its writes itself.
    for (OwnWrites own : options.hasAfter() ? scopes.subList(0, 1) : scopes) {
      TidemarkException notice;
      synchronized (own) {
        settle(own, standing.get());
        notice = own.notice();
        if (notice == null) {
          own.requireSettledBefore(version, TxId.ZERO);
          continue;
        }
      }
      if (heard) {
        notice.version().ifPresent(id -> told(each -> each.noticeGiven(id)));
      }
      throw notice;
    }
  }

  /** Notes a read that has failed for the ID that it named, which then needs no second notice. */
  void observe(Reply reply) {
    if (reply.getFailure().getCode().equals(ErrorCode.ROLLED_BACK.name())) {
      told(own -> own.toldInvalid(Wire.txId(reply.getFailure().getVersion())));
    }
  }

  /** The reply does not wait for the disk: a notice had better come twice than never. */
  private void told(Consumer<OwnWrites> news) {
    inEachScope(news);
    var _ = save.get();
  }

  private void inEachScope(Consumer<OwnWrites> action) {
    for (OwnWrites own : scopes) {
      synchronized (own) {
        settle(own, standing.get());
        action.accept(own);
      }
    }
  }

  /** Call it with the lock of {@code own}. */
  static void settle(OwnWrites own, Standing now) {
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
