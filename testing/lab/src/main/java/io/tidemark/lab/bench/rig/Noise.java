package io.tidemark.lab.bench.rig;

import io.tidemark.lab.bench.rig.Stalls.Host;
import io.tidemark.lab.bench.rig.Stalls.Stall;
import io.tidemark.lab.cluster.ClusterOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * What {@code bench rig --noisy} adds, after probes on seven virtual machines at 90,000 writes a
 * second. Most had calm hosts, and a follower beside the leader had a busy one. See {@code
 * journal/noisy-rig.md}.
 */
public final class Noise {
  /** A virtual machine has eight, and its tunnel takes one. */
  public static final int CORES = 7;

  private static final Duration WITHIN_REGIONS = Duration.ofMillis(2);
  private static final Duration BUSY_TUNNEL_WAIT = Duration.ofMillis(4);

  private static final Host CALM =
      new Host(
          List.of(new Stall(0.1, 150), new Stall(0.02, 600), new Stall(0.005, 2000)),
          List.of(new Stall(0.05, 2000)));

  private static final Host BUSY =
      new Host(
          List.of(
              new Stall(0.15, 250),
              new Stall(0.1, 800),
              new Stall(0.07, 1900),
              new Stall(0.04, 3700),
              new Stall(0.015, 6800),
              new Stall(0.003, 11_000)),
          List.of(new Stall(0.2, 3000), new Stall(0.02, 10_000)));

  private Noise() {}

  public static void slowLinks(ClusterOptions options) {
    options.withinRegions(WITHIN_REGIONS).slowTunnel(Layout.FOLLOWER, BUSY_TUNNEL_WAIT);
  }

  public static Stalls stallCores(Layout layout) {
    return new Stalls(Map.of(layout.leader(), CALM, layout.follower(), BUSY, layout.rest(), CALM));
  }
}
