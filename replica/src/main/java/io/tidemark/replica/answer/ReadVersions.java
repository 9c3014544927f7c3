package io.tidemark.replica.answer;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.read.ReadView;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.ReadPoint;
import io.tidemark.wire.v1.Version;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Waits for the version that a request names, says how to open it, and vouches for it. */
public final class ReadVersions {
  private static final Duration DEADLINE = Duration.ofSeconds(2);
  private static final Duration DRAIN_POLL = Duration.ofMillis(20);
  private static final int DRAIN_POLLS = 250;

  /** Once {@code ready}, {@code open} gives the snapshot. It still has to be vouched for. */
  public record Choice(CompletableFuture<?> ready, Supplier<Snapshot> open) {}

  private final ReplicaService replica;
  private final Store store;
  private final Deadlines deadlines;

  public ReadVersions(ReplicaService replica, Store store, Deadlines deadlines) {
    this.deadlines = deadlines;
    this.replica = replica;
    this.store = store;
  }

  public Choice choose(ReadOptions options) {
    ReadView view = view(options);
    TxId after = options.hasAfter() ? Wire.txId(options.getAfter()) : null;
    if (!options.hasAt()) {
      return new Choice(replica.prepareRead(view, after), () -> replica.open(view, after));
    }
    TxId at = Wire.txId(options.getAt());
    ReplicaStatus replicaStatus = replica.replicaStatus();
    replicaStatus.requireServing(at);
    if (after != null) {
      replicaStatus.requireAnswerable(after);
      if (replicaStatus.finalStatus(after) == TxStatus.INVALID) {
        throw ReplicaStatus.rolledBack(after);
      }
    }
    if (after != null && after.seqno() > at.seqno()) {
      throw TidemarkException.badRequest("version " + at + " cannot include the later " + after);
    }
    CompletableFuture<?> ready =
        view == ReadView.CURRENT && replicaStatus.finalStatus(at) == null
            ? deadlines.within(DEADLINE, replica.whenVisible(at))
            : committed(options.getAt());
    if (after != null) {
      ready = ready.thenCompose(_ -> replica.prepareRead(ReadView.CURRENT, after));
    }
    return new Choice(ready, () -> store.snapshotAt(at));
  }

  /**
   * Opens the current or the committed version, for options that name no other. It returns null if
   * the read has to wait, or may have to be refused, for the ID that it is to come after.
   */
  public @Nullable Snapshot openIfReady(ReadOptions options) {
    ReadView view = view(options);
    TxId after = options.hasAfter() ? Wire.txId(options.getAfter()) : null;
    return replica.isReady(view, after) ? replica.open(view, after) : null;
  }

  /** Call it after reading and before answering. Throws if the version may not be shown now. */
  public ReadPoint vouch(TxId version) {
    return ReadPoint.newBuilder()
        .setAsOf(Wire.version(version))
        .setCommitted(replica.vouch(version))
        .build();
  }

  /**
   * What a client is told of an error in its read. The store's rollback is local: what it undid may
   * yet commit, so it is not called Invalid.
   */
  public TidemarkException explain(TidemarkException error) {
    if (error.code() != ErrorCode.ROLLED_BACK) {
      return replica.replicaStatus().finalForm(error);
    }
    TxId version = error.version().orElse(TxId.ZERO);
    return replica.replicaStatus().finalStatus(version) == TxStatus.INVALID
        ? error
        : TidemarkException.unavailable("the leader changed during this read; try again");
  }

  /** Runs a step of a read, and throws what {@link #explain} makes of its error. */
  public <T> T explained(Supplier<T> step) {
    try {
      return step.get();
    } catch (TidemarkException e) {
      throw explain(e);
    }
  }

  /** The version once it is known to be Committed, or the newest such if none is named. */
  public CompletableFuture<TxId> committed(@Nullable Version named) {
    ReplicaStatus replicaStatus = replica.replicaStatus();
    if (named == null) {
      replicaStatus.requireServing();
      return CompletableFuture.completedFuture(replicaStatus.committed());
    }
    TxId id = Wire.txId(named);
    replicaStatus.requireServing(id);
    TxStatus known = replicaStatus.finalStatus(id);
    CompletableFuture<TxStatus> status =
        known != null ? CompletableFuture.completedFuture(known) : replica.whenFinal(id);
    return deadlines
        .within(DEADLINE, status)
        .thenApply(
            settled -> {
              if (settled == TxStatus.INVALID) {
                throw ReplicaStatus.rolledBack(id);
              }
              return id;
            });
  }

  /** As {@link #committed}, once the engine has it too, for what reads the engine alone. */
  public CompletableFuture<TxId> drained(@Nullable Version named) {
    return committed(named).thenCompose(id -> whenDrained(id, DRAIN_POLLS));
  }

  /** A version in the engine that includes all that was reported Committed before this call. */
  public CompletableFuture<TxId> drainedSinceNow() {
    return replica.prepareRead(ReadView.LINEARIZABLE, null).thenCompose(_ -> drained(null));
  }

  private CompletableFuture<TxId> whenDrained(TxId id, int pollsLeft) {
    if (store.drained().seqno() >= id.seqno()) {
      return CompletableFuture.completedFuture(id);
    }
    if (pollsLeft == 0) {
      throw TidemarkException.unavailable("this node's disk has not reached " + id + " yet");
    }
    return deadlines.after(DRAIN_POLL).thenCompose(_ -> whenDrained(id, pollsLeft - 1));
  }

  private static ReadView view(ReadOptions options) {
    return switch (options.getView()) {
      case VIEW_CURRENT -> ReadView.CURRENT;
      case VIEW_COMMITTED -> ReadView.COMMITTED;
      case VIEW_LINEARIZABLE -> ReadView.LINEARIZABLE;
      case UNRECOGNIZED -> throw TidemarkException.badRequest("this node knows no such view");
    };
  }
}
