package io.tidemark.replica.lead;

import io.tidemark.api.Principal;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.execute.WriteCodec;
import io.tidemark.store.txn.time.ReadTimer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One write of a proposal, at the leader. It is the token that comes back with the outcome. */
public final class Slot {
  final Principal caller;

  /** The run, unless nobody has made one yet and {@link #request} is set. */
  public @Nullable Prepared<Slot> run;

  @Nullable Request request;

  /** The result that the proposer has, and so need not be told. */
  public @Nullable Result proposed;

  // Its place, which the core thread fills in.
  ProposalDeduplicator.@Nullable Answers proposalAnswers;
  int index;

  private Slot(Principal caller) {
    this.caller = caller;
  }

  /** Runs the request, or takes over the run that it carries. */
  public static Slot prepare(Preparer preparer, Snapshot head, Request request, ReadTimer reads) {
    var slot = new Slot(request.caller());
    slot.run = preparer.prepare(head, request, slot, reads);
    slot.proposed = slot.run.result();
    return slot;
  }

  /** Decodes a proposal that has crossed a link. It runs no user code and reads no disk. */
  public static List<Slot> unpack(Preparer preparer, Snapshot head, Proposal proposal) {
    List<Slot> slots = new ArrayList<>(proposal.count());
    var in = new ByteReader(proposal.flat());
    while (slots.size() < proposal.count()) {
      slots.add(arrived(preparer, head, WriteCodec.get(in)));
    }
    return slots;
  }

  private static Slot arrived(Preparer preparer, Snapshot head, Request request) {
    if (request.operation() instanceof Operation.Shipped) {
      return prepare(preparer, head, request, preparer.newReadTimer());
    }
    var slot = new Slot(request.caller());
    slot.request = request;
    return slot;
  }
}
