package io.tidemark.cli.slowness;

import io.tidemark.wire.v1.Vitals;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * A rate of commits and their waits. A wait lasts from a write's arrival at a node until it is
 * Committed, and is null if there was none.
 */
public record Pace(double perSecond, @Nullable Double waitP50Ms, @Nullable Double waitP99Ms) {
  /** Of the writes that these nodes took. */
  public static Pace of(Collection<Vitals> nodes) {
    List<Long> bounds =
        nodes.stream()
            .map(Vitals::getWaitBoundsMsList)
            .filter(list -> !list.isEmpty())
            .findFirst()
            .orElse(List.of());
    double[] rates = new double[bounds.size() + 1];
    for (Vitals node : nodes) {
      for (int i = 0; i < Math.min(rates.length, node.getWaitsCount()); i++) {
        rates[i] += node.getWaits(i) * 1000.0 / Math.max(1, node.getSpanMs());
      }
    }
    return of(rates, bounds);
  }

  /** Takes a rate for each bucket of waits, and one for the rest. */
  public static Pace of(double[] rates, List<Long> boundsMs) {
    return new Pace(
        round(DoubleStream.of(rates).sum()),
        percentile(0.5, rates, boundsMs),
        percentile(0.99, rates, boundsMs));
  }

  public String text() {
    return waitP50Ms == null || waitP99Ms == null
        ? "no commit in these seconds"
        : String.format(
            Locale.ROOT,
            "%s at p50 and %s at p99, at %,.0f a second",
            Cause.millis(waitP50Ms),
            Cause.millis(waitP99Ms),
            Math.ceil(perSecond));
  }

  /** To one decimal. */
  public static double round(double value) {
    return Math.round(value * 10) / 10.0;
  }

  /** Takes a bucket's waits to be spread evenly, as Prometheus does. */
  private static @Nullable Double percentile(double share, double[] buckets, List<Long> bounds) {
    double rank = share * DoubleStream.of(buckets).sum();
    if (rank == 0) {
      return null;
    }
    double low = 0;
    for (int i = 0; i < bounds.size(); i++) {
      if (rank <= buckets[i]) {
        return round(low + (bounds.get(i) - low) * rank / buckets[i]);
      }
      rank -= buckets[i];
      low = bounds.get(i);
    }
    return low;
  }
}
