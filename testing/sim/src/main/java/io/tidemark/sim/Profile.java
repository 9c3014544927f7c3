package io.tidemark.sim;

import io.tidemark.log.LogOptions;
import io.tidemark.store.window.WindowLimits;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The shape of one simulated cluster. Sizes are tiny, so that a short run trims its log, fills its
 * window and its pipelines, and needs checkpoints.
 *
 * @param distance multiplies the reference round trips of 20, 48 and 64 ms
 * @param tickNanos how long an idle node sleeps; a real one wakes every 5 ms
 * @param slowRuns the chance that an executor is held up at each of its steps
 */
record Profile(
    int voters,
    double distance,
    long tickNanos,
    double slowRuns,
    int inFlightBytes,
    boolean hubs,
    LogOptions log,
    WindowLimits window) {

  private static final List<String> NAMES =
      List.of("east-1", "central-1", "west-1", "east-2", "central-2", "east-3", "west-2");

  /** The reference links and ticks, with room for anything that a scenario does. */
  static Profile reference(int voters) {
    return new Profile(
        voters,
        1,
        5 * World.MS,
        0,
        1 << 20,
        true,
        new LogOptions(1 << 16, 1 << 16, 1 << 30),
        new WindowLimits(100_000, 1 << 30, 1024));
  }

  static Profile random(World world) {
    RandomGenerator random = world.random();
    return new Profile(
        world.pick(List.of(3, 3, 3, 5, 5, 7)),
        world.pick(List.of(0.05, 0.3, 1.0, 1.0, 1.5)),
        world.millis(15, 40),
        world.pick(List.of(0.0, 0.01, 0.05)),
        world.pick(List.of(500, 4000, 1 << 20)),
        world.chance(0.8),
        new LogOptions(
            random.nextInt(300, 3000), random.nextInt(2000), world.pick(List.of(0, 4000, 1 << 20))),
        new WindowLimits(world.pick(List.of(10, 1000, 1000)), 1 << 30, random.nextInt(4, 64)));
  }

  Profile withInFlightBytes(int bytes) {
    return new Profile(voters, distance, tickNanos, slowRuns, bytes, hubs, log, window);
  }

  Profile withDistance(double factor) {
    return new Profile(voters, factor, tickNanos, slowRuns, inFlightBytes, hubs, log, window);
  }

  Profile withoutHubs() {
    return new Profile(voters, distance, tickNanos, slowRuns, inFlightBytes, false, log, window);
  }

  Profile withLog(LogOptions options) {
    return new Profile(voters, distance, tickNanos, slowRuns, inFlightBytes, hubs, options, window);
  }

  Profile withWindow(WindowLimits limits) {
    return new Profile(voters, distance, tickNanos, slowRuns, inFlightBytes, hubs, log, limits);
  }

  List<String> names() {
    return NAMES.subList(0, voters).stream().sorted().toList();
  }

  static String regionOf(String name) {
    return name.substring(0, 1);
  }

  long oneWayNanos(String from, String to) {
    String regions = regionOf(from) + regionOf(to);
    double roundTripMillis =
        switch (regions) {
          case "ec", "ce" -> 20;
          case "cw", "wc" -> 48;
          case "ew", "we" -> 64;
          default -> 0.4;
        };
    return (long) (roundTripMillis * distance * World.MS / 2);
  }
}
