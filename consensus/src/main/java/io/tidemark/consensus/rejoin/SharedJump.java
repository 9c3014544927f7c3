package io.tidemark.consensus.rejoin;

import io.tidemark.consensus.message.Message.Jump;
import io.tidemark.consensus.message.Message.Report;

/**
 * Gives all members of one recovery the same term to jump to, so that they begin one epoch.
 *
 * <p>A member chooses a term when it gets its order, and names it in its reports. One that gets its
 * order later takes that term over, if both go on with the same starts of the same voters. Those
 * are a majority, and have forgotten nothing since the term was chosen. So no later term has been
 * used behind their backs, and there is nothing for a second jump to pass.
 */
public final class SharedJump {
  private Jump own = Jump.NONE;
  private long endedTerm;

  /** What this member's reports say. It outlasts the order, as others may get theirs later. */
  public Jump own() {
    return own;
  }

  /**
   * Takes note of an order.
   *
   * @param endedTerm the last term that the order ends. A jump to it is an earlier recovery's
   */
  public void begin(long endedTerm) {
    this.endedTerm = endedTerm;
  }

  /**
   * The term that one of these members has chosen for this recovery, or else a new one.
   *
   * @param highest the highest term known, which this recovery's own elections raise only a little
   */
  public long choose(RecoveryOrder order, Roll roll, long highest) {
    long starts = roll.hashOfVotersStarts();
    long term =
        roll.answers().stream()
            .map(Report::jump)
            .filter(jump -> jump.starts() == starts)
            .mapToLong(Jump::term)
            .filter(chosen -> chosen > endedTerm && highest - chosen < RecoveryOrder.TERM_JUMP)
            .min()
            .orElseGet(() -> order.termAfter(highest, roll.best().from().incarnation()));
    own = new Jump(starts, term);
    return term;
  }

  /** Forgets a term that was never entered, as its date would be stale by the next recovery. */
  public void forgetIfAbove(long presentTerm) {
    if (own.term() > presentTerm) {
      own = Jump.NONE;
    }
  }
}
