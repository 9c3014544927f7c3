package io.tidemark.replica.receipt;

import io.tidemark.api.TxId;
import io.tidemark.store.tree.TreeView;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a node could prove after one step of its tree. Immutable, but for the heads' signatures.
 *
 * @param agreed the recent heads that a majority has signed, oldest first
 */
record Provable(
    @Nullable TreeView tree, @Nullable StoredSigners signers, List<Countersigning.Agreed> agreed) {
  static final Provable NOTHING = new Provable(null, null, List.of());

  /** Whether any head has all rows of this transaction. It costs far less than finding the head. */
  boolean reaches(TxId id) {
    return tree != null
        && !agreed.isEmpty()
        && tree.seqnoWithin(agreed.getLast().head().tree().size()) >= id.seqno();
  }

  /** The newest head that suits, of those that verify under the present policy. */
  Optional<ReceiptIssuer.Basis> newest(Predicate<Countersigning.Agreed> suits) {
    if (tree == null || signers == null) {
      return Optional.empty();
    }
    for (Countersigning.Agreed each : agreed.reversed()) {
      SharedHead head = each.head();
      if (head.tree().size() <= tree.size()
          && suits.test(each)
          && head.head().epoch().equals(signers.signers().epoch())
          && head.names(signers)
          && head.hasQuorumOf(signers.signers())) {
        return Optional.of(new ReceiptIssuer.Basis(tree, signers, head));
      }
    }
    return Optional.empty();
  }
}
