package io.tidemark.server.node;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.server.app.CallQuarantine;
import io.tidemark.server.app.HeapShare;
import io.tidemark.server.app.MemoryAllowance;
import io.tidemark.server.app.OtherThreads;
import io.tidemark.store.os.Brake;
import io.tidemark.store.txn.time.RunningClock;
import io.tidemark.store.watch.CallMonitor;
import io.tidemark.store.watch.RunningCall;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks at the running procedures a hundred times a second. One that takes much memory becomes a
 * {@linkplain CallQuarantine suspect}, and a rerun or query that is overdue is interrupted. The
 * proposer does that for first runs. A run that fills the heap, or goes on and on, is stopped.
 */
final class CallWatcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CallWatcher.class);
  private static final long LOOK_NANOS = Duration.ofMillis(10).toNanos();

  private static final long ABANDONED_NANOS = Duration.ofMinutes(10).toNanos();

  /** When a run was first seen, and what it has allocated since. */
  private record FirstSeen(long nanos, HeapShare heap, OtherThreads.Reading others) {}

  private final CallMonitor monitor;
  private final CallQuarantine quarantine;
  private final RunningClock clock;
  private final Duration timeLimit;
  private final Runnable tellPeers;
  private final RateLimiter warnings = RateLimiter.create(0.1);
  private final OtherThreads otherThreads = new OtherThreads();
  private final DutyLoop loop;

  /** A run can fill the heap while a file is synced, so the looks do not wait for that. */
  private final DutyLoop saver;

  private Map<RunningCall, FirstSeen> seen = Map.of();

  /**
   * The calls that ran out of time while other threads were filling the heap, and until when they
   * stay suspects. Those threads go on when the run is given up.
   */
  private final Map<String, Long> abandoned = new HashMap<>();

  CallWatcher(
      CallMonitor monitor,
      CallQuarantine quarantine,
      RunningClock clock,
      Duration timeLimit,
      Runnable tellPeers,
      Consumer<Throwable> onFailure) {
    this.monitor = monitor;
    this.quarantine = quarantine;
    this.clock = clock;
    this.timeLimit = timeLimit;
    this.tellPeers = tellPeers;
    loop = new DutyLoop("call-watcher", this::look, onFailure);
    saver = new DutyLoop("call-saver", this::save, onFailure);
    loop.start();
    saver.start();
  }

  /** A node that is stopped on purpose was killed by no call. */
  @Override
  public void close() {
    loop.close();
    saver.close();
    otherThreads.close();
    suspect(Set.of(), Set.of());
    var _ = save();
  }

  private long look() {
    long nowNanos = clock.nowNanos();
    Map<RunningCall, FirstSeen> running = new HashMap<>();
    Set<String> greedy = new HashSet<>();
    Set<String> threats = new HashSet<>();
    List<RunningCall> calls = monitor.running();
    otherThreads.look(calls.stream().anyMatch(seen::containsKey));
    abandoned.values().removeIf(untilNanos -> nowNanos > untilNanos);
    greedy.addAll(abandoned.keySet());
    threats.addAll(abandoned.keySet());
    for (RunningCall call : calls) {
      FirstSeen first =
          Objects.requireNonNullElseGet(
              seen.get(call),
              () -> new FirstSeen(nowNanos, new HeapShare(call.brake()), otherThreads.reading()));
      running.put(call, first);
      first.heap().look();
      boolean mayUseOthers = otherThreads.isThreatSince(first.others());
      if (mayUseOthers || first.heap().isLarge()) {
        greedy.add(call.fingerprint());
        if (mayUseOthers || first.heap().isThreat()) {
          threats.add(call.fingerprint());
        }
      }
      long elapsedNanos = nowNanos - first.nanos();
      boolean isOverdue = call.hasUsedUp(timeLimit, elapsedNanos);
      if (mayUseOthers && call.hasUsedUp(timeLimit.dividedBy(10).multipliedBy(9), elapsedNanos)) {
        abandoned.put(call.fingerprint(), nowNanos + ABANDONED_NANOS);
      }
      if (isOverdue && elapsedNanos > timeLimit.toNanos() * Brake.TIME_LIMITS_BEFORE_A_STOP) {
        call.brake().stop();
      }
      if (isOverdue && call.kind() != RunningCall.Kind.FIRST_RUN) {
        call.brake().interrupt();
        warn("Procedure {} is past its time limit, for {}", call.procedure(), call.caller().name());
      }
    }
    seen = running;
    suspect(greedy, Sets.difference(greedy, threats));
    return LOOK_NANOS;
  }

  private void suspect(Set<String> greedy, Set<String> harmless) {
    if (quarantine.setRunning(greedy, harmless)) {
      tellPeers.run();
      if (!greedy.isEmpty()) {
        warn(
            "These calls have each allocated over {} MiB: {}",
            MemoryAllowance.SUSPECT_BYTES >> 20,
            greedy);
      }
    }
  }

  private long save() {
    try {
      quarantine.save();
    } catch (UncheckedIOException | DiskFullException e) {
      warn("The calls that may kill a node cannot be saved: {}", e.toString());
    }
    return LOOK_NANOS;
  }

  private void warn(String format, Object... arguments) {
    if (warnings.tryAcquire()) {
      LOG.warn(format, arguments);
    }
  }
}
