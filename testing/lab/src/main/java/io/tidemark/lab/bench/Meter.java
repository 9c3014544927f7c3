package io.tidemark.lab.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.sun.management.OperatingSystemMXBean;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.load.Load;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Counters;
import io.tidemark.wire.v1.NodeStatus;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps the nodes' counters over a run, and says what was spent between two times. Thread-safe. */
final class Meter implements AutoCloseable {
  private static final OperatingSystemMXBean DRIVER =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private static final String CLIENT_THREADS = "tidemark-client";
  private static final String CLIENT_ON_CALLERS = "client-on-callers";

  private final List<Sample> samples = new ArrayList<>();
  private final Map<String, ThreadMeter> nodeThreads = new HashMap<>();
  private final ThreadMeter driverThreads;
  private final Scrapes scrapes;
  private @Nullable String onlyFollower;

  /** One node's status, and the processor time that the driver had used by then. */
  private record Sample(
      long nanos,
      String node,
      boolean leads,
      long leaderTerm,
      TxId committed,
      String limitedBy,
      Counters counters,
      long driverCpuMicros) {}

  /** Two samples in a row from one process. */
  private record Step(Sample first, Sample last) {
    long growth(ToLongFunction<Sample> counter) {
      return counter.applyAsLong(last) - counter.applyAsLong(first);
    }
  }

  /** Only the nodes of a local cluster are measured by thread. */
  Meter(Load load, @Nullable LocalCluster local) {
    scrapes = new Scrapes(load.cluster().nodes());
    var driver = new ThreadTimes(ProcessHandle.current().pid());
    driverThreads =
        new ThreadMeter(
            () -> {
              var groups = new HashMap<>(driver.read());
              long onCallers = load.callerTime().nanos();
              groups.put(CLIENT_ON_CALLERS, onCallers);
              groups.merge("load", -onCallers, Long::sum);
              return groups;
            });
    if (local != null) {
      for (String node : local.file().names()) {
        local
            .process(node)
            .pid()
            .ifPresent(pid -> nodeThreads.put(node, new ThreadMeter(new ThreadTimes(pid)::read)));
      }
    }
  }

  synchronized void record(NodeStatus status) {
    long commits = status.getCommitted().getSeqno();
    ThreadMeter threads = nodeThreads.get(status.getNode());
    if (threads != null) {
      threads.sampleIfDue(commits);
    }
    if (status.getRole().equals("leader")) {
      driverThreads.sampleIfDue(commits);
    }

    samples.add(
        new Sample(
            System.nanoTime(),
            status.getNode(),
            status.getRole().equals("leader"),
            status.getLeader().isEmpty() ? 0 : status.getTerm(),
            Wire.txId(status.getCommitted()),
            status.getLimitedBy(),
            status.getCounters(),
            DRIVER.getProcessCpuTime() / 1000));
  }

  /** The first version that this node was seen to have committed at or after a time. */
  synchronized Optional<TxId> committedAt(String node, long nanos) {
    return samples.stream()
        .filter(sample -> sample.node().equals(node) && sample.nanos() - nanos >= 0)
        .map(Sample::committed)
        .findFirst();
  }

  /** Leaves all other followers out of the figures. */
  synchronized void describeOnly(String follower) {
    onlyFollower = follower;
  }

  /** How many files a node had waiting for compaction, at each sample between two times. */
  synchronized List<Long> level0Files(String node, long fromNanos, long toNanos) {
    return span(fromNanos, toNanos).stream()
        .filter(sample -> sample.node().equals(node))
        .map(sample -> sample.counters().getLevel0Files())
        .toList();
  }

  /** The most memory that any node may use. */
  synchronized long memoryAllowedBytes() {
    return most(samples, Counters::getMemoryAllowedBytes);
  }

