package io.tidemark.sim;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs many seeds, or replays one. */
@Command(
    name = "simulate",
    description = "Runs simulated clusters through random faults and checks the contract.")
public final class Simulator implements Callable<Integer> {
  private static final int SHOWN_FOR_EACH_RULE = 3;

  @Option(names = "--seed", description = "The first seed. Default: ${DEFAULT-VALUE}.")
  private long firstSeed = 1;

  @Option(names = "--seeds", description = "How many seeds to run. Default: ${DEFAULT-VALUE}.")
  private long seeds = 1;

  @Option(names = "--threads", description = "Default: ${DEFAULT-VALUE}.")
  private int threads = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

  @Option(
      names = "--disasters",
      description = "Lose Committed writes to snapshots and old images, then recover or restore.")
  private boolean disasters;

  @Option(
      names = "--archive",
      description =
          "Give the cluster an archive, then mislead it, repair from it and take it over.")
  private boolean archive;

  @Option(
      names = "--readers",
      description =
          "Follow feeds and read while grants, revocations and upgrades change the rights.")
  private boolean readers;

  @Option(
      names = "--starts",
      description = "Start single machines on wrong folders, files and orders.")
  private boolean starts;

  @Option(
      names = "--receipts",
      description = "Countersign the record's tree, and ask for receipts.")
  private boolean receipts;

  @Option(names = "--trace", description = "Print every fault, message and answer of one seed.")
  private boolean trace;

  @Option(names = "--max-failures", description = "Stop after so many. Default: ${DEFAULT-VALUE}.")
  private long maxFailures = 100;

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean help;

  private final Tally tally = new Tally();
  private final Map<Violation.Rule, Long> failures = new EnumMap<>(Violation.Rule.class);
  private long finished;
  private long failed;
  private long firstFailed = Long.MAX_VALUE;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Simulator()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    if (trace) {
      Simulation.Verdict verdict = Simulation.run(firstSeed, kind(), System.out::println);
      System.out.println(verdict.describe());
      if (verdict.violation() != null) {
        verdict.violation().printStackTrace(System.out);
      }
      return verdict.violation() == null ? 0 : 1;
    }
    var next = new AtomicLong(firstSeed);
    var workers = new ArrayList<Thread>();
    while (workers.size() < threads) {
      workers.add(Thread.ofPlatform().start(() -> work(next)));
    }
    for (Thread worker : workers) {
      worker.join();
    }
    tally.counts().forEach((what, count) -> System.out.printf("%,15d  %s%n", count, what));
    String first = failed == 0 ? "" : ", first seed " + firstFailed;
    System.out.printf(
        "%d seeds from %d: %d failed %s%s%n", finished, firstSeed, failed, failures, first);
    // A worker that died of an error leaves its seed unfinished.
    return failed == 0 && finished == seeds ? 0 : 1;
  }

  private Simulation.Kind kind() {
    if (disasters) {
      return Simulation.Kind.DISASTERS;
    }
    if (archive) {
      return Simulation.Kind.ARCHIVE;
    }
    if (readers) {
      return Simulation.Kind.READERS;
    }
    if (receipts) {
      return Simulation.Kind.RECEIPTS;
    }
    return starts ? Simulation.Kind.STARTS : Simulation.Kind.USUAL;
  }

  private void work(AtomicLong next) {
    long seed;
    do {
      seed = next.getAndIncrement();
    } while (seed < firstSeed + seeds && report(Simulation.run(seed, kind(), null)));
  }

  /** Takes one verdict, and says whether to go on. */
  private synchronized boolean report(Simulation.Verdict verdict) {
    finished++;
    tally.add(verdict.tally());
    Violation violation = verdict.violation();
    if (violation != null) {
      failed++;
      firstFailed = Math.min(firstFailed, verdict.seed());
      if (failures.merge(violation.rule(), 1L, Long::sum) <= SHOWN_FOR_EACH_RULE) {
        System.out.println(verdict.describe());
      }
    }
    if (finished % 50_000 == 0) {
      System.out.printf("%d seeds so far, %d failed%n", finished, failed);
    }
    return failed < maxFailures;
  }
}
