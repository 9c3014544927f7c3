package io.tidemark.lab.load.drive;

import io.tidemark.lab.load.check.Violations;
import io.tidemark.lab.load.measure.Tally;
import io.tidemark.lab.load.traffic.Generator;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** A running load: one thread for each {@link Source}, all against one {@link Target}. */
public final class Drive {
  private final List<Lane> lanes = new ArrayList<>();
  private final List<CompletableFuture<Tally>> results = new ArrayList<>();
  private final Context context;
  private long lastSampleNanos;

  /**
   * What the lanes share.
   *
   * @param originNanos when the schedule starts, by {@link System#nanoTime}
   */
  record Context(
      Target target,
      long originNanos,
      Violations violations,
      Recorder recentWaitMicros,
      Consumer<Settled> observer) {}

  /** The load since the sample before, for a live view. */
  public record Sample(
      double committedPerSecond, double waitP50Millis, double waitP99Millis, long unanswered) {}

  /**
   * Starts the load.
   *
   * @param sources all with the same number of phases and banks
   * @param stream tells this drive's random numbers from those of others under the same seed
   * @param delay how long from now the schedule starts
   * @param observer sees each Committed write, on the lanes' threads
   */
  public Drive(
      Target target,
      List<Source> sources,
      int stream,
      Duration delay,
      Violations violations,
      Consumer<Settled> observer) {
    long originNanos = System.nanoTime() + delay.toNanos();
    context = new Context(target, originNanos, violations, new Recorder(2), observer);
    lastSampleNanos = originNanos;
    var nonces = new SecureRandom();
    for (Source source : sources) {
      // Not from the seed: a run that repeats a seed must not meet the holds of the one before.
      String holdPrefix = Long.toString(nonces.nextLong(1L << 41), 36) + "-";
      long laneStream = (long) stream << 16 | lanes.size();
      var generator = new Generator(source.shared(), source.banks(), laneStream, holdPrefix);
      var lane = new Lane(context, source, generator, lanes.isEmpty());
      var thread = Thread.ofPlatform().daemon().name("load-" + lanes.size());
      lanes.add(lane);
      results.add(CompletableFuture.supplyAsync(lane::run, thread::start));
    }
  }

  /** When the schedule starts, by {@link System#nanoTime}. */
  public long originNanos() {
    return context.originNanos();
  }

  /** The time since the schedule started, on the scale of the tally's timeline. */
  public long elapsedNanos() {
    return System.nanoTime() - context.originNanos();
  }

  public boolean isDone() {
    return results.stream().allMatch(CompletableFuture::isDone);
  }

  public synchronized Sample sample() {
    Histogram waits = context.recentWaitMicros().getIntervalHistogram();
    long now = System.nanoTime();
    double seconds = Math.max(1, now - lastSampleNanos) / 1e9;
    lastSampleNanos = now;
    return new Sample(
        waits.getTotalCount() / seconds,
        waits.getValueAtPercentile(50) / 1000.0,
        waits.getValueAtPercentile(99) / 1000.0,
        unanswered());
  }

  public long unanswered() {
    return lanes.stream().mapToLong(Lane::unanswered).sum();
  }

  /** Ends the schedule early. What has been sent is still waited for. */
  public void stop() {
    lanes.forEach(Lane::stop);
  }

  /** Waits for the end of the schedule and for every answer. Call it once. */
  public Tally await() {
    Tally all = results.getFirst().join();
    results.stream().skip(1).map(CompletableFuture::join).forEach(all::add);
    return all;
  }
}
