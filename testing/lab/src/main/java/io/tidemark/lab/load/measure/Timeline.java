package io.tidemark.lab.load.measure;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Commits and their waits over time, by when the client learned of them. Not thread-safe. */
public final class Timeline {
  public static final long TICK_NANOS = 100_000_000;

  /** A write is late, and so part of a backlog, if its excess is above this. */
  public static final long LATE_NANOS = 100_000_000;

  /** On long links one lost packet makes a write late, so only an excess above this is unusual. */
  private static final long UNUSUAL_NANOS = 300_000_000;

  private static final long MILLI_NANOS = 1_000_000;
  private static final int CALM_TICKS = 10;
  private static final Tick EMPTY = new Tick();

  @JsonProperty private final List<Tick> ticks;

  /** One bit for each millisecond in which a commit was seen. */
  private final BitSet commitMillis;

  /** The writes that became known as Committed in one tenth of a second. */
  public static final class Tick {
    @JsonProperty private long commits;
    @JsonProperty private long late;
    @JsonProperty private long unusual;
    @JsonProperty private long waitMicros;
    @JsonProperty private long longestMicros;

    public long commits() {
      return commits;
    }

    public double meanWaitMillis() {
      return commits == 0 ? Double.NaN : waitMicros / 1000.0 / commits;
    }

    public double longestWaitMillis() {
      return commits == 0 ? Double.NaN : longestMicros / 1000.0;
    }

    private boolean isCalm() {
      return commits > 0 && late * 100 <= commits;
    }

    private boolean isUsual() {
      return commits > 0 && unusual * 100 <= commits;
    }
  }

  /** A stretch of time without a commit. */
  public record Gap(long startNanos, long millis) {}

  Timeline() {
    this(new ArrayList<>(), new byte[0]);
  }

  @JsonCreator
  private Timeline(
      @JsonProperty("ticks") List<Tick> ticks, @JsonProperty("commitMillis") byte[] commitMillis) {
    this.ticks = ticks;
    this.commitMillis = BitSet.valueOf(commitMillis);
  }

  @JsonProperty("commitMillis")
  byte[] encodedCommitMillis() {
    return commitMillis.toByteArray();
  }

  /** Counts a write that became known as Committed at {@code atNanos}. */
  public void record(long atNanos, long waitNanos, long floorNanos) {
    commitMillis.set((int) (atNanos / MILLI_NANOS));
    Tick tick = grownTo(index(atNanos));
    tick.commits++;
    tick.late += waitNanos - floorNanos > LATE_NANOS ? 1 : 0;
    tick.unusual += waitNanos - floorNanos > UNUSUAL_NANOS ? 1 : 0;
    tick.waitMicros += waitNanos / 1000;
    tick.longestMicros = Math.max(tick.longestMicros, waitNanos / 1000);
  }

  void add(Timeline other) {
    commitMillis.or(other.commitMillis);
    for (int i = 0; i < other.ticks.size(); i++) {
      Tick mine = grownTo(i);
      Tick theirs = other.ticks.get(i);
      mine.commits += theirs.commits;
      mine.late += theirs.late;
      mine.unusual += theirs.unusual;
      mine.waitMicros += theirs.waitMicros;
      mine.longestMicros = Math.max(mine.longestMicros, theirs.longestMicros);
    }
  }

  /** The tick that covers this time. */
  public Tick at(long nanos) {
    return index(nanos) < ticks.size() ? ticks.get(index(nanos)) : EMPTY;
  }

  public double commitsPerSecond(long fromNanos, long toNanos) {
    int count = Math.max(1, index(toNanos) - index(fromNanos));
    long commits = 0;
    for (int i = 0; i < count; i++) {
      commits += at(fromNanos + i * TICK_NANOS).commits;
    }
    return commits * 1e9 / (count * TICK_NANOS);
  }

  /** The longest wait that ended in this span. */
  public double longestWaitMillis(long fromNanos, long toNanos) {
    long micros = 0;
    for (long nanos = fromNanos; nanos < toNanos; nanos += TICK_NANOS) {
      micros = Math.max(micros, at(nanos).longestMicros);
    }
    return micros / 1000.0;
  }

  /** The longest time without a commit that began in this span. */
  public Gap longestGap(long fromNanos, long toNanos) {
    int end = (int) (toNanos / MILLI_NANOS);
    var longest = new Gap(fromNanos, 0);
    int start = commitMillis.nextClearBit((int) (fromNanos / MILLI_NANOS));
    while (start < end) {
      int next = commitMillis.nextSetBit(start);
      next = next < 0 ? end : next;
      if (next - start > longest.millis()) {
        longest = new Gap(start * MILLI_NANOS, next - start);
      }
      start = commitMillis.nextClearBit(next);
    }
    return longest;
  }

  /**
   * The seconds from {@code fromNanos} until the backlog was gone: until the start of a whole
   * second in which every tick had commits and at most 1% of them were late. Empty if that never
   * came.
   */
  public Optional<Double> secondsUntilCalm(long fromNanos) {
    return secondsUntil(Tick::isCalm, fromNanos);
  }

  /** The same for long links that lose packets, where an excess of up to 300 ms is usual. */
  public Optional<Double> secondsUntilUsual(long fromNanos) {
    return secondsUntil(Tick::isUsual, fromNanos);
  }

  private Optional<Double> secondsUntil(Predicate<Tick> isCalm, long fromNanos) {
    int calm = 0;
    for (int i = index(fromNanos) + 1; i < ticks.size(); i++) {
      calm = isCalm.test(ticks.get(i)) ? calm + 1 : 0;
      if (calm == CALM_TICKS) {
        return Optional.of(((i + 1 - CALM_TICKS) * TICK_NANOS - fromNanos) / 1e9);
      }
    }
    return Optional.empty();
  }

  private Tick grownTo(int index) {
    while (ticks.size() <= index) {
      ticks.add(new Tick());
    }
    return ticks.get(index);
  }

  private static int index(long nanos) {
    return (int) (nanos / TICK_NANOS);
  }
}
