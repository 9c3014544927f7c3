package io.tidemark.replica.lead;

import io.tidemark.api.TidemarkException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Keeps a leader from giving a payment a date that would put it into an earlier statement. */
public final class EarlyDates {
  /** By how much a date may be too early. */
  public static final Duration TOLERANCE = Duration.ofMinutes(1);

  private EarlyDates() {}

  /**
   * Why no row may be given this date, or null if it is near enough to the latest time that may be
   * the right one.
   *
   * @param doubt by how much the clocks' time, {@code wallMillis}, may be too early
   */
  public static @Nullable TidemarkException objectionTo(
      long dateMillis, long wallMillis, Duration doubt) {
    return causeAgainst(dateMillis, wallMillis, doubt)
        .map(cause -> TidemarkException.unavailable("this write cannot be dated: " + cause))
        .orElse(null);
  }

  /** The cause of such an objection, with what to do about it. */
  public static Optional<String> causeAgainst(long dateMillis, long wallMillis, Duration doubt) {
    Duration behind = Duration.ofMillis(wallMillis - dateMillis);
    if (behind.compareTo(TOLERANCE) > 0) {
      return Optional.of(
          ("the ledger's time is %d s behind the nodes' clocks. An administrator must run"
                  + " 'tidemark advance-time', or set the clocks right")
              .formatted(behind.toSeconds()));
    }
    if (doubt.compareTo(TOLERANCE.minus(behind)) > 0) {
      return Optional.of(
          "the nodes' clocks are %d s apart. An operator must set them right, or start another node"
              .formatted(doubt.toSeconds()));
    }
    return Optional.empty();
  }
}
