package io.tidemark.lab.load.measure;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** A distribution of durations that can be merged and sent to another driver. Not thread-safe. */
public final class Waits {
  /** What a write that never settled counts as, and the most that any counts as. */
  public static final long FOREVER_NANOS = 3_600_000_000_000L;

  private final Histogram micros;

  private Waits(Histogram micros) {
    this.micros = micros;
  }

  /** Exact to 0.1%, in 190 KB. */
  public static Waits fine() {
    return new Waits(new Histogram(FOREVER_NANOS / 1000, 3));
  }

  /** Exact to 1%, in 26 KB. */
  public static Waits coarse() {
    return new Waits(new Histogram(FOREVER_NANOS / 1000, 2));
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Waits decode(byte[] encoded) throws DataFormatException {
    return new Waits(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0));
  }

  @JsonValue
  byte[] encode() {
    var buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    return Arrays.copyOf(buffer.array(), micros.encodeIntoCompressedByteBuffer(buffer));
  }

  /** Counts one duration. Jitter can take a wait just below its floor; that counts as zero. */
  public void record(long nanos) {
    micros.recordValue(Math.clamp(nanos, 0, FOREVER_NANOS) / 1000);
  }

  public void add(Waits other) {
    micros.add(other.micros);
  }

  public long count() {
    return micros.getTotalCount();
  }

  public double percentAtMost(Duration limit) {
    return micros.getPercentileAtOrBelowValue(limit.toNanos() / 1000);
  }

  /** The duration at this percentile, in milliseconds; 100 gives the longest. */
  public double millisAt(double percentile) {
    return micros.getValueAtPercentile(percentile) / 1000.0;
  }
}
