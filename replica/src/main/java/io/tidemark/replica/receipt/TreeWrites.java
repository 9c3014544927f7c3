package io.tidemark.replica.receipt;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.api.receipt.SignerSet;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import io.tidemark.log.TermHistory;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.engine.StateSection;
import io.tidemark.store.tree.GrowingTree;
import io.tidemark.store.tree.StoredTree;
import io.tidemark.store.tree.TreeLimits;
import io.tidemark.store.tree.TreeStretch;
import io.tidemark.store.tree.TreeView;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what the leader commits for the tree and its signers, one transaction at a time. Each
 * does nothing if an earlier leader's came first.
 *
 * <p>A small cluster in which nobody asks for a receipt writes nothing. The tree can be begun late,
 * since it is made from rows that the nodes still have.
 */
final class TreeWrites {
  /** How long the first signers wait for the key of a voter that has not been heard from. */
  private static final long MISSING_KEY_NANOS = Duration.ofMillis(1500).toNanos();

  /** A node that has signed none of this many heads, which take 3 to 10 s, is not waited for. */
  private static final int RECENT_HEADS = 10;

  /** An idle cluster signs the same head again and again, so there the time must count instead. */
  private static final long RECENT_NANOS = Duration.ofSeconds(10).toNanos();

  /** An import has few transactions, and its rows must not all be hashed at the next peak. */
  static final long MOST_UNHASHED_BYTES = 32 << 20;

  /** Since when a head has been the last that a majority signed. */
  private record Newest(SharedHead head, long sinceNanos) {}

  private final SigningHost host;
  private final TreeLimits limits;
  private OptionalLong lacksKeySinceNanos = OptionalLong.empty();
  private @Nullable Newest newest;

  /**
   * What the decision goes by.
   *
   * @param agreed the last heads that a majority has signed, oldest first
   * @param leaving a voter that is about to be removed or replaced
   */
  record Facts(
      Countersigning.Own own,
      Snapshot state,
      @Nullable GrowingTree tree,
      List<SharedHead> agreed,
      @Nullable String leaving,
      Map<String, Bytes> heardKeys,
      boolean isWanted,
      long nowNanos) {
    /** Newest first. */
    Stream<SharedHead> recentHeads() {
      return agreed.reversed().stream().limit(RECENT_HEADS);
    }
  }

  TreeWrites(SigningHost host, TreeLimits limits) {
    this.host = host;
    this.limits = limits;
  }

  /** The transaction that is due, or null. */
  @Nullable Consumer<Transaction> next(Facts facts) {
    TreeView view = facts.own.tree();
    if (facts.tree == null || view == null) {
      return facts.isWanted || mustBegin(facts.state) ? begin(facts.state) : null;
    }
    StoredSigners stored = facts.own.signers();
    Consumer<Transaction> handOver = handOver(facts);
    if (handOver != null) {
      return handOver;
    }
    SignerSet next = stored != null || facts.isWanted ? nextSigners(facts, view) : null;
    if (next != null && !awaitsHandOver(facts)) {
      return tx -> StoredSigners.store(tx, next);
    }
    // Until a break is stated, the leaves around it must stay in memory.
    boolean owesBreak =
        stored != null && !stored.signers().epoch().equals(facts.own.head().epoch());
    if (facts.agreed.isEmpty() || (owesBreak && !facts.tree.isFull())) {
      return null;
    }
    return stretches(facts.tree, view, facts.agreed.getLast(), facts.state);
  }

  /** Whether the signers are as they should be, with every hand-over that can still be had. */
  boolean areSignersSettled(Facts facts) {
    TreeView view = facts.own.tree();
    return view != null
        && !facts.agreed.isEmpty()
        && nextSigners(facts, view) == null
        && !awaitsKey(lacksKeySinceNanos.isPresent(), facts.nowNanos)
        && !awaitsHandOver(facts);
  }

  /**
   * The rows since the upgrade are now too many to hash at a moment's notice, or soon to retire.
   */
  private boolean mustBegin(Snapshot state) {
    long after = StoredTree.wouldBeginAfter(state);
    long through = state.version().seqno();
    return through - after >= leavesPerWrite()
        || lastSealSeqno(state) > after
        || state.storedBytes(StateSection.ofRecord(after, through)) >= MOST_UNHASHED_BYTES;
  }

  private Consumer<Transaction> begin(Snapshot state) {
    var beginning =
        new StoredTree.Beginning(
            StoredTree.wouldBeginAfter(state), host.newSecret(StoredTree.SECRET_BYTES));
    return tx -> StoredTree.begin(tx, beginning);
  }

