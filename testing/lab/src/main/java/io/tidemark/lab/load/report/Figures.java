package io.tidemark.lab.load.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.api.Json;
import io.tidemark.lab.load.drive.Schedule;
import io.tidemark.lab.load.drive.Schedule.Phase;
import io.tidemark.lab.load.measure.PhaseTally;
import io.tidemark.lab.load.measure.Tally;
import io.tidemark.lab.load.measure.Tally.Count;
import io.tidemark.lab.load.measure.Timeline;
import io.tidemark.lab.load.measure.Waits;
import io.tidemark.lab.load.traffic.Population;
import java.time.Duration;
import java.util.Locale;

/** Takes the figures that all scenarios have in common from a tally, as JSON fields. */
public final class Figures {
  /** The excess p99 at which a rate no longer counts as held. */
  public static final double HELD_EXCESS_MILLIS = 100;

  private Figures() {}

  /** The figures of one phase of a schedule. */
  public static ObjectNode ofPhase(Tally tally, Schedule schedule, int index) {
    Phase phase = schedule.phases().get(index);
    return ofPhase(tally, index, phase.startNanos(), phase.endNanos())
        .put("rate", Math.round(phase.lastRate()));
  }

  /** The waits of one phase, and the commits between two times. */
  public static ObjectNode ofPhase(Tally tally, int index, long fromNanos, long toNanos) {
    PhaseTally phase = tally.phases().get(index);
    int worstBank = phase.worstBank();
    Timeline.Gap gap = tally.timeline().longestGap(fromNanos, toNanos);
    ObjectNode figures = Json.MAPPER.createObjectNode();
    figures
        .put("seconds", rounded((toNanos - fromNanos) / 1e9))
        .put("committed_per_s", Math.round(tally.timeline().commitsPerSecond(fromNanos, toNanos)))
        .put("wait_p50_ms", phase.waits().millisAt(50))
        .put("wait_p99_ms", phase.waits().millisAt(99))
        .put("wait_max_ms", phase.waits().millisAt(100))
        .put("done_in_5s_share", doneInFiveSeconds(phase))
        .put("excess_p50_ms", phase.excess().millisAt(50))
        .put("excess_p99_ms", phase.excess().millisAt(99))
        .put("excess_p999_ms", phase.excess().millisAt(99.9))
        .put("worst_bank_excess_p99_ms", phase.bankExcess().get(worstBank).millisAt(99))
        .put("worst_bank", Population.name(worstBank))
        .put("read_p50_ms", phase.reads().millisAt(50))
        .put("read_p99_ms", phase.reads().millisAt(99))
        .put("driver_late_p50_ms", phase.lateness().millisAt(50))
        .put("driver_late_p99_ms", phase.lateness().millisAt(99))
        .put("driver_late_max_ms", phase.lateness().millisAt(100))
        .put("commit_gap_ms", gap.millis());
    if (gap.millis() * 1_000_000 > Timeline.LATE_NANOS) {
      figures.put(
          "recovery_s",
          tally.timeline().secondsUntilCalm(gap.startNanos()).map(Figures::rounded).orElse(null));
    }
    return figures;
  }

  /** The share of the phase's writes that waited for at most 5 s, rounded down. */
  public static double doneInFiveSeconds(PhaseTally phase) {
    return Math.floor(phase.waits().percentAtMost(Duration.ofSeconds(5)) * 100) / 10_000;
  }

  /** Whether the rate of these figures was held. A backlog shows as excess. */
  public static boolean held(ObjectNode figures) {
    return figures.path("excess_p99_ms").asDouble() < HELD_EXCESS_MILLIS;
  }

  /** What was counted over the whole load. */
  public static ObjectNode counts(Tally tally) {
    ObjectNode counts = Json.MAPPER.createObjectNode();
    for (Count count : Count.values()) {
      counts.put(count.name().toLowerCase(Locale.ROOT), tally.count(count));
    }
    return counts;
  }

  /** A row for each tenth of a second: time, commits a second, and mean and longest wait. */
  public static ArrayNode timeline(Tally tally, long toNanos) {
    ArrayNode rows = Json.MAPPER.createArrayNode();
    for (long at = 0; at < toNanos; at += Timeline.TICK_NANOS) {
      Timeline.Tick tick = tally.timeline().at(at);
      ObjectNode row = rows.addObject().put("s", rounded(at / 1e9));
      row.put("committed_per_s", tick.commits() * 1_000_000_000 / Timeline.TICK_NANOS);
      if (tick.commits() > 0) {
        row.put("wait_mean_ms", rounded(tick.meanWaitMillis()));
        row.put("wait_max_ms", rounded(tick.longestWaitMillis()));
      }
    }
    return rows;
  }

  /** The median and p99 of the excess of each region's banks. */
  public static ObjectNode excessByRegion(PhaseTally phase, Population population) {
    ObjectNode regions = Json.MAPPER.createObjectNode();
    for (String region : population.regions()) {
      Waits excess = phase.excessOf(bank -> population.region(bank).equals(region));
      regions.putArray(region).add(excess.millisAt(50)).add(excess.millisAt(99));
    }
    return regions;
  }

  /** A row for each bank. */
  public static ArrayNode banks(PhaseTally phase, Population population) {
    ArrayNode rows = Json.MAPPER.createArrayNode();
    for (int bank : population.allBanks()) {
      rows.addObject()
          .put("bank", Population.name(bank))
          .put("region", population.region(bank))
          .put("writes", phase.bankExcess().get(bank).count())
          .put("excess_p50_ms", phase.bankExcess().get(bank).millisAt(50))
          .put("excess_p99_ms", phase.bankExcess().get(bank).millisAt(99));
    }
    return rows;
  }

  /** To two decimal places, which is more than any figure here is good for. */
  public static double rounded(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
