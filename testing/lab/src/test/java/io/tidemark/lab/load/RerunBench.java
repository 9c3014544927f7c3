package io.tidemark.lab.load;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sun.management.ThreadMXBean;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.lab.load.traffic.Generator;
import io.tidemark.lab.load.traffic.Order;
import io.tidemark.lab.load.traffic.Traffic;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.sequence.Sequencer;
import io.tidemark.store.window.WindowLimits;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * What a revision of skewed documents costs the leader when it has a backlog of them, with no
 * network and no log. Calls that share keys run in a row, and the next round of rows waits for the
 * sequencer. So the longest row and the sequencer's time together limit the rate.
 *
 * <p>Arguments: documents, their Zipf exponent, the calls that wait at the leader, and the calls in
 * each of three passes, of which the first warms the code up. With {@code -Dalone=true} no thread
 * reads ahead.
 */
public final class RerunBench implements Sequencer.Output<Boolean> {
  /** A far follower's run is this many calls old when it arrives. */
  private static final int ON_THE_WAY = 1300;

  private static final Principal BANK = new Principal("bank", Role.MEMBER);
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Engine engine;
  private final Store store;
  private final Preparer preparer;
  private final Sequencer<Boolean> sequencer;
  private final Generator.Shared shared;
  private final Generator generator;
  private final Deque<Prepared<Boolean>> onTheWay = new ArrayDeque<>();
  private final List<Rerun<Boolean>> reruns = new ArrayList<>();
  private final ExecutorService helpers =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
  private long submitted;
  private long answered;

  private RerunBench(Engine engine, Application documents, Traffic traffic) {
    this.engine = engine;
    store = new Store(engine, WindowLimits.defaults());
    store.apply(TxBatch.empty(new TxId(1, 1)));
    preparer = new Preparer(Catalog.of(List.of(documents)));
    sequencer = new Sequencer<>(store, 1, this);
    shared = new Generator.Shared(traffic, List.of("east"), 1);
    generator = new Generator(shared, List.of(0), 1, "h");
  }

  public static void main(String[] args) throws IOException, ReflectiveOperationException {
    var traffic = new Traffic();
    traffic.plainTransfers();
    traffic.transfers = 0;
    traffic.revisions = 100;
    traffic.rewriteBytes = 3000;
    traffic.accounts = Integer.parseInt(args[0]);
    traffic.skew = Double.parseDouble(args[1]);
    Path folder = Files.createTempDirectory("tidemark-rerun-bench");
    try (var jar =
            new URLClassLoader(new URL[] {ExampleApplication.temporaryJar().toUri().toURL()});
        Engine engine = RocksEngine.open(folder, EngineOptions.DEFAULT)) {
      var documents = jar.loadClass("com.example.bank.Documents").asSubclass(Application.class);
      var bench = new RerunBench(engine, documents.getConstructor().newInstance(), traffic);
      bench.writeAll();
      engine.flush();
      for (int pass = 0; pass < 3; pass++) {
        bench.run(Integer.parseInt(args[2]), Integer.parseInt(args[3]));
      }
    } finally {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void writeAll() {
    var random = new SplittableRandom(1);
    for (int document = 0; document < shared.traffic().accounts; document++) {
      var first = new Order.Revision(List.of(document), List.of(shared.texts().details(random)));
      submitted++;
      sequencer.submit(prepare(first));
      if (document % 1000 == 0) {
        sequencer.flush(0);
        drain();
      }
    }
  }

  private void run(int backlog, int calls) {
    long rounds = 0;
    long runs = 0;
    long rowsNanos = 0;
    long longestRowsNanos = 0;
    long sequencerNanos = 0;
    for (long end = answered + calls; answered < end; rounds++) {
      List<Prepared<Boolean>> arrived = new ArrayList<>();
      while (submitted - answered < backlog) {
        onTheWay.add(prepare(generator.order(0)));
        if (onTheWay.size() > ON_THE_WAY) {
          arrived.add(onTheWay.remove());
          submitted++;
        }
      }
      List<Rerun<Boolean>> round = List.copyOf(reruns);
      reruns.clear();
      long longestNanos = 0;
      for (Rerun<Boolean> rerun : round) {
        long nanos = cpuNanos(() -> rerun.run(Boolean.getBoolean("alone") ? null : helpers));
        rowsNanos += nanos;
        longestNanos = Math.max(longestNanos, nanos);
        runs += rerun.runs().size();
      }
      longestRowsNanos += longestNanos;
      sequencerNanos +=
          cpuNanos(
              () -> {
                round.forEach(sequencer::resume);
                sequencer.submitAll(arrived);
                sequencer.flush(0);
              });
      if (rounds % 50 == 0) {
        drain();
      }
    }
    System.out.printf(
        "%.2f reruns a call, %d calls a round; us a call: rows %.1f, longest row %.1f, sequencer %.1f%n",
        (double) runs / calls,
        calls / rounds,
        rowsNanos / 1e3 / calls,
        longestRowsNanos / 1e3 / calls,
        sequencerNanos / 1e3 / calls);
  }

  private Prepared<Boolean> prepare(Order order) {
    var call = new Operation.Call(Call.REVISE, Json.write(Call.of(order).arguments()));
    var request = new Request(BANK, Bytes.utf8(UUID.randomUUID().toString()), 0, call, "5e71a1");
    try (Snapshot snapshot = store.snapshot()) {
      return preparer.prepare(snapshot, request, true);
    }
  }

  private static long cpuNanos(Runnable work) {
    long before = THREADS.getCurrentThreadCpuTime();
    work.run();
    return THREADS.getCurrentThreadCpuTime() - before;
  }

  @Override
  public void append(TxBatch batch) {}

  @Override
  public void outcome(Boolean token, Outcome outcome) {
    if (outcome instanceof Outcome.Refused(var error)) {
      throw error;
    }
    answered++;
  }

  @Override
  public void rerun(Rerun<Boolean> rerun) {
    reruns.add(rerun);
  }

  private void drain() {
    store.commit(store.head());
    while (store.drain()) {}
    engine.maintain();
  }
}