  /** The signers as they should be, or null if they are so, or cannot be stated yet. */
  private @Nullable SignerSet nextSigners(Facts facts, TreeView view) {
    SignerSet last = facts.own.signers() == null ? null : facts.own.signers().signers();
    List<String> voters = stayingVoters(facts);
    int quorum = Membership.majorityOf(voters.size());
    Map<String, Bytes> keys = new TreeMap<>(last == null ? Map.of() : last.keys());
    keys.putAll(facts.heardKeys);
    keys.keySet().retainAll(voters);
    Epoch epoch = facts.own.head().epoch();
    boolean isSameEpoch = last != null && last.epoch().equals(epoch);
    if (!isSameEpoch && last != null && !last.epoch().history().equals(epoch.history())) {
      keys.keySet().retainAll(facts.heardKeys.keySet()); // The others are the parent cluster's.
    }
    if (keys.size() < quorum || awaitsKey(keys.size() < voters.size(), facts.nowNanos)) {
      return null;
    }
    if (last != null && isSameEpoch) {
      return keys.equals(last.keys()) && quorum == last.quorum()
          ? null
          : new SignerSet(last.number() + 1, epoch, keys, quorum, last.cut());
    }
    long number = last == null ? 1 : last.number() + 1;
    TermHistory terms = facts.own.status().terms().truncateAfter(facts.own.head().id().seqno());
    if (terms.breakTerm() == 0) {
      return new SignerSet(number, epoch, keys, quorum, null);
    }
    long kept = terms.firstSeqnoAfter(terms.breakTerm() - 1).orElseThrow() - 1;
    OptionalLong rows = view.sizeAfter(kept);
    SignerSet.Cut cut =
        rows.isEmpty()
            ? null
            : new SignerSet.Cut(new TxId(terms.termAt(kept), kept), rows.getAsLong());
    return view.hashedSeqno() < kept ? null : new SignerSet(number, epoch, keys, quorum, cut);
  }

  /** A voter stops being a signer just before it leaves, while it can still sign that change. */
  private List<String> stayingVoters(Facts facts) {
    List<String> all = host.members().voters().stream().map(NodeId::name).toList();
    List<String> rest = all.stream().filter(name -> !name.equals(facts.leaving)).toList();
    int quorum = Membership.majorityOf(rest.size());
    return facts.recentHeads().anyMatch(head -> head.signaturesOf(rest) >= quorum) ? rest : all;
  }

  private boolean awaitsKey(boolean lacksOne, long nowNanos) {
    lacksKeySinceNanos =
        lacksOne ? OptionalLong.of(lacksKeySinceNanos.orElse(nowNanos)) : OptionalLong.empty();
    return lacksOne && nowNanos - lacksKeySinceNanos.orElse(nowNanos) < MISSING_KEY_NANOS;
  }

  /** Keeps the proof that the signers before these agreed to them, for banks that pinned those. */
  private static @Nullable Consumer<Transaction> handOver(Facts facts) {
    StoredSigners present = facts.own.signers();
    SignerSet before = owingHandOver(facts);
    if (present == null || before == null) {
      return null;
    }
    for (SharedHead head : facts.agreed.reversed()) {
      if (head.names(present) && head.hasQuorumOf(before)) {
        Bytes note = head.note(before, List.of()).encode();
        return tx -> StoredSigners.storeHandOver(tx, present.signers().number(), note);
      }
    }
    return null;
  }

  /** Whether a hand-over is missing that the earlier signers are still there to give. */
  private boolean awaitsHandOver(Facts facts) {
    SignerSet before = owingHandOver(facts);
    return before != null
        && !hasLongSignedOneHead(facts)
        && (facts.agreed.size() < RECENT_HEADS
            || facts.recentHeads().anyMatch(head -> head.hasQuorumOf(before)));
  }

  private boolean hasLongSignedOneHead(Facts facts) {
    if (facts.agreed.isEmpty() || !facts.agreed.getLast().names(facts.own.signers())) {
      return false;
    }
    if (newest == null || !newest.head.equals(facts.agreed.getLast())) {
      newest = new Newest(facts.agreed.getLast(), facts.nowNanos);
    }
    return facts.nowNanos - newest.sinceNanos >= RECENT_NANOS;
  }

  /** The signers before the present ones, unless they have handed over, or a break lies between. */
  private static @Nullable SignerSet owingHandOver(Facts facts) {
    StoredSigners present = facts.own.signers();
    if (present == null
        || StoredSigners.handOver(facts.state, present.signers().number()) != null) {
      return null;
    }
    StoredSigners before = StoredSigners.read(facts.state, present.signers().number() - 1);
    return before != null && before.signers().epoch().equals(facts.own.head().epoch())
        ? before.signers()
        : null;
  }

  /**
   * Stores whole tiles once enough of them wait, and everything once its period is sealed. It
   * stores only what a majority has signed, so that one node's fault cannot enter the tree for
   * good.
   */
  private @Nullable Consumer<Transaction> stretches(
      GrowingTree tree, TreeView view, SharedHead agreed, Snapshot state) {
    long signed = Math.min(view.size(), agreed.tree().size());
    long waiting = signed - view.storedSize();
    boolean isSealed = waiting > 0 && view.seqnoWithin(view.storedSize()) < lastSealSeqno(state);
    if (!isSealed && waiting < leavesPerWrite()) {
      return null;
    }
    List<TreeStretch> stretches =
        tree.unstored(isSealed ? signed : signed - signed % limits.tileLeaves());
    return stretches.isEmpty() ? null : tx -> StoredTree.store(tx, stretches);
  }

  private long leavesPerWrite() {
    return (long) limits.tileLeaves() * limits.tilesPerWrite();
  }

  private static long lastSealSeqno(Snapshot state) {
    Row horizon = state.row(Horizon.TABLE, Horizon.KEY);
    return horizon == null ? 0 : horizon.version().seqno();
  }
}
