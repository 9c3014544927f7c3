package io.tidemark.lab.peer;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.lab.load.check.Balances;
import io.tidemark.lab.load.check.Violations;
import io.tidemark.lab.load.drive.Drive;
import io.tidemark.lab.load.drive.Schedule;
import io.tidemark.lab.load.drive.Source;
import io.tidemark.lab.load.measure.Tally;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.lab.load.report.Report;
import io.tidemark.lab.load.traffic.Generator;
import io.tidemark.lab.load.traffic.Traffic;
import io.tidemark.lab.peer.PostgresBanks.Mode;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidemark bench postgres}. */
@Command(
    name = "postgres",
    description = {
      "Runs plain transfers on a PostgreSQL primary with standbys, at rising rates.",
      "Start the servers with testing/lab/peer/postgres.sh, and give their password in PGPASSWORD."
    })
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
public final class PostgresCommand implements Callable<Integer> {
  /** Beyond this excess a step was far past the limit, and a higher one would show nothing new. */
  private static final double HOPELESS_MILLIS = 10_000;

  @Spec private CommandSpec spec;

  @Option(
      names = "--primary",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Takes the writes.")
  private String primaryAddress;

  @Option(
      names = "--standbys",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Standbys whose balances to check too.")
  private List<String> standbys = List.of();

  @Option(
      names = "--mode",
      paramLabel = "async|sync",
      description = "When a transfer counts (async).")
  private Mode mode = Mode.ASYNC;

  @Option(
      names = {"--rate", "--rates"},
      split = ",",
      description = "Transfers a second, one step for each (40000).")
  private List<Double> rates = List.of(40_000.0);

  @Option(names = "--seconds", description = "Length of a step (${DEFAULT-VALUE}).")
  private int seconds = 120;

  @Option(names = "--warm-up", description = "Seconds before each step (${DEFAULT-VALUE}).")
  private int warmUpSeconds = 10;

  @Option(names = "--connections", description = "Default: 8 for async, 512 for sync.")
  private @Nullable Integer connections;

  @Option(
      names = "--floor-ms",
      description =
          "The driver's round trip to the primary, plus the primary's to its third standby (${DEFAULT-VALUE}).")
  private int floorMillis = 20;

  @Option(names = "--seed", description = "Default: a new one.")
  private long seed = ThreadLocalRandom.current().nextInt(1_000_000_000);

  @Mixin private final Traffic traffic = new Traffic();
  @Mixin private final Report.Output output = new Report.Output();

  private final Violations violations = new Violations();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try {
      return run();
    } catch (SQLException e) {
      throw new IOException("PostgreSQL: " + e.getMessage(), e);
    }
  }

  private int run() throws SQLException, IOException, InterruptedException {
    traffic.plainTransfers();
    traffic.validate();
    rates.forEach(rate -> Traffic.within("--rate", rate, 1, 1e7));
    Traffic.within("--seconds", seconds, 1, 86_400);
    Traffic.within("--warm-up", warmUpSeconds, 0, 3600);
    String password = System.getenv().getOrDefault("PGPASSWORD", "");
    var primary = new Postgres(primaryAddress, password);
    if (primary.number(MajorityFlush.QUERY) == 0) {
      throw new IllegalArgumentException("the primary needs at least three streaming standbys");
    }
    var shared = new Generator.Shared(traffic, List.of("primary"), seed);
    say("Loading %,d accounts".formatted(traffic.accounts));
    primary.load(shared);
    Balances expected = primary.balances(traffic.banks, violations);
    String system = "PostgreSQL, " + mode.name().toLowerCase(Locale.ROOT);
    var report = new Report("postgres", system, seed, violations);
    report.summary().put("accounts", traffic.accounts);
    report.summary().put("server_version", primary.number("SHOW server_version_num"));
    runSteps(primary, shared, expected, report);

    say("Checking the balances");
    check(primary, expected, shared);
    long end = primary.flushed();
    for (String address : standbys) {
      var standby = new Postgres(address, password);
      standby.awaitReplay(end);
      check(standby, expected, shared);
    }
    report.summary().put("replicas_compared", 1 + standbys.size());
    return report.publish(output, spec.commandLine().getOut());
  }

  private void runSteps(Postgres primary, Generator.Shared shared, Balances expected, Report report)
      throws SQLException {
    ArrayNode steps = report.summary().putArray("steps");
    long capacity = 0;
    int wanted = connections == null ? mode.connections : connections;
    Traffic.within("--connections", wanted, 1, 10_000);
    try (var banks = new PostgresBanks(primary, mode, wanted, Duration.ofMillis(floorMillis))) {
      for (double rate : rates) {
        Schedule schedule =
            Schedule.warmUp(rate, Duration.ofSeconds(warmUpSeconds))
                .then(rate, Duration.ofSeconds(seconds));
        var sources = Source.openLoop(shared, shared.population().allBanks(), schedule);
        long logBefore = primary.flushed();
        long checkpointsBefore = primary.checkpointsBegun();
        Tally tally =
            new Drive(banks, sources, steps.size(), Duration.ZERO, violations, _ -> {}).await();
        expected.add(tally.implied());
        ObjectNode step = Figures.ofPhase(tally, schedule, schedule.phases().size() - 1);
        long commits = Math.max(1, tally.count(Tally.Count.COMMITTED));
        step.put("log_bytes_per_tx", (primary.flushed() - logBefore) / commits);
        step.put("checkpoints_begun", primary.checkpointsBegun() - checkpointsBefore);
        steps.add(step);
        say(step.toString());
        report.details().set("timeline", Figures.timeline(tally, schedule.endNanos()));
        capacity = Figures.held(step) ? Math.max(capacity, Math.round(rate)) : capacity;
        if (step.path("excess_p99_ms").asDouble() > HOPELESS_MILLIS) {
          break;
        }
      }
    }
    report.summary().put("capacity_per_s", capacity);
  }

  private void check(Postgres server, Balances expected, Generator.Shared shared)
      throws SQLException {
    server
        .balances(traffic.banks, violations)
        .accountErrors(expected, shared.population())
        .forEach(error -> violations.add("on " + server.address() + ", " + error));
  }

  private void say(String progress) {
    spec.commandLine().getErr().println(progress);
  }
}
