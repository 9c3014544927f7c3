package io.tidemark.lab.bench;

import com.google.common.collect.Sets;
import io.tidemark.api.Role;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.load.Load;
import io.tidemark.lab.load.Placement;
import io.tidemark.lab.load.drive.Schedule;
import io.tidemark.lab.load.report.Report;
import io.tidemark.lab.load.traffic.Traffic;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options and the course of every scenario. A subclass sets its defaults when constructed. */
abstract class Scenario implements Callable<Integer> {
  @Option(names = "--rate", description = "Writes a second at the peak (${DEFAULT-VALUE}).")
  int rate = 40_000;

  @Option(names = "--seconds", description = "Length of the measured part (${DEFAULT-VALUE}).")
  int seconds = 60;

  @Option(names = "--seed", description = "Decides the traffic. Default: a new one.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000_000);

  @Option(names = "--vary", description = "Draw the shape of the traffic from the seed.")
  boolean vary;

  @Option(names = "--warm-up", description = "Seconds of load before it (${DEFAULT-VALUE}).")
  int warmUpSeconds = 20;

  @Option(
      names = "--connections",
      description = "Held by the banks to all nodes together (${DEFAULT-VALUE}).")
  int connections = 2000;

  @Option(
      names = "--connections-to-leader",
      description = "Have all of them carry writes to the leader, and open more for reads.")
  boolean connectionsToLeader;

  @Option(
      names = "--no-digest",
      description = "Do not compare the replicas' whole state, which is slow on a large one.")
  boolean skipDigest;

  @Option(
      names = "--full",
      description = "Have every bank follow its events, and give a local cluster an archive.")
  boolean full;

  /** Whether the traffic is drawn from the hardest shapes, on links that the scenario sets. */
  boolean contended;

  @Mixin final Report.Output output = new Report.Output();
  @Mixin final Venue venue = new Venue();
  @Mixin final Traffic traffic = new Traffic();

  @SuppressWarnings("NullAway.Init") // picocli fills it.
  @Spec
  private CommandSpec spec;

  /** Plays the scenario's rounds, and puts its figures in the session's report. */
  abstract void play(Session session) throws IOException;

  /** Sets the defaults that depend on the scenario's own options. */
  void adjustDefaults(Predicate<String> given) {}

  /** Refuses the scenario's own options if they are bad, before anything starts. */
  void validate() {}

  Duration measured() {
    return Duration.ofSeconds(seconds);
  }

  Schedule warmUp(double toRate) {
    return Schedule.warmUp(toRate, Duration.ofSeconds(warmUpSeconds));
  }

  Load.Connections connections() {
    return new Load.Connections(connections, connectionsToLeader);
  }

  Placement placement(ClusterFile cluster) {
    return venue.placement();
  }

  /** Sets the options that the user has not from the seed, and returns them. */
  private String drawShape(Predicate<String> given) {
    String shape =
        contended
            ? traffic.contend(seed, given)
            : traffic.vary(seed, given) + venue.vary(seed, given);
    if (given.test("--connections")) {
      return shape;
    }
    connections = new SplittableRandom(Long.reverse(seed)).nextInt(200, 2001);
    connectionsToLeader = true;
    return shape + " --connections-to-leader --connections=" + connections;
  }

  /** Varied traffic also runs on nodes that have only the ledger. */
  private void requireDocuments(Load load, Consumer<String> progress) {
    if (traffic.revisions == 0 || load.hasApplication("documents")) {
      return;
    }
    String lack = "the nodes lack the jar of 'bench example-jar'";
    if (contended || spec.commandLine().getParseResult().hasMatchedOption("--revisions")) {
      throw new IllegalArgumentException(lack + ", which revisions of documents need");
    }
    progress.accept("Rewrites of details stand in for revisions: " + lack);
    traffic.rewrites += traffic.revisions;
    traffic.revisions = 0;
  }

  private static Set<String> answering(Load load) {
    return Set.copyOf(load.nodesThatAreUp());
  }

  @Override
  public final Integer call() throws IOException {
    adjustDefaults(spec.commandLine().getParseResult()::hasMatchedOption);
    vary |= contended;
    String shape = vary ? drawShape(spec.commandLine().getParseResult()::hasMatchedOption) : "";
    if (traffic.role == Role.OPERATOR
        && !spec.commandLine().getParseResult().hasMatchedOption("--application")) {
      traffic.application = Traffic.ApplicationName.EXAMPLE;
    }
    traffic.validate();
    venue.validate(spec.commandLine().getParseResult());
    Traffic.within("--rate", rate, 1, 10_000_000);
    Traffic.within("--seconds", seconds, 1, 14_400);
    Traffic.within("--warm-up", warmUpSeconds, 0, 3600);
    Traffic.within("--connections", connections, 1, 100_000);
    validate();
    if (full && traffic.application != Traffic.ApplicationName.LEDGER) {
      throw new IllegalArgumentException(
          "--full follows the ledger's events, so it needs --application ledger");
    }
    venue.needsArchive = full;

    PrintWriter err = spec.commandLine().getErr();
    Consumer<String> progress = err::println;
    progress.accept("%s with --seed %d %s".formatted(spec.name(), seed, shape).strip());
    Report report;
    try (Venue.Reached cluster = venue.reach(traffic, seed);
        Load load =
            Load.connect(cluster.file(), traffic, seed, connections(), placement(cluster.file()))) {
      report = new Report(spec.name(), "Tidemark", seed, load.violations());
      report.summary().put("application", traffic.application.name().toLowerCase(Locale.ROOT));
      if (vary) {
        report.summary().put("shape", shape);
      }
      requireDocuments(load, progress);
      try (var meter = new Meter(load, cluster.local());
          var session = new Session(load, meter, report, progress)) {
        session.prepare();
        if (full) {
          session.followEvents();
        }
        Set<String> answering = answering(load);
        play(session);
        session.check(!skipDigest);
        Sets.difference(answering, answering(load))
            .forEach(node -> session.summary().withArrayProperty("nodes_lost").add(node));
        venue.local().ifPresent(local -> local.deaths().forEach(load.violations()::add));
      }
    }
    return report.publish(output, spec.commandLine().getOut());
  }
}
