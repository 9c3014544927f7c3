package io.tidemark.lab.bench;

import io.tidemark.lab.load.Load;
import io.tidemark.lab.load.drive.Schedule;
import io.tidemark.lab.load.drive.Source;
import io.tidemark.lab.load.measure.PhaseTally;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.lab.load.traffic.Population;
import io.tidemark.lab.load.traffic.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "surge",
    description = "The first region's banks stop, and then send all that is due.")
final class Surge extends Scenario {
  @Option(names = "--stop-seconds", description = "How long they stop (${DEFAULT-VALUE}).")
  private int stopSeconds = 10;

  Surge() {
    rate = 90_000;
    seconds = 30;
  }

  @Override
  void validate() {
    Traffic.within("--stop-seconds", stopSeconds, 1, 50);
  }

  @Override
  void play(Session session) {
    Load load = session.load();
    Population population = load.shared().population();
    Schedule schedule =
        warmUp(rate).then(rate, Duration.ofSeconds(stopSeconds)).then(rate, measured());
    int stop = schedule.phases().size() - 2;
    List<Source> sources = new ArrayList<>();
    load.banks().stream()
        .collect(Collectors.groupingBy(population::isAtHome))
        .forEach(
            (stops, banks) ->
                sources.addAll(
                    Source.openLoop(
                        load.shared(), banks, stops ? schedule.holdingBack(stop) : schedule)));

    Round round = session.play(schedule, sources);
    session.headline(round);
    PhaseTally stopped = round.tally().phases().get(stop);
    PhaseTally after = round.tally().phases().getLast();
    long returned = schedule.phases().get(stop).endNanos();
    session
        .summary()
        .put(
            "recovery_s",
            round.tally().timeline().secondsUntilCalm(returned).map(Figures::rounded).orElse(null))
        .put("wait_max_ms", Math.max(stopped.waits().millisAt(100), after.waits().millisAt(100)))
        .put("others_wait_p99_ms", after.waitsOf(bank -> !population.isAtHome(bank)).millisAt(99));
  }
}
