package io.tidemark.server.front.admission;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.consensus.pace.Pacer;
import io.tidemark.replica.flow.Gate;
import io.tidemark.replica.flow.GateCounts;
import io.tidemark.replica.flow.WriteFlow;
import io.tidemark.server.config.HeapBudgets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** A node's pools and budgets, their sizes, and each identity's account with them. */
public final class Admission implements MeterBinder, AutoCloseable {

  private static final long MIB = 1 << 20;

  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int READ_NICENESS = 7;
  private static final int AUDIT_NICENESS = 14;
  private static final long AUDITOR_HEAP_BYTES = 48 * MIB;

  private final WriteFlow writes;
  private final BiConsumer<String, Bytes> turns;
  private final FairPool readers;
  private final FairPool auditors;
  private final FairPool liveFeeds;
  private final FairPool lateFeeds;
  private final FairPool archiveReaders;
  private final HeapBudgets sizes = HeapBudgets.given();
  private final FairBudget writeBytes = new FairBudget(sizes.writeBytes());
  private final FairBudget readBytes = new FairBudget(sizes.readBytes());
  private final FairBudget bodyBytes = new FairBudget(sizes.bodyBytes());
  private final FairBudget replyBytes = new FairBudget(sizes.replyBytes());

  private final FairBudget calls = new FairBudget(32_768);
  private final FairBudget heads = new FairBudget(4096);

  /** Bounded by the identities that the cluster's authority has issued. */
  private final Map<Principal, IdentityBudget> accounts = new ConcurrentHashMap<>();

  /**
   * Starts the pools. {@code turns} is given each table and key at which a write waits its turn.
   */
  public Admission(WriteFlow writes, BiConsumer<String, Bytes> turns) {
    this.writes = writes;
    this.turns = turns;
    // More threads than cores, because they also wait for the disk.
    int readerThreads = Math.clamp(2L * CORES, 4, 16);
    readers = new FairPool("reader", readerThreads, READ_NICENESS, Duration.ofMillis(500));
    // Audits yield to settlement by having few threads, of low priority.
    int auditorThreads = Math.clamp(CORES / 2, 2, 6);
    // More stand in for those that wait for the disk, as far as the heap has room for their pages.
    int mostAuditors =
        (int) Math.min(8L * auditorThreads, Runtime.getRuntime().maxMemory() / AUDITOR_HEAP_BYTES);
    auditors =
        new FairPool(
            "auditor",
            new ThreadLimit(auditorThreads, mostAuditors),
            AUDIT_NICENESS,
            Duration.ofSeconds(5));
    // A round's pages are short, so more threads would only add wake-ups.
    liveFeeds = new FairPool("feed", 2, READ_NICENESS, Duration.ofSeconds(5));
    // Members' events are no audit, and with few threads those that are behind must move together.
    lateFeeds = new FairPool("feed-reader", 2, READ_NICENESS, Duration.ofSeconds(5));
    archiveReaders =
        new FairPool("archive-reader", auditorThreads, AUDIT_NICENESS, Duration.ofSeconds(5));
  }

  /** Whether any write that was admitted has yet to be told its end. */
  public boolean holdsWrites() {
    return writeBytes.used() > 0;
  }

  /** Says what long reads are waiting for, if some have queued for a second. Otherwise empty. */
  public String auditLimit() {
    int late = auditors.queuedBehind(Duration.ofSeconds(1), System.nanoTime());
    return late == 0
        ? ""
        : "audits: %d long reads wait for %s"
            .formatted(late, auditors.waitsForDisk() ? "the disk" : "a processor");
  }

  public IdentityBudget account(Principal principal) {
    return accounts.computeIfAbsent(principal, this::newAccount);
  }

  private IdentityBudget newAccount(Principal principal) {
    return new IdentityBudget(
        writes.gates(),
        writes.queueOf(principal),
        readers.newLane(),
        auditors.newLane(),
        liveFeeds.newLane(),
        lateFeeds.newLane(),
        archiveReaders.newLane(),
        writeBytes.newShare(),
        readBytes.newShare(),
        bodyBytes.newShare(),
        replyBytes.newShare(),
        calls.newShare(),
        new Pacer(10_000, 100, Duration.ofMillis(50)),
        new Contention(System::nanoTime, turns),
        new Pacer(20_000, 20_000, Duration.ofMillis(50)),
        new Pacer(500, 2000, Duration.ofSeconds(1)),
        new Pacer(1000, 1000, Duration.ofMillis(50)),
        heads.newShare(),
        new Pacer(50, 100, Duration.ofMillis(20)));
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    Map.<String, Supplier<Number>>of(
            "executor", writes::waiting, "reader", readers::queued, "auditor", auditors::queued)
        .forEach(
            (name, queued) ->
                Gauge.builder("tidemark.admission.queued", queued)
                    .description("Requests that wait for a thread")
                    .tag("pool", name)
                    .register(registry));
    Map.<String, Supplier<Number>>of(
            "write",
            writeBytes::used,
            "read",
            readBytes::used,
            "buffer",
            () -> bodyBytes.used() + replyBytes.used())
        .forEach(
            (name, used) ->
                Gauge.builder("tidemark.admission.held.bytes", used)
                    .description("Memory held for requests and replies")
                    .tag("budget", name)
                    .register(registry));
    GateCounts gates = writes.gates();
    for (Gate gate : Gate.values()) {
      Gauge.builder("tidemark.gate.held", () -> gates.held(gate))
          .description("Writes that a gate holds now")
          .tag("gate", gate.label())
          .register(registry);
      FunctionCounter.builder("tidemark.gate.wait.seconds", gates, all -> all.heldSeconds(gate))
          .description("The time for which a gate has held writes, summed over them")
          .tag("gate", gate.label())
          .register(registry);
      FunctionCounter.builder("tidemark.gate.refusals", gates, all -> (double) all.refusals(gate))
          .description("Writes that were refused at a gate")
          .tag("gate", gate.label())
          .register(registry);
    }
  }

  @Override
  public void close() {
    readers.close();
    auditors.close();
    liveFeeds.close();
    lateFeeds.close();
    archiveReaders.close();
  }
}
