package io.tidemark.store.os;

import com.google.common.collect.MapMaker;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Says whether one run has used up its time limit by its own doing, as {@link ThreadCharge} judges
 * it. Only a run that outlasts a tick of the {@link Sampler} is ever sampled.
 */
public final class RunMeter {
  /** For made-up time and for virtual threads, where a run is charged all of its time. */
  public static final RunMeter UNSAMPLED = new RunMeter(null);

  /** Knows the runs that are under way. Any thread may begin one, and one thread ticks. */
  public static final class Sampler {
    private final Map<Thread, Seat> seats = new MapMaker().weakKeys().makeMap();

    @SuppressWarnings("ThreadLocalUsage") // A process may have several stores.
    private final ThreadLocal<Seat> ownSeat =
        ThreadLocal.withInitial(
            () -> seats.computeIfAbsent(Thread.currentThread(), _ -> new Seat()));

    public RunMeter begin() {
      return Thread.currentThread().isVirtual() ? UNSAMPLED : ownSeat.get().begin();
    }

    public boolean hasRuns() {
      return seats.values().stream().anyMatch(Seat::isTaken);
    }

    /** A tick, after this much time. */
    public void sample(long stretchNanos) {
      seats.values().forEach(seat -> seat.sample(stretchNanos));
    }
  }

  /** Where the sampler finds one thread's present run. */
  private static final class Seat {
    private final long threadId = Thread.currentThread().threadId();
    private final @Nullable Path task = ProcessorWait.ownTask();
    private final AtomicReference<@Nullable RunMeter> run = new AtomicReference<>();
    private @Nullable RunMeter lastSeen;

    RunMeter begin() {
      var meter = new RunMeter(this);
      run.setRelease(meter);
      return meter;
    }

    boolean isTaken() {
      return run.get() != null;
    }

    void sample(long stretchNanos) {
      RunMeter meter = run.get();
      if (meter != null && meter.equals(lastSeen)) {
        ThreadCharge charge = meter.charge;
        if (charge == null) {
          meter.charge = new ThreadCharge(threadId, task);
        } else {
          var _ = charge.sample(stretchNanos);
        }
      }
      lastSeen = meter;
    }
  }

  private final @Nullable Seat seat;

  private volatile @Nullable ThreadCharge charge;

  private RunMeter(@Nullable Seat seat) {
    this.seat = seat;
  }

  /** For the run's thread. It may be called again. */
  public void end() {
    if (seat != null && equals(seat.run.getPlain())) {
      seat.run.setRelease(null);
    }
  }

  /** Whether the run goes on, and its time is being judged. */
  public boolean isSampling() {
    return seat != null && equals(seat.run.get());
  }

  /** Whether a run that has lasted this long is to be given up. */
  public boolean isOverdue(long elapsedNanos, Duration limit) {
    if (elapsedNanos <= limit.toNanos()) {
      return false;
    }
    ThreadCharge sampled = charge;
    return isToBlame(limit) || (sampled != null && sampled.isHeldUp(limit));
  }

  /** Whether an overdue run has used up the limit itself. */
  public boolean isToBlame(Duration limit) {
    ThreadCharge sampled = charge;
    return seat == null || (sampled != null && sampled.exceeds(limit));
  }
}
