package io.tidemark.admin;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The round trips between regions.
 *
 * @param millis by pairs written {@code east-west}, in either order; a pair left out counts as zero
 */
public record RoundTrips(@JsonValue Map<String, Double> millis) {
  /** Three regions across a continent. */
  public static final RoundTrips REFERENCE =
      new RoundTrips(Map.of("east-central", 20.0, "east-west", 64.0, "central-west", 48.0));

  /** Three regions on different continents. */
  public static final RoundTrips FAR =
      new RoundTrips(Map.of("east-central", 80.0, "east-west", 130.0, "central-west", 90.0));

  /** No distance anywhere. */
  public static final RoundTrips NONE = new RoundTrips(Map.of());

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public RoundTrips {
    millis = Collections.unmodifiableMap(new TreeMap<>(millis));
  }

  /** The round trip between two regions, which is zero inside one. */
  public Duration between(String one, String other) {
    double found =
        millis.getOrDefault(one + "-" + other, millis.getOrDefault(other + "-" + one, 0.0));
    return Duration.ofNanos(Math.round(found * 1e6));
  }
}
