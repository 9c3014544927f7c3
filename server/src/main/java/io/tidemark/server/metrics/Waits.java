package io.tidemark.server.metrics;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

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

  private final LongAdder[] buckets =
      Stream.generate(LongAdder::new).limit(BOUNDS_NANOS.length + 1).toArray(LongAdder[]::new);
  private final LongAdder micros = new LongAdder();

  public void add(long nanos) {
    int found = Arrays.binarySearch(BOUNDS_NANOS, nanos);
    buckets[found < 0 ? -found - 1 : found].increment();
    micros.add(nanos / 1000);
  }

  /** The count in each bucket by itself. */
  public List<Long> counts() {
    return Stream.of(buckets).map(LongAdder::sum).toList();
  }

  long totalMicros() {
    return micros.sum();
  }

  HistogramDataPointSnapshot snapshot(Labels labels) {
    DoubleStream seconds = BOUNDS_MS.stream().mapToDouble(ms -> ms / 1e3);
    return HistogramDataPointSnapshot.builder()
        .labels(labels)
        .sum(micros.sum() / 1e6)
        .classicHistogramBuckets(
            ClassicHistogramBuckets.of(
                DoubleStream.concat(seconds, DoubleStream.of(Double.POSITIVE_INFINITY)).toArray(),
                counts().stream().mapToLong(Long::longValue).toArray()))
        .build();
  }
}
