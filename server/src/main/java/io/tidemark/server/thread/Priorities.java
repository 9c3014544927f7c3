package io.tidemark.server.thread;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.store.os.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Puts a busy node's core threads first, and keeps its background threads in Linux's idle
 * scheduling class. A thread of the write path that wakes then takes such a thread's core at once.
 * With niceness alone it often waits for milliseconds, although other cores are free
 * (journal/idle-class.md).
 *
 * <p>A thread in that class all but stops while every core is taken, and a safepoint would wait for
 * it. So the class is used only while this node has its cores mostly to itself, cores are left, and
 * the drain keeps up.
 */
public final class Priorities {
  /** The threads that no write waits for, until they are seconds behind. */
  private static final Pattern BACKGROUND =
      Pattern.compile("drain|flush|indexer|rocksdb|log-filler|sealer|auditor|archive");

  /** The threads that every write of the cluster may wait for. They never run user code. */
  private static final List<String> FOREMOST = List.of("core", "peer-packer", "log-writer");

  private static final int FOREMOST_NICENESS = -10;

  private static final Duration PERIOD = Duration.ofMillis(250);

  /** Below this share of its cores, a thread that wakes finds a free core anyway. */
  private static final int BUSY_PERCENT = 30;

  private static final int LEAST_IDLE_PERCENT = 6;

  /** What other processes and the kernel may take. */
  private static final int MOST_FOREIGN_PERCENT = 35;

  /** A choice stands for this many periods, unless it has become risky. */
  private static final int STEADY_PERIODS = 8;

  private int periodsWanted;
  private int periodsBarred;
  private int periodsUntilRaise;

  Priorities() {}

  /** Starts a thread that makes the choice for as long as the process lives. */
  public static void start(LongSupplier processNanos, BooleanSupplier drainIsBehind) {
    Thread.ofPlatform().daemon().name("priorities").start(() -> run(processNanos, drainIsBehind));
  }

  /** Takes one period's usage, and says whether to use the class in the next. */
  boolean choose(CoreUsage usage, boolean drainIsBehind) {
    long all = usage.all();
    boolean isRisky =
        100 * usage.idle() < LEAST_IDLE_PERCENT * all
            || 100 * (usage.busy() - usage.own()) > MOST_FOREIGN_PERCENT * all;
    periodsWanted = isBusy(usage) ? STEADY_PERIODS : Math.max(0, periodsWanted - 1);
    periodsBarred = isRisky || drainIsBehind ? STEADY_PERIODS : Math.max(0, periodsBarred - 1);
    return periodsWanted > 0 && periodsBarred == 0;
  }

  /**
   * Takes one period's usage, and says whether to put the core threads first now. Once is not
   * enough: a node makes them anew when it is founded or repaired, and is busy before that.
   */
  boolean raises(CoreUsage usage) {
    periodsUntilRaise = Math.max(0, periodsUntilRaise - 1);
    if (periodsUntilRaise > 0 || !isBusy(usage)) {
      return false;
    }
    periodsUntilRaise = STEADY_PERIODS;
    return true;
  }

  private static void run(LongSupplier processNanos, BooleanSupplier drainIsBehind) {
    var rule = new Priorities();
    boolean inUse = false;
    try {
      CoreUsage before = CoreUsage.read(processNanos.getAsLong());
      if (!Scheduler.mayLeaveIdleClass()) {
        LoggerFactory.getLogger(Priorities.class)
            .info("Waits near capacity would be shorter with 'ulimit -e 30', or LimitNICE=-10");
        return;
      }
      for (long period = 0; ; period++) {
        Uninterruptibles.sleepUninterruptibly(PERIOD);
        CoreUsage now = CoreUsage.read(processNanos.getAsLong());
        boolean wanted = rule.choose(now.since(before), drainIsBehind.getAsBoolean());
        if (rule.raises(now.since(before))) {
          FOREMOST.forEach(name -> Scheduler.setNiceness(name, FOREMOST_NICENESS));
        }
        before = now;
        // A new thread inherits the class of the one that made it, so all are looked at again.
        if (wanted != inUse || (inUse && period % STEADY_PERIODS == 0)) {
          inUse = wanted;
          Scheduler.setIdleClass(name -> wanted && BACKGROUND.matcher(name).lookingAt());
        }
      }
    } catch (IOException _) {
      // This is not Linux, or the process has run out of files.
      if (inUse) {
        Scheduler.setIdleClass(_ -> false);
      }
    }
  }

  private static boolean isBusy(CoreUsage usage) {
    return 100 * usage.own() >= BUSY_PERCENT * usage.all();
  }
}
