package io.tidemark.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.admin.Await;
import io.tidemark.api.Json;
import io.tidemark.lab.load.Load;
import io.tidemark.lab.load.drive.Schedule;
import io.tidemark.lab.load.drive.Source;
import io.tidemark.lab.load.measure.PhaseTally;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.lab.load.traffic.Traffic;
import io.tidemark.ledger.Netting;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "hot-keys",
    description = {
      "No hot key, then 5%% and 50%% of writes on one, then client transactions that fight over one,",
      "procedures that contend, a hundred times as many, a storm of status polls, and nettings of 10,000 legs."
    })
final class HotKeys extends Scenario {
  private static final int CLIMB_SECONDS = 2;
  private static final int WIDEST_NETTING_SECONDS = 5;

  /** The numbers of calls in flight that the search tries. */
  private static final List<Integer> LADDER = List.of(225, 450, 900, 1800, 3600, 7200);

  /** The best number is the least that reaches this part of the highest rate. */
  private static final double NEAR_HIGHEST = 0.9;

  private static final List<String> WHERE_TIME_WENT =
      List.of("wait_stages", "gates", "leader_threads", "busiest_follower_threads");

  private enum Stage {
    HOT_5,
    HOT_50,
    CLIENT_TRANSACTIONS,
    PROCEDURES,
    PROCEDURES_100X,
    STATUS_POLLS,
    WIDE_NETTINGS,
    /** Shows how far two runs of the same traffic differ. */
    NONE_AGAIN
  }

  @Option(
      names = "--stages",
      split = ",",
      description = "Those after the one without a hot key (${DEFAULT-VALUE}).")
  private List<Stage> stages = List.of(Stage.values());

  @Option(
      names = "--contenders",
      description = "Client transactions that retry at once (${DEFAULT-VALUE}).")
  private int contenders = 256;

  @Option(
      names = "--storm-members",
      description = "Identities that share a storm of calls or transactions (${DEFAULT-VALUE}).")
  private int members = 9;

  @Option(
      names = "--pollers",
      description = "Status calls that are repeated at once (${DEFAULT-VALUE}).")
  private int pollers = 1024;

  @Option(
      names = "--calls",
      description = "Contending procedure calls in flight. By default, the best number is sought.")
  private int calls;

  HotKeys() {
    venue.needsExampleJar = true;
    seconds = 30;
    traffic.hotAccounts = 1;
    traffic.hotMoveSeconds = 0;
  }

  @Override
  void validate() {
    Traffic.within("--contenders", contenders, 1, 100_000);
    Traffic.within("--storm-members", members, 1, 1000);
    Traffic.within("--calls", calls, 0, LADDER.getLast());
    Traffic.within("--pollers", pollers, 1, 4000);
  }

  @Override
  void play(Session session) throws IOException {
    Round without = play(session, mix(Stage.NONE_AGAIN), warmUp(rate));
    session.headline(without);
    Schedule climb =
        Schedule.warmUp(rate, Duration.ofSeconds(Math.min(warmUpSeconds, CLIMB_SECONDS)));
    ObjectNode all = Json.MAPPER.createObjectNode();
    all.set("none", figures(without, without));
    for (Stage stage : stages) {
      if (needsJar(stage) && !session.load().hasApplication(ProcedureStorm.APPLICATION)) {
        session.say("Skipping " + stage + ": the nodes lack the jar of 'bench example-jar'");
        continue;
      }
      if (needsJar(stage) && calls == 0) {
        calls = seekBestCalls(session, climb);
      }
      try (Storm storm = session.isFirst() ? storm(stage, session.load()) : Storm.NONE) {
        Round round = play(session, mix(stage), climb);
        ObjectNode figures = figures(round, without);
        storm.finish(figures);
        all.set(stage.name().toLowerCase(Locale.ROOT), figures);
        if (stage == Stage.HOT_50) {
          session.headline(round);
        }
      }
    }
    compareProcedures(all);
    long changes =
        all.valueStream().mapToLong(stage -> stage.path("leader_changes").asLong()).sum();
    session.summary().put("leader_changes", changes).set("stages", all);
  }

