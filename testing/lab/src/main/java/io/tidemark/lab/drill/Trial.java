package io.tidemark.lab.drill;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.admin.Await;
import io.tidemark.admin.Nodes;
import io.tidemark.api.TidemarkException;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.history.Event;
import io.tidemark.lab.history.History;
import io.tidemark.lab.history.check.Checker;
import io.tidemark.lab.history.check.Violation;
import io.tidemark.lab.history.probe.Probes;
import io.tidemark.lab.load.Load;
import io.tidemark.lab.load.NamedLimits;
import io.tidemark.lab.load.PaymentProof;
import io.tidemark.lab.load.drive.Drive;
import io.tidemark.lab.load.drive.Settled;
import io.tidemark.lab.load.measure.Tally;
import io.tidemark.lab.load.measure.Timeline;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.lab.load.report.Report;
import io.tidemark.lab.load.traffic.Order;
import io.tidemark.lab.load.traffic.Traffic;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Bank traffic and probes on one cluster, from a warm start to the verdict on all they saw. */
final class Trial implements AutoCloseable {
  /** Long enough to see whether the last backlog clears. */
  private static final Duration COOL_DOWN = Duration.ofSeconds(2);

  private static final Duration BACKLOG_PATIENCE = Duration.ofSeconds(20);

  /** A node has this long for its digest, for each so many accounts. */
  private static final Duration DIGEST_TIME = Duration.ofMinutes(5);

  private static final int ACCOUNTS_IN_DIGEST_TIME = 20_000_000;

  final History history = new History();
  final NamedLimits limits = new NamedLimits();
  final Load load;
  final Probes probes;

  private final Settings settings;
  private final Driver driver;
  private final Drive drive;
  private final Report report;
  private final CommitSampler sampler = new CommitSampler(history);
  private final List<Consumer<Timeline>> measurements = new ArrayList<>();
  private final Delays delays;
  private final AtomicReference<PaymentProof.@Nullable Paid> firstPaid = new AtomicReference<>();
  private final long originNanos;
  private final long startNanos;

  /**
   * Returns once the accounts are open and the load is warm.
   *
   * @param warmShare the share of the rate that the warm-up reaches, from which the load then jumps
   */
  Trial(
      String name,
      Supplier<ClusterFile> cluster,
      Nodes nodes,
      Traffic traffic,
      double warmShare,
      Settings settings)
      throws IOException {
    this.settings = settings;
    driver = new Driver(cluster.get(), traffic, settings);
    load = driver.load;
    report = new Report(name, "tidemark", settings.seed(), load.violations());
    figures()
        .put("voters", nodes.names().size())
        .put("accounts", settings.accounts())
        .put("rate", settings.rate())
        .put("drivers", load.placement().count());
    try {
      timed("accounts_opened_in_s", () -> load.openAccounts(settings.progress()));
      timed("books_read_in_s", load::markStart);
      load.watch().listen(limits::record);
      probes = new Probes(cluster, nodes, history, settings.seed());
    } catch (RuntimeException e) {
      driver.close(); // Or the other drivers would wait for this one.
      throw e;
    }
    probes.start();
    drive = driver.start(warmShare, sampler.andThen(this::keepFirstPayment));
    delays = driver.delays();
    originNanos = System.nanoTime() - drive.elapsedNanos();
    note("warming up to " + Math.round(settings.rate() * warmShare) + " writes a second");
    Await.sleep(settings.warmUp().minusNanos(now()));
    startNanos = now();
  }

  /** The time on the scale of the load's timeline. */
  long now() {
    return drive.elapsedNanos();
  }

  /** Keeps the delays from now on apart from those before, and returns the time. */
  long beginSpan() {
    long nanos = now();
    delays.beginSpanAt(originNanos + nanos);
    return nanos;
  }

  /** Adds the delays between two times from {@link #beginSpan}. Call it in a measurement. */
  void describeDelays(long fromNanos, long toNanos, ObjectNode figures) {
    delays.describe(originNanos + fromNanos, originNanos + toNanos, figures);
  }

  /** Adds a fault to the report's list with its delays, likewise, and returns its entry. */
  ObjectNode listFault(String name, long fromNanos, long toNanos) {
    ObjectNode entry = figures().withArrayProperty("faults").addObject().put("name", name);
    describeDelays(fromNanos, toNanos, entry);
    return entry;
  }

