package io.tidemark.cli.receipt;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.history.TreeHead;
import io.tidemark.api.receipt.MerkleHashes;
import io.tidemark.api.receipt.ReceiptPolicy;
import io.tidemark.api.receipt.SignerSet;
import io.tidemark.client.Receipts;
import java.util.HexFormat;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a notary may sign the cluster's next head. It trusts nothing that it cannot
 * verify.
 */
final class Notary {
  private final LongFunction<Receipts.Growth> growthFrom;
  private final UnaryOperator<ReceiptPolicy> follow;

  /** What the notary makes of a head. */
  sealed interface Finding {
    HeadNote head();
  }

  /** The head continues all that was signed. Store the memory, and only then sign. */
  record Consistent(HeadNote head, NotaryMemory memory) implements Finding {}

  /**
   * The head is older than the last, as that of a node which lags, or pinned voters have yet to
   * sign it.
   */
  record Behind(HeadNote head) implements Finding {}

  /** The pinned voters have signed two histories. */
  record Forked(HeadNote head) implements Finding {}

  /**
   * The head's signers do not follow from the pinned ones, so only a person can accept them.
   *
   * @param name what that person gives to accept just this break
   */
  record Broken(String name, String explanation, Consistent ifAccepted) implements Finding {
    @Override
    public HeadNote head() {
      return ifAccepted.head;
    }
  }

  /** The two calls are those of {@link Receipts}. */
  Notary(LongFunction<Receipts.Growth> growthFrom, UnaryOperator<ReceiptPolicy> follow) {
    this.growthFrom = growthFrom;
    this.follow = follow;
  }

  /** Fetches and judges a head. One that its own signers have not signed is {@code BAD_REQUEST}. */
  Finding examine(NotaryMemory memory) {
    TreeHead last = memory.lastTree();
    Receipts.Growth proved = growthUnlessDeleted(last);
    Receipts.Growth growth = proved == null ? growthFrom.apply(0) : proved;
    HeadNote head = growth.head();
    ReceiptPolicy pinned = memory.pinned();
    if (!growth.signers().epoch().equals(pinned.signers().epoch())) {
      Broken broken = breakOfHistory(memory, growth.signers(), proved);
      String left = memory.lastHeadOf(growth.signers().epoch());
      return left == null ? broken : returnTo(HeadNote.parse(Bytes.utf8(left)).tree(), broken);
    }
    if (growth.signers().number() < pinned.signers().number() || head.tree().size() < last.size()) {
      return new Behind(head);
    }
    ReceiptPolicy followed =
        growth.signers().number() > pinned.signers().number() ? tryToFollow(pinned) : pinned;
    if (followed == null
        ? pinned.signers().keepsQuorumIn(growth.signers())
        : followed.signers().number() != growth.signers().number()) {
      return new Behind(head);
    }
    ReceiptPolicy policy = followed == null ? ReceiptPolicy.of(growth.signers()) : followed;
    policy.verify(head);
    if (proved == null) {
      throw unprovable(last);
    }
    if (!MerkleHashes.provesConsistency(last, head.tree(), growth.consistency())) {
      return new Forked(head);
    }
    var consistent = new Consistent(head, memory.after(policy, head, last.size()));
    return followed != null
        ? consistent
        : new Broken(
            nameOf(policy),
            "The voters have new keys, which no majority of the pinned ones has signed. No signed row is lost.",
            consistent);
  }

  /** Null if the node says that the retention has deleted rows which the proof needs. */
  private Receipts.@Nullable Growth growthUnlessDeleted(TreeHead from) {
    try {
      return growthFrom.apply(from.size());
    } catch (TidemarkException e) {
      if (e.code() != ErrorCode.TOO_OLD) {
        throw e;
      }
      return null;
    }
  }

  /** No person may accept this, or an operator could have both sides of a fork signed. */
  private static TidemarkException unprovable(TreeHead signed) {
    return new TidemarkException(
        ErrorCode.TOO_OLD,
        "the node has deleted the rows that would prove that its history continues the %d which this notary signed, so a fork cannot be ruled out. Begin a new notary with another --state, and hand out its key"
            .formatted(signed.size()));
  }

  private @Nullable ReceiptPolicy tryToFollow(ReceiptPolicy pinned) {
    try {
      return follow.apply(pinned);
    } catch (TidemarkException e) {
      if (e.code() != ErrorCode.BAD_REQUEST) {
        throw e;
      }
      return null;
    }
  }

  private Broken breakOfHistory(
      NotaryMemory memory, SignerSet signers, Receipts.@Nullable Growth fromLast) {
    var policy = ReceiptPolicy.of(signers);
    long signed = memory.lastTree().size();
    for (TreeHead tree : memory.trees().reversed()) {
      Receipts.Growth growth = tree.size() == signed ? fromLast : growthUnlessDeleted(tree);
      if (growth != null
          && MerkleHashes.provesConsistency(tree, growth.head().tree(), growth.consistency())) {
        policy.verify(growth.head());
        return new Broken(
            nameOf(policy),
            explain(memory.pinned().signers().epoch(), signers, signed, tree.size()),
            new Consistent(growth.head(), memory.after(policy, growth.head(), tree.size())));
      }
    }
    throw TidemarkException.badRequest("the node's proofs do not even continue the empty tree");
  }

  /** No person may accept a return to an epoch unless it continues what was signed in it. */
  private Finding returnTo(TreeHead left, Broken broken) {
    HeadNote head = broken.head();
    Receipts.Growth growth = growthUnlessDeleted(left);
    if (growth == null) {
      throw unprovable(left);
    }
    if (head.tree().size() < left.size() || !growth.head().tree().equals(head.tree())) {
      return new Behind(head);
    }
    return MerkleHashes.provesConsistency(left, head.tree(), growth.consistency())
        ? broken
        : new Forked(head);
  }

  private static String explain(Epoch before, SignerSet now, long signed, long proved) {
    SignerSet.Cut cut = now.cut();
    String stated =
        cut == null
            ? "The cluster states no cut, so it may be another one."
            : "Its voters have signed that it was cut after transaction %s, at %d rows."
                .formatted(cut.lastKept(), cut.rows());
    long lost = cut == null ? 0 : Math.max(0, signed - Math.max(proved, cut.rows()));
    return "The history %s was restored or recovered as %s. %s Rows that this notary signed: %d. Proved to be kept: %d. Lost: %d. In doubt: %d."
        .formatted(before, now.epoch(), stated, signed, proved, lost, signed - proved - lost);
  }

  private static String nameOf(ReceiptPolicy policy) {
    return HexFormat.of().formatHex(MerkleHashes.sha256(Bytes.utf8(policy.text())).array(), 0, 16);
  }
}
