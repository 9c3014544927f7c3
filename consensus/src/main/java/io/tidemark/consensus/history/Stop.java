package io.tidemark.consensus.history;

import io.tidemark.api.TxId;
import java.util.List;

/**
 * Why a node serves nothing although it runs.
 *
 * @param missing the proved commits at stake, oldest first
 * @param reason what has happened and what an operator can do, in words
 */
public record Stop(Kind kind, List<Missing> missing, String reason) {
  /** What ends a stop depends on its kind. */
  public enum Kind {
    /** A majority lacks a proved commit. It ends by itself when a node that has it returns. */
    MISSING,
    /** Two different things have been Committed in one place. Only an operator ends it. */
    FORKED,
    /** This node holds commits that a recovery gave up. The others go on. */
    GIVEN_UP,
    /** A restored cluster has taken this one's place. */
    TAKEN_OVER
  }

  public static Stop missing(List<Missing> missing) {
    return new Stop(
        Kind.MISSING,
        missing,
        ("no disk that answers has the Committed writes through %s. The disks are old, or are copies."
                + " Start a node that holds the writes, put the right disks back or restore a backup."
                + " To lose them, run 'tidemark recover %s'")
            .formatted(Missing.describe(missing), Missing.option(missing)));
  }

  public static Stop forked(List<Missing> missing) {
    return new Stop(
        Kind.FORKED,
        missing,
        ("the history has forked: some nodes lack the Committed writes through %s, and have committed"
                + " others in their place. Keep every data folder. Choose the"
                + " writes to lose with 'tidemark recover --give-up'")
            .formatted(Missing.describe(missing)));
  }

  /** Until the break is Committed, a node cannot know whether its own side of the fork is kept. */
  public static Stop endingFork() {
    return new Stop(
        Kind.FORKED,
        List.of(),
        "the history has forked, and a recovery has yet to commit its break");
  }

  /** The stop of a node whose committed log ends at {@code held}. */
  public static Stop givenUp(TxId held) {
    return new Stop(
        Kind.GIVEN_UP,
        List.of(),
        ("this node holds commits, through %s, that a recovery gave up. Move its data folder aside and"
                + " keep it: the node needs an empty data folder to rejoin")
            .formatted(held));
  }
}
