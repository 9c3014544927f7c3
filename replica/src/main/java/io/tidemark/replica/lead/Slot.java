package io.tidemark.replica.lead;

import io.tidemark.api.Principal;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.time.ReadTimer;
import org.jspecify.annotations.Nullable;

/**
 * The token that comes back with a write's outcome, at the leader. Another node's write has one
 * only if it does not simply pass.
 */
public final class Slot {
  final Principal caller;

  /** The leader's own run, until the sequencer has it. */
  public @Nullable Prepared<Slot> run;

  /** The result that the proposer has, and so need not be told. */
  public @Nullable Result proposed;

  // Its place, which the core thread fills in.
  ProposalDeduplicator.@Nullable Answers proposalAnswers;
  int index;

  private Slot(Principal caller) {
    this.caller = caller;
  }

  /** Runs the request on the leader. */
  public static Slot prepare(Preparer preparer, Snapshot head, Request request, ReadTimer reads) {
    var slot = new Slot(request.caller());
    slot.run = preparer.prepare(head, request, slot, reads);
    slot.proposed = slot.run.result();
    return slot;
  }

  /** The same, but the slot has no run if that could be appended to {@code flat}. */
  public static Slot propose(
      Preparer preparer, Snapshot head, Request request, ReadTimer reads, ByteWriter flat) {
    var slot = new Slot(request.caller());
    slot.proposed =
        preparer.proposeOwn(head, request, slot, reads, flat, run -> slot.run = run).result();
    return slot;
  }

  /** For a write of another node's proposal. It proposes no result if nobody has run it. */
  static Slot arrived(
      ProposalDeduplicator.Answers answers,
      int index,
      Principal caller,
      @Nullable Result proposed) {
    var slot = new Slot(caller);
    slot.proposalAnswers = answers;
    slot.index = index;
    slot.proposed = proposed;
    return slot;
  }
}
