package io.tidemark.lab.command;

import io.tidemark.admin.Verb;
import io.tidemark.lab.drill.Drill;
import io.tidemark.lab.drill.Settings;
import io.tidemark.lab.load.Placement;
import io.tidemark.lab.load.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs one drill and prints its report. */
@Command(
    name = "drill",
    description =
        "Break a cluster under load, and check every answer. Exits with 1 if any was wrong.",
    footer = {
      "",
      "  failover     the leader is frozen, cut off and killed",
      "  rollback     the leader's region runs far ahead, and is deposed",
      "  region-loss  the largest region is lost, and returns",
      "  no-majority  a majority is cut off, and then killed",
      "  old-disk     nodes return with empty, restored, torn and bit-flipped disks",
      "  chaos        random faults of every kind",
      "  grey         bad disks, links, clocks and processors, one at a time, under contended traffic",
      "  operations   hand-over, rolling restart, and replacing a machine",
      "  design-size  market close with everything on, while replicas are lost and replaced",
      "  observe      no faults of its own: judges the cluster in --cluster"
    })
public final class DrillCommand implements Verb, Callable<Integer> {
  private static final String OBSERVE = "observe";

  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin Report.Output output = new Report.Output();

  @Parameters(paramLabel = "DRILL")
  String name = "";

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description =
          "For observe and design-size: a running cluster's cluster.json. The drill adds accounts and payments to it.")
  @Nullable Path cluster;

  @Option(
      names = "--rate",
      description =
          "Writes a second. Default: 90000 for failover and design-size, 30000 for grey, else 40000.")
  @Nullable Integer rate;

  @Option(
      names = "--seconds",
      description = "About how long the faults go on. Default: ${DEFAULT-VALUE}.")
  int seconds = 45;

  @Option(
      names = "--warm-up",
      description = "Seconds of load before the faults. Default: 2 to 24, by the rate.")
  @Nullable Integer warmUp;

  @Option(names = "--accounts", description = "Default: 2000000 for design-size, else 200000.")
  @Nullable Integer accounts;

  @Option(names = "--nodes", description = "Default: ${DEFAULT-VALUE}.")
  int nodes = 7;

  @Option(
      names = "--cores",
      description =
          "Give each node so many cores of its own, and the load the rest. Default: share.")
  int cores;

  @Option(
      names = "--depth",
      description = "For rollback: the versions to undo. Default: ${DEFAULT-VALUE}.")
  int depth = 60_000;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "NAME",
      description = "For grey and design-size: only these, as the report names them. Default: all.")
  List<String> faults = new ArrayList<>();

  @Option(
      names = "--pending",
      description = "Have every transfer take its Pending ID, and then wait for its final status.")
  boolean pending;

  @Option(
      names = "--full",
      description = "Have every bank follow its events, and give a local cluster an archive.")
  boolean full;

  @Option(
      names = "--traffic",
      split = ",",
      paramLabel = "OPTION=VALUE",
      description = "Traffic options of 'bench steady', such as message-bytes=16,long-messages=0.")
  Map<String, String> traffic = new LinkedHashMap<>();

  @Option(
      names = "--drivers",
      split = ",",
      paramLabel = "REGION",
      description =
          "With --cluster: the region of each driver machine. Give all the same options and --seed.")
  List<String> drivers = new ArrayList<>();

  @Option(
      names = "--driver",
      paramLabel = "N",
      description = "Which of them this is. Number 0 directs the drill, and reports for all.")
  int driver;

  @Option(
      names = "--no-digest",
      description = "Do not compare the replicas' whole state, which is slow on a large one.")
  boolean skipDigest;

  @Option(names = "--seed", description = "Of the traffic and the faults. Default: a new one.")
  long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--evidence",
      paramLabel = "FOLDER",
      description = "Where the record and the logs go after a violation. Default: out/DRILL-SEED.")
  @Nullable Path evidence;

  @Option(
      names = "--install",
      paramLabel = "FOLDER",
      description = "The drill's own nodes run the release unpacked here.")
  @Nullable Path install;

  @Override
  public Integer call() throws IOException {
    return run().publish(output, spec.commandLine().getOut());
  }

  private Report run() throws IOException {
    if (drivers.size() > 1 && !spec.commandLine().getParseResult().hasMatchedOption("--seed")) {
      throw new IllegalArgumentException("several drivers need the same --seed, new for each run");
    }
    if (cluster == null) {
      if (!drivers.isEmpty()) {
        throw new IllegalArgumentException("--drivers needs --cluster");
      }
      if (name.equals(OBSERVE)) {
        throw new IllegalArgumentException("observe needs --cluster");
      }
      Drill drill = drill();
      return install != null ? drill.run(settings(drill), install) : drill.run(settings(drill));
    }
    if (install != null || cores != 0) {
      throw new IllegalArgumentException(
          (install != null ? "--install" : "--cores")
              + " is for a local cluster, not for --cluster");
    }
    if (name.equals(OBSERVE)) {
      return Drill.observe(cluster, settings(Drill.CHAOS));
    }
    if (drill() != Drill.DESIGN_SIZE) {
      throw new IllegalArgumentException(
          "only observe and design-size take --cluster; the other drills start their own");
    }
    return Drill.direct(cluster, settings(Drill.DESIGN_SIZE));
  }

  private Drill drill() {
    return Arrays.stream(Drill.values())
        .filter(drill -> drill.toString().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "no drill '"
                        + name
                        + "'; there are "
                        + Arrays.toString(Drill.values())
                        + " and "
                        + OBSERVE));
  }

  private Settings settings(Drill like) {
    int perSecond = rate == null ? like.usualRate() : rate;
    return new Settings(
        perSecond,
        Duration.ofSeconds(warmUp == null ? Math.clamp(perSecond / 3_000, 2, 24) : warmUp),
        Duration.ofSeconds(seconds),
        accounts != null ? accounts : like == Drill.DESIGN_SIZE ? 2_000_000 : 200_000,
        nodes,
        cores,
        depth,
        pending,
        full || like == Drill.DESIGN_SIZE,
        faults,
        traffic,
        new Placement(drivers, driver),
        !skipDigest,
        seed,
        evidence == null ? Path.of("out", name + "-" + seed) : evidence,
        System.err::println);
  }
}
