package io.tidemark.replica.time;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * A wall clock that one wrong machine cannot move. Nodes ask each other for their wall clocks, and
 * each goes by the latest time that a majority have reached: for three or more, the median. Between
 * reports it runs on the monotonic clock. Thread-safe.
 *
 * <p>Without a majority that agrees, it goes on from the last time that had one, and before that
 * from its own wall clock or the log's time, whichever is later. Whatever cannot be undone waits
 * for {@link #supportedMillis}.
 */
public final class MajorityClock implements InstantSource, LedgerClock.Sources {
  /** How often a node should ask its peers. */
  public static final Duration REPORT_INTERVAL = Duration.ofMillis(250);

  /** A slower answer is ignored, so the time is never further behind than this. */
  public static final Duration LONGEST_ROUND_TRIP = Duration.ofMillis(500);

  /** A report is dropped after this long, in case its sender has since been put right. */
  private static final long STALE_NANOS = Duration.ofSeconds(5).toNanos();

  /** A node whose own clock is this near the majority's uses it, so that time runs smoothly. */
  private static final long TOLERANCE_MILLIS = 500;

  /** Clocks this near each other settle the time, whichever of them is wrong. */
  private static final long AGREEMENT_MILLIS = 2000;

  /** Clocks that differ by more than this are not both right. */
  private static final long DISAGREEMENT_MILLIS = Duration.ofMinutes(10).toMillis();

  /** A wall clock's time at a moment of this node's monotonic clock. */
  private record Reading(long millis, long atNanos) {
    long millisAt(long nanos) {
      return millis + (nanos - atNanos) / 1_000_000;
    }

    /** Sets it to a time. The fraction of a millisecond stays, or each call would lose one. */
    Reading setTo(long time, long nanos) {
      return new Reading(time, nanos - (nanos - atNanos) % 1_000_000);
    }
  }

  private final InstantSource wall;
  private final LongSupplier nanos;
  private final Map<String, Reading> reports = new TreeMap<>();
  private volatile Reading agreed;

  /**
   * How far this machine's wall clock was ahead of {@link #millis} when that was last agreed on.
   */
  private volatile long ownErrorMillis;

  private volatile boolean supported;
  private volatile boolean hasAgreed;
  private volatile Duration doubt = ChronoUnit.FOREVER.getDuration();
  private boolean everClear;
  private volatile long loggedMillis;
  private final LedgerClock ledger = new LedgerClock(this);

  /** When the time last stepped forward, by the monotonic clock. */
  private volatile OptionalLong steppedAtNanos = OptionalLong.empty();

  /** Takes the machine's own wall clock, and a monotonic one that counts suspended time. */
  public MajorityClock(InstantSource wall, LongSupplier nanos) {
    this.wall = wall;
    this.nanos = nanos;
    this.agreed = new Reading(wall.millis(), nanos.getAsLong());
  }

  /** The clock that dates transactions, which follows this one but never goes back. */
  public LedgerClock ledger() {
    return ledger;
  }

  /** Takes the time of the log's last transaction. A clock that is behind that is a wrong one. */
  public synchronized void recall(long millis) {
    loggedMillis = millis;
  }

  /** What this node reports: its own wall clock, uncorrected. */
  @Override
  public long ownMillis() {
    return wall.millis();
  }

  /** Marks the moment of a question, for {@link #hear}. */
  @Override
  public long stamp() {
    return nanos.getAsLong();
  }

  /** Takes a peer's answer to the question that had this stamp, unless that took too long. */
  public synchronized void hear(String peer, long millis, long stamp) {
    long now = nanos.getAsLong();
    if (isPrompt(stamp, now)) {
      reports.put(peer, new Reading(millis, now));
    }
  }

  /** The time, if a majority's clocks have ever agreed on one. */
  public synchronized OptionalLong settledMillis() {
    return everClear ? OptionalLong.of(agreed.millisAt(nanos.getAsLong())) : OptionalLong.empty();
  }

  /** Goes on from a peer's {@link #settledMillis}, if this node has yet to see clocks agree. */
  public synchronized void inherit(long millis, long stamp) {
    long now = nanos.getAsLong();
    if (!everClear && isPrompt(stamp, now)) {
      everClear = true;
      doubt = Duration.ZERO;
      agreeOn(millis, now);
    }
  }

  private static boolean isPrompt(long stamp, long now) {
    return stamp <= now && now - stamp <= LONGEST_ROUND_TRIP.toNanos();
  }

  /**
   * Works the time out anew. Call it after each {@link #hear}, and with each round of questions.
   */
  public synchronized void update(String self, List<String> voters) {
    long stamp = stamp();
    hear(self, ownMillis(), stamp);
    long now = nanos.getAsLong();
    reports.values().removeIf(report -> now - report.atNanos > STALE_NANOS);
    long[] times =
        reports.entrySet().stream()
            .filter(report -> voters.contains(report.getKey()))
            .mapToLong(report -> report.getValue().millisAt(now))
            .sorted()
            .toArray();
    int quorum = voters.size() / 2 + 1;
    if (times.length < quorum) {
      supported = false;
      return;
    }
    long reached = times[times.length - quorum];
    long highest = times[quorum - 1];
    long earliest =
        Arrays.stream(times, times.length - quorum, quorum)
            .filter(time -> time >= loggedMillis - AGREEMENT_MILLIS)
            .findFirst()
            .orElse(reached);
    long millis = everClear ? goOn(agreed.millisAt(now), reached, highest) : earliest;
    everClear |= highest - earliest <= AGREEMENT_MILLIS;
    doubt = Duration.ofMillis(everClear ? 0 : highest - earliest);
    agreeOn(millis, now); // Whoever finds the time known must find its doubt too.
    supported = highest - reached <= DISAGREEMENT_MILLIS;
  }

  /**
   * With every report, {@code reached} and {@code highest} are the median. Among a bare majority
   * either may be the wrong clock, so the time goes on as it was between them. Once it is near only
   * one, it follows that, since the monotonic clock drifts.
   */
  private static long goOn(long running, long reached, long highest) {
    long between = Math.clamp(running, reached, highest);
    boolean nearFirst = between - reached <= AGREEMENT_MILLIS;
    boolean nearLast = highest - between <= AGREEMENT_MILLIS;
    return nearFirst == nearLast || highest - reached <= 2 * AGREEMENT_MILLIS
        ? between
        : nearFirst ? reached : highest;
  }

  private void agreeOn(long millis, long now) {
    if (hasAgreed && millis - agreed.millisAt(now) > AGREEMENT_MILLIS) {
      steppedAtNanos = OptionalLong.of(now);
    }
    long error = wall.millis() - millis;
    ownErrorMillis = Math.abs(error) <= TOLERANCE_MILLIS ? 0 : error;
    agreed = agreed.setTo(millis, now);
    hasAgreed = true;
  }

  /**
   * Whether the time is known, and has not stepped forward for this long. What seems that old by
   * this clock then really is.
   */
  public boolean hasRunSteadilyFor(Duration elapsed) {
    OptionalLong stepped = steppedAtNanos;
    return hasAgreed
        && (stepped.isEmpty()
            || Duration.ofNanos(stamp() - stepped.getAsLong()).compareTo(elapsed) >= 0);
  }

  /** The time, if a majority's recent reports support it. */
  public OptionalLong supportedMillis() {
    return supported ? OptionalLong.of(millis()) : OptionalLong.empty();
  }

  /** Whether a majority has been heard. Until then the time may be one wrong machine's. */
  public boolean isKnown() {
    return hasAgreed;
  }

  /** How far the time may be off: not at all once a majority's clocks have agreed. */
  @Override
  public Duration doubt() {
    return doubt;
  }

  /** How far this machine's wall clock is ahead of the majority's; negative if it is behind. */
  public Duration error() {
    return Duration.ofMillis(ownMillis() - agreed.millisAt(nanos.getAsLong()));
  }

  @Override
  public long millis() {
    long own = wall.millis();
    if (!hasAgreed) {
      return Math.max(own, loggedMillis);
    }
    long majority = agreed.millisAt(nanos.getAsLong());
    return Math.abs(own - majority) <= TOLERANCE_MILLIS ? own : majority;
  }

  /**
   * Time since a majority was last heard counts only as far as both of this machine's clocks show
   * it.
   */
  @Override
  public long reachedMillis() {
    long millis = millis();
    return hasAgreed
        ? Math.min(millis, Math.max(ownMillis() - ownErrorMillis, agreed.millis + TOLERANCE_MILLIS))
        : millis;
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }
}
