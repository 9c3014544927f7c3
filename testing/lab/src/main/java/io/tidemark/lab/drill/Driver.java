package io.tidemark.lab.drill;

import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.load.BankEvents;
import io.tidemark.lab.load.Load;
import io.tidemark.lab.load.Rendezvous;
import io.tidemark.lab.load.check.EventTally;
import io.tidemark.lab.load.check.Violations;
import io.tidemark.lab.load.drive.Drive;
import io.tidemark.lab.load.drive.Schedule;
import io.tidemark.lab.load.drive.Settled;
import io.tidemark.lab.load.drive.Source;
import io.tidemark.lab.load.measure.Tally;
import io.tidemark.lab.load.traffic.Traffic;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One process's share of a drill's banks. All drivers start together and stop when the first does,
 * which then has what all of them saw.
 */
final class Driver implements AutoCloseable {
  /** A connection for every twenty writes a second, as 2,000 are for 40,000. */
  private static final int WRITES_PER_CONNECTION = 20;

  private static final int MOST_CONNECTIONS = 2_000;

  final Load load;

  private final Settings settings;
  private final Rendezvous drivers;
  private @Nullable Running running;
  private boolean hasEnded;

  private record Running(Drive drive, Delays delays, @Nullable BankEvents events) {}

  /** What a driver hands over at the end. The first needs to send only what it has not heard. */
  private record Seen(
      @Nullable Tally tally,
      List<Delays.Slice> delays,
      EventTally.@Nullable Unheard unheard,
      Violations.Found violations) {}

  Driver(ClusterFile cluster, Traffic traffic, Settings settings) throws IOException {
    this.settings = settings;
    int connections = Math.min(MOST_CONNECTIONS, settings.rate() / WRITES_PER_CONNECTION);
    if (settings.asksForPending()) {
      traffic.followedPercent = 100;
    }
    traffic.accounts = settings.accounts();
    traffic.banks = Math.clamp(connections / cluster.names().size(), 20, traffic.banks);
    traffic.take(settings.traffic());
    load =
        Load.connect(
            cluster,
            traffic,
            settings.seed(),
            new Load.Connections(connections, false),
            settings.placement());
    drivers = new Rendezvous(load.admin(), load.placement(), settings.seed());
    drivers.requireSame(List.of(traffic, settings.rate(), settings.warmUp().toMillis()));
  }

  /**
   * Starts the traffic once every driver has come this far.
   *
   * @param warmShare the share of the rate that the warm-up reaches, from which the load then jumps
   */
  Drive start(double warmShare, Consumer<Settled> observer) {
    var _ = drivers.exchange(load.connectBanks(), Load.Held.class);
    BankEvents events = settings.full() ? new BankEvents(load) : null;
    var delays = new Delays(events);
    Schedule schedule =
        Schedule.warmUp(settings.rate() * warmShare, settings.warmUp())
            .then(settings.rate(), Duration.ofDays(1));
    Drive drive =
        load.start(
            Source.openLoop(load.shared(), load.banks(), schedule),
            drivers.agreeOnStart(),
            observer.andThen(delays).andThen(events == null ? _ -> {} : events::expect));
    if (!load.placement().isFirst()) {
      delays.sliceFrom(drive.originNanos());
    }
    running = new Running(drive, delays, events);
    return drive;
  }

  Delays delays() {
    return Objects.requireNonNull(running).delays();
  }

  /** Stops the traffic. Any driver but the first goes on until that one has called this. */
  Tally stop() {
    Drive drive = Objects.requireNonNull(running).drive();
    try {
      var _ = drivers.exchange(true, Boolean.class);
    } finally {
      drive.stop();
    }
    return drive.await();
  }

  /** Checks the banks' events, and adds all that the others saw to the first driver's figures. */
  void handOver(Tally own) {
    Running ran = Objects.requireNonNull(running);
    boolean isFirst = load.placement().isFirst();
    long originNanos = ran.drive().originNanos();
    load.checkRevisions();
    // No bank has heard all of its events until every driver's writes have ended.
    var _ = drivers.exchange(true, Boolean.class);
    EventTally.Unheard unheard = ran.events() == null ? null : ran.events().unheard();
    List<Seen> all =
        drivers.exchange(
            new Seen(
                isFirst ? null : own,
                isFirst ? List.of() : ran.delays().slicesSince(originNanos),
                unheard,
                load.violations().found()),
            Seen.class);
    hasEnded = true;
    if (!isFirst) {
      return;
    }
    for (Seen other : all.subList(1, all.size())) {
      own.add(Objects.requireNonNull(other.tally()));
      ran.delays().add(other.delays(), originNanos);
      load.violations().add(other.violations());
    }
    if (unheard != null) {
      EventTally.errors(all.stream().map(seen -> Objects.requireNonNull(seen.unheard())).toList())
          .forEach(load.violations()::add);
    }
  }

  @Override
  public void close() {
    if (running != null && running.events() != null) {
      running.events().close();
    }
    if (!hasEnded) {
      drivers.abandon();
    }
    load.close();
  }
}
