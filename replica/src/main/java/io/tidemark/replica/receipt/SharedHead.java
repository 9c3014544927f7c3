package io.tidemark.replica.receipt;

import io.tidemark.api.Bytes;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.history.TreeHead;
import io.tidemark.api.receipt.NoteKey;
import io.tidemark.api.receipt.SignerSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One head's text, with the signatures that have been heard for it. The tree's thread adds them,
 * and any thread may read them. Peers do not lie, so a node passes their signatures on unverified.
 */
public final class SharedHead {
  /** Any majority of an honest cluster's voters has one among so many. C2SP needs only one. */
  private static final int MOST_LOG_LINES = 9;

  /** Each carries a certificate. A client needs one other than that of the node that it asks. */
  private static final int MOST_ENDORSEMENTS = 4;

  /** More than a majority of the most members, and leaves a note room for the other lines. */
  private static final int MOST_COSIGNATURES = 35;

  static final int MOST_NOTARIES = 1024;

  private record Signed(Bytes publicKey, List<HeadNote.Signature> lines) {
    /**
     * The first is by the voter's key, and the last by the endorsed one. Release 0.3.0 has one for
     * both.
     */
    List<HeadNote.Signature> cosignatures() {
      return lines.stream().filter(line -> line.name().startsWith(NoteKey.VOTER_PREFIX)).toList();
    }
  }

  private final HeadNote unsigned;
  private final TreeHead tree;
  private final Map<String, Signed> byNode = new ConcurrentSkipListMap<>();
  private final Map<String, HeadNote.Signature> byNotary = new ConcurrentHashMap<>();

  SharedHead(Head head, Bytes text) {
    unsigned = new HeadNote(head, text, List.of());
    tree = unsigned.tree();
  }

  public Head head() {
    return unsigned.head();
  }

  public TreeHead tree() {
    return tree;
  }

  Bytes text() {
    return unsigned.text();
  }

  /** Whether it names these signers, or names none if there are none. */
  boolean names(@Nullable StoredSigners signers) {
    return signers == null
        ? !text().asUtf8().contains("\nsigners ")
        : unsigned.hasLine(signers.line());
  }

  void add(String node, Bytes publicKey, List<HeadNote.Signature> lines) {
    byNode.put(node, new Signed(publicKey, lines));
  }

  void addNotary(HeadNote.Signature line) {
    if (byNotary.size() < MOST_NOTARIES) {
      byNotary.put(line.name(), line);
    }
  }

  long signaturesOf(Collection<String> nodes) {
    return nodes.stream().filter(byNode::containsKey).count();
  }

  /** Whether a majority has signed it with the very keys that these signers have. */
  boolean hasQuorumOf(SignerSet signers) {
    return signedBy(signers).size() >= signers.quorum();
  }

  List<HeadNote.Signature> notaryLines(Collection<AskedNotary> notaries) {
    return notaries.stream()
        .flatMap(
            asked ->
                Stream.ofNullable(byNotary.get(NoteKey.NOTARY_PREFIX + asked.identity()))
                    .filter(line -> line.value().startsWith(asked.keyId())))
        .distinct()
        .toList();
  }

  /** The note for a receipt, with the lines of these signers and notaries. */
  HeadNote note(SignerSet signers, Collection<AskedNotary> notaries) {
    List<Signed> signed = signedBy(signers);
    List<HeadNote.Signature> lines = new ArrayList<>();
    lines.addAll(lines(signed, HeadNote.ORIGIN_PREFIX + head().epoch(), MOST_LOG_LINES));
    signed.stream()
        .limit(MOST_COSIGNATURES)
        .flatMap(each -> each.cosignatures().stream().limit(1))
        .forEach(lines::add);
    lines.addAll(notaryLines(notaries));
    return new HeadNote(head(), text(), lines);
  }

  /** The note for a client that knows only the cluster's authority: the latest few to sign it. */
  HeadNote endorsedNote() {
    List<Signed> latest =
        byNode.values().stream()
            .sorted(Comparator.comparingLong(SharedHead::secondsOf).reversed())
            .limit(MOST_ENDORSEMENTS)
            .toList();
    List<HeadNote.Signature> lines = new ArrayList<>();
    latest.forEach(each -> lines.add(each.cosignatures().getLast()));
    lines.addAll(lines(latest, HeadNote.ENDORSEMENT_PREFIX, MOST_ENDORSEMENTS));
    return new HeadNote(head(), text(), lines);
  }

  private static long secondsOf(Signed signed) {
    return NoteKey.secondsOf(signed.cosignatures().getFirst());
  }

  private List<Signed> signedBy(SignerSet signers) {
    return byNode.entrySet().stream()
        .filter(node -> node.getValue().publicKey.equals(signers.keys().get(node.getKey())))
        .map(Map.Entry::getValue)
        .toList();
  }

  private static List<HeadNote.Signature> lines(List<Signed> signed, String prefix, int limit) {
    return signed.stream()
        .flatMap(each -> each.lines.stream())
        .filter(line -> line.name().startsWith(prefix))
        .limit(limit)
        .toList();
  }
}
