package io.tidemark.store.watch;

import com.google.common.util.concurrent.RateLimiter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sees every run of a procedure on a node begin and end. Thread-safe. */
public final class CallMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(CallMonitor.class);
  private static final long SLOW_NANOS = Duration.ofMillis(250).toNanos();

  private record Known(RunCounts counts, RateLimiter slowLogs) {}

  private final BiConsumer<String, RunCounts> onFirstRun;
  private final Consumer<RunningCall> gate;
  private final HotKeys hotKeys;
  private final Map<String, Known> procedures = new ConcurrentHashMap<>();
  private final Map<Thread, AtomicReference<@Nullable RunningCall>> threads =
      new ConcurrentHashMap<>();

  /**
   * Starts with nothing seen.
   *
   * @param onFirstRun is given a procedure's counts when it first runs
   * @param gate is shown each run before it begins, and throws to refuse it
   */
  public CallMonitor(
      LongSupplier nanoClock,
      BiConsumer<String, RunCounts> onFirstRun,
      Consumer<RunningCall> gate) {
    this.onFirstRun = onFirstRun;
    this.gate = gate;
    this.hotKeys = new HotKeys(nanoClock);
  }

  public HotKeys hotKeys() {
    return hotKeys;
  }

  /** The procedure must exist, so that callers cannot make up names without end. */
  public void begin(RunningCall call) {
    gate.accept(call);
    slot().setRelease(call);
  }

  /** On the thread that began it. */
  public void end(RunningCall call, long nanos) {
    slot().setRelease(null);
    call.brake().end();
    Known known = procedures.get(call.procedure());
    if (known == null) {
      known = procedures.computeIfAbsent(call.procedure(), this::meet);
    }
    known.counts().runs().increment();
    known.counts().nanos().add(nanos);
    if (call.kind() == RunningCall.Kind.RERUN) {
      known.counts().reruns().increment();
    }
    if (nanos > SLOW_NANOS && known.slowLogs().tryAcquire()) {
      LOG.info(
          "Procedure {} took {} ms for {}",
          call.procedure(),
          nanos / 1_000_000,
          call.caller().name());
    }
  }

  /** The runs under way. Call it now and then, as it also forgets the threads that have ended. */
  public List<RunningCall> running() {
    threads.keySet().removeIf(thread -> !thread.isAlive());
    List<RunningCall> running = new ArrayList<>();
    for (AtomicReference<@Nullable RunningCall> slot : threads.values()) {
      RunningCall call = slot.getAcquire();
      if (call != null) {
        running.add(call);
      }
    }
    return running;
  }

  private AtomicReference<@Nullable RunningCall> slot() {
    Thread thread = Thread.currentThread();
    AtomicReference<@Nullable RunningCall> slot = threads.get(thread);
    return slot != null ? slot : threads.computeIfAbsent(thread, _ -> new AtomicReference<>());
  }

  private Known meet(String procedure) {
    var known = new Known(new RunCounts(), RateLimiter.create(0.1));
    onFirstRun.accept(procedure, known.counts());
    return known;
  }
}
