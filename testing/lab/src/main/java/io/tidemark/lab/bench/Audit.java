package io.tidemark.lab.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.lab.load.Load;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.wire.v1.NodeStatus;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
    name = "audit",
    description = {
      "Overlapping full scans of old versions, on the leader and on followers.",
      "They are opened up to half of --seconds back, and held to the end; one is abandoned."
    })
final class Audit extends Scenario {
  Audit() {
    seconds = 600;
  }

  @Override
  void play(Session session) {
    Duration quiet = measured().dividedBy(2);
    Duration opening = quiet.plusSeconds(warmUpSeconds);
    List<String> followers = session.followers();
    try (var auditors = new Auditors(session)) {
      auditors.start(session.load().watch().leader(), opening, quiet, measured());
      auditors.start(followers.getFirst(), opening, quiet.dividedBy(2), measured());
      auditors.start(followers.getLast(), opening, Duration.ZERO, measured());
      auditors.abandonOne(followers.getFirst(), opening, quiet.dividedBy(2));
      Round round = session.play(warmUp(rate).then(rate, quiet).then(rate, measured()));
      session.headline(round);
      ObjectNode summary = session.summary();
      ObjectNode before = round.brief(round.lastPhase() - 1);
      summary.set("before", before);
      summary.put("wait_p99_ratio", ratio(summary, before, "wait_p99_ms"));
      summary.put("excess_p99_ratio", ratio(summary, before, "excess_p99_ms"));
      summary.put("rss_ratio", ratio(summary, before, "rss_mb"));
      summary.put("pins_at_end", pins(session.load()));
      auditors.finish(summary);
    }
  }

  /** Three, those of the live auditors, once the abandoned one has run out. */
  private static int pins(Load load) {
    return load.statuses().stream().mapToInt(NodeStatus::getPins).sum();
  }

  private static double ratio(ObjectNode during, ObjectNode before, String field) {
    return Figures.rounded(during.path(field).asDouble() / before.path(field).asDouble());
  }
}
