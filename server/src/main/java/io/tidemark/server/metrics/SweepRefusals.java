package io.tidemark.server.metrics;

import com.google.common.base.Ascii;
import io.tidemark.api.TidemarkException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * The sweeps whose calls were refused lately. A sweep has no caller to tell, so this tells the
 * operator. Thread-safe.
 */
public final class SweepRefusals {
  /** A refusal is shown for this long after the last one. */
  static final Duration SHOWN = Duration.ofMinutes(1);

  /** Any change of leader causes refusals that may pass, so those count once they have lasted. */
  static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final int MESSAGE_CHARS = 300;

  private record Streak(long firstNanos, long lastNanos, TidemarkException reason) {
    boolean mayPass() {
      return reason.code().retryable();
    }
  }

  private final LongSupplier nanoClock;
  private final Map<String, Streak> byProcedure = new ConcurrentHashMap<>();

  public SweepRefusals(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Other rows' success says nothing about a row that is refused for good. */
  public void committed(String procedure) {
    byProcedure.computeIfPresent(procedure, (_, streak) -> streak.mayPass() ? null : streak);
  }

  /** Returns whether the refusal counts as a failure. */
  public boolean refused(String procedure, TidemarkException reason) {
    long now = nanoClock.getAsLong();
    var alone = new Streak(now, now, reason);
    Streak streak =
        byProcedure.merge(
            procedure,
            alone,
            (before, _) -> {
              if (now - before.lastNanos > SHOWN.toNanos()) {
                return alone;
              }
              return alone.mayPass() && !before.mayPass()
                  ? before
                  : new Streak(before.firstNanos, now, reason);
            });
    return !alone.mayPass() || (streak.mayPass() && counts(streak));
  }

  /** One line for each procedure whose sweep is failing. */
  public List<String> warnings() {
    long now = nanoClock.getAsLong();
    return byProcedure.entrySet().stream()
        .filter(each -> counts(each.getValue()))
        .filter(each -> now - each.getValue().lastNanos <= SHOWN.toNanos())
        .map(each -> describe(each.getKey(), each.getValue().reason))
        .sorted()
        .toList();
  }

  private static boolean counts(Streak streak) {
    return !streak.mayPass() || streak.lastNanos - streak.firstNanos >= PATIENCE.toNanos();
  }

  /** The message may be an application's, so it is kept to one short line. */
  public static String describe(String procedure, TidemarkException reason) {
    String message = Ascii.truncate(reason.getMessage(), MESSAGE_CHARS, "...");
    return "a sweep's call of %s was refused, and will be tried again: %s: %s"
        .formatted(procedure, reason.code(), message.replaceAll("\\p{Cc}", " "));
  }
}
