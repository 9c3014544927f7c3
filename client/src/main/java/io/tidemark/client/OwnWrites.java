package io.tidemark.client;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.View;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The writes that a client's reads must include. Belongs to the client's loop. */
final class OwnWrites {
  private final TreeSet<TxId> pending = new TreeSet<>();
  private TxId committed = TxId.ZERO;

  /** A write that became Invalid, and that no read has reported yet. */
  private @Nullable TxId undone;

  void pending(TxId id) {
    pending.add(id);
  }

  void committed(TxId id) {
    pending.remove(id);
    if (id.compareTo(committed) > 0) {
      committed = id;
    }
  }

  void invalid(TxId id) {
    if (pending.remove(id)) {
      undone = id;
    }
  }

  /**
   * A read tells the caller of an Invalid ID, so later reads may go on without it. Says whether it
   * is one of this client's writes.
   */
  boolean reportedInvalid(TxId id) {
    boolean wasUndone = id.equals(undone);
    if (wasUndone) {
      undone = null;
    }
    return pending.remove(id) || wasUndone;
  }

  /** Fills in {@code after}, unless the caller chose a version. */
  ReadOptions include(ReadOptions options) {
    if (isExplicit(options) || options.getView() == View.VIEW_LINEARIZABLE) {
      return options;
    }
    TxId after = options.getView() == View.VIEW_CURRENT ? newest() : committed;
    // Even zero is sent, or the node would report a write that this client has reported already.
    return options.toBuilder().setAfter(Wire.version(after)).build();
  }

  /**
   * Fails the first current read after a write was undone, which would otherwise just lack it. A
   * read is retried while a write of an earlier term than its {@code after} is unsettled: the node
   * has said nothing of that one, and it may be Invalid.
   */
  void requireNoStepBack(ReadOptions options) {
    if (options.getView() != View.VIEW_CURRENT || isExplicit(options)) {
      return;
    }
    if (undone != null) {
      throw TidemarkException.about(
          ErrorCode.ROLLED_BACK,
          undone,
          "this client's write " + undone + " is Invalid; read again to go on without it");
    }
    if (!pending.isEmpty() && pending.first().term() < newest().term()) {
      throw TidemarkException.unavailable(
          "the status of this client's write " + pending.first() + " is not known yet");
    }
  }

  private TxId newest() {
    return pending.isEmpty() || pending.last().compareTo(committed) < 0
        ? committed
        : pending.last();
  }

  private static boolean isExplicit(ReadOptions options) {
    return options.hasAt() || options.hasAfter();
  }
}