  /**
   * Raises a storm step by step, beside the ordinary traffic. Only the first driver learns much.
   */
  private int seekBestCalls(Session session, Schedule climb) {
    session.say("Seeking the best number of calls in flight");
    var rates = new TreeMap<Integer, Long>();
    Load load = session.load();
    Duration third = measured().dividedBy(3L * LADDER.size());
    CompletableFuture<Void> search =
        CompletableFuture.runAsync(
            () -> {
              if (session.isFirst()) {
                try (var storm = new ProcedureStorm(load, members, LADDER.getFirst())) {
                  for (int inFlight : LADDER) {
                    storm.raiseTo(inFlight);
                    Await.sleep(third);
                    rates.put(inFlight, storm.rateOver(third.multipliedBy(2)));
                  }
                }
              }
            },
            CompletableFuture.delayedExecutor(CLIMB_SECONDS, TimeUnit.SECONDS));
    var _ = play(session, mix(Stage.PROCEDURES), climb);
    search.join();
    long highest = rates.values().stream().reduce(0L, Math::max);
    int best =
        LADDER.stream()
            .filter(inFlight -> rates.getOrDefault(inFlight, 0L) >= NEAR_HIGHEST * highest)
            .findFirst()
            .orElseThrow();
    session.summary().put("best_calls", best).putPOJO("storm_commits_per_s_by_calls", rates);
    return best;
  }

  private static boolean needsJar(Stage stage) {
    return stage == Stage.PROCEDURES || stage == Stage.PROCEDURES_100X;
  }

  /** What a hundred times as many calls in flight leave of the rate, and do to other keys. */
  private static void compareProcedures(ObjectNode stages) {
    JsonNode few = stages.path("procedures");
    if (few.path("storm_commits_per_s").asLong() > 0
        && stages.get("procedures_100x") instanceof ObjectNode many) {
      many.put("storm_rate_ratio", ratio(many, few, "storm_commits_per_s"));
      many.put("other_keys_p99_ratio_to_few", ratio(many, few, "other_keys_wait_p99_ms"));
    }
  }

  private static double ratio(JsonNode many, JsonNode few, String figure) {
    return Figures.rounded(many.path(figure).asDouble() / few.path(figure).asDouble());
  }

  private Traffic mix(Stage stage) {
    Traffic mix = traffic.clone();
    mix.hotPercent = 0;
    switch (stage) {
      case HOT_5 -> mix.hotPercent = 5;
      case HOT_50 -> mix.hotPercent = 50;
      case WIDE_NETTINGS -> {
        mix.wideNettingLegs = Math.min(Netting.MAX_LEGS, traffic.accounts / 4);
        mix.wideNettingSeconds = Math.min(WIDEST_NETTING_SECONDS, seconds);
      }
      case CLIENT_TRANSACTIONS, PROCEDURES, PROCEDURES_100X, STATUS_POLLS, NONE_AGAIN -> {}
    }
    return mix;
  }

  private Storm storm(Stage stage, Load load) throws IOException {
    return switch (stage) {
      case CLIENT_TRANSACTIONS -> new RetryStorm(load, members, contenders);
      case PROCEDURES -> new ProcedureStorm(load, members, calls);
      case PROCEDURES_100X -> new ProcedureStorm(load, members, 100 * calls);
      case STATUS_POLLS -> new PollStorm(load, pollers);
      case HOT_5, HOT_50, WIDE_NETTINGS, NONE_AGAIN -> Storm.NONE;
    };
  }

  private Round play(Session session, Traffic mix, Schedule warmUp) {
    Load load = session.load();
    Schedule schedule = warmUp.then(rate, measured());
    return session.play(schedule, Source.openLoop(load.shared().with(mix), load.banks(), schedule));
  }

  private static ObjectNode figures(Round round, Round without) {
    PhaseTally phase = round.tally().phases().getLast();
    double others = phase.bystanderWaits().millisAt(99);
    double usual = without.tally().phases().getLast().bystanderWaits().millisAt(99);
    return round
        .brief(round.lastPhase())
        .<ObjectNode>setAll(round.figures(round.lastPhase()).retain(WHERE_TIME_WENT))
        .put("other_keys_wait_p99_ms", others)
        .put("other_keys_p99_ratio", Figures.rounded(others / usual))
        .put("other_keys_excess_p99_ms", phase.bystanderExcess().millisAt(99))
        .put("hot_excess_p99_ms", phase.hotExcess().millisAt(99))
        .put("hot_excess_max_ms", phase.hotExcess().millisAt(100))
        .put("wide_netting_wait_max_ms", phase.wideWaits().millisAt(100));
  }
}
