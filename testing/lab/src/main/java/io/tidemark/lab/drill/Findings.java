package io.tidemark.lab.drill;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.api.TxStatus;
import io.tidemark.lab.history.Event;
import io.tidemark.lab.history.Sightings;
import io.tidemark.lab.history.check.Violation;
import io.tidemark.lab.load.measure.Tally;
import io.tidemark.lab.load.measure.Timeline;
import io.tidemark.lab.load.report.Figures;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The figures that every drill reports. */
final class Findings {
  /** A shorter silence is no outage: a far bank waits about as long for any answer. */
  private static final long GAP_MILLIS = 150;

  private static final long STEP_NANOS = 100_000_000;

  private Findings() {}

  /** The rate, and each gap in commits with the time until its backlog was gone. */
  static void describeLoad(Tally tally, long fromNanos, long toNanos, ObjectNode figures) {
    Timeline timeline = tally.timeline();
    double inTime = Figures.doneInFiveSeconds(tally.phases().getLast());
    figures
        .put("seconds", Figures.rounded((toNanos - fromNanos) / 1e9))
        .put("committed_per_s", Math.round(timeline.commitsPerSecond(fromNanos, toNanos)))
        .put("commit_gap_ms", timeline.longestGap(fromNanos, toNanos).millis())
        .put("wait_max_ms", timeline.longestWaitMillis(fromNanos, toNanos))
        .put("done_within_5s_percent", Figures.rounded(100 * inTime))
        .put("done_in_5s_share", inTime)
        .put("recovery_s", 0.0);
    ArrayNode gaps = figures.putArray("gaps");
    Optional<Double> slowest = Optional.of(0.0);
    long at = fromNanos;
    while (at < toNanos) {
      Timeline.Gap gap = timeline.longestGap(at, Math.min(at + STEP_NANOS, toNanos));
      if (gap.millis() >= GAP_MILLIS) {
        Optional<Double> recovery =
            timeline.secondsUntilCalm(gap.startNanos()).map(Figures::rounded);
        gaps.addObject()
            .put("at_s", Figures.rounded((gap.startNanos() - fromNanos) / 1e9))
            .put("ms", gap.millis())
            .put("recovery_s", recovery.orElse(null));
        slowest = slowest.flatMap(worst -> recovery.map(seconds -> Math.max(worst, seconds)));
      }
      at = Math.max(at + STEP_NANOS, gap.startNanos() + gap.millis() * 1_000_000);
    }
    figures.put("recovery_s", slowest.orElse(null));
    figures.set("load", Figures.counts(tally));
  }

  /** How much the record holds, which shows that a clean verdict is not an empty one. */
  static void describeRecord(List<Event> events, List<Violation> violations, ObjectNode figures) {
    figures.put(
        "replicas_compared", events.stream().filter(Event.Digest.class::isInstance).count());
    ObjectNode counts = figures.putObject("record");
    events.forEach(event -> count(counts, kind(event)));
    counts.put(
        "terms", Sightings.of(events).keySet().stream().map(id -> id.term()).distinct().count());
    violations.forEach(v -> count(figures.withObjectProperty("broken"), v.promise().name()));
  }

  private static String kind(Event event) {
    return switch (event) {
      case Event.Issued issued when issued.duplicate() -> "duplicate";
      case Event.Issued issued when issued.declined() -> "declined";
      case Event.Told told when told.status() != TxStatus.COMMITTED -> "told_" + told.status();
      case Event.Read read when !read.committed() -> "speculative_read";
      default -> event.getClass().getSimpleName().replaceAll("(.)([A-Z])", "$1_$2");
    };
  }

  private static void count(ObjectNode counts, String name) {
    String field = name.toLowerCase(Locale.ROOT);
    counts.put(field, counts.path(field).asLong() + 1);
  }
}
