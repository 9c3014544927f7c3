package io.tidemark.lab.load.drive;

import io.tidemark.lab.load.drive.Schedule.Phase;
import io.tidemark.lab.load.measure.PhaseTally;
import io.tidemark.lab.load.measure.Tally;
import io.tidemark.lab.load.measure.Tally.Count;
import io.tidemark.lab.load.measure.Waits;
import io.tidemark.lab.load.traffic.Generator;
import io.tidemark.lab.load.traffic.Order;
import io.tidemark.lab.load.traffic.Traffic;
import io.tidemark.store.os.Scheduler;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** One thread of the load: decides what is due when, and hands it to its {@link Exchanges}. */
final class Lane {
  /**
   * The longest that answers are left untallied. They carry their own time, so it skews nothing.
   */
  private static final long NAP_NANOS = 1_000_000;

  /** After the schedule, the lane gives up once nothing has been answered for this long. */
  private static final long PATIENCE_NANOS = 60_000_000_000L;

  private final Drive.Context context;
  private final Source source;
  private final Traffic traffic;
  private final Generator generator;
  private final Tally tally;
  private final Exchanges exchanges;
  private final long widePeriodNanos;
  private long nextWideNanos;
  private volatile boolean stopping;

  Lane(Drive.Context context, Source source, Generator generator, boolean first) {
    this.context = context;
    this.source = source;
    this.generator = generator;
    traffic = source.shared().traffic();
    tally = new Tally(source.schedule().phases().size(), traffic.banks);
    exchanges = new Exchanges(context, tally, generator);
    widePeriodNanos = (long) (traffic.wideNettingSeconds * 1e9);
    // Bank 0 has one driver, so exactly one lane of a whole run sends the wide nettings.
    boolean sendsWide = first && source.banks().contains(0) && widePeriodNanos > 0;
    nextWideNanos = sendsWide ? widePeriodNanos / 2 : Long.MAX_VALUE;
  }

  Tally run() {
    Scheduler.takeShortTurns();
    Scheduler.wakeOnTime();
    List<Phase> phases = source.schedule().phases();
    for (int i = 0; i < phases.size(); i++) {
      if (source.batch() > 0) {
        runClosedLoop(phases.get(i), tally.phases().get(i));
      } else if (phases.get(i).lastRate() > 0) {
        runOpenLoop(phases.get(i), tally.phases().get(i));
      }
    }
    awaitLastAnswers();
    return tally;
  }

  void stop() {
    stopping = true;
  }

  int unanswered() {
    return exchanges.unanswered();
  }

  private void runOpenLoop(Phase phase, PhaseTally phaseTally) {
    long due = phase.startNanos();
    while (true) {
      due +=
          generator.nanosToNextClump(phase.rateAt(due) * traffic.pulseAt(due) * source.portion());
      if (due >= phase.endNanos() || !awaitTime(phase.heldBack() ? phase.endNanos() : due)) {
        return;
      }
      sendClump(generator.clumpSize(), due, phaseTally);
    }
  }

  private void runClosedLoop(Phase phase, PhaseTally phaseTally) {
    long due = phase.startNanos();
    while (awaitTime(due) && due < phase.endNanos()) {
      if (exchanges.unanswered() + source.batch() <= source.mostUnanswered()) {
        sendClump(source.batch(), now(), phaseTally);
        due = now();
      } else {
        due = now() + NAP_NANOS / 4;
      }
    }
  }

  private void sendClump(int size, long due, PhaseTally phaseTally) {
    generator.advanceTo(due);
    int bank = generator.sender();
    for (int i = 0; i < size; i++) {
      if (exchanges.unanswered() >= source.mostUnanswered()) {
        tally.count(Count.UNSENT, 1);
        phaseTally.record(bank, false, Waits.FOREVER_NANOS, 0);
        continue;
      }
      Order order = generator.order(bank);
      exchanges.write(bank, order, generator.chance(traffic.duplicatePercent), due, phaseTally);
      if (generator.chance(traffic.readPercent)) {
        boolean committed = generator.chance(traffic.committedReadPercent);
        exchanges.read(generator.accountToRead(bank), committed, due, phaseTally);
      }
    }
    if (due >= nextWideNanos) {
      nextWideNanos += widePeriodNanos;
      exchanges.write(0, generator.wideNetting(), false, due, phaseTally);
    }
  }

  /** Tallies answers until {@code due}. False if the load was stopped. */
  private boolean awaitTime(long due) {
    while (!stopping) {
      exchanges.tallyAnswers();
      long left = due - now();
      if (left <= 0) {
        return true;
      }
      LockSupport.parkNanos(Math.min(left, NAP_NANOS));
    }
    return false;
  }

  private void awaitLastAnswers() {
    long lastAnswer = now();
    while (exchanges.unanswered() > 0 && now() - lastAnswer < PATIENCE_NANOS) {
      LockSupport.parkNanos(NAP_NANOS);
      if (exchanges.tallyAnswers() > 0) {
        lastAnswer = now();
      }
    }
    if (exchanges.unanswered() > 0) {
      tally.count(Count.UNSETTLED, exchanges.unanswered());
      context.violations().add(exchanges.unanswered() + " writes never got a final answer");
    }
  }

  private long now() {
    return System.nanoTime() - context.originNanos();
  }
}
