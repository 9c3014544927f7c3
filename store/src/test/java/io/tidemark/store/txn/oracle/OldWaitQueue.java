package io.tidemark.store.txn.oracle;

import io.tidemark.store.window.StoredKey;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The deferred calls that lost on one key or range, oldest first. */
public final class OldWaitQueue<T> {
  public final @Nullable StoredKey name;
  public final Queue<OldAttempt<T>> calls =
      new PriorityQueue<>(2, Comparator.comparingLong(call -> call.place));

  /**
   * How many of its calls may share a rerun. It settles at twice the number that get through, so
   * little work is thrown away when something keeps spoiling the reruns or cutting them short.
   */
  private int stride = OldRerunLimits.MAX_CALLS;

  private long round;
  private int takenInRound;

  public OldWaitQueue(@Nullable StoredKey name) {
    this.name = name;
  }

  /** Takes the first call, and says whether the line may give another in this round. */
  public boolean advance(long round) {
    calls.remove();
    takenInRound = this.round == round ? takenInRound + 1 : 1;
    this.round = round;
    return takenInRound < stride;
  }

  /** Notes whether one of its calls got through its rerun. */
  public void note(boolean gotThrough) {
    stride = Math.clamp(stride + (gotThrough ? 1 : -1), 1, OldRerunLimits.MAX_CALLS);
  }
}
