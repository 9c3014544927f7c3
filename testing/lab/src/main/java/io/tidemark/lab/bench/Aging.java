package io.tidemark.lab.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.api.Row;
import io.tidemark.client.View;
import io.tidemark.lab.load.drive.Schedule;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.store.data.Horizon;
import java.time.Duration;
import java.time.Instant;
import picocli.CommandLine.Command;

@Command(
    name = "aging",
    description = {
      "Steady traffic under retentions so short that all turn over ten times.",
      "Compares the last third with the middle one: disk, memory, open files and waits."
    })
final class Aging extends Scenario {
  /** What is kept exceeds its retention by two periods, so this gives about ten turnovers. */
  private static final int RETENTIONS = 12;

  /** A shorter retention would refuse requests that are merely slow. */
  private static final int LEAST_SECONDS = 10 * RETENTIONS;

  private static final Duration CHECKED_ROWS = Duration.ofSeconds(3);

  Aging() {
    seconds = 3600;
  }

  @Override
  void validate() {
    if (vary || seconds < LEAST_SECONDS) {
      throw new IllegalArgumentException(
          "aging takes no --vary, and needs --seconds of at least " + LEAST_SECONDS);
    }
    venue.retention = measured().dividedBy(RETENTIONS);
  }

  @Override
  void play(Session session) {
    Duration third = measured().dividedBy(3);
    Round round = session.play(warmUp(rate).then(rate, third).then(rate, third).then(rate, third));
    double turnovers = turnovers(session);
    session.headline(round);
    ObjectNode last = session.summary();
    ObjectNode middle = round.figures(round.lastPhase() - 1);
    last.set("before", round.brief(round.lastPhase() - 1));
    last.put("turnovers", Figures.rounded(turnovers))
        .put("disk_ratio", ratio(last, middle, "aging_disk_mb"))
        .put("rss_ratio", ratio(last, middle, "rss_mb"))
        .put("open_files_ratio", ratio(last, middle, "open_files"))
        .put("excess_p99_ratio", ratio(last, middle, "excess_p99_ms"));
    if (turnovers == 0) {
      session.say("Note: nothing was retired. The nodes need an archive and short retentions");
    }
    // The payments so far are gone, even from the archive. Those of a few more seconds are read.
    session.checkBalancesSoFar();
    var _ = session.play(Schedule.warmUp(rate, CHECKED_ROWS));
  }

  /** How many times the run is longer than the part of the record that the nodes now keep. */
  private double turnovers(Session session) {
    var row = session.load().admin().get(Horizon.TABLE.name(), Horizon.KEY, View.LINEARIZABLE);
    Horizon horizon = Horizon.decode(row.value().map(Row::value).orElse(null));
    Duration kept = Duration.between(horizon.retired().sealedAt(), Instant.now());
    return horizon.retiredPeriods() == 0 ? 0 : (double) measured().toMillis() / kept.toMillis();
  }

  private static double ratio(ObjectNode last, ObjectNode middle, String field) {
    return Figures.rounded(last.path(field).asDouble() / middle.path(field).asDouble());
  }
}
