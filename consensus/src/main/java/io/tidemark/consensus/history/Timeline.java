package io.tidemark.consensus.history;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Head;
import io.tidemark.log.Ancestry;
import io.tidemark.log.TermHistory;
import org.jspecify.annotations.Nullable;

/**
 * A log, or its committed part, as far as is needed to judge a head.
 *
 * @param ancestry null for a log that has no history yet, and may come to be of any
 * @param terms the terms through {@code end}
 */
public record Timeline(@Nullable Ancestry ancestry, TermHistory terms, TxId end) {
  /** Far above any real term or sequence number, and far below what a message can carry. */
  private static final long MAX_NUMBER = 1L << 60;

  /** Judges a head. One whose log hash is 0 is judged by its ID and its term alone. */
  public HeadVerdict judge(Head head, HashCheck hash) {
    if (!isPossible(head)) {
      return HeadVerdict.FOREIGN;
    }
    if (ancestry == null) {
      return HeadVerdict.AHEAD;
    }
    boolean isOwn = head.epoch().history().equals(ancestry.id());
    if (!isOwn && ancestry.cutOf(head.epoch().history()).isEmpty()) {
      return HeadVerdict.FOREIGN;
    }
    HeadVerdict verdict = compare(head, head.logHash() == 0 ? HashCheck.SAME : hash);
    boolean isBeforeBreak = !isOwn || head.id().term() < terms.breakTerm();
    return isBeforeBreak && !verdict.isHeld() ? HeadVerdict.GIVEN_UP : verdict;
  }

  private static boolean isPossible(Head head) {
    TxId id = head.id();
    return Math.max(id.term(), id.seqno()) <= MAX_NUMBER
        && Math.min(head.epoch().firstTerm(), head.termStart()) >= 0
        && head.epoch().firstTerm() <= id.term()
        && head.termStart() <= id.seqno();
  }

  private HeadVerdict compare(Head head, HashCheck hash) {
    TxId id = head.id();
    if (terms.isOtherElection(id.term(), head.termHash())) {
      return HeadVerdict.CONTRADICTED;
    }
    if (id.seqno() > end.seqno()) {
      // Terms never fall along a log, so 3.24 cannot follow 4.6. Nor can a term 3 that began at 20
      // follow 2.21.
      boolean overlaps =
          end.term() < id.term() && head.termStart() > 0 && head.termStart() <= end.seqno();
      return end.term() > id.term() || overlaps ? HeadVerdict.CONTRADICTED : HeadVerdict.AHEAD;
    }
    if (terms.termAt(id.seqno()) != id.term()) {
      return HeadVerdict.CONTRADICTED;
    }
    return switch (hash) {
      case SAME -> HeadVerdict.CONTAINED;
      case DIFFERS -> HeadVerdict.CONTRADICTED;
      case UNKNOWN -> HeadVerdict.TOO_OLD;
    };
  }
}
