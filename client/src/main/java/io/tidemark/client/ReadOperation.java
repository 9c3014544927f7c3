package io.tidemark.client;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.wire.OwnWrites;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.View;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A read in a view. It includes the client's own writes, or says that one is lost. */
final class ReadOperation<T> extends Operation<T> {
  private final ReadOptions options;
  private final Dispatcher dispatcher;
  private final OwnWrites ownWrites;
  private final Function<ReadOptions, Request.Builder> request;
  private final Function<Reply, T> result;

  /** The newest write that the read must include, as of its latest attempt. */
  private TxId needed = TxId.ZERO;

  /** What each attempt has asked its node to include, or zero if they differ. */
  private @Nullable TxId asked;

  private @Nullable TidemarkException notice;
  private String procedure = "";

  ReadOperation(
      Route route,
      int bytes,
      ReadOptions options,
      Dispatcher dispatcher,
      Function<ReadOptions, Request.Builder> request,
      Function<Reply, T> result) {
    super(route, bytes);
    this.options = options;
    this.dispatcher = dispatcher;
    this.ownWrites = dispatcher.ownWrites();
    this.request = request;
    this.result = result;
  }

  @Override
  String procedure() {
    return procedure;
  }

  @Override
  Request.Builder request() {
    Request.Builder attempt = nextAttempt();
    procedure = attempt.getQuery().getCall().getProcedure();
    return attempt;
  }

  private Request.Builder nextAttempt() {
    if (!includesOwnWrites()) {
      return request.apply(options).setDespiteHeads(waitsForNothing());
    }
    needed = isCurrent() ? ownWrites.newest() : ownWrites.newestCommitted();
    // An ID stands for those before it only within one term, and only from that term's start.
    TxId named = Wire.txId(options.getAfter());
    boolean covered =
        !options.hasAfter()
            || (named.term() == needed.term()
                && named.seqno() < needed.seqno()
                && !dispatcher.heads().showsTermBeganAfter(named));
    TxId after = covered ? needed : named;
    asked = asked == null || asked.equals(after) ? after : TxId.ZERO;
    return request.apply(options.toBuilder().setAfter(Wire.version(after)).build());
  }

  @Override
  T result(Reply reply, Link from) {
    TxId asOf = Wire.asOf(reply);
    if (isCurrent()) {
      TidemarkException owed = ownWrites.notice();
      if (owed != null) {
        notice = ownWrites.isNoticeEarly() ? null : owed;
        throw owed;
      }
      ownWrites.requireSettledBefore(
          asOf.compareTo(needed) > 0 ? asOf : needed, asked == null ? TxId.ZERO : asked);
    }
    if (options.hasAfter() && asOf.compareTo(needed) < 0) {
      throw TidemarkException.unavailable(from.name() + " has not reached your write " + needed);
    }
    return result.apply(reply);
  }

  @Override
  TidemarkException meaning(TidemarkException error) {
    if (!namesALoss(error)) {
      return error;
    }
    error.version().ifPresent(ownWrites::invalid);
    return ownWrites.isNoticeEarly()
        ? TidemarkException.unavailable("the status of an earlier write of yours is not known yet")
        : error;
  }

  private boolean namesALoss(TidemarkException error) {
    return isCurrent() && error.code() == ErrorCode.ROLLED_BACK && error.version().isPresent();
  }

  @Override
  TidemarkException verdict(TidemarkException error) {
    TxId id = error.version().orElse(null);
    if (namesALoss(error)) {
      notice = ownWrites.notice();
    } else if (isOfAnotherHistory(error) && ownWrites.newestCommitted().equals(id)) {
      notice = error;
    }
    return notice == null ? error : Notice.mark(notice);
  }

  @Override
  void failureDelivered() {
    if (notice != null) {
      notice.version().ifPresent(ownWrites::noticeGiven);
    }
  }

  /** A restore from a backup that keeps no IDs says that it never issued the ID. */
  private static boolean isOfAnotherHistory(TidemarkException error) {
    return error.code() == ErrorCode.LOST || error.code() == ErrorCode.NOT_FOUND;
  }

  @Override
  boolean readsUnderALease() {
    return isCurrent() || options.getView() == View.VIEW_LINEARIZABLE;
  }

  private boolean isCurrent() {
    return includesOwnWrites() && options.getView() == View.VIEW_CURRENT;
  }

  private boolean includesOwnWrites() {
    return !options.hasAt() && options.getView() != View.VIEW_LINEARIZABLE && !waitsForNothing();
  }

  private boolean waitsForNothing() {
    return options.getView() != View.VIEW_LINEARIZABLE
        && options.hasAfter()
        && Wire.txId(options.getAfter()).equals(TxId.ZERO);
  }
}
