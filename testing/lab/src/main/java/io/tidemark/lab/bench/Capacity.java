package io.tidemark.lab.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.api.Json;
import io.tidemark.lab.load.drive.Schedule;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.lab.load.traffic.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "capacity",
    description = "Rising rates, until one has an excess p99 of 100 ms or more.")
final class Capacity extends Scenario {
  /** After the first step everything is compiled, so the later ones need only a short climb. */
  private static final int CLIMB_SECONDS = 4;

  @Option(
      names = "--rates",
      split = ",",
      description = "The steps. Default: 16, 36, 50, 64, 80 and 100%% of --rate.")
  private List<Integer> rates = List.of();

  Capacity() {
    rate = 250_000;
    seconds = 120;
  }

  @Override
  void validate() {
    rates.forEach(step -> Traffic.within("--rates", step, 1, 10_000_000));
  }

  @Override
  void play(Session session) {
    List<Integer> wanted =
        rates.isEmpty()
            ? Stream.of(16, 36, 50, 64, 80, 100)
                .map(part -> Math.ceilDiv(rate * part, 100))
                .toList()
            : rates.stream().sorted().toList();
    ArrayNode steps = Json.MAPPER.createArrayNode();
    int capacity = 0;
    for (int step : wanted) {
      int climb = steps.isEmpty() ? warmUpSeconds : Math.min(warmUpSeconds, CLIMB_SECONDS);
      Round round =
          session.play(Schedule.warmUp(step, Duration.ofSeconds(climb)).then(step, measured()));
      ObjectNode figures = round.brief(round.lastPhase());
      boolean held = Figures.held(figures);
      if (held || steps.isEmpty()) {
        session.headline(round);
      }
      steps.add(figures);
      if (!held) {
        break;
      }
      capacity = step;
    }
    session.summary().put("capacity_per_s", capacity).set("steps", steps);
  }
}
