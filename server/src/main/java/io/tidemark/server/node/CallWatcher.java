package io.tidemark.server.node;

import com.google.common.util.concurrent.RateLimiter;
import com.sun.management.ThreadMXBean;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.server.app.CallQuarantine;
import io.tidemark.server.app.MemoryAllowance;
import io.tidemark.store.txn.time.RunningClock;
import io.tidemark.store.watch.CallMonitor;
import io.tidemark.store.watch.RunningCall;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks at the running procedures a hundred times a second. One that takes much memory becomes a
 * {@linkplain CallQuarantine suspect}, and a rerun or query that is overdue is interrupted. The
 * proposer does that for first runs.
 */
final class CallWatcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CallWatcher.class);
  private static final long LOOK_NANOS = Duration.ofMillis(10).toNanos();

  /** When a run was first seen, and how much its thread had allocated by then. */
  private record FirstSeen(long nanos, long allocatedBytes) {}

  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final CallMonitor monitor;
  private final CallQuarantine quarantine;
  private final RunningClock clock;
  private final Duration timeLimit;
  private final Runnable tellPeers;
  private final RateLimiter warnings = RateLimiter.create(0.1);
  private final DutyLoop loop;
  private Map<RunningCall, FirstSeen> seen = Map.of();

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
    loop.start();
  }

  /** A node that is stopped on purpose was killed by no call. */
  @Override
  public void close() {
    loop.close();
    suspect(Set.of(), Set.of());
  }

  private long look() {
    long nowNanos = clock.nowNanos();
    Map<RunningCall, FirstSeen> running = new HashMap<>();
    Set<String> greedy = new HashSet<>();
    Set<String> harmless = new HashSet<>();
    for (RunningCall call : monitor.running()) {
      long allocated = threads.getThreadAllocatedBytes(call.threadId());
      FirstSeen first = seen.getOrDefault(call, new FirstSeen(nowNanos, allocated));
      running.put(call, first);
      if (allocated - first.allocatedBytes() > MemoryAllowance.SUSPECT_BYTES) {
        greedy.add(call.fingerprint());
        if (call.kind() == RunningCall.Kind.QUERY && !MemoryAllowance.isHeapShort()) {
          harmless.add(call.fingerprint());
        }
      }
      if (call.hasUsedUp(timeLimit, nowNanos - first.nanos())
          && call.kind() != RunningCall.Kind.FIRST_RUN) {
        call.interrupt();
        warn("Procedure {} is past its time limit, for {}", call.procedure(), call.caller().name());
      }
    }
    seen = running;
    suspect(greedy, harmless);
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
    try {
      quarantine.save();
    } catch (UncheckedIOException | DiskFullException e) {
      warn("The calls that may kill a node cannot be saved: {}", e.toString());
    }
  }

  private void warn(String format, Object... arguments) {
    if (warnings.tryAcquire()) {
      LOG.warn(format, arguments);
    }
  }
}
