package io.tidemark.lab.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.admin.Await;
import io.tidemark.admin.Inventory;
import io.tidemark.api.Json;
import io.tidemark.lab.load.BankEvents;
import io.tidemark.lab.load.Load;
import io.tidemark.lab.load.Rendezvous;
import io.tidemark.lab.load.RowsGoneException;
import io.tidemark.lab.load.check.EventTally;
import io.tidemark.lab.load.check.Violations;
import io.tidemark.lab.load.drive.Drive;
import io.tidemark.lab.load.drive.Schedule;
import io.tidemark.lab.load.drive.Settled;
import io.tidemark.lab.load.drive.Source;
import io.tidemark.lab.load.measure.PhaseTally;
import io.tidemark.lab.load.measure.Tally;
import io.tidemark.lab.load.measure.Waits;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.lab.load.report.Report;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One driver's part in a run: preparing the cluster, playing rounds in step, and checking. */
final class Session implements AutoCloseable {
  private static final Duration PROGRESS_PERIOD = Duration.ofSeconds(5);

  private final Load load;
  private final Report report;
  private final Consumer<String> progress;
  private final Meter meter;
  private final Rendezvous drivers;

  /** The counts and implied balances of all rounds and all drivers. */
  private final Tally total;

  /** The same for the rounds since the books were last checked. */
  private Tally unchecked;

  private @Nullable BankEvents events;
  private long leaderChanges;
  private boolean finished;

  Session(Load load, Meter meter, Report report, Consumer<String> progress) {
    this.meter = meter;
    this.load = load;
    this.report = report;
    this.progress = progress;
    drivers = new Rendezvous(load.admin(), load.placement(), load.shared().seed());
    total = new Tally(0, load.shared().traffic().banks);
    unchecked = new Tally(0, load.shared().traffic().banks);
  }

  Load load() {
    return load;
  }

  Meter meter() {
    return meter;
  }

  ObjectNode summary() {
    return report.summary();
  }

  void say(String news) {
    progress.accept(news);
  }

  boolean isFirst() {
    return load.placement().isFirst();
  }

  /** The nodes that do not lead, nearest to this driver first; a lone node counts as one. */
  List<String> followers() {
    String leader = load.watch().leader();
    List<String> others =
        load.cluster().nodes().stream()
            .sorted(
                Comparator.comparing(
                    node -> load.cluster().roundTripsMs().between(load.region(), node.region())))
            .map(Inventory.Node::name)
            .filter(name -> !name.equals(leader))
            .toList();
    return others.isEmpty() ? List.of(leader) : others;
  }

  /** Opens the accounts that are missing, and notes the balances to check against. */
  void prepare() {
    drivers.requireSame(load.shared().traffic());
    summary().put("accounts", load.shared().traffic().accounts);
    summary()
        .put("replicas", load.cluster().nodes().size())
        .put("drivers", load.placement().count());
    load.shared().population().regions().forEach(summary().putArray("bank_regions")::add);
    if (isFirst()) {
      long start = System.nanoTime();
      long opened = load.openAccounts(progress);
      if (opened > 0) {
        summary()
            .put("accounts_opened_per_s", Math.round(opened * 1e9 / (System.nanoTime() - start)));
      }
      progress.accept("Reading the books");
      load.markStart();
    }
    List<Load.Held> held = drivers.exchange(load.connectBanks(), Load.Held.class);
    summary().put("connections", held.stream().mapToInt(Load.Held::connections).sum());
    summary().put("write_connections", held.stream().mapToInt(Load.Held::clients).sum());
    load.watch().listen(meter::record);
  }

  /** Has every bank follow its events from now on. */
  void followEvents() {
    events = new BankEvents(load);
  }

  /** Plays the run's traffic on a schedule. Long phases are also reported in parts. */
  Round play(Schedule schedule) {
    Schedule parts = schedule.inParts();
    Round round = play(parts, Source.openLoop(load.shared(), load.banks(), parts));
    for (int i = 0; i < parts.phases().size(); i++) {
      Schedule.Phase part = parts.phases().get(i);
      if (!schedule.phases().contains(part)) {
        ObjectNode row = summary().withArrayProperty("parts").addObject();
        row.put("from_s", part.startNanos() / 1_000_000_000).setAll(round.brief(i));
      }
    }
    List<Integer> runs = schedule.phases().stream().map(phase -> phase.parts().size()).toList();
    return new Round(schedule, round.tally().joined(runs), round.originNanos(), meter);
  }

  /** Plays this driver's sources, starting when the others do, and merges what all of them saw. */
  Round play(Schedule schedule, List<Source> sources) {
    return play(schedule, sources, _ -> {});
  }

  /**
   * The same, and first tells {@code onOrigin} when the schedule begins, by the nanosecond clock.
   */
  Round play(Schedule schedule, List<Source> sources, LongConsumer onOrigin) {
    return attend(
        schedule,
        sources,
        drive -> {
          onOrigin.accept(drive.originNanos());
          showProgress(drive, schedule);
        },
        _ -> {});
  }

