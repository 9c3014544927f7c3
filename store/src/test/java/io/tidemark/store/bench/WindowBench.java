package io.tidemark.store.bench;

import com.sun.management.ThreadMXBean;
import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TxId;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.sequence.Sequencer;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Times each stage of a transfer, short scans through the window, and rollbacks of several depths.
 * Arguments: the accounts, and the transfers in each of three passes. {@code journal/window.md} has
 * the command.
 */
public final class WindowBench implements Sequencer.Output<Void> {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int ROUND = 50;

  private final Rig leader;
  private final List<TxBatch> sealed = new ArrayList<>();
  private Meter executor = new Meter();
  private Meter sequencing = new Meter();
  private Sequencer<Void> sequencer;
  private long term = 1;

  private WindowBench(Rig leader) {
    this.leader = leader;
    this.sequencer = new Sequencer<>(leader.store, term, this);
  }

  public static void main(String[] args) throws Exception {
    int accounts = Integer.parseInt(args[0]);
    try (Rig leader = new Rig(accounts);
        Rig follower = new Rig(accounts)) {
      WindowBench bench = new WindowBench(leader);
      for (int i = 0; i < 3; i++) {
        bench.transfers(follower, Integer.parseInt(args[1]));
      }
      bench.scans();
      for (int depth : List.of(6_000, 60_000, 6_000, 60_000, 200_000, 490_000)) {
        bench.rollBack(depth);
      }
    }
  }

  private void transfers(Rig follower, int count) {
    executor = new Meter();
    sequencing = new Meter();
    Meter applying = new Meter();
    long collectingMillis = -collectionMillis();
    long payloadBytes = 0;
    for (int done = 0; done < count; done += ROUND) {
      while (leader.store.usage().versions() > 40_000) {
        LockSupport.parkNanos(1_000_000);
      }
      TxBatch batch = round();
      leader.replicate(batch);
      applying.time(() -> follower.store.apply(batch));
      follower.replicate(batch);
      payloadBytes += batch.payload().length;
    }
    System.out.printf(
        "per transfer: executor %s, sequencer %s, follower %s, payload %d B; collector %d ms%n",
        executor.per(count),
        sequencing.per(count),
        applying.per(count),
        payloadBytes / count,
        collectingMillis + collectionMillis());
  }

  private TxBatch round() {
    List<Request> requests = Stream.generate(leader.traffic::transfer).limit(ROUND).toList();
    List<Prepared<Void>> prepared = new ArrayList<>();
    executor.time(
        () -> {
          try (Snapshot snapshot = leader.store.snapshot()) {
            requests.forEach(r -> prepared.add(leader.preparer.prepare(snapshot, r, null)));
          }
        });
    sequencing.time(
        () -> {
          prepared.forEach(sequencer::submit);
          sequencer.flush(0);
        });
    return sealed.removeLast();
  }

  /** Ten rows from a busy table, one scan for each round of writes. */
  private void scans() {
    Meter first = new Meter();
    Meter warmUp = new Meter();
    Meter later = new Meter();
    for (int i = 0; i <= 4_000; i++) {
      leader.replicate(round());
      KeyRange range = new KeyRange(Bytes.utf8(leader.traffic.skewed()), null);
      (i == 0 ? first : i <= 2_000 ? warmUp : later)
          .time(
              () -> {
                try (Snapshot snapshot = leader.store.snapshot()) {
                  snapshot.scan(Traffic.BALANCES, range, 10);
                }
              });
    }
    System.out.printf("scan: first %s, later %s%n", first.per(1), later.per(2_000));
  }

  private void rollBack(int depth) {
    TxId kept = leader.store.head();
    leader.store.commit(kept);
    while (!leader.store.drained().equals(kept)) {
      LockSupport.parkNanos(1_000_000);
    }
    for (int done = 0; done < depth; done += ROUND) {
      round();
    }
    long windowBytes = leader.store.usage().bytes();
    Meter meter = new Meter();
    meter.time(
        () -> {
          sequencer.close();
          leader.store.rollbackTo(kept);
          try (Snapshot snapshot = leader.store.snapshot()) {
            snapshot.get(Traffic.BALANCES, Bytes.utf8(Traffic.account(0)));
          }
        });
    sequencer = new Sequencer<>(leader.store, ++term, this);
    System.out.printf(
        "rollback of %d versions (%d MB) and a read: %s%n", depth, windowBytes >> 20, meter.per(1));
  }

  private static long collectionMillis() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }

  @Override
  public void append(TxBatch batch) {
    sealed.add(batch);
  }

  @Override
  public void outcome(Void token, Outcome outcome) {
    if (outcome instanceof Outcome.Refused refused) {
      throw refused.error();
    }
  }

  @Override
  public void rerun(Rerun<Void> rerun) {
    throw new AssertionError("a transfer reads nothing, so it cannot lose a race");
  }

  private static final class Meter {
    private long nanos;
    private long bytes;

    void time(Runnable work) {
      bytes -= THREADS.getCurrentThreadAllocatedBytes();
      nanos -= System.nanoTime();
      work.run();
      nanos += System.nanoTime();
      bytes += THREADS.getCurrentThreadAllocatedBytes();
    }

    String per(int count) {
      return "%.2f us (%d B)".formatted(nanos / 1e3 / count, bytes / count);
    }
  }
}
