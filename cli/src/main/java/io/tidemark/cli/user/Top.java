package io.tidemark.cli.user;

import static io.tidemark.cli.slowness.Pace.round;

import io.tidemark.cli.slowness.Cause;
import io.tidemark.cli.slowness.Diagnosis;
import io.tidemark.cli.slowness.Pace;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Traffic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster did between two rounds of statuses. Every count is per second, summed over the
 * nodes. Those of whom a node has heard since it started are listed, the busiest first.
 *
 * @param oldestPendingMs the age of the oldest version that any node has not seen committed
 */
record Top(
    boolean writable,
    boolean takesPayments,
    @Nullable String limitedBy,
    List<Cause> causes,
    long oldestPendingMs,
    Writes total,
    List<Writes> banks,
    List<Calls> procedures,
    List<ClusterStatus.Node> nodes) {

  /**
   * One identity's writes. A wait lasts from a write's arrival at a node until it is Committed, and
   * is null if there was none.
   *
   * @param committed declines included
   */
  record Writes(
      String name,
      double committed,
      @Nullable Double waitP50Ms,
      @Nullable Double waitP99Ms,
      double declines,
      double refusals) {}

  /**
   * One procedure.
   *
   * @param runMicros the mean time of a run
   */
  record Calls(
      String name,
      double calls,
      double reruns,
      double declines,
      double failures,
      @Nullable Double runMicros) {}

  static Top between(
      Map<String, NodeStatus> before,
      Map<String, NodeStatus> after,
      Diagnosis.@Nullable HotKey hottest) {
    Map<String, double[]> identities = new TreeMap<>();
    Map<String, double[]> procedures = new TreeMap<>();
    after.forEach(
        (node, now) -> {
          NodeStatus then = before.getOrDefault(node, now);
          long millis = now.getCounters().getUptimeMs() - then.getCounters().getUptimeMs();
          // A node that has restarted counts afresh, so it shows from the next round on.
          if (millis > 0 && now.getTraffic().getBoot() == then.getTraffic().getBoot()) {
            addGrowth(identities, ofIdentities(then), ofIdentities(now), millis);
            addGrowth(procedures, ofProcedures(then), ofProcedures(now), millis);
          }
        });
    List<Long> bounds = after.values().iterator().next().getTraffic().getWaitBoundsMsList();
    double[] total = identities.values().stream().reduce(new double[bounds.size() + 3], Top::sum);
    ClusterStatus status = ClusterStatus.of(after, FolderKey.UNKNOWN, hottest);
    return new Top(
        status.writable(),
        status.takesPayments(),
        status.limitedBy(),
        status.causes(),
        after.values().stream().mapToLong(NodeStatus::getOldestPendingMs).max().orElse(0),
        writes("all", total, bounds),
        identities.entrySet().stream()
            .map(each -> writes(each.getKey(), each.getValue(), bounds))
            .sorted(Comparator.comparingDouble(row -> -row.committed - row.refusals))
            .toList(),
        procedures.entrySet().stream()
            .map(each -> calls(each.getKey(), each.getValue()))
            .sorted(Comparator.comparingDouble(row -> -row.calls))
            .toList(),
        status.nodes());
  }

  String text(int mostBanks) {
    List<List<String>> bankRows = new ArrayList<>();
    bankRows.add(List.of("BANK", "COMMITTED/S", "P50 MS", "P99 MS", "DECLINES/S", "REFUSALS/S"));
    Stream.concat(Stream.of(total), banks.stream().limit(mostBanks))
        .map(w -> row(w.name, w.committed, w.waitP50Ms, w.waitP99Ms, w.declines, w.refusals))
        .forEach(bankRows::add);
    List<List<String>> callRows = new ArrayList<>();
    callRows.add(List.of("PROCEDURE", "CALLS/S", "RERUNS/S", "DECLINES/S", "FAILURES/S", "US/RUN"));
    procedures.stream()
        .filter(c -> c.calls > 0 || c.runMicros != null)
        .map(c -> row(c.name, c.calls, c.reruns, c.declines, c.failures, c.runMicros))
        .forEach(callRows::add);
    List<List<String>> nodeRows = new ArrayList<>();
    nodeRows.add(List.of("NODE", "ROLE", "LAG", "NOTE"));
    for (ClusterStatus.Node node : nodes) {
      nodeRows.add(
          List.of(
              node.name(),
              Objects.toString(node.role(), "-"),
              Objects.toString(node.lag(), "-"),
              ClusterStatus.note(node)));
    }
    String heading =
        "Writes are %s%s. Oldest Pending: %d ms"
                .formatted(
                    ClusterStatus.writes(writable, takesPayments),
                    limitedBy == null ? "" : ", limited by " + limitedBy,
                    oldestPendingMs)
            + causes.stream()
                .map(cause -> System.lineSeparator() + "Slow: " + cause.text())
                .collect(Collectors.joining());
    String gap = System.lineSeparator().repeat(2);
    return Stream.of(bankRows, callRows, nodeRows)
        .filter(rows -> rows.size() > 1)
        .map(Text::table)
        .collect(Collectors.joining(gap, heading + gap, System.lineSeparator()));
  }

  /** The declines, the refusals, and then the buckets of waits. */
  private static Map<String, double[]> ofIdentities(NodeStatus status) {
    Map<String, double[]> counts = new TreeMap<>();
    for (Traffic.OfIdentity each : status.getTraffic().getIdentitiesList()) {
      Stream<Long> errors = Stream.of(each.getDeclines(), each.getRefusals());
      counts.put(
          each.getName(),
          Stream.concat(errors, each.getWaitsList().stream()).mapToDouble(n -> n).toArray());
    }
    return counts;
  }

  private static Writes writes(String name, double[] rates, List<Long> bounds) {
    Pace pace = Pace.of(DoubleStream.of(rates).skip(2).toArray(), bounds);
    return new Writes(
        name,
        pace.perSecond(),
        pace.waitP50Ms(),
        pace.waitP99Ms(),
        round(rates[0]),
        round(rates[1]));
  }

  /** In the order that {@link #calls} reads. */
  private static Map<String, double[]> ofProcedures(NodeStatus status) {
    Map<String, double[]> counts = new TreeMap<>();
    for (Traffic.OfProcedure p : status.getTraffic().getProceduresList()) {
      Stream<Long> all =
          Stream.of(
              p.getCalls(),
              p.getReruns(),
              p.getDeclines(),
              p.getFailures(),
              p.getRuns(),
              p.getRunMicros());
      counts.put(p.getName(), all.mapToDouble(n -> n).toArray());
    }
    return counts;
  }

  private static Calls calls(String name, double[] rates) {
    Double mean = rates[4] == 0 ? null : Double.valueOf(round(rates[5] / rates[4]));
    return new Calls(
        name, round(rates[0]), round(rates[1]), round(rates[2]), round(rates[3]), mean);
  }

  private static void addGrowth(
      Map<String, double[]> rates,
      Map<String, double[]> then,
      Map<String, double[]> now,
      long millis) {
    now.forEach(
        (name, counts) -> {
          double[] earlier = then.getOrDefault(name, new double[counts.length]);
          IntStream places = IntStream.range(0, counts.length);
          rates.merge(
              name,
              places.mapToDouble(i -> (counts[i] - earlier[i]) * 1000 / millis).toArray(),
              Top::sum);
        });
  }

  private static double[] sum(double[] a, double[] b) {
    return IntStream.range(0, Math.min(a.length, b.length)).mapToDouble(i -> a[i] + b[i]).toArray();
  }

  private static List<String> row(String name, @Nullable Double... figures) {
    List<String> cells = new ArrayList<>(List.of(name));
    for (Double figure : figures) {
      cells.add(figure == null ? "-" : String.format(Locale.ROOT, "%,.1f", figure));
    }
    return cells;
  }
}
