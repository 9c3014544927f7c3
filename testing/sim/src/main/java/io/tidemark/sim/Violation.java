package io.tidemark.sim;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A broken promise. */
final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The checks, each with the promise of the contract that it belongs to. */
  enum Rule {
    /** 1: all replicas commit the same entries in the same order. */
    COMMITTED_FOR_GOOD,
    /** 1, 6: a majority of confirmed members has synced an entry before it counts as committed. */
    SYNCED_BY_MAJORITY,
    /** 1: a machine that starts after it has been removed or replaced is never confirmed. */
    LEFT_FOR_GOOD,
    /** 2: nobody says Pending or "not issued" of an ID that is final, or gives another status. */
    STATUS_MOVES_FORWARD,
    /** 3: nobody shows, or is ready to show, a version that is Invalid. */
    INVALID_IS_GONE,
    /** 3: by the time of an election, no lease covers an entry that the winner lacks. */
    LEASE_OUTLIVES_TERM,
    /** 2, 3: in true time, a promise outlasts the leader's lease, and that a follower's. */
    DRIFT_MARGIN,
    /** 4, 10: a node that serves has a watermark no lower than any it served before a restart. */
    WATERMARK_FALLS,
    /** 4, 5: a read sees exactly one version, rows and index alike. */
    READS_ONE_VERSION,
    /** 4: a committed read is committed, and a linearizable one is also fresh. */
    COMMITTED_READS,
    /** 5: a read includes the write that it was asked to follow. */
    OWN_WRITES,
    /** A member is shown data only if it may read that at the watermark, and in newer data. */
    RIGHTS,
    /** A feed gives exactly the Committed rows that its reader may see, once and in order. */
    FEED,
    /** A sweep calls its procedure only for a Committed row whose time has come. */
    SWEPT_WHEN_DUE,
    /** A start trusts no disk that has lost something, and gives up nothing that it could keep. */
    SOUND_START,
    /** 7: results are those of running the transactions one by one in ID order. */
    SERIALIZABLE,
    /** 7: a term has one leader, and an ID names one transaction. */
    UNIQUE_IDS,
    /** 6, 8: a request takes effect once at most, and a refused attempt never does. */
    ONCE_ONLY,
    /** No transaction has an earlier date than the one before it. */
    TIME_FALLS,
    /** 9: a confirmed majority commits, and after healing every ID is final everywhere. */
    PROGRESS,
    /** 14: a cluster that has lost nothing disputes no true head, and no confirmed node stops. */
    FALSE_STOP,
    /** 14: nothing is answered or committed that contradicts a head which has been shown. */
    HEAD_CONTRADICTED,
    /** 13, 14: a proved commit is given up only by an operator who has been told of it. */
    SILENT_LOSS,
    /** 13: an archive has one place and one writing history, and a take-over stops any other. */
    ONE_ARCHIVE,
    /** 15: a node signs only the tree of Committed rows, and proves each of those in it. */
    SIGNED_IS_COMMITTED,
    /** The node's own checks, and anything else that it throws. */
    NODE_STOPPED
  }

  private final Rule rule;

  Violation(Rule rule, String details) {
    super(rule + ": " + details);
    this.rule = rule;
  }

  Violation(RuntimeException thrown) {
    super(Rule.NODE_STOPPED + ": " + thrown, thrown);
    rule = Rule.NODE_STOPPED;
  }

  Rule rule() {
    return rule;
  }

  /** Throws unless the condition holds. The details are joined only then. */
  static void unless(boolean holds, Rule rule, @Nullable Object... details) {
    if (!holds) {
      throw new Violation(rule, String.join(" ", Stream.of(details).map(String::valueOf).toList()));
    }
  }
}
