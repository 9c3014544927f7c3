package io.tidemark.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.TxId;
import io.tidemark.api.history.HistoryId;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The history that a log belongs to, and the histories that it was restored from.
 *
 * @param ancestors oldest first; empty unless the cluster was restored
 */
public record Ancestry(HistoryId id, List<Ancestor> ancestors) {
  /**
   * An earlier history.
   *
   * @param cutAt the last of its IDs that the restore kept
   */
  public record Ancestor(HistoryId id, TxId cutAt) {}

  public Ancestry {
    ancestors = List.copyOf(ancestors);
  }

  /** Reads it from the terms of a log, a checkpoint, a backup or an archived chunk. */
  public static Ancestry of(TermHistory terms, String cluster) {
    var ancestors = new ArrayList<Ancestor>();
    TxId start = TxId.ZERO;
    for (TxId mark : terms.restores()) {
      long cut = mark.seqno() - 1;
      if (cut > 0) { // A backup of 0.1.0 brings no IDs along, and so no ancestor.
        HistoryId id = idOf(terms, cluster, start, cut);
        ancestors.add(new Ancestor(id, new TxId(terms.termAt(cut), cut)));
      }
      start = mark;
    }
    return new Ancestry(idOf(terms, cluster, start, Long.MAX_VALUE), ancestors);
  }

  /** These terms with each derived ID written out, so that it holds in a cluster of another ID. */
  public static TermHistory withStoredIds(TermHistory terms, String cluster) {
    Ancestry all = of(terms, cluster);
    long first = 1;
    for (Ancestor ancestor : all.ancestors()) {
      terms = withStoredId(terms, first, ancestor.cutAt().seqno(), ancestor.id());
      first = ancestor.cutAt().seqno() + 1;
    }
    return terms.size() == 0 ? terms : withStoredId(terms, first, Long.MAX_VALUE, all.id());
  }

  private static TermHistory withStoredId(TermHistory terms, long first, long last, HistoryId id) {
    return terms.foundingIn(first, last).isPresent() ? terms : terms.withFounding(first, id);
  }

  private static HistoryId idOf(TermHistory terms, String cluster, TxId start, long lastSeqno) {
    return terms.foundingIn(start.seqno(), lastSeqno).orElseGet(() -> derivedId(cluster, start));
  }

  /**
   * The ID of a history that began before 0.3.0, and so had no founding order. It depends only on
   * what every replica, image and backup of that history shares.
   *
   * @param incarnation see {@link TermHistory#incarnation}
   */
  public static HistoryId derivedId(String cluster, TxId incarnation) {
    String name = "tidemark history\n" + cluster + "\n" + incarnation;
    try {
      return HistoryId.of(MessageDigest.getInstance("SHA-256").digest(name.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  /** The history that this one was restored from. */
  public Optional<Ancestor> parent() {
    return ancestors.isEmpty() ? Optional.empty() : Optional.of(ancestors.getLast());
  }

  /** Where a restore cut that history, if it is an ancestor. */
  public Optional<TxId> cutOf(HistoryId ancestor) {
    return ancestors.stream().filter(a -> a.id().equals(ancestor)).map(Ancestor::cutAt).findAny();
  }
}
