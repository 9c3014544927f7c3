package io.tidemark.lab.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.tidemark.lab.load.drive.Schedule;
import picocli.CommandLine.Command;

@Command(name = "steady", description = "The reference traffic at one rate.")
class Steady extends Scenario {
  /** A long run is also reported in parts, to show what grows with time. */
  private static final int LEAST_PART_SECONDS = 120;

  private static final int MOST_PARTS = 10;

  @Override
  void play(Session session) {
    int parts = Math.clamp(seconds / LEAST_PART_SECONDS, 1, MOST_PARTS);
    Schedule schedule = warmUp(rate);
    int first = schedule.phases().size();
    for (int part = 0; part < parts; part++) {
      schedule = schedule.then(rate, measured().dividedBy(parts));
    }
    Round round = session.play(schedule);
    session.headline(round.joinedFrom(first));
    if (parts > 1) {
      ArrayNode rows = session.summary().putArray("parts");
      for (int part = 0; part < parts; part++) {
        rows.add(round.brief(first + part));
      }
    }
  }
}
