package io.tidemark.cli.receipt;

import io.tidemark.api.Bytes;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.history.TreeHead;
import io.tidemark.api.receipt.ReceiptPolicy;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a notary must never forget.
 *
 * @param policy the text of the voters' policy, as far as the notary has followed it
 * @param lastHead the last head that it signed, with the voters' signatures; null before the first
 * @param trees some of those that it has signed, oldest first and ending with the last. After a
 *     break they show how much of the history was kept
 * @param leftEpochs the last head that it signed in each earlier epoch, should one of those return
 */
record NotaryMemory(
    String policy,
    @Nullable String lastHead,
    List<TreeHead> trees,
    Map<String, String> leftEpochs) {
  /** Each kept tree is at least this many times further back than the gap to the next. */
  private static final int THINNING = 8;

  static NotaryMemory pinning(ReceiptPolicy policy) {
    return new NotaryMemory(
        ReceiptPolicy.of(policy.signers()).text(), null, List.of(TreeHead.EMPTY), Map.of());
  }

  ReceiptPolicy pinned() {
    return ReceiptPolicy.parse(Bytes.utf8(policy));
  }

  /** The last head that it signed in this epoch, present or earlier, if there is any. */
  @Nullable String lastHeadOf(Epoch epoch) {
    return epoch.equals(pinned().signers().epoch()) ? lastHead : leftEpochs.get(epoch.toString());
  }

  TreeHead lastTree() {
    return trees.getLast();
  }

  /**
   * With a head that continues the first {@code keptRows} rows. It keeps some hundred trees at
   * most.
   */
  NotaryMemory after(ReceiptPolicy followed, HeadNote head, long keptRows) {
    TreeHead newest = head.tree();
    Deque<TreeHead> kept = new ArrayDeque<>(List.of(newest));
    List<TreeHead> older =
        trees.stream().filter(tree -> tree.size() <= keptRows && !tree.equals(newest)).toList();
    for (int i = older.size() - 1; i >= 0; i--) {
      long next = kept.getFirst().size();
      if (i == 0 || (next - older.get(i - 1).size()) * THINNING > newest.size() - next) {
        kept.addFirst(older.get(i));
      }
    }
    Map<String, String> left = new TreeMap<>(leftEpochs);
    if (lastHead != null) {
      left.put(pinned().signers().epoch().toString(), lastHead);
    }
    left.remove(head.head().epoch().toString());
    return new NotaryMemory(followed.text(), head.encode().asUtf8(), List.copyOf(kept), left);
  }
}