  /** The nodes' figures between two values of {@link System#nanoTime}. */
  synchronized ObjectNode between(long fromNanos, long toNanos) {
    List<Sample> span = span(fromNanos, toNanos);
    List<Step> leading = steps(span, true);
    List<Step> following =
        steps(span, false).stream()
            .filter(step -> onlyFollower == null || step.last().node().equals(onlyFollower))
            .toList();
    long terms =
        span.stream().mapToLong(Sample::leaderTerm).filter(term -> term > 0).distinct().count();
    ObjectNode figures = Json.MAPPER.createObjectNode();
    figures
        .put("leader_changes", Math.max(0, terms - 1))
        .put("replicated_bytes_per_tx", perCommit(leading, s -> s.counters().getLogBytes()))
        .put("leader_sent_bytes_per_tx", perCommit(leading, s -> s.counters().getReplicatedBytes()))
        .put("leader_cpu_us_per_tx", perCommit(leading, s -> s.counters().getCpuMicros()))
        .put("follower_cpu_us_per_tx", perCommit(following, s -> s.counters().getCpuMicros()))
        .put("driver_cpu_us_per_tx", perCommit(leading, Sample::driverCpuMicros))
        .put("peak_rss_mb", most(span, Counters::getPeakRssBytes) >> 20)
        .put("rss_mb", most(span, Counters::getRssBytes) >> 20)
        .put("data_disk_mb", most(span, Counters::getDataDiskBytes) >> 20)
        .put("aging_disk_mb", most(span, c -> c.getDataDiskBytes() - c.getUndatedIdBytes()) >> 20)
        .put("open_files", most(span, Counters::getOpenFiles))
        .put("history_mb", most(span, Counters::getHistoryBytes) >> 20)
        .put("writes_shed", total(leading, s -> s.counters().getWritesShed()));
    Multiset<String> limits = HashMultiset.create();
    leading.stream()
        .map(step -> step.last().limitedBy())
        .filter(why -> !why.isEmpty())
        .forEach(limits::add);
    limits.stream()
        .max(Comparator.comparingInt(limits::count))
        .ifPresent(why -> figures.put("limited_by", why));
    if (!leading.isEmpty()) {
      Sample last = leading.getLast().last();
      figures
          .put("leader", last.node())
          .put("leader_connections", last.counters().getConnections());
      threads(last.node(), fromNanos, toNanos)
          .ifPresent(groups -> figures.set("leader_threads", groups));
    }
    following.stream()
        .collect(
            Collectors.groupingBy(
                step -> step.last().node(),
                Collectors.collectingAndThen(
                    Collectors.toList(),
                    steps -> perCommit(steps, s -> s.counters().getCpuMicros()))))
        .entrySet()
        .stream()
        .max(Map.Entry.comparingByValue())
        .ifPresent(
            busiest -> {
              figures
                  .put("busiest_follower", busiest.getKey())
                  .put("busiest_follower_cpu_us_per_tx", busiest.getValue());
              threads(busiest.getKey(), fromNanos, toNanos)
                  .ifPresent(groups -> figures.set("busiest_follower_threads", groups));
            });
    ObjectNode driver = driverThreads.between(fromNanos, toNanos);
    double client =
        driver.path(CLIENT_THREADS).asDouble(0) + driver.path(CLIENT_ON_CALLERS).asDouble(0);
    figures.put("client_cpu_us_per_tx", Figures.rounded(client)).set("driver_threads", driver);
    scrapes.describe(fromNanos, toNanos, figures);
    return figures;
  }

  @Override
  public void close() {
    scrapes.close();
  }

  private List<Sample> span(long fromNanos, long toNanos) {
    return samples.stream()
        .filter(s -> s.nanos() - fromNanos >= 0 && s.nanos() - toNanos < 0)
        .toList();
  }

  private Optional<ObjectNode> threads(String node, long fromNanos, long toNanos) {
    return Optional.ofNullable(nodeThreads.get(node))
        .map(meter -> meter.between(fromNanos, toNanos));
  }

  private static List<Step> steps(List<Sample> span, boolean leading) {
    Map<String, Sample> latest = new HashMap<>();
    List<Step> steps = new ArrayList<>();
    for (Sample sample : span) {
      Sample before = latest.put(sample.node(), sample);
      if (before != null
          && before.leads() == leading
          && sample.leads() == leading
          && before.counters().getUptimeMs() <= sample.counters().getUptimeMs()) {
        steps.add(new Step(before, sample));
      }
    }
    return steps;
  }

  private static double perCommit(List<Step> steps, ToLongFunction<Sample> counter) {
    long commits = total(steps, sample -> sample.committed().seqno());
    return commits == 0 ? 0 : Figures.rounded((double) total(steps, counter) / commits);
  }

  private static long total(List<Step> steps, ToLongFunction<Sample> counter) {
    return steps.stream().mapToLong(step -> step.growth(counter)).sum();
  }

  private static long most(List<Sample> span, ToLongFunction<Counters> counter) {
    return span.stream().map(Sample::counters).mapToLong(counter).max().orElse(0);
  }
}
