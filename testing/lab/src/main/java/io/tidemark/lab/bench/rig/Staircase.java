package io.tidemark.lab.bench.rig;

import java.util.ArrayList;
import java.util.List;

/**
 * Searches for the highest rate that holds, when a trial near it may go either way. The rate rises
 * after a trial that held, and falls after one that did not. The stride halves at each turn, down
 * to 3%. Unlike a bisection, it so recovers from a trial that failed by bad luck.
 */
public final class Staircase {
  private static final double FINEST_STRIDE = 1.03;
  private static final int FIRST_STRIDES = 8;
  private static final int FINE_TRIALS = 6;
  private static final int MOST_TRIALS = 24;

  /** After so many trials in a row with one outcome, the last turn was luck. */
  private static final int LONG_RUN = 4;

  private record Trial(int rate, boolean held) {}

  private final List<Trial> trials = new ArrayList<>();
  private double rate;
  private int strides = FIRST_STRIDES;
  private int run;
  private int fineTrials;

  public Staircase(int firstRate) {
    rate = firstRate;
  }

  /** The rate to try now. */
  public int rate() {
    return (int) Math.max(1, Math.round(rate));
  }

  /** Takes the outcome of a trial at {@link #rate}. */
  public void record(boolean held) {
    fineTrials += strides == 1 ? 1 : 0;
    if (!trials.isEmpty() && trials.getLast().held() != held) {
      strides = Math.max(1, strides / 2);
      run = 1;
    } else if (++run >= LONG_RUN) {
      strides = Math.min(FIRST_STRIDES, strides * 2);
    }
    trials.add(new Trial(rate(), held));
    rate *= Math.pow(FINEST_STRIDE, held ? strides : -strides);
  }

  public boolean isDone() {
    return (fineTrials >= FINE_TRIALS && strides == 1) || trials.size() >= MOST_TRIALS;
  }

  /**
   * The held rate that the fewest trials contradict, by failing at or below it or holding above it.
   * Of several it is the middle one, and zero if none held.
   */
  public int capacity() {
    List<Integer> held =
        trials.stream().filter(Trial::held).map(Trial::rate).distinct().sorted().toList();
    long fewest = held.stream().mapToLong(this::contradictions).min().orElse(0);
    List<Integer> best = held.stream().filter(each -> contradictions(each) == fewest).toList();
    return best.isEmpty() ? 0 : best.get((best.size() - 1) / 2);
  }

  private long contradictions(int capacity) {
    return trials.stream().filter(trial -> trial.held() != (trial.rate() <= capacity)).count();
  }
}