  /** The one of these nodes that the most traffic depends on. */
  String nearestToLargestBank(List<String> among) {
    ClusterFile cluster = load.cluster();
    String home = load.shared().population().region(0);
    return Collections.min(
        among,
        Comparator.comparing(
            node -> cluster.roundTripsMs().between(home, cluster.node(node).region())));
  }

  /** Gives an earlier fault's backlog time to clear, so that it is not charged to the next one. */
  void letBacklogClear() {
    try {
      Await.until(
          "the backlog to clear",
          BACKLOG_PATIENCE,
          () -> drive.unanswered() < settings.rate() / 4 + 10);
    } catch (Await.Timeout e) {
      note("going on with a backlog of " + drive.unanswered() + " writes");
    }
  }

  /** The first transfer of the load that paid another account. */
  PaymentProof.Paid earlyPayment() {
    return Await.value("a payment", BACKLOG_PATIENCE, () -> Optional.ofNullable(firstPaid.get()));
  }

  private void keepFirstPayment(Settled write) {
    if (firstPaid.get() == null
        && write.order() instanceof Order.Transfer transfer
        && !transfer.from().equals(transfer.to())
        && write.answer().decline() == null) {
      firstPaid.set(new PaymentProof.Paid(write.answer().id(), transfer));
    }
  }

  private void timed(String figure, Runnable step) {
    long start = System.nanoTime();
    step.run();
    figures().put(figure, Figures.rounded((System.nanoTime() - start) / 1e9));
  }

  /** Prints how the load fares, and what the nodes name as their limits, until it is closed. */
  ExecutorService showProgressEvery(Duration period) {
    var timer = Executors.newSingleThreadScheduledExecutor();
    var _ = timer.scheduleAtFixedRate(this::showProgress, 0, period.toMillis(), MILLISECONDS);
    return timer;
  }

  private void showProgress() {
    Drive.Sample sample = drive.sample();
    settings
        .progress()
        .accept(
            "%6.1f s  %,7.0f committed/s, %,d unanswered, leader %s%s"
                .formatted(
                    history.now() / 1e9,
                    sample.committedPerSecond(),
                    sample.unanswered(),
                    load.watch().leader(),
                    limits.describeLatest()));
  }

  /** The report's fields. */
  ObjectNode figures() {
    return report.summary();
  }

  /** Takes a figure from the load's timeline, once that is complete. */
  void measure(Consumer<Timeline> measurement) {
    measurements.add(measurement);
  }

  void note(String what) {
    history.add(new Event.Note(history.instant(""), what));
    settings.progress().accept("%6.1f s  %s".formatted(history.now() / 1e9, what));
  }

  /** Counts a violation that the record cannot show, such as a crash. */
  void fail(String what) {
    note("VIOLATION: " + what);
    load.violations().add(what);
  }

  boolean isClean() {
    return load.violations().found().count() == 0;
  }

  /** Stops the load, settles what is open on every node, and judges. */
  Report finish() throws IOException {
    Await.sleep(COOL_DOWN);
    long endNanos = now();
    note("stopping the load");
    Tally tally = driver.stop();
    sampler.flush();
    note("settling what the probes left open");
    probes.settle();
    note("checking the banks' events");
    driver.handOver(tally);
    if (settings.comparesReplicas()) {
      note("comparing the replicas");
      timed("compared_in_s", () -> probes.compare(digestTime()));
    }
    note("checking the books");
    try {
      load.checkBooks(tally);
    } catch (TidemarkException e) {
      fail("the books could not be read: " + e.getMessage());
    }
    note("checking the record");
    List<Event> events = history.events();
    List<Violation> violations = Checker.check(events);
    violations.forEach(violation -> load.violations().add(violation.toString()));
    Findings.describeLoad(tally, startNanos, endNanos, figures());
    measurements.forEach(measurement -> measurement.accept(tally.timeline()));
    Findings.describeRecord(events, violations, figures());
    report.details().set("timeline", Figures.timeline(tally, endNanos));
    if (!isClean()) {
      keepEvidence(violations);
    }
    return report;
  }

  @Override
  public void close() {
    probes.close();
    driver.close();
  }

  private Duration digestTime() {
    return DIGEST_TIME.multipliedBy(Math.ceilDiv(settings.accounts(), ACCOUNTS_IN_DIGEST_TIME));
  }

  private void keepEvidence(List<Violation> violations) throws IOException {
    history.write(Files.createDirectories(settings.evidence()).resolve("history.txt"));
    Files.write(
        settings.evidence().resolve("violations.txt"),
        violations.stream().map(Violation::toString).toList());
    figures().put("evidence", settings.evidence().toAbsolutePath().toString());
  }
}
