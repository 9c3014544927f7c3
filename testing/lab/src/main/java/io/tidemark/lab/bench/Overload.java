package io.tidemark.lab.bench;

import io.tidemark.lab.load.Load;
import io.tidemark.lab.load.drive.Schedule;
import io.tidemark.lab.load.drive.Source;
import io.tidemark.lab.load.traffic.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "overload",
    description = "One bank floods the load up to --rate; give twice the capacity.")
final class Overload extends Scenario {
  /** The largest bank, which has the most connections to flood through. */
  private static final int FLOODER = 0;

  private static final Duration CALM = Duration.ofSeconds(10);
  private static final Duration GRACE = Duration.ofSeconds(2);

  @Option(
      names = "--ordinary-rate",
      description = "Writes a second besides the flood (${DEFAULT-VALUE}).")
  private int ordinaryRate = 40_000;

  @Option(
      names = "--flood-backlog",
      description = "Most writes that the flooder keeps unanswered (${DEFAULT-VALUE}).")
  private int floodBacklog = 100_000;

  Overload() {
    rate = 500_000;
    seconds = 30;
  }

  @Override
  void validate() {
    Traffic.within("--ordinary-rate", ordinaryRate, 1, rate - 1);
    Traffic.within("--flood-backlog", floodBacklog, 100, 2_000_000);
  }

  @Override
  void play(Session session) {
    Load load = session.load();
    Schedule ordinary = schedule(ordinaryRate, ordinaryRate);
    List<Source> sources = new ArrayList<>(Source.openLoop(load.shared(), load.banks(), ordinary));
    if (load.banks().contains(FLOODER)) {
      Traffic transfers = traffic.clone();
      transfers.plainTransfers();
      sources.addAll(
          Source.openLoop(
              load.shared().with(transfers),
              List.of(FLOODER),
              schedule(0, rate - ordinaryRate),
              1,
              floodBacklog));
    }
    Round round = session.play(ordinary, sources);
    int flood = round.lastPhase() - 2;
    session.headline(round, flood);
    session
        .summary()
        .put("rate", rate)
        .put("rss_before_mb", round.figures(flood - 1).path("rss_mb").asLong())
        .put("others_wait_p99_before_ms", othersWaitP99(round, flood - 1))
        .put("others_wait_p99_ms", othersWaitP99(round, flood))
        .put("others_excess_p99_before_ms", othersP99(round, flood - 1))
        .put("others_excess_p99_ms", othersP99(round, flood))
        .put("others_excess_p99_2s_after_ms", othersP99(round, flood + 2))
        .put(
            "flooder_excess_p99_2s_after_ms",
            round.tally().phases().get(flood + 2).bankExcess().get(FLOODER).millisAt(99));
  }

  private Schedule schedule(double around, double during) {
    Duration calm = measured().compareTo(CALM) < 0 ? measured() : CALM;
    return warmUp(around)
        .then(around, calm)
        .then(during, measured())
        .then(around, GRACE)
        .then(around, calm);
  }

  private static double othersWaitP99(Round round, int phase) {
    return round.tally().phases().get(phase).waitsOf(bank -> bank != FLOODER).millisAt(99);
  }

  private static double othersP99(Round round, int phase) {
    return round.tally().phases().get(phase).excessOf(bank -> bank != FLOODER).millisAt(99);
  }
}
