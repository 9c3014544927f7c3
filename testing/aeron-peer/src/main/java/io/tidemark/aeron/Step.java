package io.tidemark.aeron;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.HdrHistogram.Histogram;

/** The measurements of one load level, in one driver. Its first 2 s are not counted. */
public final class Step {
  private static final long WARM_UP = 2 * Tuning.SECOND,
      SLOW = 250 * Tuning.MS,
      HOUR_US = 3_600_000_000L;

  final int total;
  final double rate;
  final long start, from, end;
  final Histogram waits = new Histogram(HOUR_US, 3), lateness = new Histogram(HOUR_US, 2);
  long offered, achieved, unsent, unanswered, pending;
  private long lastReply, gap, gapStart, lastSlow;

  Step(String spec, double share, long start) {
    total = Integer.parseInt(spec.split(":", -1)[0]);
    rate = total * share;
    this.start = start;
    lastReply = from = start + WARM_UP;
    end = start + Integer.parseInt(spec.split(":", -1)[1]) * Tuning.SECOND;
    if (total <= 0 || end <= from)
      throw new IllegalArgumentException("a step needs a rate and at least 3 s: " + spec);
  }

  /**
   * The wait of a request that was due in this step; for one that was given up, its wait so far.
   */
  void waited(long due, long now) {
    if (due < from) return;
    waits.recordValue((now - due) / 1000);
    if (now - due > SLOW) lastSlow = now;
  }

  /** Replies that arrived during this step, whenever they were due. */
  void replies(int count, long now) {
    if (now < from || now > end) return;
    achieved += count;
    if (now - lastReply > gap) {
      gap = now - lastReply;
      gapStart = lastReply;
    }
    lastReply = now;
  }

  String line() {
    replies(0, end);
    double seconds = (end - from) / 1e9;
    return "total=%d offered=%.0f achieved=%.0f %s late_p99=%.1f gap_ms=%d%s unsent=%d unanswered=%d%s"
        .formatted(
            total,
            offered / seconds,
            achieved / seconds,
            percentiles(waits),
            lateness.getValueAtPercentile(99) / 1000.0,
            gap / Tuning.MS,
            Tuning.FAILOVER
                ? " backlog_gone_ms=" + Math.max(0, lastSlow - gapStart) / Tuning.MS
                : "",
            unsent,
            unanswered,
            unsent + unanswered > 0 || achieved < 0.97 * offered ? " OVERLOAD" : "");
  }

  private static String percentiles(Histogram h) {
    return "p50=%.1f p99=%.1f p99.9=%.1f max=%.1f"
        .formatted(
            h.getValueAtPercentile(50) / 1000.0,
            h.getValueAtPercentile(99) / 1000.0,
            h.getValueAtPercentile(99.9) / 1000.0,
            h.getMaxValue() / 1000.0);
  }

  /** The total rate, the rate achieved here, and the waits. */
  String record() {
    var buffer = ByteBuffer.allocate(waits.getNeededByteBufferCapacity());
    int length = waits.encodeIntoCompressedByteBuffer(buffer);
    return total
        + " "
        + Math.round(achieved * 1e9 / (end - from))
        + " "
        + Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
  }

  /** Merges the drivers' records. Arguments: FLOOR_MS:FILE for each. */
  public static void main(String[] args) throws Exception {
    for (int step = 0; ; step++) {
      var excess = new Histogram(HOUR_US, 3);
      long achieved = 0;
      String total = null;
      for (String arg : args) {
        long floor = Math.round(Double.parseDouble(arg.split(":", 2)[0]) * 1000);
        List<String> lines = Files.readAllLines(Path.of(arg.split(":", 2)[1]));
        if (step >= lines.size()) return;
        String[] fields = lines.get(step).split(" ", -1);
        total = fields[0];
        achieved += Long.parseLong(fields[1]);
        for (var v :
            Histogram.decodeFromCompressedByteBuffer(
                    ByteBuffer.wrap(Base64.getDecoder().decode(fields[2])), 0)
                .recordedValues())
          excess.recordValueWithCount(
              Math.max(0, v.getValueIteratedTo() - floor), v.getCountAtValueIteratedTo());
      }
      System.out.println(
          "total=" + total + " achieved=" + achieved + " excess: " + percentiles(excess));
    }
  }
}
