package io.tidemark.lab.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.lab.bench.RigSteps.Step;
import io.tidemark.lab.bench.rig.Layout;
import io.tidemark.lab.bench.rig.Noise;
import io.tidemark.lab.bench.rig.Seating;
import io.tidemark.lab.bench.rig.Staircase;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.Cores;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.load.Load;
import io.tidemark.lab.load.Placement;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.lab.load.traffic.Population;
import io.tidemark.lab.load.traffic.Traffic;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "rig",
    description = {
      "A leader and a busy follower on cores of their own, which predict seven machines.",
      "It plays one rate and then searches for the capacity. With --rate, it does not search."
    })
final class Rig extends Scenario {
  private static final int CORES_WANTED = 32;
  private static final int REFERENCE_VOTERS = 7;
  private static final double OVERLOAD = 1.5;
  private static final Duration OVERLOAD_LENGTH = Duration.ofSeconds(10);
  private static final Duration STATUS_PERIOD = Duration.ofMillis(450);
  private static final int MOST_WARM_UPS = 4;
  private static final int MOST_CONFIRMATIONS = 4;
  private static final double CONFIRMATION_STRIDE = 0.94;

  @Option(names = "--cores", description = "For each of the two nodes (5, or 7 with --noisy).")
  private int cores = 5;

  @Option(names = "--from", description = "The first rate of the search (${DEFAULT-VALUE}).")
  private int from = 90_000;

  @Option(names = "--step-seconds", description = "Length of its later steps (${DEFAULT-VALUE}).")
  private int stepSeconds = 5;

  @Option(
      names = "--confirm",
      paramLabel = "SECONDS",
      description = "Count a rate only if it then holds for this long, with no growing backlog.")
  private int confirmSeconds;

  @Option(names = "--overload", description = "At the end, offer 1.5 times the capacity or --rate.")
  private boolean overload;

  @Option(
      names = "--noisy",
      description = "Stall cores and links as the hosts of virtual machines do. It needs root.")
  private boolean noisy;

  private final List<Step> played = new ArrayList<>();
  private boolean searches;

  Rig() {
    rate = from;
    seconds = 15;
    traffic.accounts = 1_000_000;
    traffic.detailsBytes = 200;
    traffic.checkedRowsPercent = 10;
    venue.voters = 4;
    venue.memoryMegabytes = 8192;
    // Every stand-in is about as near as the nearest majority, so that one slow one delays nothing.
    venue.distances = Map.of("east-central", 20.0, "east-west", 24.0, "central-west", 20.0);
  }

  @Override
  void adjustDefaults(Predicate<String> given) {
    searches = !given.test("--rate");
    if (!searches && (given.test("--from") || given.test("--step-seconds"))) {
      throw new IllegalArgumentException("--from and --step-seconds are for a search, not --rate");
    }
    if (noisy && !given.test("--cores")) {
      cores = Noise.CORES;
    }
    if (searches) {
      // Some shapes hold far less than the reference.
      rate = vary && !given.test("--from") ? from / 3 : from;
    }
  }

  @Override
  void validate() {
    if (!venue.isLocal()) {
      throw new IllegalArgumentException("the rig starts its own nodes, so it takes no --cluster");
    }
    Traffic.within("--cores", cores, 1, 8);
    Traffic.within("--voters", venue.voters, 4, REFERENCE_VOTERS);
    Traffic.within("--banks", traffic.banks, 6, 999);
    Traffic.within("--step-seconds", stepSeconds, 1, 3600);
    Traffic.within("--confirm", confirmSeconds, 0, 14_400);
    Layout layout = Layout.of(Cores.allowed(), cores);
    venue.arrangement = options -> options.cores(layout::coresOf).inMemoryBut(Layout.FOLLOWER);
    if (noisy) {
      // So that a machine which does not allow it is refused before any node starts.
      Noise.stallCores(layout).close();
      venue.arrangement = venue.arrangement.andThen(Noise::slowLinks);
    }
  }

  @Override
  Load.Connections connections() {
    return new Load.Connections(
        connectionsToLeader ? connections : connections / REFERENCE_VOTERS, true);
  }

  @Override
  Placement placement(ClusterFile cluster) {
    var population = new Population(traffic, cluster.regions());
    return Placement.seated(Seating.of(population, cluster.names()).nodes());
  }