  /** The same, but shows no progress. The attendant gets the running drive, and may stop it. */
  Round attend(
      Schedule schedule,
      List<Source> sources,
      Consumer<Drive> attendant,
      Consumer<Settled> observer) {
    Duration delay = drivers.agreeOnStart();
    Drive drive =
        load.start(sources, delay, events == null ? observer : observer.andThen(events::expect));
    long originNanos = drive.originNanos();
    if (events != null) {
      for (Schedule.Phase phase : schedule.phases()) {
        events.beginPhaseAt(originNanos + phase.startNanos());
      }
    }
    attendant.accept(drive);
    var tally = new Tally(schedule.phases().size(), load.shared().traffic().banks);
    drivers.exchange(drive.await(), Tally.class).forEach(tally::add);
    total.add(tally);
    unchecked.add(tally);
    var round = new Round(schedule, tally, originNanos, meter);
    leaderChanges += round.leaderChanges();
    return round;
  }

  private void showProgress(Drive drive, Schedule schedule) {
    for (long next = PROGRESS_PERIOD.toNanos();
        !drive.isDone();
        Await.sleep(Duration.ofMillis(50))) {
      if (drive.elapsedNanos() >= next) {
        Drive.Sample now = drive.sample();
        progress.accept(
            "%4d of %d s: %,7.0f committed/s, wait p50 %.1f ms, p99 %.1f ms, %,d unanswered, leader %s"
                .formatted(
                    next / 1_000_000_000,
                    schedule.endNanos() / 1_000_000_000,
                    now.committedPerSecond(),
                    now.waitP50Millis(),
                    now.waitP99Millis(),
                    now.unanswered(),
                    load.watch().leader()));
        next += PROGRESS_PERIOD.toNanos();
      }
    }
  }

  /** Makes a round's last phase the one that the report's common fields describe. */
  void headline(Round round) {
    headline(round, round.lastPhase());
  }

  void headline(Round round, int phase) {
    summary().remove(List.of("limited_by", "recovery_s"));
    summary().setAll(round.figures(phase));
    PhaseTally tally = round.tally().phases().get(phase);
    summary().set("excess_by_region", Figures.excessByRegion(tally, load.shared().population()));
    summary().setAll(eventDelays(round, phase));
    report.details().set("timeline", Figures.timeline(round.tally(), round.schedule().endNanos()));
    report.details().set("banks", Figures.banks(tally, load.shared().population()));
  }

  /** Waits for the events of a phase, and says how late they were. Empty if no bank follows any. */
  ObjectNode eventDelays(Round round, int phase) {
    ObjectNode figures = Json.MAPPER.createObjectNode();
    if (events != null) {
      Schedule.Phase span = round.schedule().phases().get(phase);
      Waits own =
          events.delaysBetween(
              round.originNanos() + span.startNanos(), round.originNanos() + span.endNanos());
      Waits delays = Waits.coarse();
      drivers.exchange(own, Waits.class).forEach(delays::add);
      figures
          .put("events", delays.count())
          .put("event_delay_p50_ms", delays.millisAt(50))
          .put("event_delay_p99_ms", delays.millisAt(99));
    }
    return figures;
  }

  /** Checks the balances against every answer so far, and not the payments, which may be gone. */
  void checkBalancesSoFar() {
    if (isFirst()) {
      progress.accept("Checking the balances");
      load.checkBalances(unchecked);
    }
    unchecked = new Tally(0, load.shared().traffic().banks);
  }

  /** Checks the books against every answer, and leaves all drivers with the same verdict. */
  void check(boolean compareReplicas) {
    summary().set("counts", Figures.counts(total).put("leader_changes", leaderChanges));
    load.checkRevisions();
    if (events != null) {
      var unheard = drivers.exchange(events.unheard(), EventTally.Unheard.class);
      if (isFirst()) {
        EventTally.errors(unheard).forEach(load.violations()::add);
      }
    }
    int compared = 0;
    if (isFirst()) {
      progress.accept("Checking the books");
      try {
        load.checkBooks(unchecked);
      } catch (RowsGoneException e) {
        say("Note: " + e.getMessage());
        summary().put("rows_unchecked", e.getMessage());
      }
      if (compareReplicas) {
        progress.accept("Comparing the replicas");
        compared = load.compareReplicas();
      }
    }
    List<Verdict> verdicts =
        drivers.exchange(new Verdict(load.violations().found(), compared), Verdict.class);
    for (int driver = 0; driver < verdicts.size(); driver++) {
      if (driver != load.placement().index()) {
        load.violations().add(verdicts.get(driver).found());
      }
    }
    summary().put("replicas_compared", verdicts.getFirst().replicasCompared());
    finished = true;
  }

  @Override
  public void close() {
    if (events != null) {
      events.close();
    }
    if (!finished) {
      drivers.abandon();
    }
  }

  private record Verdict(Violations.Found found, int replicasCompared) {}
}
