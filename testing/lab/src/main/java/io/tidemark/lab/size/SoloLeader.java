package io.tidemark.lab.size;

import io.tidemark.api.TidemarkException;
import io.tidemark.lab.load.check.Violations;
import io.tidemark.lab.load.traffic.Generator;
import io.tidemark.ledger.Ledger;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.sequence.Sequencer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** A leader without followers: executors, a sequencer on the caller's thread, and a drain. */
final class SoloLeader implements Sequencer.Output<Boolean>, AutoCloseable {
  private static final int GROUP = 64;
  private static final Duration DRAIN_PAUSE = Duration.ofMillis(150);

  private final Store store;
  private final Violations violations;
  private final Sequencer<Boolean> sequencer;
  private final Preparer preparer = new Preparer(Catalog.of(List.of(new Ledger())));
  private final BlockingQueue<List<Prepared<Boolean>>> prepared = new ArrayBlockingQueue<>(16);
  private final Deque<Rerun<Boolean>> reruns = new ArrayDeque<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> tasks = new ArrayList<>();
  private volatile boolean closed;
  private long batchBytes;
  private long fullNanos;

  SoloLeader(
      Engine engine, Store store, Generator.Shared shared, int executors, Violations violations) {
    this.store = store;
    this.violations = violations;
    this.sequencer = new Sequencer<>(store, store.head().term() + 1, this);
    tasks.add(threads.submit(() -> drain(engine)));
    for (int i = 0; i < executors; i++) {
      Requests requests = new Requests(shared, i);
      tasks.add(threads.submit(() -> execute(requests)));
    }
  }

  /** Commits transactions for a time, no faster than the rate, and returns how many. */
  long run(double perSecond, Duration time) throws InterruptedException {
    long first = store.head().seqno();
    long start = System.nanoTime();
    for (long now = start; now - start < time.toNanos(); now = System.nanoTime()) {
      if (store.isFull()) {
        Thread.sleep(1);
        fullNanos += System.nanoTime() - now;
      } else if (store.head().seqno() - first > perSecond * (now - start) / 1e9) {
        Thread.sleep(1);
      } else {
        sequenceGroup();
        store.commit(store.head());
      }
    }
    return store.head().seqno() - first;
  }

  /** Applies this many transactions and commits none. */
  void speculate(int versions) throws InterruptedException {
    while (store.head().seqno() - store.committed().seqno() < versions) {
      sequenceGroup();
    }
  }

  long batchBytes() {
    return batchBytes;
  }

  /** How long writes have waited for the engine. */
  long fullNanos() {
    return fullNanos;
  }

  @Override
  public void append(TxBatch batch) {
    batchBytes += batch.payload().length;
  }

  /** As on a node of a new cluster, so that the engine uses the same formats. */
  @Override
  public boolean keepsDatesInOrder() {
    return true;
  }

  @Override
  public void outcome(Boolean token, Outcome outcome) {
    if (outcome instanceof Outcome.Refused(TidemarkException error) && !error.code().retryable()) {
      violations.add("a request was refused: " + error.getMessage());
    }
  }

  @Override
  public void rerun(Rerun<Boolean> rerun) {
    reruns.add(rerun);
  }

  @Override
  public void close() {
    closed = true;
    threads.close();
    sequencer.close();
  }

  private void sequenceGroup() throws InterruptedException {
    for (Future<?> task : tasks) {
      if (task.state() == Future.State.FAILED) {
        throw new IllegalStateException("the store failed", task.exceptionNow());
      }
    }
    List<Prepared<Boolean>> group = prepared.poll(10, TimeUnit.MILLISECONDS);
    if (group != null) {
      group.forEach(sequencer::submit);
    }
    for (Rerun<Boolean> rerun = reruns.poll(); rerun != null; rerun = reruns.poll()) {
      rerun.run();
      sequencer.resume(rerun);
    }
    sequencer.flush(System.nanoTime());
  }

  private boolean execute(Requests requests) throws InterruptedException {
    Thread.currentThread().setName("executor");
    while (!closed) {
      List<Prepared<Boolean>> group = new ArrayList<>(GROUP);
      try (Snapshot snapshot = store.snapshot()) {
        while (group.size() < GROUP) {
          group.add(preparer.prepare(snapshot, requests.next(), true));
        }
      }
      boolean taken = false;
      while (!taken && !closed) {
        taken = prepared.offer(group, 100, TimeUnit.MILLISECONDS);
      }
    }
    return true;
  }

  private boolean drain(Engine engine) throws InterruptedException {
    Thread.currentThread().setName("drain");
    while (!closed) {
      if (!store.drain()) {
        Thread.sleep(DRAIN_PAUSE);
      }
      engine.maintain();
    }
    return true;
  }
}
