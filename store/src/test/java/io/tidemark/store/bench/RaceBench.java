package io.tidemark.store.bench;

import io.tidemark.store.Snapshot;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.sequence.Sequencer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Open-loop traffic through four executors and a sequencer, timing each request from its scheduled
 * start to its ID. Arguments: requests a second, the percentage that read and rewrite one hot key,
 * and the legs of a wide transaction that comes once a second (0 for none).
 */
public final class RaceBench implements Sequencer.Output<RaceBench.Job> {
  private static final long TICK_NANOS = 250_000;
  private static final long SECOND = 1_000_000_000;
  private static final int WARM_SECONDS = 5;
  private static final int SECONDS = 8;

  enum Kind {
    HOT,
    WIDE,
    BYSTANDER
  }

  record Job(Kind kind, Request request, long dueNanos, boolean measured) {}

  private final Rig rig;
  private final Sequencer<Job> sequencer;
  private final ExecutorService executors = Executors.newFixedThreadPool(4);
  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
  private final Map<Kind, List<Long>> waits = new EnumMap<>(Kind.class);
  private final AtomicLong unanswered = new AtomicLong();
  private long refused;
  private long longestStepNanos;

  private RaceBench(Rig rig) {
    this.rig = rig;
    this.sequencer = new Sequencer<>(rig.store, 1, this);
  }

  public static void main(String[] args) throws Exception {
    int rate = Integer.parseInt(args[0]);
    int hotPercent = Integer.parseInt(args[1]);
    int wideLegs = Integer.parseInt(args[2]);
    try (Rig rig = new Rig(500_000)) {
      RaceBench bench = new RaceBench(rig);
      Thread driver = Thread.ofPlatform().start(() -> bench.drive(rate, hotPercent, wideLegs));
      bench.sequence(driver);
      bench.executors.shutdownNow();
      bench.executors.awaitTermination(1, TimeUnit.MINUTES);
      bench.report();
    }
  }

  private void drive(int rate, int hotPercent, int wideLegs) {
    SplittableRandom random = new SplittableRandom(2);
    Traffic traffic = rig.traffic;
    long start = System.nanoTime();
    double owed = 0;
    for (long at = 0; at < (WARM_SECONDS + SECONDS) * SECOND; at += TICK_NANOS) {
      long due = start + at;
      boolean measured = at >= WARM_SECONDS * SECOND;
      List<Job> jobs = new ArrayList<>();
      owed += Math.min(1, at / (4.0 * SECOND)) * rate * TICK_NANOS / SECOND;
      for (; owed >= 1; owed--) {
        double choice = random.nextDouble(100);
        if (choice < hotPercent) {
          jobs.add(new Job(Kind.HOT, traffic.amend("hot/key"), due, measured));
        } else {
          Request request = choice < 98 ? traffic.transfer() : traffic.amend(traffic.skewed());
          jobs.add(new Job(Kind.BYSTANDER, request, due, measured));
        }
      }
      boolean wide = wideLegs > 0 && at % SECOND == 0;
      List<Job> wides =
          wide ? List.of(new Job(Kind.WIDE, traffic.sweep(wideLegs), due, measured)) : List.of();
      unanswered.addAndGet((long) jobs.size() + wides.size());
      LockSupport.parkNanos(due - System.nanoTime());
      prepare(jobs);
      prepare(wides);
    }
  }

  private void prepare(List<Job> jobs) {
    if (jobs.isEmpty()) {
      return;
    }
    executors.execute(
        () -> {
          try (Snapshot snapshot = rig.store.snapshot()) {
            List<Prepared<Job>> prepared =
                jobs.stream().map(job -> rig.preparer.prepare(snapshot, job.request, job)).toList();
            inbox.add(() -> prepared.forEach(sequencer::submit));
          }
        });
  }

  private void sequence(Thread driver) {
    long start = System.nanoTime();
    long deadline = start + (WARM_SECONDS + SECONDS + 3) * SECOND;
    while ((driver.isAlive() || unanswered.get() > 0) && System.nanoTime() < deadline) {
      long before = System.nanoTime();
      Runnable step = inbox.poll();
      for (int i = 0; step != null; step = ++i < 16 ? inbox.poll() : null) {
        step.run();
      }
      sequencer.flush(before);
      if (before - start > WARM_SECONDS * SECOND) {
        longestStepNanos = Math.max(longestStepNanos, System.nanoTime() - before);
      }
      if (inbox.isEmpty()) {
        LockSupport.parkNanos(20_000);
      }
    }
  }

  private void report() {
    waits.forEach(
        (kind, nanos) -> {
          nanos.sort(null);
          System.out.printf(
              "%s n=%d p50 %.2f p99 %.2f max %.1f ms; ",
              kind,
              nanos.size(),
              nanos.get(nanos.size() / 2) / 1e6,
              nanos.get((int) (nanos.size() * 0.99)) / 1e6,
              nanos.getLast() / 1e6);
        });
    System.out.printf(
        "lost races %d, refused %d, unanswered %d, longest step %.1f ms%n",
        sequencer.lostRaces(), refused, unanswered.get(), longestStepNanos / 1e6);
  }

  @Override
  public void append(TxBatch batch) {
    rig.replicate(batch);
  }

  @Override
  public void outcome(Job job, Outcome outcome) {
    unanswered.decrementAndGet();
    if (outcome instanceof Outcome.Refused) {
      refused++;
    } else if (job.measured) {
      waits.computeIfAbsent(job.kind, _ -> new ArrayList<>()).add(System.nanoTime() - job.dueNanos);
    }
  }

  @Override
  public void rerun(Rerun<Job> rerun) {
    executors.execute(
        () -> {
          rerun.run();
          inbox.add(() -> sequencer.resume(rerun));
        });
  }
}
