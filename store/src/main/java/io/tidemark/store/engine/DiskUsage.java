package io.tidemark.store.engine;

import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalLong;

/**
 * What the engine's disk holds, and how fast it fills.
 *
 * @param tableBytes estimates for the largest tables and indexes, largest first. Request IDs,
 *     history and the tables beyond those listed each have a name in parentheses
 * @param undatedIdBytes for each identity whose undated request IDs take a megabyte or more
 * @param growthBytesPerDay over the last day, or as much of it as the engine has been open. Absent
 *     at first
 */
public record DiskUsage(
    Map<String, Long> tableBytes,
    Map<String, Long> undatedIdBytes,
    OptionalLong growthBytesPerDay) {
  /** Begins the name for one caller's request IDs that are kept for good. */
  public static final String UNDATED_OF = "(undated request IDs of ";

  public static final DiskUsage NONE = new DiskUsage(Map.of(), Map.of(), OptionalLong.empty());

  /** How long some free space lasts. Absent unless the state is known to grow. */
  public OptionalDouble daysLeft(long freeBytes) {
    long growth = growthBytesPerDay.orElse(0);
    return growth > 0 ? OptionalDouble.of((double) freeBytes / growth) : OptionalDouble.empty();
  }
}
