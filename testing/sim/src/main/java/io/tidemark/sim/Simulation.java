package io.tidemark.sim;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed: a few seconds of faults under traffic, and then the checks of progress. */
final class Simulation {
  /** Which faults a seed has. */
  enum Kind {
    /** Those of {@link Nemesis}, which lose nothing. */
    USUAL(""),
    /** See {@link Disasters}. */
    DISASTERS("--disasters "),
    /** See {@link ArchiveFaults}. */
    ARCHIVE("--archive "),
    /** See {@link Readers}. */
    READERS("--readers "),
    /** See {@link StartFaults}. */
    STARTS("--starts "),
    /** See {@link Signings}. */
    RECEIPTS("--receipts ");

    private final String option;

    Kind(String option) {
      this.option = option;
    }
  }

  /**
   * How a seed ended.
   *
   * @param fingerprint the same whenever the seed is run on the same code
   */
  record Verdict(
      long seed, Kind kind, @Nullable Violation violation, Tally tally, long fingerprint) {
    /** What went wrong, and the command that shows it again. */
    String describe() {
      return violation == null
          ? "seed " + seed + " passes"
          : "seed %d: %s%n  replay: bin/simulate %s--seed %d --trace"
              .formatted(seed, violation.getMessage(), kind.option, seed);
    }
  }

  private Simulation() {}

  static Verdict run(long seed, @Nullable Consumer<String> trace) {
    return run(seed, Kind.USUAL, trace);
  }

  static Verdict run(long seed, Kind kind, @Nullable Consumer<String> trace) {
    var world = new World(seed, trace);
    Violation violation = null;
    try {
      switch (kind) {
        case USUAL -> run(world, seed % 2 == 1);
        case DISASTERS -> new Disasters(world).run();
        case ARCHIVE -> new ArchiveFaults(world).run();
        case READERS -> new Readers(new Cluster(world, Profile.random(world))).run();
        case RECEIPTS -> Signings.run(world);
        case STARTS -> new StartFaults(world).run();
      }
    } catch (Violation broken) {
      violation = broken;
    } catch (RuntimeException thrown) {
      violation = new Violation(thrown);
    }
    return new Verdict(seed, kind, violation, world.tally(), world.fingerprint());
  }

  private static void run(World world, boolean withJavaClient) {
    Profile profile = Profile.random(world);
    world.trace("profile", profile);
    world.tally().count("runs with " + profile.voters() + " voters");
    var cluster = new Cluster(world, profile);
    cluster.machines().forEach(Machine::start);
    var clients = new Clients(cluster);
    clients.startAllKinds(world.millis(15, 120));
    JavaClient javaClient = withJavaClient ? new JavaClient(cluster, clients) : null;
    HeadKeepers.ofSound(cluster).start();
    cluster.contract().expectNoStop();
    var nemesis = new Nemesis(cluster, clients);

    stepWallClocks(cluster);

    world.run(Duration.ofNanos(world.millis(2500, 7000)));

    nemesis.stop();
    clients.stop();
    if (javaClient != null) {
      javaClient.stop();
    }
    var progress = new Progress(cluster, clients);
    if (world.chance(0.5)) {
      progress.requireOfMajority();
    }
    progress.requireOfAll();
    if (javaClient != null) {
      javaClient.judge();
    }
  }

  /** Steps some wall clocks while the other faults last, by anything from a moment to a month. */
  private static void stepWallClocks(Cluster cluster) {
    World world = cluster.world();
    for (int steps = world.random().nextInt(6); steps > 0; steps--) {
      long most = world.pick(List.of(300L, 3000L, 50_000L, Duration.ofDays(30).toMillis()));
      var error = Duration.ofMillis(world.random().nextLong(-most, most));
      world.after(
          world.millis(100, 2500), () -> world.pick(cluster.machines()).setWallClockError(error));
    }
  }
}
