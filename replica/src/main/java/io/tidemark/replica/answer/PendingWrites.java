package io.tidemark.replica.answer;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.wire.OwnWrites;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.View;
import io.tidemark.wire.v1.Wait;
import io.tidemark.wire.v1.WriteRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The writes that this node has answered as Pending to one caller, so that a client with no library
 * never silently steps back. Each was visible here by then, so only a rollback or a restart can
 * hide one.
 */
public final class PendingWrites {
  private final Supplier<ReplicaStatus> replicaStatus;

  /**
   * Those whose notices a read gets, as {@link PooledWrites} chose them. The narrowest is first.
   */
  private final Supplier<List<OwnWrites>> scopes;

  /** The newest write from before this start, which the node may not have got back yet. */
  private final TxId recalled;

  private final Keeper keeper;

  /** Keeps what outlasts a restart. */
  public interface Keeper {
    /** Puts a write on disk that no read is told of yet, since its caller has not heard of it. */
    Hold hold(TxId id);

    /** Whether a write that is answered as Pending now could be told from other callers'. */
    default boolean canKeep() {
      return true;
    }

    /** Adds a write to its scopes, which may be more than those that the request's reads ask. */
    default void inScopesOfWrite(List<OwnWrites> ofReads, Consumer<OwnWrites> add) {
      ofReads.forEach(add);
    }

    /** Whether a notice stays until the caller says that it has it, since a reply may be lost. */
    default boolean awaitsAcknowledgement() {
      return false;
    }

    /** Whether all scopes but the first may be other programs'. */
    default boolean isPool() {
      return false;
    }

    /** The caller has the notice that names this ID, which may be the one of damage. */
    default void acknowledged(TxId id) {}

    /** Has the scopes written to disk. */
    void changed();

    /** Throws if the caller has yet to hear that what was on disk has been lost to damage. */
    void requireRemembered(boolean heard);
  }

  /**
   * A write whose Pending reply has not left.
   *
   * @param saved complete once the reply may leave, and never if the disk is full
   */
  public record Hold(TxId id, CompletableFuture<Void> saved, Runnable end) {}

  public PendingWrites(
      Supplier<ReplicaStatus> replicaStatus,
      Supplier<List<OwnWrites>> scopes,
      TxId recalled,
      Keeper keeper) {
    this.replicaStatus = replicaStatus;
    this.scopes = scopes;
    this.recalled = recalled;
    this.keeper = keeper;
  }

  /** The caller is about to be told that this write is Pending. */
  public void add(TxId id) {
    keeper.inScopesOfWrite(scopes.get(), scope -> change(scope, own -> own.pending(id)));
  }

  /** If not, a write is answered only once it is final, so that no notice is ever owed for it. */
  public boolean mayAnswerPending() {
    return keeper.canKeep();
  }

  /** The request, or one that waits until it is final and this node's reads show it. */
  public Request withSafeWait(Request request) {
    WriteRequest write = request.getWrite();
    if (write.getWait() != Wait.WAIT_PENDING || write.getUntracked() || mayAnswerPending()) {
      return request;
    }
    return request.toBuilder()
        .setWrite(write.toBuilder().setWait(Wait.WAIT_COMMITTED).clearAheadOfReads())
        .build();
  }

  public boolean awaitsAcknowledgements() {
    return keeper.awaitsAcknowledgement();
  }

  /**
   * The caller has the notice that names this ID. Any other ID is ignored, such as that of a page
   * which was undone.
   */
  public void acknowledge(TxId id) {
    keeper.acknowledged(id);
    for (OwnWrites scope : scopes.get()) {
      if (clearsNotice(id, scope)) {
        keeper.changed();
      }
    }
  }

  private boolean clearsNotice(TxId id, OwnWrites own) {
    synchronized (own) {
      settle(own, replicaStatus.get());
      TidemarkException notice = own.notice();
      boolean namesIt = notice != null && notice.version().orElseThrow().equals(id);
      if (namesIt) {
        own.noticeGiven(id);
      }
      return namesIt;
    }
  }

  public Hold hold(TxId id) {
    return keeper.hold(id);
  }

  /** Ends a hold, as the caller is about to be told Pending, or something else. */
  public void release(Hold hold, boolean saysPending) {
    if (saysPending) {
      add(hold.id());
      hold.end().run();
    } else {
      hold.end().run();
      keeper.changed();
    }
  }

  /**
   * Throws if a current read of this version may lack one of the writes.
   *
   * @param heard whether the caller still listens, so that a notice counts as given
   */
  public void requireIn(TxId version, ReadOptions options, boolean heard) {
    if (options.getView() != View.VIEW_CURRENT || options.hasAt()) {
      return;
    }
    boolean isToldNow = heard && !keeper.awaitsAcknowledgement();
    List<OwnWrites> all = scopes.get();
    // Whoever names an ID from behind a pool is following its writes itself.
    List<OwnWrites> owed = options.hasAfter() && keeper.isPool() ? all.subList(0, 1) : all;
    // One at a time for the identity, or two connections might each get one scope's notice.
    synchronized (all.getLast()) {
      requireNoLoss(version, all, owed, isToldNow);
    }
    keeper.requireRemembered(isToldNow);
    if (version.compareTo(recalled) < 0) {
      throw TidemarkException.unavailable(
          "this node has restarted, and does not have your write " + recalled + " yet; try again");
    }
  }

  /** It runs under a scope's lock, so it must not ask for the scopes, which locks their pool. */
  private void requireNoLoss(
      TxId version, List<OwnWrites> all, List<OwnWrites> owed, boolean heard) {
    List<TidemarkException> notices = new ArrayList<>(0);
    ReplicaStatus now = replicaStatus.get();
    for (OwnWrites own : owed) {
      synchronized (own) {
        settle(own, now);
        TidemarkException notice = own.notice();
        if (notice == null) {
          own.requireSettledBefore(version, TxId.ZERO);
        } else {
          notices.add(notice);
        }
      }
    }
    if (!notices.isEmpty()) {
      // The earliest speaks for the other scopes' too.
      TidemarkException first =
          Collections.min(notices, Comparator.comparing(each -> each.version().orElseThrow()));
      if (heard) {
        told(all, own -> own.noticeGiven(first.version().orElseThrow()));
      }
      throw first;
    }
  }

  /** Notes a read that has failed for the ID that it named, which then needs no second notice. */
  public void observe(Reply reply) {
    if (!keeper.awaitsAcknowledgement()
        && reply.getFailure().getCode().equals(ErrorCode.ROLLED_BACK.name())) {
      told(scopes.get(), own -> own.toldInvalid(Wire.txId(reply.getFailure().getVersion())));
    }
  }

  /** The reply does not wait for the disk: a notice had better come twice than never. */
  private void told(List<OwnWrites> all, Consumer<OwnWrites> news) {
    all.forEach(scope -> change(scope, news));
    keeper.changed();
  }

  private void change(OwnWrites own, Consumer<OwnWrites> action) {
    synchronized (own) {
      settle(own, replicaStatus.get());
      action.accept(own);
    }
  }

  /** Call it with the lock of {@code own}. */
  public static void settle(OwnWrites own, ReplicaStatus now) {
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
