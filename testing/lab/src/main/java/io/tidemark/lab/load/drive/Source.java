package io.tidemark.lab.load.drive;

import io.tidemark.lab.load.traffic.Generator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What one thread of a driver sends.
 *
 * @param portion the part of the schedule's rate that is this thread's
 * @param mostUnanswered bounds the driver's memory; a write that is due at the bound is not sent,
 *     and counts as having waited for ever
 * @param batch zero for an open loop; otherwise the thread ignores the rate and sends this many
 *     writes whenever the bound has room for them
 */
public record Source(
    Generator.Shared shared,
    List<Integer> banks,
    Schedule schedule,
    double portion,
    int mostUnanswered,
    int batch) {

  /** One thread keeps to this rate with most of its core to spare. */
  private static final int WRITES_PER_THREAD = 25_000;

  private static final int MOST_THREADS = 12;

  /**
   * A driver holds a backlog of this many seconds at the peak rate, and at most this many writes.
   */
  private static final int BACKLOG_SECONDS = 60;

  private static final int MOST_UNANSWERED = 2_000_000;

  /** Splits these banks' share of the schedule over as many threads as it needs. */
  public static List<Source> openLoop(
      Generator.Shared shared, List<Integer> banks, Schedule schedule) {
    double share = shared.population().share(banks);
    long backlog = (long) (schedule.peakRate() * share * BACKLOG_SECONDS);
    return openLoop(shared, banks, schedule, share, Math.clamp(backlog, 100_000, MOST_UNANSWERED));
  }

  /** Splits a portion of the schedule over as many threads as it needs. */
  public static List<Source> openLoop(
      Generator.Shared shared,
      List<Integer> banks,
      Schedule schedule,
      double portion,
      int mostUnanswered) {
    long needed = (long) Math.ceil(schedule.peakRate() * portion / WRITES_PER_THREAD);
    int threads = Math.clamp(needed, 1, MOST_THREADS);
    var each = new Source(shared, banks, schedule, portion / threads, mostUnanswered / threads, 0);
    return IntStream.range(0, threads).mapToObj(_ -> each).toList();
  }
}
