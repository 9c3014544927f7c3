package io.tidemark.lab.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.api.Json;
import io.tidemark.lab.load.report.Figures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Keeps one process's {@link ThreadTimes} over a run, each beside the commits made by then. */
final class ThreadMeter {
  /** A reading opens a file for each thread, which would show in the figures if done often. */
  private static final long PERIOD_NANOS = 900_000_000;

  private record Sample(long nanos, long commits, Map<String, Long> groupNanos) {}

  private final Supplier<Map<String, Long>> times;
  private final List<Sample> samples = new ArrayList<>();

  ThreadMeter(Supplier<Map<String, Long>> times) {
    this.times = times;
  }

  void sampleIfDue(long commits) {
    long now = System.nanoTime();
    if (samples.isEmpty() || now - samples.getLast().nanos() >= PERIOD_NANOS) {
      samples.add(new Sample(now, commits, times.get()));
    }
  }

  /** Each group's microseconds for a commit between two times, the largest first. */
  ObjectNode between(long fromNanos, long toNanos) {
    List<Sample> span =
        samples.stream()
            .filter(s -> s.nanos() - fromNanos >= 0 && s.nanos() - toNanos < 0)
            .toList();
    ObjectNode groups = Json.MAPPER.createObjectNode();
    if (span.isEmpty() || span.getLast().commits() <= span.getFirst().commits()) {
      return groups;
    }
    double commits = span.getLast().commits() - span.getFirst().commits();
    Map<String, Long> before = span.getFirst().groupNanos();
    span.getLast().groupNanos().entrySet().stream()
        .map(e -> Map.entry(e.getKey(), e.getValue() - before.getOrDefault(e.getKey(), 0L)))
        .map(e -> Map.entry(e.getKey(), Figures.rounded(e.getValue() / 1000.0 / commits)))
        .filter(e -> e.getValue() >= 0.05)
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .forEach(e -> groups.put(e.getKey(), e.getValue()));
    return groups;
  }
}
