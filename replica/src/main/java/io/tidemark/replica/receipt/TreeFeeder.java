package io.tidemark.replica.receipt;

import io.tidemark.store.CommitQueue;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.tree.GrowingTree;
import io.tidemark.store.tree.RowSource;
import io.tidemark.store.tree.StoredTree;
import io.tidemark.store.tree.TreeLimits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica's tree up with its commits. It is handed batches as they commit, and reads what
 * it has missed from the log or the engine, so it never holds the store up. One thread.
 */
final class TreeFeeder {
  private final CommitQueue commits;
  private final TreeLimits limits;
  private @Nullable GrowingTree tree;

  TreeFeeder(CommitQueue commits, TreeLimits limits) {
    this.commits = commits;
    this.limits = limits;
  }

  /** Call it before opening the state, which may have been replaced by another history's. */
  void forgetIfReplaced() {
    if (commits.isStale()) {
      forget();
    }
  }

  /** Drops the tree and the waiting batches. The next step starts from the stored stretches. */
  void forget() {
    tree = null;
    commits.clear();
  }

  /**
   * Hashes on towards a transaction that is Committed and on this node's disk. Returns the tree, or
   * null if it has not been begun.
   */
  @Nullable GrowingTree advance(long due, Snapshot state, RowSource rows) {
    long storedSize = new StoredTree(state).size();
    // A majority has signed what is stored, so a replica that is far behind it may skip ahead.
    if (tree == null
        || tree.isFarBehind(storedSize)
        || tree.hashedSeqno() < state.retired().through().seqno()) {
      StoredTree.Beginning beginning = StoredTree.beginning(state);
      if (beginning == null) {
        var _ = commits.after(Long.MAX_VALUE);
        return null;
      }
      tree = new GrowingTree(beginning, state, limits);
    }
    GrowingTree growing = tree;
    growing.stored(storedSize);
    add(growing, commits.after(growing.hashedSeqno()), due);
    long before = growing.hashedSeqno();
    if (before < due && !growing.isFull()) {
      add(growing, commits.fromLog(before), due);
      if (growing.hashedSeqno() == before) {
        growing.add(rows.read(before, due));
      }
    }
    return growing;
  }

  private static void add(GrowingTree tree, List<TxBatch> batches, long due) {
    for (TxBatch batch : batches) {
      if (tree.isFull() || batch.firstSeqno() > tree.hashedSeqno() + 1 || batch.lastSeqno() > due) {
        return;
      }
      tree.add(batch);
    }
  }
}
