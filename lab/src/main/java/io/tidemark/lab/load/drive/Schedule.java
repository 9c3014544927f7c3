package io.tidemark.lab.load.drive;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The rate over time: phases that follow one another, each tallied by itself. Immutable. */
public record Schedule(List<Phase> phases) {
  public static final Schedule EMPTY = new Schedule(List.of());

  /** From {@code startNanos} to {@code endNanos}, the rate goes evenly from one to the other. */
  public record Phase(double firstRate, double lastRate, long startNanos, long endNanos) {
    double rateAt(long nanos) {
      return firstRate + (lastRate - firstRate) * (nanos - startNanos) / (endNanos - startNanos);
    }
  }

  /** One rate until the load is stopped, for a week at most. */
  public static Schedule endless(double rate) {
    return EMPTY.then(rate, Duration.ofDays(7));
  }

  /**
   * Two phases that climb to {@code rate} and hold it, so that compilers, connections and caches
   * are warm when the next one starts.
   */
  public static Schedule warmUp(double rate, Duration length) {
    return EMPTY.then(rate / 20, rate, length.dividedBy(2)).then(rate, length.dividedBy(2));
  }

  public Schedule then(double rate, Duration length) {
    return then(rate, rate, length);
  }

  private Schedule then(double firstRate, double lastRate, Duration length) {
    var longer = new ArrayList<>(phases);
    longer.add(new Phase(firstRate, lastRate, endNanos(), endNanos() + length.toNanos()));
    return new Schedule(List.copyOf(longer));
  }

  /** This schedule, with its phases from one on, which have one rate, as a single phase. */
  public Schedule joinedFrom(int index) {
    Phase first = phases.get(index);
    return new Schedule(phases.subList(0, index))
        .then(first.firstRate(), Duration.ofNanos(endNanos() - first.startNanos()));
  }

  public long endNanos() {
    return phases.isEmpty() ? 0 : phases.getLast().endNanos();
  }

  public double peakRate() {
    return phases.stream().mapToDouble(Phase::lastRate).max().orElse(0);
  }
}
