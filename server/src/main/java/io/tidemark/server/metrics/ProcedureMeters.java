package io.tidemark.server.metrics;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.store.watch.RunCounts;
import io.tidemark.wire.v1.Traffic;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * The metrics of each procedure. Calls count on the node that answers them, and runs on the node
 * that runs them, so sum both over the cluster. Only a name that is known to exist gets meters.
 */
public final class ProcedureMeters {
  /** Stands for the writes that call no procedure. */
  public static final String NO_PROCEDURE = "commit";

  private record Calls(Counter all, Counter declined, Counter failed) {}

  private final MeterRegistry registry;
  private final SweepRefusals sweepRefusals = new SweepRefusals(System::nanoTime);
  private final Map<String, Calls> calls = new ConcurrentHashMap<>();
  private final Map<String, RunCounts> runs = new ConcurrentHashMap<>();
  private final Map<String, Waits> waits =
      new ConcurrentHashMap<>(Map.of(NO_PROCEDURE, new Waits()));

  public ProcedureMeters(PrometheusMeterRegistry registry) {
    this.registry = registry;
    registry.getPrometheusRegistry().register((Collector) this::histogram);
  }

  /** Publishes the runs of a procedure. Call it once for each. */
  public void bindRuns(String procedure, RunCounts counts) {
    var _ = callsOf(procedure);
    runs.put(procedure, counts);
    bind("runs", "Runs here, reruns and queries included", procedure, counts.runs(), 1);
    bind("reruns", "Runs that followed a lost race", procedure, counts.reruns(), 1);
    bind("run.seconds", "The time that runs took", procedure, counts.nanos(), 1e-9);
  }

  public void answered(String procedure, boolean declined) {
    Calls counters = callsOf(procedure);
    counters.all().increment();
    if (declined) {
      counters.declined().increment();
    }
  }

  public void refused(String procedure, ErrorCode code) {
    boolean ran = code == ErrorCode.PROCEDURE_FAILED;
    Calls counters = calls.get(procedure);
    if (counters != null) {
      counters.all().increment();
      counters.failed().increment(ran ? 1 : 0);
    }
  }

  /** Counts a sweep's call that was Committed. */
  public void swept(String procedure, boolean declined) {
    answered(procedure, declined);
    sweepRefusals.committed(procedure);
  }

  /** Counts a sweep's call that was refused, and returns whether that was as a failure. */
  public boolean sweepRefused(String procedure, TidemarkException reason) {
    boolean failed = sweepRefusals.refused(procedure, reason);
    Calls counters = callsOf(procedure);
    counters.all().increment();
    counters.failed().increment(failed ? 1 : 0);
    return failed;
  }

  public List<String> sweepWarnings() {
    return sweepRefusals.warnings();
  }

  /** Counts a write's wait from its arrival until it was Committed. */
  public void committed(String procedure, long waitNanos) {
    Waits known = waits.get(procedure);
    (known != null ? known : waits.computeIfAbsent(procedure, _ -> new Waits())).add(waitNanos);
  }

  /** The runs here, of all procedures, that followed a lost race. */
  public long reruns() {
    return runs.values().stream().mapToLong(counts -> counts.reruns().sum()).sum();
  }

  public List<Traffic.OfProcedure> counts() {
    return calls.keySet().stream().map(this::countsOf).toList();
  }

  private Traffic.OfProcedure countsOf(String procedure) {
    Calls answered = callsOf(procedure);
    var counts =
        Traffic.OfProcedure.newBuilder()
            .setName(procedure)
            .setCalls((long) answered.all().count())
            .setDeclines((long) answered.declined().count())
            .setFailures((long) answered.failed().count());
    RunCounts ran = runs.get(procedure);
    if (ran != null) {
      counts.setRuns(ran.runs().sum()).setReruns(ran.reruns().sum());
      counts.setRunMicros(ran.nanos().sum() / 1000);
    }
    return counts.build();
  }

  private HistogramSnapshot histogram() {
    HistogramSnapshot.Builder histogram =
        HistogramSnapshot.builder()
            .name("tidemark_write_wait_seconds")
            .help("From a write's arrival here until it was Committed");
    waits.forEach((name, each) -> histogram.dataPoint(each.snapshot(Labels.of("procedure", name))));
    return histogram.build();
  }

  private Calls callsOf(String procedure) {
    Calls known = calls.get(procedure);
    return known != null
        ? known
        : calls.computeIfAbsent(
            procedure,
            _ ->
                new Calls(
                    counter("calls", "Calls answered here", procedure),
                    counter("declines", "Calls that were declined", procedure),
                    counter(
                        "failures",
                        "Calls that threw or ran out of time, and refused sweeps",
                        procedure)));
  }

  private Counter counter(String name, String description, String procedure) {
    return Counter.builder("tidemark.procedure." + name)
        .description(description)
        .tag("procedure", procedure)
        .register(registry);
  }

  private void bind(String name, String description, String procedure, LongAdder sum, double unit) {
    FunctionCounter.builder("tidemark.procedure." + name, sum, adder -> adder.sum() * unit)
        .description(description)
        .tag("procedure", procedure)
        .register(registry);
  }
}
