package io.tidemark.replica.lead;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Queues;
import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.sequence.ProposedWrites;
import io.tidemark.store.txn.sequence.Sequencer;
import io.tidemark.store.window.WindowLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Keeps a follower ready to lead. It decodes and sequences a sample of the node's own proposals as
 * a leader would, into a scratch store that is then thrown away. The JVM has so compiled the
 * leader's code, for this very traffic, before a backlog depends on it (journal/failover.md).
 *
 * <p>It runs no user code, and nothing that it computes is seen by anyone.
 */
public final class JitWarmUp {
  /** The JVM's best compiler takes up a method after about a third as many calls. */
  static final int WARM_WRITES = 50_000;

  /** A busy node fills the sample in about this time, so it rehearses all that it proposes. */
  private static final long COLD_GAP_NANOS = 8_000_000;

  private static final long IDLE_GAP_NANOS = 50_000_000;

  /** Traffic changes, and the JVM drops code that is never run. */
  private static final long WARM_GAP_NANOS = 2_000_000_000L;

  private static final int SAMPLED_PROPOSALS = 32;
  private static final int LARGEST_SAMPLE_BYTES = 256 << 10;

  /** The scratch window reaches this far below the head, or it would find every run too old. */
  private static final int WINDOW_VERSIONS = 500_000;

  private static final WindowLimits SCRATCH = new WindowLimits(1 << 20, 64 << 20, 1 << 12);

  private final Store store;
  private final Preparer preparer;
  private final Queue<Proposal> sample =
      Queues.synchronizedQueue(EvictingQueue.create(SAMPLED_PROPOSALS));
  private long rehearsed;

  public JitWarmUp(Store store, Preparer preparer) {
    this.store = store;
    this.preparer = preparer.unwatched();
  }

  /** Any thread: shows a proposal that is being sent to another node. */
  public void observe(Proposal proposal) {
    if (proposal.count() > 0 && proposal.flat().length <= LARGEST_SAMPLE_BYTES) {
      sample.add(proposal);
    }
  }

  /** Rehearses the sample, and returns how many nanoseconds should pass before the next call. */
  public long rehearse() {
    List<Proposal> proposals = new ArrayList<>();
    while (proposals.size() < SAMPLED_PROPOSALS && !sample.isEmpty()) {
      proposals.add(sample.remove());
    }
    if (!proposals.isEmpty()) {
      try (Snapshot head = store.snapshot()) {
        sequence(proposals, head);
      } catch (TidemarkException _) {
        // The state is being replaced, and has no snapshot.
      }
    }
    if (rehearsed >= WARM_WRITES) {
      return WARM_GAP_NANOS;
    }
    return proposals.isEmpty() ? IDLE_GAP_NANOS : COLD_GAP_NANOS;
  }

  /** How many writes have been given a scratch ID. */
  long rehearsed() {
    return rehearsed;
  }

  /** A run carries all that it read, so the scratch store needs the head's position but no rows. */
  private void sequence(List<Proposal> proposals, Snapshot head) {
    long term = head.version().term();
    int span = Math.clamp(head.version().seqno() - 1, 0, WINDOW_VERSIONS);
    var floor = new TxId(term, head.version().seqno() - span);
    var scratch = new Store(MemoryEngine.emptyAt(floor), SCRATCH);
    if (span > 0) {
      scratch.apply(term, floor.seqno() + 1, span, new byte[0]);
    }
    var discard = new Discard();
    var sequencer = new Sequencer<>(scratch, term, discard);
    for (Proposal proposal : proposals) {
      sequencer.submitAll(
          new ProposedWrites<>(proposal.flat(), proposal.count(), preparer.wallMillis(), discard),
          preparer);
      sequencer.flush(0);
    }
  }

  private final class Discard implements Sequencer.Output<Result>, ProposedWrites.Sender<Result> {
    @Override
    public void append(TxBatch batch) {
      rehearsed += batch.count();
    }

    @Override
    public void outcome(Result token, Outcome outcome) {}

    @Override
    public void rerun(Rerun<Result> rerun) {}

    @Override
    public void passed(int index, int count, long firstSeqno) {}

    @Override
    public void unrun(int index, Request request) {}

    @Override
    public void returned(int index, ProposedWrites.Setback why) {}

    @Override
    public Result token(int index, Principal caller, Result proposed) {
      return proposed;
    }
  }
}
