package io.tidemark.lab.load.drive;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** The rate over time: phases that follow one another, each tallied by itself. Immutable. */
public record Schedule(List<Phase> phases) {
  public static final Schedule EMPTY = new Schedule(List.of());

  /**
   * From {@code startNanos} to {@code endNanos}, the rate goes evenly from one to the other.
   *
   * @param heldBack whether all that falls due in it is sent only at its end
   */
  public record Phase(
      double firstRate, double lastRate, long startNanos, long endNanos, boolean heldBack) {
    private static final long LEAST_PART_NANOS = Duration.ofMinutes(2).toNanos();
    private static final int MOST_PARTS = 10;

    /** Equal stretches of a long phase, to show what grows with time. A short one is its own. */
    public List<Phase> parts() {
      long nanos = endNanos - startNanos;
      int count = firstRate == lastRate ? Math.clamp(nanos / LEAST_PART_NANOS, 1, MOST_PARTS) : 1;
      IntToLongFunction start = part -> startNanos + nanos * part / count;
      return IntStream.range(0, count)
          .mapToObj(
              i ->
                  new Phase(
                      firstRate,
                      lastRate,
                      start.applyAsLong(i),
                      start.applyAsLong(i + 1),
                      heldBack))
          .toList();
    }

    double rateAt(long nanos) {
      return firstRate + (lastRate - firstRate) * (nanos - startNanos) / (endNanos - startNanos);
    }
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
    longer.add(new Phase(firstRate, lastRate, endNanos(), endNanos() + length.toNanos(), false));
    return new Schedule(List.copyOf(longer));
  }

  /** The same rates, with each phase replaced by its {@linkplain Phase#parts parts}. */
  public Schedule inParts() {
    return new Schedule(phases.stream().flatMap(phase -> phase.parts().stream()).toList());
  }

  /** The same schedule for senders who stand still during one phase, and then catch up. */
  public Schedule holdingBack(int index) {
    var changed = new ArrayList<>(phases);
    Phase was = phases.get(index);
    changed.set(
        index, new Phase(was.firstRate(), was.lastRate(), was.startNanos(), was.endNanos(), true));
    return new Schedule(List.copyOf(changed));
  }

  public long endNanos() {
    return phases.isEmpty() ? 0 : phases.getLast().endNanos();
  }

  public double peakRate() {
    return phases.stream().mapToDouble(Phase::lastRate).max().orElse(0);
  }
}
