package io.tidemark.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.admin.Inventory;
import io.tidemark.lab.load.Call;
import io.tidemark.lab.load.report.Figures;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URLConnection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Pattern;

/**
 * Reads the nodes' metrics during a run, to say where writes waited. A node whose operations port
 * is out of reach, or whose release lacks a metric, is left out.
 */
final class Scrapes implements AutoCloseable {
  private static final int PERIOD_MILLIS = 3000;
  private static final Pattern WANTED =
      Pattern.compile(
          "(?m)^tidemark_((?:write_stage_seconds|gate_wait_seconds_total|procedure_\\w+_total)"
              + "\\{.*}|writes_admitted_total) (\\S+)$");
  private static final String GATE = "gate_wait_seconds_total{gate=\"";

  /** One node's series, each under its name and labels. */
  record Scrape(long nanos, String node, Map<String, Double> series) {
    double seconds(String stage, String quantile) {
      return series.getOrDefault(
          "write_stage_seconds{stage=\"%s\",quantile=\"%s\"}".formatted(stage, quantile), 0.0);
    }
  }

  private final Queue<Scrape> scrapes = new ConcurrentLinkedQueue<>();
  private final List<Thread> threads;

  Scrapes(List<Inventory.Node> nodes) {
    threads = nodes.stream().map(node -> Thread.startVirtualThread(() -> poll(node))).toList();
  }

  /** Adds to the figures of the same span, which name the leader and the busiest follower. */
  void describe(long fromNanos, long toNanos, ObjectNode figures) {
    List<Scrape> span =
        scrapes.stream()
            .filter(s -> s.nanos() - fromNanos >= 0 && s.nanos() - toNanos < 0)
            .toList();
    List<Scrape> leader = of(span, figures.path("leader").asText(""));
    List<Scrape> follower = of(span, figures.path("busiest_follower").asText(""));
    List.of("run", "proposed").forEach(stage -> describeStage(stage, follower, figures));
    List.of("sequence", "commit", "sync").forEach(stage -> describeStage(stage, leader, figures));

    Map<String, Double> all = new TreeMap<>();
    for (String node : span.stream().map(Scrape::node).distinct().sorted().toList()) {
      Map<String, Double> own = rates(of(span, node));
      own.forEach((name, rate) -> all.merge(name, rate, Double::sum));
      Double admitted = own.get("writes_admitted_total");
      if (admitted != null) {
        figures.withObjectProperty("writes_per_s_by_node").put(node, Math.round(admitted));
      }
    }
    all.forEach(
        (name, writesHeld) -> {
          if (name.startsWith(GATE) && writesHeld >= 1) {
            String gate = name.substring(GATE.length(), name.lastIndexOf('"'));
            figures.withObjectProperty("gates").put(gate, Math.round(writesHeld));
          }
        });
    String revise = "_total{procedure=\"" + Call.REVISE + "\"}";
    double calls = all.getOrDefault("procedure_calls" + revise, 0.0);
    if (calls > 0) {
      double runs = rates(leader).getOrDefault("procedure_runs" + revise, 0.0);
      double seconds = rates(leader).getOrDefault("procedure_run_seconds" + revise, 0.0);
      figures
          .put("leader_runs_per_revision", Figures.rounded(runs / calls))
          .put("leader_run_us_per_revision", Figures.rounded(seconds * 1e6 / calls));
    }
  }

  /**
   * Adds a stage's median and p99. A scrape covers the few seconds before it, so the middle value
   * of the scrapes stands for the span. A scrape whose p99 is 0 had no samples, and is left out.
   */
  static void describeStage(String stage, List<Scrape> span, ObjectNode figures) {
    List<Scrape> sampled = span.stream().filter(s -> s.seconds(stage, "0.99") > 0).toList();
    if (sampled.isEmpty()) {
      return;
    }
    for (String quantile : List.of("0.5", "0.99")) {
      double[] seconds =
          sampled.stream().mapToDouble(s -> s.seconds(stage, quantile)).sorted().toArray();
      figures
          .withObjectProperty("wait_stages")
          .withArrayProperty(stage)
          .add(Figures.rounded(seconds[seconds.length / 2] * 1000));
    }
  }

  private static List<Scrape> of(List<Scrape> span, String node) {
    return span.stream().filter(scrape -> scrape.node().equals(node)).toList();
  }

  /** How much each of one node's series grew in a second. */
  private static Map<String, Double> rates(List<Scrape> span) {
    Map<String, Double> rates = new HashMap<>();
    if (span.size() > 1) {
      double seconds = (span.getLast().nanos() - span.getFirst().nanos()) / 1e9;
      Map<String, Double> first = span.getFirst().series();
      span.getLast()
          .series()
          .forEach(
              (name, last) -> rates.put(name, (last - first.getOrDefault(name, 0.0)) / seconds));
    }
    return rates;
  }

  private void poll(Inventory.Node node) {
    try {
      while (true) {
        scrape(node);
        Thread.sleep(PERIOD_MILLIS);
      }
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  private void scrape(Inventory.Node node) {
    try {
      URLConnection connection =
          node.operations().resolve("/metrics").toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(PERIOD_MILLIS);
      connection.setReadTimeout(PERIOD_MILLIS);
      try (InputStream in = connection.getInputStream()) {
        Map<String, Double> series = new HashMap<>();
        WANTED
            .matcher(new String(in.readAllBytes(), UTF_8))
            .results()
            .forEach(line -> series.put(line.group(1).intern(), Double.valueOf(line.group(2))));
        scrapes.add(new Scrape(System.nanoTime(), node.name(), Map.copyOf(series)));
      }
    } catch (IOException _) {
      // The node is down, or the driver cannot reach that port.
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
