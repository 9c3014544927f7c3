package io.tidemark.replica.lead;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.TxId;
import io.tidemark.log.LogEntry;
import io.tidemark.replica.lead.ProposalDeduplicator.Answers;
import io.tidemark.replica.message.Sequenced;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.execute.WriteCodec;
import io.tidemark.store.txn.flat.FlatRun;
import io.tidemark.store.txn.sequence.ProposedWrites;
import io.tidemark.store.txn.sequence.Sequencer;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.WindowLimits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Does a leader's work on proposals for {@link JitWarmUp}: it sequences them, packs the entries and
 * encodes the answers, and then drops all of that. A run carries all that it read, and any counter
 * will do for its adds, so the store needs the head's position but no rows.
 */
final class ScratchLeader implements Sequencer.Output<Slot> {
  /** The window reaches this far below the head, or it would find every run too old. */
  private static final int WINDOW_VERSIONS = 500_000;

  private static final WindowLimits LIMITS = new WindowLimits(1 << 20, 64 << 20, 1 << 9);

  private static final Bytes AMPLE_COUNTER = Bytes.ofLong(1L << 32);

  private final Preparer preparer;
  private final TxId head;
  private final Store store;
  private final Sequencer<Slot> sequencer;
  private final ProposalDeduplicator proposer;
  private final Queue<Rerun<Slot>> reruns = new ArrayDeque<>();
  private long proposals;

  ScratchLeader(Preparer preparer, TxId head) {
    this.preparer = preparer;
    this.head = head;
    int span = Math.clamp(head.seqno() - 1, 0, WINDOW_VERSIONS);
    var floor = new TxId(head.term(), head.seqno() - span);
    store = new Store(MemoryEngine.emptyAt(floor), LIMITS);
    if (span > 0) {
      store.apply(head.term(), floor.seqno() + 1, span, new byte[0]);
    }
    sequencer = new Sequencer<>(store, head.term(), this);
    proposer = new ProposalDeduplicator("", head.term(), 0);
  }

  /** How many writes have been given an ID. */
  long sequenced() {
    return store.head().seqno() - head.seqno();
  }

  /** Takes the writes as another node's proposal. */
  void takeArrived(ByteSlice flat, int count) {
    var sender = new Answering(admit(flat, count));
    sequencer.submitAll(new ProposedWrites<>(flat, count, preparer.wallMillis(), sender), preparer);
  }

  /** Takes the runs among the writes as if they were the leader's own, which go another way. */
  void takeOwn(ByteSlice flat, int count) {
    var sender = new Answering(admit(flat, count));
    List<Prepared<Slot>> runs = new ArrayList<>();
    var in = new ByteReader().reset(flat.array(), flat.offset(), flat.length());
    var run = new FlatRun();
    for (int i = 0; i < count; i++) {
      int index = i;
      int length = WriteCodec.skipRun(in);
      if (length == WriteCodec.NOT_A_RUN) {
        var _ = WriteCodec.get(in);
      } else if (run.tryOpen(flat.array(), in.position() - length, length, preparer.code())
          && run.term() == head.term()
          && run.seqno() <= head.seqno()) {
        runs.add(
            preparer.adopt(
                run,
                store.window().view().lineage(),
                (caller, result) -> sender.token(index, caller, result)));
      }
    }
    sequencer.submitAll(runs);
  }

  /** Runs the requests on one snapshot of the scratch store, and sequences the runs. */
  void run(List<Request> requests) {
    var sender = new Answering(admit(new ByteSlice(), requests.size()));
    List<Prepared<Slot>> runs = new ArrayList<>();
    try (Snapshot snapshot = store.snapshot()) {
      for (Request request : requests) {
        Slot slot = sender.token(runs.size(), request.caller(), Result.NONE);
        runs.add(preparer.prepare(snapshot, request, slot));
      }
    }
    sequencer.submitAll(runs);
  }

  /** Runs again what has lost a race, until nothing has. */
  void finishReruns() {
    for (endStep(); !reruns.isEmpty(); endStep()) {
      Rerun<Slot> rerun = reruns.remove();
      rerun.run();
      sequencer.resume(rerun);
    }
  }

  /** Ends a step: seals an entry, and answers as if that were committed. */
  void endStep() {
    sequencer.flush(0);
    Sequenced news = proposer.news(1, 0, 0, store.head().seqno(), 0);
    if (news != null) {
      var _ = ProposalCodec.encode(news, 1).toByteArray();
    }
  }

  private Answers admit(ByteSlice flat, int count) {
    var proposal = new Proposal(head.term(), 0, ++proposals, 1, 0, false, count, flat, List.of());
    return requireNonNull(proposer.admit(ProposalCodec.decode(ProposalCodec.encode(proposal))));
  }

  @Override
  public void append(TxBatch batch) {
    var entry =
        new LogEntry(
            head.term(), batch.firstSeqno(), batch.count(), LogEntry.Kind.DATA, batch.payload());
    var _ = entry.packed();
  }

  @Override
  public void outcome(Slot slot, Outcome outcome) {
    requireNonNull(slot.proposalAnswers).decide(slot.index, slot.caller, outcome);
  }

  @Override
  public void rerun(Rerun<Slot> rerun) {
    reruns.add(rerun);
  }

  @Override
  public Versioned counterIn(Store scratch, StoredKey key) {
    return new Versioned(head.term(), scratch.drained().seqno(), AMPLE_COUNTER.array());
  }

  private record Answering(Answers answers) implements ProposedWrites.Sender<Slot> {
    @Override
    public void passed(int index, int count, long firstSeqno) {
      answers.pass(index, count, firstSeqno);
    }

    @Override
    public void unrun(int index, Request request) {}

    @Override
    public void returned(int index, ProposedWrites.Setback why) {}

    @Override
    public Slot token(int index, Principal caller, Result proposed) {
      return Slot.arrived(answers, index, caller, proposed);
    }
  }
}
