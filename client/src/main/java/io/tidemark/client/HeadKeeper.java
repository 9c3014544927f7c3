package io.tidemark.client;

import com.google.common.collect.Lists;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.history.CarriedHead;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Status;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One client's {@link KeptHeads}, which all of its links show and add to. Belongs to the loop. */
final class HeadKeeper {
  private static final System.Logger LOG = System.getLogger(TidemarkClient.class.getName());

  private final Consumer<HistoryBreak> onBreak;
  private volatile State state;

  /**
   * Nearly every reply brings an unsigned head that only replaces the one before it. So the newest
   * is held apart, with the heads that its node has confirmed, until somebody asks.
   */
  private record State(KeptHeads others, @Nullable Head newest, List<CarriedHead> confirmed) {
    State(KeptHeads all) {
      this(all, null, List.of());
    }
  }

  HeadKeeper(KeptHeads kept, Consumer<HistoryBreak> onBreak) {
    state = new State(kept);
    this.onBreak = onBreak;
  }

  /** Any thread may ask. */
  KeptHeads kept() {
    State now = state;
    return now.newest() == null
        ? now.others()
        : now.others().with(CarriedHead.unsigned(now.newest()), now.confirmed());
  }

  /** Throws unless the history is pinned, or was restored from one that is, or none is pinned. */
  void requireRelated(HistoryId history, List<HistoryId> ancestors) {
    KeptHeads kept = kept();
    Epoch pinned = kept.epoch().orElse(null);
    if (pinned != null && !kept.pins(history) && ancestors.stream().noneMatch(kept::pins)) {
      throw TidemarkException.forbidden(
          ("the node has history %s, and your heads are of history %s: the cluster was"
                  + " founded again, and lacks what was Committed before")
              .formatted(history, pinned.history()));
    }
  }

  /**
   * The heads that concern a node. One that has no history yet is shown those in use, and a client
   * that comes from another history shows those of all its ancestors.
   */
  List<CarriedHead> toShow(@Nullable HistoryId history, List<HistoryId> ancestors) {
    KeptHeads kept = kept();
    List<CarriedHead> heads = new ArrayList<>(history == null ? List.of() : kept.of(history));
    HistoryId inUse = kept.epoch().map(Epoch::history).orElse(null);
    if (inUse != null && !inUse.equals(history)) {
      for (HistoryId other : history == null ? List.of(inUse) : Lists.reverse(ancestors)) {
        heads.addAll(kept.of(other));
      }
    }
    return heads.subList(0, Math.min(heads.size(), CarriedHead.MAX_SHOWN));
  }

  /** Adds a signed head, unless it is of an epoch that the client is not in. */
  void addSigned(CarriedHead head, List<CarriedHead> confirmed) {
    if (state.others().isInUse(head.head().epoch())) {
      state = new State(kept().with(head, confirmed));
    }
  }

  void addUnsigned(Head head, List<CarriedHead> confirmed) {
    State before = state;
    Head newest = before.newest();
    if (newest == null
        || !KeptHeads.areOfOneLeader(newest, head)
        || !before.confirmed().equals(confirmed)) {
      state = new State(kept(), head, confirmed);
    } else if (newest.id().compareTo(head.id()) <= 0) {
      state = new State(before.others(), head, confirmed);
    }
  }

  void drop(List<CarriedHead> heads) {
    state = new State(kept().without(heads));
  }

  /**
   * Moves to the epoch of a node that has accounted for every head, and tells the caller if that is
   * a break. What a restore gave up is kept under its own history, as the restore may be a
   * rehearsal.
   */
  void follow(Epoch epoch, List<HistoryId> ancestors, long incarnation, List<CarriedHead> givenUp) {
    Optional<Head> lost =
        Stream.concat(givenUp.stream(), leftBehind(epoch.history(), ancestors, incarnation))
            .map(CarriedHead::head)
            .max(Comparator.comparing(Head::id));
    Epoch from = lost.map(Head::epoch).or(kept()::epoch).orElse(epoch);
    drop(givenUp.stream().filter(kept().of(epoch.history())::contains).toList());
    List<Head> setAside = givenUp.stream().map(CarriedHead::head).toList();
    state = new State(kept().remembering(setAside).follow(epoch, ancestors));
    if (!from.equals(epoch)) {
      tell(new HistoryBreak(from, epoch, lost.map(Head::id)));
    }
  }

  /**
   * The heads in use, if a later restore has passed their whole history by. No node can judge
   * those. A return to an older history, as from a rehearsal, leaves nothing behind.
   *
   * @param incarnation that of the new history, which is also its first term
   */
  private Stream<CarriedHead> leftBehind(
      HistoryId next, List<HistoryId> ancestors, long incarnation) {
    KeptHeads kept = kept();
    return kept
        .epoch()
        .map(Epoch::history)
        .filter(inUse -> !inUse.equals(next) && !ancestors.contains(inUse))
        .stream()
        .flatMap(inUse -> kept.of(inUse).stream())
        .filter(each -> !kept.pins(next) || each.head().id().term() < incarnation);
  }

  static void warn(HistoryBreak news) {
    LOG.log(Level.WARNING, news);
  }

  private void tell(HistoryBreak news) {
    try {
      onBreak.accept(news);
    } catch (RuntimeException e) {
      LOG.log(Level.WARNING, "The listener failed on hearing that " + news, e);
    }
  }

  /**
   * The reply, or {@code LOST} in its place if it calls an ID Invalid that this client knows to be
   * Committed. The request may have been waiting on the node since before the client showed that.
   */
  Reply vet(Reply reply) {
    TxId undone = null;
    if (reply.hasTx() && reply.getTx().getStatus() == Status.STATUS_INVALID) {
      undone = Wire.txId(reply.getTx().getTxid());
    } else if (reply.hasFailure()
        && reply.getFailure().getCode().equals(ErrorCode.ROLLED_BACK.name())) {
      undone = Wire.txId(reply.getFailure().getVersion());
    }
    if (undone == null || !kept().showsCommitted(undone)) {
      return reply;
    }
    return reply.toBuilder().setFailure(Wire.failure(lost(undone))).build();
  }

  /** The same for the failure of a call beside the session, such as a feed. */
  static TidemarkException vet(TidemarkException error, KeptHeads heads) {
    return error
        .version()
        .filter(id -> error.code() == ErrorCode.ROLLED_BACK && heads.showsCommitted(id))
        .map(HeadKeeper::lost)
        .orElse(error);
  }

  private static TidemarkException lost(TxId id) {
    String message = id + " was Committed, and the cluster has gone back to before it";
    return TidemarkException.about(ErrorCode.LOST, id, message);
  }
}
