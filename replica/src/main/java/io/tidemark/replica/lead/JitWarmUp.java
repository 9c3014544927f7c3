package io.tidemark.replica.lead;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Queues;
import io.tidemark.api.TidemarkException;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.execute.Preparer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Keeps a follower ready to lead. It gives a sample of the node's own proposals to a {@link
 * ScratchLeader}, which is then thrown away. The JVM has so compiled the leader's code, for this
 * very traffic, before a backlog depends on it (journal/failover.md).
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

  private static final int ROUNDS_PER_RARE_WRITES = 4;
  private static final int SAMPLED_PROPOSALS = 32;
  private static final int LARGEST_SAMPLE_BYTES = 256 << 10;

  /** It has no procedure, so a sampled call that loses a race is refused, and not run again. */
  private final Catalog catalog = Catalog.of(List.of());

  private final List<Request> rareWrites = RareWrites.to(catalog.table("rehearsal"));
  private final Store store;
  private final Preparer preparer;
  private final Queue<Proposal> sample =
      Queues.synchronizedQueue(EvictingQueue.create(SAMPLED_PROPOSALS));
  private long rounds;
  private long rehearsed;

  public JitWarmUp(Store store, Preparer preparer) {
    this.store = store;
    this.preparer = preparer.unwatched(catalog);
  }

  /** Any thread: shows a proposal that is being sent to another node. */
  public void observe(Proposal proposal) {
    if (proposal.count() > 0 && proposal.flat().length() <= LARGEST_SAMPLE_BYTES) {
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

  /**
   * The compiler leaves out the branches that it has not seen taken, and discards its code at the
   * first that is. So the rounds take turns at all that a new leader meets at once.
   */
  private void sequence(List<Proposal> proposals, Snapshot head) {
    var leader = new ScratchLeader(preparer, head.version());
    switch ((int) (rounds++ % 3)) {
      case 0 -> arriveOneByOne(proposals, leader);
      case 1 -> proposals.forEach(own -> leader.takeOwn(own.flat(), own.count()));
      default -> arriveAsBacklog(proposals, leader);
    }
    leader.endStep();
    rehearsed += leader.sequenced();
    if (rounds % ROUNDS_PER_RARE_WRITES == 0) {
      leader.run(rareWrites);
      leader.endStep();
      leader.run(rareWrites); // These find the losers' keys reserved.
      leader.finishReruns();
    }
  }

  private static void arriveOneByOne(List<Proposal> proposals, ScratchLeader leader) {
    for (Proposal proposal : proposals) {
      leader.takeArrived(proposal.flat(), proposal.count());
      leader.endStep();
    }
  }

  /** All arrive in one large proposal, and some are then sent again, as clients would. */
  private static void arriveAsBacklog(List<Proposal> proposals, ScratchLeader leader) {
    var backlog = new ByteWriter(proposals.stream().mapToInt(each -> each.flat().length()).sum());
    proposals.forEach(each -> backlog.put(each.flat()));
    leader.takeArrived(
        ByteSlice.of(backlog.toArray()), proposals.stream().mapToInt(Proposal::count).sum());
    leader.takeArrived(proposals.getFirst().flat(), proposals.getFirst().count());
  }
}
