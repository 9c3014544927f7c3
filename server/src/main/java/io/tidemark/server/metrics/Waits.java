package io.tidemark.server.metrics;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * A histogram of how long writes waited for their final status. Every write is counted twice, by
 * identity and by procedure, so a count reads no clock and takes no lock, as a library's would.
 */
public final class Waits {
  /** The upper bounds of the buckets. One more bucket takes all that is longer. */
  public static final List<Long> BOUNDS_MS =
      List.of(
          1L, 2L, 5L, 10L, 15L, 20L, 30L, 50L, 75L, 100L, 150L, 200L, 300L, 500L, 1000L, 2000L,
          5000L, 10_000L, 30_000L);

  private static final long[] BOUNDS_NANOS =
      BOUNDS_MS.stream().mapToLong(ms -> ms * 1_000_000).toArray();

  /** The sum in microseconds, and then the buckets. One array is fewer misses of the cache. */
  private final AtomicLongArray sums = new AtomicLongArray(BOUNDS_NANOS.length + 2);

  public void add(long nanos) {
    int found = Arrays.binarySearch(BOUNDS_NANOS, nanos);
    sums.incrementAndGet(1 + (found < 0 ? -found - 1 : found));
    sums.addAndGet(0, nanos / 1000);
  }

  /** The count in each bucket by itself. */
  public List<Long> counts() {
    return IntStream.range(1, sums.length()).mapToObj(sums::get).toList();
  }

  long totalMicros() {
    return sums.get(0);
  }

  HistogramDataPointSnapshot snapshot(Labels labels) {
    DoubleStream seconds = BOUNDS_MS.stream().mapToDouble(ms -> ms / 1e3);
    return HistogramDataPointSnapshot.builder()
        .labels(labels)
        .sum(totalMicros() / 1e6)
        .classicHistogramBuckets(
            ClassicHistogramBuckets.of(
                DoubleStream.concat(seconds, DoubleStream.of(Double.POSITIVE_INFINITY)).toArray(),
                counts().stream().mapToLong(Long::longValue).toArray()))
        .build();
  }
}
