package io.tidemark.server.archive;

import io.tidemark.api.TxId;
import io.tidemark.log.TermHistory;
import io.tidemark.server.archive.ArchiveIdentity.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * The recoveries that an archive records.
 *
 * <p>A <em>part</em> is one of the archive's numbered folders. An incarnation begins in the part
 * that has its number, and each recovery goes on in a new one, numbered by its first term. So
 * whatever a node that was given up still writes, it cannot touch the history that was kept.
 *
 * @param recoveries in the order of their terms
 */
record Epochs(List<Recovery> recoveries) {
  static final Epochs NONE = new Epochs(List.of());

  /**
   * One recovery.
   *
   * @param cut the last ID that it kept
   * @param sharedSeqno earlier parts hold its history through here, and its own part the rest. That
   *     may be before the cut, as a history that was given up may have issued the same IDs
   */
  record Recovery(long incarnation, long term, TxId cut, long sharedSeqno) {
    static Recovery of(ArchiveIdentity.Entry record) {
      String[] words = record.value().split("-", 3);
      return new Recovery(
          record.incarnation(),
          Long.parseLong(words[0]),
          TxId.parse(words[1]),
          Long.parseLong(words[2]));
    }

    void addTo(Archive archive) throws IOException {
      String value = term + "-" + cut + "-" + sharedSeqno;
      ArchiveIdentity.add(archive.in(incarnation), Kind.RECOVERY, value, new byte[0]);
    }

    boolean isIn(TermHistory terms) {
      return terms.termAt(cut.seqno() + 1) == term;
    }
  }

  /** A node with a longer log may find that less is shared, and then adds a record of its own. */
  static Epochs of(ArchiveIdentity identity) {
    var byTerm = new TreeMap<Long, Recovery>();
    var least = BinaryOperator.minBy(Comparator.comparingLong(Recovery::sharedSeqno));
    identity.all(Kind.RECOVERY).stream()
        .map(Recovery::of)
        .forEach(recovery -> byTerm.merge(recovery.term, recovery, least));
    return new Epochs(List.copyOf(byTerm.values()));
  }

  /** The recovery that began a part, if one did. */
  Optional<Recovery> thatBegan(long part) {
    return recoveries.stream().filter(recovery -> recovery.term == part).findAny();
  }

  long incarnationOf(long part) {
    return thatBegan(part).map(Recovery::incarnation).orElse(part);
  }

  /** The part in which an incarnation's history goes on. */
  long lastPartOf(long incarnation) {
    return partsOf(incarnation).getFirst();
  }

  /** Newest first. */
  List<Long> partsOf(long incarnation) {
    List<Long> parts = new ArrayList<>();
    newestFirst(incarnation).forEach(recovery -> parts.add(recovery.term));
    parts.add(incarnation);
    return parts;
  }

  /** The part to which a history wrote before a term. */
  long partBefore(long incarnation, TermHistory terms, long term) {
    return newestFirst(incarnation).stream()
        .filter(recovery -> recovery.term < term && recovery.isIn(terms))
        .map(Recovery::term)
        .findFirst()
        .orElse(incarnation);
  }

  /**
   * The parts of an incarnation that may hold an entry of one history, newest first.
   *
   * @param towards a part that the history leads to, for terms that end before a recovery
   */
  List<Long> holdersOf(long incarnation, TermHistory terms, long seqno, long towards) {
    List<Long> parts = new ArrayList<>();
    for (Recovery recovery : newestFirst(incarnation)) {
      boolean isFollowed =
          recovery.isIn(terms)
              || (terms.lastTerm() < recovery.term
                  && seqno <= recovery.cut.seqno()
                  && recovery.term <= towards
                  && incarnationOf(towards) == incarnation);
      boolean wasRestoredFromBefore =
          terms.truncateAfter(recovery.cut.seqno() + 1).incarnation().seqno() > seqno;
      if (isFollowed || wasRestoredFromBefore) {
        parts.add(recovery.term);
      }
      if (isFollowed && seqno > recovery.sharedSeqno && seqno <= recovery.cut.seqno()) {
        return parts;
      }
    }
    // Release 0.3.0 kept all of an incarnation's epochs here.
    parts.add(incarnation);
    return parts;
  }

  /** The recovery that has left an entry of a part behind, if one has. */
  Optional<Recovery> thatGaveUp(long part, TxId id, TermHistory kept) {
    long incarnation = incarnationOf(part);
    return newestFirst(incarnation).stream()
        .findFirst()
        .filter(last -> last.term > id.term())
        .filter(
            last ->
                id.seqno() > last.cut.seqno()
                    || kept.termAt(id.seqno()) != id.term()
                    || !holdersOf(incarnation, kept, id.seqno(), last.term).contains(part));
  }

  private List<Recovery> newestFirst(long incarnation) {
    return recoveries.reversed().stream().filter(each -> each.incarnation == incarnation).toList();
  }
}
