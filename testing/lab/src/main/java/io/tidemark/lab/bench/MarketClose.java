package io.tidemark.lab.bench;

import io.tidemark.lab.load.drive.Schedule;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "market-close",
    description = "A jump from 4/9 of the rate to all of it, with an audit running.")
final class MarketClose extends Scenario {
  private static final Duration BEFORE = Duration.ofSeconds(10);

  @Option(names = "--no-audit", description = "Leave out the audit.")
  private boolean withoutAudit;

  MarketClose() {
    rate = 90_000;
    seconds = 120;
  }

  @Override
  void play(Session session) {
    double ordinary = rate * 4.0 / 9;
    Duration before = measured().compareTo(BEFORE) < 0 ? measured() : BEFORE;
    Schedule schedule = warmUp(ordinary).then(ordinary, before).then(rate, measured());
    try (var auditors = new Auditors(session)) {
      if (!withoutAudit) {
        auditors.start(session.followers().getFirst(), Duration.ZERO, Duration.ZERO, Duration.ZERO);
      }
      Round round = session.play(schedule);
      session.headline(round);
      session.summary().set("before", round.brief(round.lastPhase() - 1));
      auditors.finish(session.summary());
    }
  }
}
