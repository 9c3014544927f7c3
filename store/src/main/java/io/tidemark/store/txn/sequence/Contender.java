package io.tidemark.store.txn.sequence;

import io.tidemark.store.txn.execute.Attempt;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.flat.FlatRun;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The run whose turn at the sequencer it is, or is about to be. It is reused. A run of this node's
 * comes with its {@link Prepared}. Another node's is only bytes, and becomes objects if it has to
 * wait or does not end as it was proposed.
 */
final class Contender<T> {
  final FlatRun run = new FlatRun();

  private @Nullable Prepared<T> prepared;
  private @Nullable ProposalReader<T> source;
  private int index;

  void open(Prepared<T> own) {
    prepared = own;
    run.open(own.flat());
  }

  /** Notes that {@link #run} has been opened on this write of a proposal. */
  void openedAt(ProposalReader<T> proposal, int writeIndex) {
    prepared = null;
    source = proposal;
    index = writeIndex;
  }

  void clear() {
    prepared = null;
    source = null;
    run.clear();
  }

  /** Its objects, or null while it is only bytes. */
  @Nullable Prepared<T> ifPrepared() {
    return prepared;
  }

  Prepared<T> prepared() {
    if (prepared == null) {
      prepared = Objects.requireNonNull(source).adopt(run, index);
    }
    return prepared;
  }

  long ticket() {
    return prepared == null ? Attempt.NO_TICKET : prepared.attempt.ticket;
  }

  /** This and {@link #index} name a run that is only bytes. */
  ProposedWrites.Sender<T> sender() {
    return Objects.requireNonNull(source).sender();
  }

  int index() {
    return index;
  }
}