  @Override
  void play(Session session) throws IOException {
    Cores all = Cores.allowed();
    if (all.count() < CORES_WANTED) {
      session.say(
          "Note: the rig is made for %d cores and has %d, so it may be its own limit"
              .formatted(CORES_WANTED, all.count()));
    }
    Layout layout = Layout.of(all, cores);
    var seating = new Seating(session.load().placement().seats());
    double share = session.load().shared().population().share(seating.measuredBanks());
    session.summary().put("cores", cores).put("follower_share", Figures.rounded(share));
    session.summary().put("noisy", noisy);
    session.meter().describeOnly(Layout.FOLLOWER);
    session.load().watch().slowTo(STATUS_PERIOD);
    layout.rest().confineThisProcess();
    try (var _ = noisy ? Noise.stallCores(layout) : null) {
      LocalCluster cluster = venue.local().orElseThrow();
      // Links that sleep on stalled cores stand for the tunnels at both ends of a real one.
      if (layout.links().count() > 0 && !noisy) {
        cluster.network().dedicate(layout.links());
      }
      measure(session, new RigSteps(session, cluster, layout, seating, noisy));
    } finally {
      all.confineThisProcess();
    }
  }

  private void measure(Session session, RigSteps steps) {
    ObjectNode summary = session.summary();
    session.say("Warming up");
    // A node that is behind has no time to compile, so it gets a lower rate for that.
    int warmUps = 0;
    while (warmUps < MOST_WARM_UPS && !steps.warmUp(warmUp(rate / Math.pow(2, warmUps)))) {
      warmUps++;
    }
    Step first = keep(searches ? steps.attempt(rate, measured()) : steps.force(rate, measured()));
    session.headline(first.round());
    summary.setAll(first.figures());

    int capacity = searches ? search(steps, first) : rate;
    if (confirmSeconds > 0) {
      summary.put("unconfirmed_per_s", capacity);
      capacity = confirm(steps, capacity);
    }
    if (searches || confirmSeconds > 0) {
      summary.put("capacity_per_s", capacity);
    }
    boolean limited = wasLimitedByRig(searches ? capacity : 0);
    summary.put("limited_by_rig", limited);
    if (limited) {
      session.say("Note: the rig was the limit, so the measured nodes may hold more");
    }
    if (overload && capacity > 0) {
      ObjectNode flood = steps.force((int) (capacity * OVERLOAD), OVERLOAD_LENGTH).figures();
      // The stand-ins may well keep up, which must not hide that the follower's banks get less.
      double share =
          Math.min(
                  flood.path("committed_per_s").asDouble(),
                  flood.path("follower_pace_per_s").asDouble())
              / capacity;
      summary.put("overload_committed_share", Figures.rounded(share));
      summary.set("overload_leader_changes", flood.get("leader_changes"));
      summary.set("overload", flood);
    }
    played.forEach(step -> summary.withArrayProperty("steps").add(step.figures()));
  }

  private int search(RigSteps steps, Step first) {
    var stairs = new Staircase(rate);
    stairs.record(first.held());
    while (!stairs.isDone()) {
      stairs.record(keep(steps.attempt(stairs.rate(), Duration.ofSeconds(stepSeconds))).held());
    }
    return stairs.capacity();
  }

  /** The first of some falling rates that holds for long, or zero. */
  private int confirm(RigSteps steps, int highest) {
    int tried = highest;
    for (int left = searches ? MOST_CONFIRMATIONS : 1; left > 0 && tried > 0; left--) {
      if (keep(steps.confirm(tried, Duration.ofSeconds(confirmSeconds))).held()) {
        return tried;
      }
      tried = (int) (tried * CONFIRMATION_STRIDE);
    }
    return 0;
  }

  /** Whether the rig caused at least half of the three lowest failures above this rate. */
  private boolean wasLimitedByRig(int capacity) {
    List<Step> nearest =
        played.stream()
            .filter(step -> !step.held() && step.rate() > capacity)
            .sorted(Comparator.comparingInt(Step::rate))
            .limit(3)
            .toList();
    long caused = nearest.stream().filter(Step::wasLimitedByRig).count();
    return caused > 0 && 2 * caused >= nearest.size();
  }

  private Step keep(Step step) {
    played.add(step);
    return step;
  }
}
