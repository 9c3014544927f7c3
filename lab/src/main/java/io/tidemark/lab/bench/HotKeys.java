package io.tidemark.lab.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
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
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "hot-keys",
    description = {
      "No hot key, then 5%% and 50%% of writes on one, then client transactions that fight over one,",
      "a storm of status polls, and nettings of 10,000 legs."
    })
final class HotKeys extends Scenario {
  private static final int CLIMB_SECONDS = 2;
  private static final int WIDEST_NETTING_SECONDS = 5;

  private enum Stage {
    HOT_5,
    HOT_50,
    CLIENT_TRANSACTIONS,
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
      names = "--pollers",
      description = "Status calls that are repeated at once (${DEFAULT-VALUE}).")
  private int pollers = 1024;

  HotKeys() {
    seconds = 30;
    traffic.hotAccounts = 1;
    traffic.hotMoveSeconds = 0;
  }

  @Override
  void validate() {
    Traffic.within("--contenders", contenders, 1, 100_000);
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
    long changes =
        all.valueStream().mapToLong(stage -> stage.path("leader_changes").asLong()).sum();
    session.summary().put("leader_changes", changes).set("stages", all);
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
      case CLIENT_TRANSACTIONS, STATUS_POLLS, NONE_AGAIN -> {}
    }
    return mix;
  }

  private Storm storm(Stage stage, Load load) throws IOException {
    return switch (stage) {
      case CLIENT_TRANSACTIONS -> new RetryStorm(load, contenders);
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
        .put("other_keys_wait_p99_ms", others)
        .put("other_keys_p99_ratio", Figures.rounded(others / usual))
        .put("other_keys_excess_p99_ms", phase.bystanderExcess().millisAt(99))
        .put("hot_excess_p99_ms", phase.hotExcess().millisAt(99))
        .put("hot_excess_max_ms", phase.hotExcess().millisAt(100))
        .put("wide_netting_wait_max_ms", phase.wideWaits().millisAt(100));
  }
}
