package io.tidemark.lab.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.lab.load.Load;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.lab.load.traffic.Traffic;
import io.tidemark.wire.v1.NodeStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "audit",
    description = {
      "Overlapping full scans of old versions, on the leader and on followers.",
      "They are opened up to half of --seconds back, and held to the end; one is abandoned."
    })
final class Audit extends Scenario {
  @Option(
      names = "--cold",
      description = "Page through whole records instead, on several times more data than memory.")
  boolean cold;

  @Option(
      names = "--auditors",
      description = "With --cold: how many, on three nodes (${DEFAULT-VALUE}).")
  int recordAuditors = 8;

  @Option(
      names = "--audit-mb",
      description = "With --cold: the MB a second that they ask of each node (${DEFAULT-VALUE}).")
  int megabytesPerSecond = 50;

  Audit() {
    seconds = 600;
  }

  @Override
  void adjustDefaults(Predicate<String> given) {
    if (cold) {
      Cold.setDefaults(this, given);
    } else if (given.test("--auditors") || given.test("--audit-mb")) {
      throw new IllegalArgumentException("--auditors and --audit-mb need --cold");
    }
  }

  @Override
  void validate() {
    Traffic.within("--auditors", recordAuditors, 1, 48);
    Traffic.within("--audit-mb", megabytesPerSecond, 1, 100_000);
  }

  @Override
  void play(Session session) {
    Duration quiet = measured().dividedBy(2);
    Duration opening = quiet.plusSeconds(warmUpSeconds);
    List<String> followers = session.followers();
    var nodes = List.of(session.load().watch().leader(), followers.getFirst(), followers.getLast());
    var records = new RecordAudit(session.load(), measured());
    long cacheBytes = Cold.dataBytes(traffic) / Cold.COLD_RATIO;
    try (var auditors = new Auditors(session);
        PageCacheDrops drops =
            cold
                ? venue.local().map(on -> new PageCacheDrops(on, cacheBytes)).orElse(null)
                : null) {
      Executor atOpening = CompletableFuture.delayedExecutor(opening.toMillis(), MILLISECONDS);
      var readBefore =
          CompletableFuture.supplyAsync(
              () -> drops == null ? Map.<String, Long>of() : drops.diskReads(), atOpening);
      if (cold) {
        startOnRecords(session.load(), auditors, records, nodes, quiet);
      } else {
        auditors.start(nodes.get(0), opening, quiet, measured());
        auditors.start(nodes.get(1), opening, quiet.dividedBy(2), measured());
        auditors.start(nodes.get(2), opening, Duration.ZERO, measured());
        auditors.abandonOne(nodes.get(1), opening, quiet.dividedBy(2));
      }
      Round round = session.play(warmUp(rate).then(rate, quiet).then(rate, measured()));
      session.headline(round);
      ObjectNode summary = session.summary();
      ObjectNode before = round.brief(round.lastPhase() - 1);
      before.set("wait_stages", round.figures(round.lastPhase() - 1).get("wait_stages"));
      summary.set("before", before);
      summary.put("wait_p99_ratio", ratio(summary, before, "wait_p99_ms"));
      summary.put("excess_p99_ratio", ratio(summary, before, "excess_p99_ms"));
      summary.put("rss_ratio", ratio(summary, before, "rss_mb"));
      summary.put("pins_at_end", pins(session.load()));
      auditors.finish(summary);
      if (drops != null) {
        summary.put("page_cache_mb", cacheBytes >> 20);
        ObjectNode byNode = summary.putObject("disk_read_mb_per_s_by_node");
        Map<String, Long> read = drops.diskReads();
        for (String node : nodes) {
          long bytes = read.getOrDefault(node, 0L) - readBefore.join().getOrDefault(node, 0L);
          byNode.put(node, Figures.rounded(bytes / 1e6 / seconds));
        }
      }
    }
    if (cold && session.isFirst()) {
      records.report(session.summary());
      Cold.reportRatios(session);
    }
  }

  /**
   * Deals the auditors to the nodes. Each round of them opens a younger version than the one
   * before, from the next region if the links are emulated.
   */
  private void startOnRecords(
      Load load, Auditors auditors, RecordAudit records, List<String> nodes, Duration quiet) {
    List<String> regions =
        load.placement().drivers().isEmpty()
            ? load.shared().population().regions()
            : List.of(load.region());
    List<String> dealt =
        IntStream.range(0, recordAuditors).mapToObj(i -> nodes.get(i % nodes.size())).toList();
    for (int i = 0; i < dealt.size(); i++) {
      String node = dealt.get(i);
      int round = i / nodes.size();
      double bytesPerSecond = megabytesPerSecond * 1e6 / Collections.frequency(dealt, node);
      auditors.startOnce(
          regions.get(round % regions.size()),
          node,
          quiet.plusSeconds(warmUpSeconds),
          quiet.dividedBy(round + 1L),
          snapshot -> records.scan(node, snapshot, bytesPerSecond));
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
