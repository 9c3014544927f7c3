package io.tidemark.replica.flow;

import java.util.HashMap;
import java.util.Map;

/**
 * How often each procedure's runs on this follower have lost a race on their way to the leader. A
 * procedure that mostly loses is not worth running here, and its calls go to the leader as they
 * are. One call in sixteen is still run, to notice when the contention ends.
 */
public final class LossRates {
  private static final double MEMORY = 64;
  private static final int PROBE_EVERY = 16;

  private static final class Rate {
    double lost;
    int calls;
  }

  /** Only a procedure that exists gets a run, so this is bounded by the applications. */
  private final Map<String, Rate> byProcedure = new HashMap<>();

  /** Notes the leader's answer to a run from here. */
  public void note(String procedure, boolean lost) {
    Rate rate =
        lost ? byProcedure.computeIfAbsent(procedure, _ -> new Rate()) : byProcedure.get(procedure);
    if (rate != null) {
      rate.lost += ((lost ? 1 : 0) - rate.lost) / MEMORY;
    }
  }

  /** Decides for one call whether it goes to the leader without a run. */
  public boolean skipsRun(String procedure) {
    Rate rate = byProcedure.get(procedure);
    return rate != null && rate.lost > 0.5 && ++rate.calls % PROBE_EVERY != 0;
  }
}
