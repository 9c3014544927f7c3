package io.tidemark.server.front.admission;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.tidemark.api.Principal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** A node's pools and budgets, their sizes, and each identity's account with them. */
public final class Admission implements MeterBinder, AutoCloseable {
  /** What a request in flight is counted as, beyond its bytes on the wire. */
  public static final int REQUEST_OVERHEAD_BYTES = 512;

  private static final long MIB = 1 << 20;

  /** About 250 payments: 12,000 a second at a round trip of 20 ms. */
  private static final long BUSY_BYTES = MIB / 4;

  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int READ_NICENESS = 7;
  private static final int AUDIT_NICENESS = 14;

  private final FairPool<Job> executors;
  private final FairPool<Runnable> readers;
  private final FairPool<Runnable> auditors;
  private final Throttle throttle = new Throttle(System.nanoTime());
  private final FairBudget writeBytes = new FairBudget(256 * MIB);
  private final FairBudget readBytes = new FairBudget(64 * MIB);
  private final FairBudget bufferBytes = new FairBudget(256 * MIB);
  private final FairBudget calls = new FairBudget(32_768);

  /** Bounded by the identities that the cluster's authority has issued. */
  private final Map<Principal, Account> accounts = new ConcurrentHashMap<>();

  private final IntSupplier roomAtLeader;

  /**
   * Starts the pools.
   *
   * @param execute runs a batch of one identity's writes
   * @param roomAtLeader how many more writes this node may forward now; the rest wait in their
   *     lanes
   */
  public Admission(Consumer<List<Job>> execute, IntSupplier roomAtLeader) {
    this.roomAtLeader = roomAtLeader;
    // More threads than cores, because they also wait for the disk. Most sleep unless they do.
    executors =
        new FairPool<>(
            "executor",
            Math.clamp(4L * CORES, 8, 32),
            Math.clamp(CORES / 2, 1, 6),
            0,
            Duration.ofSeconds(1),
            jobs -> {
              long nowNanos = System.nanoTime();
              jobs.forEach(job -> job.begin(nowNanos));
              execute.accept(jobs);
            });
    readers =
        new FairPool<>(
            "reader",
            Math.clamp(2L * CORES, 4, 16),
            Math.clamp(CORES / 4, 1, 4),
            READ_NICENESS,
            Duration.ofMillis(500),
            Admission::runAll);
    // Audits yield to settlement by having few threads, of low priority.
    auditors =
        new FairPool<>(
            "auditor",
            Math.clamp(CORES / 2, 2, 6),
            1,
            AUDIT_NICENESS,
            Duration.ofSeconds(5),
            Admission::runAll);
  }

  public Account account(Principal principal) {
    return accounts.computeIfAbsent(principal, _ -> newAccount());
  }

  private Account newAccount() {
    Throttle.Share underWay = throttle.newShare();
    var credit = new Credit();
    return new Account(
        executors.newLane(
            () -> Math.min(Math.min(underWay.room(), credit.room()), roomAtLeader.getAsInt())),
        underWay,
        credit,
        readers.newLane(),
        auditors.newLane(),
        writeBytes.newShare(),
        readBytes.newShare(),
        bufferBytes.newShare(),
        calls.newShare(),
        new Pacer(10_000, 100, Duration.ofMillis(50)),
        new Contention(System::nanoTime),
        new Pacer(20_000, 20_000, Duration.ofMillis(50)),
        new Pacer(500, 2000, Duration.ofSeconds(1)),
        new Pacer(1000, 1000, Duration.ofMillis(50)));
  }

  /** Whether so many writes are under way that handling them in batches pays. */
  public boolean isBusy() {
    return writeBytes.used() > BUSY_BYTES;
  }

  /** Writes that wait for an executor. */
  public int queuedWrites() {
    return executors.queued();
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    Gauge.builder("tidemark.admission.allowance", throttle::allowance)
        .description("Writes that one identity may have between execution and commit")
        .register(registry);
    Map.of("executor", executors, "reader", readers, "auditor", auditors)
        .forEach(
            (name, pool) ->
                Gauge.builder("tidemark.admission.queued", pool::queued)
                    .description("Requests that wait for a thread")
                    .tag("pool", name)
                    .register(registry));
    Map.of("write", writeBytes, "read", readBytes, "buffer", bufferBytes)
        .forEach(
            (name, budget) ->
                Gauge.builder("tidemark.admission.held.bytes", budget::used)
                    .description("Memory held for requests and replies")
                    .tag("budget", name)
                    .register(registry));
  }

  @Override
  public void close() {
    executors.close();
    readers.close();
    auditors.close();
  }

  private static void runAll(List<Runnable> tasks) {
    tasks.forEach(Runnable::run);
  }
}
