package io.tidemark.server.metrics;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.util.EventLoopGroups;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerListener;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tidemark.replica.answer.Rehearsals;
import io.tidemark.replica.start.ReadyCheck;
import io.tidemark.replica.start.ReadyCheck.Duty;
import io.tidemark.replica.status.WriteStage;
import io.tidemark.server.config.Address;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.UnmetCheck;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Answers {@code /livez}, {@code /readyz}, {@code /readyz/reads} and {@code /metrics}. */
public final class Probes {
  private static final MediaType PROMETHEUS_TEXT =
      MediaType.parse("text/plain; version=0.0.4; charset=utf-8");

  private record Check(String name, boolean passed, String otherwise) {
    @Override
    public String toString() {
      return passed ? "[+]" + name + " ok\n" : "[-]" + name + " failed: " + otherwise + "\n";
    }
  }

  /** The JVM holds its listener, and through that all of the node's parts, until it is closed. */
  private final JvmGcMetrics collections = new JvmGcMetrics();

  private final Supplier<CompletableFuture<NodeStatus>> status;
  private final Supplier<Instant> certificateExpiry;
  private final PrometheusMeterRegistry registry;
  private final StatusMeters meters;
  private volatile boolean coreAnswered;

  /** {@code status} fails if the core thread does not answer in time. */
  public Probes(
      Supplier<CompletableFuture<NodeStatus>> status,
      Supplier<Instant> certificateExpiry,
      PrometheusMeterRegistry registry) {
    this.status = status;
    this.certificateExpiry = certificateExpiry;
    this.registry = registry;
    this.meters = new StatusMeters(registry);
    Gauge.builder("tidemark.live", () -> coreAnswered ? 1 : 0)
        .description("The core thread answered; if not, the other figures are stale")
        .register(registry);
    Gauge.builder(
            "tidemark.certificate.expiry.timestamp.seconds",
            () -> certificateExpiry.get().getEpochSecond())
        .description("When this node's certificate runs out")
        .register(registry);
    List.of(
            new StageMeters(),
            new ProcessorMetrics(),
            new UptimeMetrics(),
            new FileDescriptorMetrics(),
            new JvmMemoryMetrics(),
            collections)
        .forEach(binder -> binder.bindTo(registry));
  }

  /** A server for these probes, not yet started. */
  public Server server(Address address) {
    return Server.builder()
        .serverListener(ServerListener.builder().whenStopped(_ -> collections.close()).build())
        .http(address.resolve())
        .workerGroup(EventLoopGroups.newEventLoopGroup(1, "probes", true), true)
        .maxNumConnections(256)
        .maxRequestLength(1024)
        .meterRegistry(new CompositeMeterRegistry())
        .disableServerHeader()
        .service("/livez", withStatus(status -> verdict(List.of(core(status)))))
        .service("/readyz", withStatus(status -> readiness(status, Duty.WRITES)))
        .service("/readyz/reads", withStatus(status -> readiness(status, Duty.READS)))
        .service("/metrics", withStatus(this::metrics))
        .build();
  }

  private HttpService withStatus(Function<Optional<NodeStatus>, HttpResponse> answer) {
    return (_, _) ->
        HttpResponse.of(
            status.get().handle((known, _) -> answer.apply(Optional.ofNullable(known))));
  }

  private static Check core(Optional<NodeStatus> status) {
    return new Check("core", status.isPresent(), "the core thread does not answer");
  }

  /**
   * Prints the checks that the duty needs. Those of the core and the certificate are made here,
   * since a node that fails either cannot give a status.
   */
  private HttpResponse readiness(Optional<NodeStatus> status, Duty duty) {
    List<Check> checks = new ArrayList<>(List.of(core(status)));
    for (ReadyCheck check : ReadyCheck.values()) {
      if (check.blocks().compareTo(duty) <= 0) {
        checks.add(
            status
                .map(known -> outcome(check, known))
                .orElseGet(() -> new Check(check.label(), false, "unknown without the core")));
      }
    }
    if (status.filter(Probes::isDrained).isPresent()) {
      checks.add(new Check("in_service", false, "an admin has drained this node"));
    }
    if (status.filter(NodeStatus::getRehearsal).isPresent()) {
      checks.add(new Check("real", false, Rehearsals.SERVES_NO_BANK));
    }
    Instant expiry = certificateExpiry.get();
    checks.add(new Check("certificate", Instant.now().isBefore(expiry), "expired at " + expiry));
    return verdict(checks);
  }

  private static boolean isDrained(NodeStatus own) {
    return own.getDrainedList().contains(own.getNode()) && !own.getLeader().equals(own.getNode());
  }

  private static Check outcome(ReadyCheck check, NodeStatus status) {
    Optional<String> failure =
        status.getUnmetList().stream()
            .filter(unmet -> unmet.getCheck().equals(check.label()))
            .map(UnmetCheck::getReason)
            .findFirst();
    return new Check(check.label(), failure.isEmpty(), failure.orElse(""));
  }

  private static HttpResponse verdict(List<Check> checks) {
    boolean passed = checks.stream().allMatch(Check::passed);
    return HttpResponse.of(
        passed ? HttpStatus.OK : HttpStatus.SERVICE_UNAVAILABLE,
        MediaType.PLAIN_TEXT_UTF_8,
        checks.stream().map(Check::toString).collect(Collectors.joining()));
  }

  private HttpResponse metrics(Optional<NodeStatus> status) {
    return HttpResponse.of(HttpStatus.OK, PROMETHEUS_TEXT, scrape(status));
  }

  /** The text of {@code /metrics}, given the status if the core has answered. */
  public String scrape(Optional<NodeStatus> status) {
    coreAnswered = status.isPresent();
    status.ifPresent(meters::update);
    return registry.scrape();
  }

  /** How long the log's syncs take. */
  public Timer syncs() {
    return registry.get(StageMeters.NAME).tag("stage", WriteStage.SYNC.label()).timer();
  }
}
