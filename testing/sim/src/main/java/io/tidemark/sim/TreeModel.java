package io.tidemark.sim;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.history.TreeHead;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.receipt.MerkleHashes;
import io.tidemark.api.receipt.ProvedRow;
import io.tidemark.log.LogEntry;
import io.tidemark.replica.Batches;
import io.tidemark.sim.Violation.Rule;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.tree.StoredTree;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** The tree that committed entries make. It shares no hashing with the tree that it judges. */
final class TreeModel {
  /** A record row, as its hash covers it. */
  record Leaf(TxId id, int number, Bytes row) {}

  private final Function<Head, Optional<List<LogEntry>>> committedThrough;
  private final IdentityHashMap<LogEntry, List<Leaf>> leavesOfEntries = new IdentityHashMap<>();
  private final Map<List<Bytes>, Bytes> leafHashes = new HashMap<>();
  private final Set<Bytes> soundTexts = new HashSet<>();

  /** Takes what gives the entries that lead to a head, or nothing if that is not committed. */
  TreeModel(Function<Head, Optional<List<LogEntry>>> committedThrough) {
    this.committedThrough = committedThrough;
  }

  static TreeModel of(History history) {
    return new TreeModel(
        head ->
            history.status(head.id()) != TxStatus.COMMITTED
                ? Optional.empty()
                : Optional.of(
                    LongStream.rangeClosed(1, head.id().seqno())
                        .filter(seqno -> history.committedAt(seqno).entry().lastSeqno() == seqno)
                        .mapToObj(seqno -> history.committedAt(seqno).entry())
                        .toList()));
  }

  /** Requires that a head is committed, and that its tree has just the first of its rows. */
  void judge(Node signer, HeadNote note, StoredTree.@Nullable Beginning beginning) {
    if (soundTexts.contains(note.text())) {
      return;
    }
    TreeHead tree = note.tree();
    List<Leaf> leaves =
        leaves(signer, note.head(), beginning == null ? Long.MAX_VALUE : beginning.afterSeqno());
    Violation.unless(
        tree.size() <= leaves.size(),
        Rule.SIGNED_IS_COMMITTED,
        signer,
        "signs",
        tree.size(),
        "of",
        leaves.size(),
        "rows at",
        note.head().id());
    if (beginning != null && tree.size() > 0) {
      Bytes root = root(leaves.subList(0, (int) tree.size()), beginning.secret());
      Violation.unless(
          root.equals(tree.root()),
          Rule.SIGNED_IS_COMMITTED,
          signer,
          "signs other rows at",
          note.head().id());
    }
    soundTexts.add(note.text());
  }

  /** The rows after a sequence number and up to a head, which must be committed. */
  List<Leaf> leaves(Node signer, Head head, long afterSeqno) {
    Optional<List<LogEntry>> entries = committedThrough.apply(head);
    Violation.unless(
        entries.isPresent(), Rule.SIGNED_IS_COMMITTED, signer, "signs the uncommitted", head.id());
    return entries.orElseThrow().stream()
        .flatMap(entry -> leavesOfEntries.computeIfAbsent(entry, TreeModel::leavesOf).stream())
        .filter(leaf -> leaf.id.seqno() > afterSeqno)
        .toList();
  }

  private static List<Leaf> leavesOf(LogEntry entry) {
    List<Leaf> leaves = new ArrayList<>();
    for (var reader = new BatchReader().open(Batches.of(entry)); reader.next(); ) {
      if (Space.of(Table.RESTATED).contains(reader.copyKey())) {
        Bytes key = Space.userKey(reader.copyKey());
        var id = new TxId(entry.term(), reader.seqno());
        Bytes value = Bytes.wrap(Objects.requireNonNull(reader.copyValue()));
        leaves.add(
            new Leaf(
                id,
                RecordKey.number(key),
                new ProvedRow(id, Table.RESTATED.name(), key, value, null).encode()));
      }
    }
    leaves.sort(Comparator.comparing(Leaf::id).thenComparingInt(Leaf::number));
    return leaves;
  }

  private Bytes root(List<Leaf> leaves, Bytes secret) {
    if (leaves.size() == 1) {
      Leaf leaf = leaves.getFirst();
      return leafHashes.computeIfAbsent(List.of(secret, leaf.row), _ -> leafHash(leaf, secret));
    }
    int split = Integer.highestOneBit(leaves.size() - 1);
    return MerkleHashes.node(
        root(leaves.subList(0, split), secret), root(leaves.subList(split, leaves.size()), secret));
  }

  @SuppressWarnings("InsecureCryptoUsage") // The format's salt is one block.
  private static Bytes leafHash(Leaf leaf, Bytes secret) {
    Bytes place =
        Bytes.ofLong(leaf.id.term()).concat(Bytes.ofLong(leaf.id.seqno() * 65_536 + leaf.number));
    try {
      Cipher aes = Cipher.getInstance("AES/ECB/NoPadding");
      aes.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(secret.array(), "AES"));
      return MerkleHashes.leaf(Bytes.wrap(aes.doFinal(place.array())).concat(leaf.row));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
