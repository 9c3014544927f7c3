package io.tidemark.replica.receipt;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.history.TreeHead;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.consensus.membership.MemberChange;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.LogReader;
import io.tidemark.log.TrimmedException;
import io.tidemark.replica.Batches;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.tree.GrowingTree;
import io.tidemark.store.tree.StoredTree;
import io.tidemark.store.tree.TreeLimits;
import io.tidemark.store.tree.TreeView;
import io.tidemark.store.txn.Operation;
import io.tidemark.wire.v1.Peer;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's part in receipts: it grows the tree, countersigns heads, and commits what must
 * last. One thread calls {@link #step}, and may wait for the disk there. Any thread may call the
 * rest.
 */
public final class ReceiptKeeper {
  /** How long to wait after a step that left nothing to do. */
  public static final Duration PERIOD = Duration.ofMillis(150);

  private static final Logger LOG = LoggerFactory.getLogger(ReceiptKeeper.class);
  private static final int LOG_READ_BYTES = 2 << 20;
  private static final long REBUILD_GAP_NANOS = Duration.ofMinutes(1).toNanos();

  private final SigningHost host;
  private final ReplicaService replica;
  private final Store store;
  private final Engine engine;
  private final LogReader log;
  private final LongSupplier clock;
  private final TreeFeeder feeder;
  private final Countersigning countersigning;
  private final TreeWrites writes;

  /** It ends with the ID of the last write, or with none if that failed. */
  private CompletableFuture<TxId> lastWrite = CompletableFuture.completedFuture(TxId.ZERO);

  private long rebuiltAtNanos;
  private volatile long disagreements;
  private volatile Provable provable = Provable.NOTHING;
  private volatile Optional<IntendedChange> intended = Optional.empty();

  /** {@code log} is that on the node's own disk. */
  public ReceiptKeeper(
      SigningHost host,
      ReplicaService replica,
      Store store,
      Engine engine,
      LogReader log,
      TreeLimits limits,
      LongSupplier clock) {
    this.host = host;
    this.replica = replica;
    this.store = store;
    this.engine = engine;
    this.log = log;
    this.clock = clock;
    feeder = new TreeFeeder(store.followAppends(this::batchesAfter), limits);
    countersigning = new Countersigning(host, clock.getAsLong());
    writes = new TreeWrites(host, limits);
    rebuiltAtNanos = clock.getAsLong() - REBUILD_GAP_NANOS;
  }

  /** Takes a peer's message. It never waits. */
  public void hear(String from, Peer.Countersigned message) {
    countersigning.hear(from, message);
  }

  /** Does a slice of work, and says whether the tree has more to catch up on at once. */
  public boolean step() {
    feeder.forgetIfReplaced();
    // The state first, so that the head reaches all that the state's stretches cover.
    try (Snapshot state = store.committedSnapshot()) {
      ReplicaStatus status = replica.replicaStatus();
      Head head = status.head();
      // Others hash a backlog too, and the tree then goes on from the stretches that they signed.
      if (head == null || store.isCatchingUp()) {
        feeder.forget();
        provable = Provable.NOTHING;
        return false;
      }
      return step(status, head, state);
    } catch (TidemarkException | EngineException | DamagedLogException | UncheckedIOException e) {
      LOG.debug("The tree will go on later: {}", e.getMessage());
      return false;
    }
  }

  private boolean step(ReplicaStatus status, Head head, Snapshot state) {
    long due = head.id().seqno();
    GrowingTree tree = feeder.advance(due, state, new CommittedRows(engine, log, status.terms()));
    TreeView view = tree == null ? null : tree.view();
    var own = new Countersigning.Own(status, head, view, StoredSigners.latest(state));
    long nowNanos = clock.getAsLong();
    List<Countersigning.Agreed> agreed = countersigning.step(own, nowNanos);
    provable = new Provable(view, own.signers(), agreed);

    if (status.leading()
        && status.hasLease(nowNanos)
        && lastWrite.isDone()
        && lastWrite.resultNow().compareTo(state.version()) <= 0) {
      Optional<IntendedChange> change = intended.filter(each -> each.holdsAt(nowNanos));
      var facts =
          new TreeWrites.Facts(
              own,
              state,
              tree,
              agreed.stream().map(Countersigning.Agreed::head).toList(),
              change.map(IntendedChange::leaving).orElse(null),
              countersigning.keys(),
              countersigning.isWanted(),
              nowNanos);
      if (change.isPresent() && writes.areSignersSettled(facts)) {
        change.get().ready().complete(true);
      }
      Consumer<Transaction> write = writes.next(facts);
      if (write != null) {
        var self = new Principal(host.name(), Role.NODE);
        lastWrite =
            TreeCommit.commit(replica, self, new Operation.Inline(write))
                .exceptionally(_ -> TxId.ZERO);
      }
    }
    // If the fault was in this node's memory, hashing the rows again cures it.
    if (countersigning.disagreements() > disagreements
        && nowNanos - rebuiltAtNanos >= REBUILD_GAP_NANOS) {
      rebuiltAtNanos = nowNanos;
      feeder.forget();
    }
    disagreements = countersigning.disagreements();
    return tree != null && tree.hashedSeqno() < due && !tree.isFull();
  }

  /**
   * This node's tree, for a head that it signs alone. It is empty unless it lies within the head.
   */
  public TreeHead treeWithin(Head head) {
    TreeView tree = provable.tree();
    return tree == null || tree.hashedSeqno() > head.id().seqno() ? TreeHead.EMPTY : tree.head();
  }

  /** The newest head that a majority of the voters has signed, whatever keys are committed. */
  Optional<SharedHead> agreedHead() {
    List<Countersigning.Agreed> agreed = provable.agreed();
    return agreed.isEmpty() ? Optional.empty() : Optional.of(agreed.getLast().head());
  }

  /**
   * How far the record may retire: the state has the stretches of those rows, or they are older
   * than the tree. It may wait for the disk.
   */
  public long retirableSeqno() {
    TreeView tree = provable.tree();
    if (tree != null) {
      return tree.seqnoWithin(tree.storedSize());
    }
    try (Snapshot state = store.committedSnapshot()) {
      return StoredTree.wouldBeginAfter(state);
    }
  }

  /** How many Committed transactions follow the newest head that a majority has signed. */
  public long unsignedTransactions() {
    Head own = replica.replicaStatus().head();
    long signed = agreedHead().map(agreed -> agreed.head().id().seqno()).orElse(0L);
    return own == null ? 0 : Math.max(0, own.id().seqno() - signed);
  }

  /** How many heads this node has refused to sign because its own record hashes otherwise. */
  public long disagreements() {
    return disagreements;
  }

  /**
   * What can be proved now. From the first call on, the leader sees to it that there is something.
   */
  Provable provable() {
    countersigning.want();
    return provable;
  }

  /** See {@link ReceiptIssuer#prepareFor}. */
  CompletableFuture<Boolean> prepareFor(MemberChange change) {
    if (provable.signers() == null || !replica.replicaStatus().leading()) {
      return CompletableFuture.completedFuture(true);
    }
    String leaving =
        switch (change.kind()) {
          case ADD, PROMOTE -> null;
          case REMOVE, REPLACE -> change.name();
        };
    var next = new IntendedChange(leaving, clock.getAsLong(), new CompletableFuture<>());
    intended = Optional.of(next);
    return next.ready();
  }

  void notarised(SharedHead head, HeadNote.Signature line) {
    countersigning.notarised(head, line);
  }

  private List<TxBatch> batchesAfter(long seqno) {
    try {
      return log.read(seqno, LOG_READ_BYTES).stream().map(Batches::of).toList();
    } catch (TrimmedException | DamagedLogException | UncheckedIOException e) {
      LOG.debug("The tree will catch up from the state: {}", e.getMessage());
      return List.of();
    }
  }
}
