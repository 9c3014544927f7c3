package io.tidemark.replica.service;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.consensus.Consensus;
import io.tidemark.consensus.membership.MemberChange;
import io.tidemark.log.Membership;
import io.tidemark.replica.lead.MemberNames;
import io.tidemark.store.Store;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Sees an operator's change of the members through, one at a time. Runs on the core thread. */
final class MemberChanges {
  private static final long DEADLINE_NANOS = 10_000_000_000L;

  private record Running(
      MemberChange change,
      Membership before,
      long term,
      long deadlineNanos,
      CompletableFuture<Membership> result) {}

  private final Consensus consensus;
  private final Store store;
  private final LongSupplier clock;
  private @Nullable Running running;

  MemberChanges(Consensus consensus, Store store, LongSupplier clock) {
    this.store = store;
    this.consensus = consensus;
    this.clock = clock;
  }

  CompletableFuture<Membership> begin(MemberChange change, long checkedSeqno) {
    if (change.kind() == MemberChange.Kind.ADD) {
      MemberNames.requireStillUnrevoked(change.name(), checkedSeqno, store, consensus.term());
    }
    Membership before = consensus.membership();
    try {
      if (running != null || !consensus.change(change)) {
        throw TidemarkException.unavailable(
            "this node does not lead, or the last change of members is not done yet");
      }
    } catch (IllegalArgumentException | IllegalStateException refused) {
      throw TidemarkException.badRequest(String.valueOf(refused.getMessage()));
    }
    long deadline = clock.getAsLong() + DEADLINE_NANOS;
    running = new Running(change, before, consensus.term(), deadline, new CompletableFuture<>());
    return running.result();
  }

  /** Ends a change once it is Committed, or this leader can no longer see it through. */
  void check() {
    Running now = running;
    if (now == null) {
      return;
    }
    boolean leads = consensus.isLeader() && consensus.term() == now.term();
    Membership settled = consensus.settledMembership().orElse(null);
    if (leads && settled != null && isDone(now.change(), now.before(), settled)) {
      running = null;
      now.result().complete(settled);
    } else if (!leads || clock.getAsLong() > now.deadlineNanos()) {
      running = null;
      now.result()
          .completeExceptionally(
              new TidemarkException(
                  ErrorCode.UNKNOWN, "the change may or may not take effect; repeat it"));
    }
  }

  private static boolean isDone(MemberChange change, Membership before, Membership settled) {
    return switch (change.kind()) {
      case ADD -> true;
      case PROMOTE -> settled.named(change.name()).filter(settled::isVoter).isPresent();
      case REMOVE, REPLACE -> before.named(change.name()).filter(settled::contains).isEmpty();
    };
  }
}
