package io.tidemark.lab.load;

import com.google.common.collect.ImmutableMap;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sun.management.ThreadMXBean;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.RequestId;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Generator;
import io.tidemark.lab.load.traffic.Order;
import io.tidemark.lab.load.traffic.Population;
import io.tidemark.lab.load.traffic.Traffic;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Open;
import io.tidemark.store.Catalog;
import io.tidemark.store.CommitQueue;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.os.HugePages;
import io.tidemark.store.posting.RecordIndexes;
import io.tidemark.store.tree.GrowingTree;
import io.tidemark.store.tree.StoredTree;
import io.tidemark.store.tree.TreeLimits;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.sequence.ProposedWrites;
import io.tidemark.store.txn.sequence.Sequencer;
import io.tidemark.store.window.Window;
import io.tidemark.store.window.WindowLimits;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Processor time and garbage of all that the store does for a transaction of the reference mix,
 * with no network and no log. The stages take turns, each on a thread of its own, so that each
 * meets its input as cold as it does in a node. The first round warms the code up.
 *
 * <p>Arguments: accounts, transactions, and by how many transactions a request may arrive late,
 * which is what a backlog does to the order of request IDs.
 */
public final class ExecutorBench implements Sequencer.Output<Optional<Order>> {
  private static final int TURN = 100;
  private static final int PROPOSALS_UNDER_WAY = 100;
  private static final int WATERMARK_LAG = 2_000;
  private static final int DRAIN_EVERY = 16_000;
  private static final int INDEX_EVERY = 4_000;
  private static final int HASH_EVERY = 12_000;
  private static final int ROUNDS = 4;
  private static final int TRANSACTIONS_PER_MILLI = 90;
  private static final WindowLimits LIMITS =
      WindowLimits.defaults().withRoomForCounters(Runtime.getRuntime().maxMemory());

  /** Threads that work beside the stages, by how their names begin. */
  private static final Map<String, String> BACKGROUND =
      ImmutableMap.of(
          "priors", "drain-reader.*",
          "flush", "flush.*|rocksdb:high",
          "compact", "rocksdb:low|upkeep.*",
          "collect", "Z[A-Z].*|G1.*|GC.*|Shenandoah.*");

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Engine engine;
  private final Store store;
  private final Catalog catalog = Catalog.of(List.of(new Ledger()));
  private final Preparer preparer = new Preparer(catalog);
  private final Sequencer<Optional<Order>> sequencer;
  private final Generator.Shared shared;
  private final Generator generator;
  private final Deque<TxId> pending = new ArrayDeque<>();
  private final Deque<Rerun<Optional<Order>>> reruns = new ArrayDeque<>();
  private final Deque<Proposal> proposals = new ArrayDeque<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final long startMillis = System.currentTimeMillis();
  private final Window follower = new Window(new TxId(1, 1), LIMITS);
  private final List<TxBatch> unapplied = new ArrayList<>();
  private final List<Prepared<Optional<Order>>> own = new ArrayList<>();
  private final List<Optional<Order>> applied = new ArrayList<>();
  private final Stage running = new Stage("run");
  private final Stage sequencing = new Stage("sequence");
  private final Stage applying = new Stage("apply");
  private final Stage draining = new Stage("drain");
  private final Stage indexing = new Stage("index");
  private final Stage hashing = new Stage("tree");
  private final RecordIndexes indexes;
  private final CommitQueue unhashed;
  private final GrowingTree tree;
  private long sent;

  /** The runs of one turn, on their way to the leader. */
  private final class Proposal implements ProposedWrites.Sender<Optional<Order>> {
    private final byte[] flat;
    private final List<Optional<Order>> orders;
    private final long millis = preparer.wallMillis();

    Proposal(byte[] flat, List<Optional<Order>> orders) {
      this.flat = flat;
      this.orders = orders;
    }

    void sequence() {
      sequencer.submitAll(new ProposedWrites<>(flat, orders.size(), millis, this), preparer);
      finishTurn();
    }

    @Override
    public void passed(int index, int count, long firstSeqno) {
      applied.addAll(orders.subList(index, index + count));
    }

    @Override
    public void unrun(int index, Request request) {
      try (Snapshot snapshot = store.snapshot()) {
        own.add(preparer.prepare(snapshot, request, orders.get(index)));
      }
    }

    @Override
    public void returned(int index, ProposedWrites.Setback why) {
      throw new IllegalStateException(orders.get(index) + " was " + why);
    }

    @Override
    public Optional<Order> token(int index, Principal caller, Result proposed) {
      return orders.get(index);
    }
  }

  private static final class Stage {
    private final String name;
    private final ExecutorService thread;
    private long nanos;
    private long bytes;

    Stage(String name) {
      this.name = name;
      thread = Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).daemon().factory());
    }

    void measure(Runnable work) {
      Runnable measured =
          () -> {
            bytes -= THREADS.getCurrentThreadAllocatedBytes();
            nanos -= THREADS.getCurrentThreadCpuTime();
            work.run();
            nanos += THREADS.getCurrentThreadCpuTime();
            bytes += THREADS.getCurrentThreadAllocatedBytes();
          };
      CompletableFuture.runAsync(measured, thread).join();
    }
  }

  private ExecutorBench(Engine engine, Path indexFolder, int accounts) {
    Traffic traffic = new Traffic();
    traffic.accounts = accounts;
    this.engine = engine;
    store = new Store(engine, LIMITS);
    indexes =
        new RecordIndexes(indexFolder, engine, store.followCommits(), catalog, System::nanoTime);
    unhashed = store.followCommits();
    try (Snapshot empty = store.snapshot()) {
      var beginning = new StoredTree.Beginning(0, Bytes.wrap(new byte[32]));
      tree = new GrowingTree(beginning, empty, TreeLimits.DEFAULT);
    }
    store.apply(TxBatch.empty(new TxId(1, 1)));
    sequencer = new Sequencer<>(store, 1, this);
    shared = new Generator.Shared(traffic, List.of("east"), 1);
    generator = new Generator(shared, shared.population().allBanks(), 1, "h");
  }

  public static void main(String[] args) throws IOException {
    var _ = HugePages.moveHeap(); // As a node does.
    Path folder = Files.createTempDirectory("tidemark-executor-bench");
    try (Engine engine = RocksEngine.open(folder.resolve("state"), EngineOptions.DEFAULT)) {
      ExecutorBench bench =
          new ExecutorBench(engine, folder.resolve("index"), Integer.parseInt(args[0]));
      bench.openAccounts();
      int round = Integer.parseInt(args[1]) / ROUNDS;
      int lateness = Integer.parseInt(args[2]);
      bench.run(round, lateness);
      Map<String, Long> before = bench.costs();
      bench.run((ROUNDS - 1) * round, lateness);
      engine.flush();
      report(before, bench.costs(), (ROUNDS - 1) * round);
    } finally {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void openAccounts() {
    Principal admin = new Principal("admin", Role.ADMIN);
    for (int bank : shared.population().allBanks()) {
      List<Open.NewAccount> accounts = new ArrayList<>();
      for (int number = shared.population().accounts(bank) - 1; number >= 0; number--) {
        Account account = new Account(bank, number);
        accounts.add(
            new Open.NewAccount(account.name(), Call.CURRENCY, account.openingBalance(), null));
        if (number % 400 == 0) {
          Request request = Request.of(admin, operation(new Call(Ledger.OPEN, new Open(accounts))));
          try (Snapshot snapshot = store.snapshot()) {
            own.add(preparer.prepare(snapshot, request, Optional.empty()));
          }
          finishTurn();
          accounts.clear();
        }
      }
      store.commit(store.head());
      apply();
      drain();
      index();
      hash();
    }
    engine.flush();
  }

  private void run(int transactions, int lateness) {
    ByteWriter flat = new ByteWriter(1 << 16);
    for (int done = 0; done < transactions; done += TURN) {
      List<Optional<Order>> orders = new ArrayList<>();
      List<Request> requests = new ArrayList<>();
      for (int i = 0; i < TURN; i++) {
        int bank = generator.sender();
        Order order = generator.order(bank);
        Principal caller =
            order instanceof Order.Netting
                ? new Principal("operator", Role.OPERATOR)
                : new Principal(Population.name(bank), Role.MEMBER);
        orders.add(Optional.of(order));
        requests.add(
            new Request(
                caller, requestId(bank, lateness), 0, operation(Call.of(order)), "5e71a1" + bank));
      }
      running.measure(() -> ship(requests, flat));
      proposals.add(new Proposal(flat.toArray(), orders));
      if (proposals.size() > PROPOSALS_UNDER_WAY) {
        sequencing.measure(proposals.remove()::sequence);
      }
      for (Optional<Order> order : applied) {
        if (order.orElse(null) instanceof Order.Hold hold) {
          generator.opened(hold);
        }
      }
      applied.clear();
      applying.measure(this::apply);
      if (sent % INDEX_EVERY == 0) {
        indexing.measure(this::index);
      }
      if (sent % HASH_EVERY == 0) {
        hashing.measure(this::hash);
      }
      if (sent % DRAIN_EVERY == 0) {
        draining.measure(this::drain);
      }
    }
  }

  /** Half of the banks send random UUIDs, and the others dated ones. */
  private Bytes requestId(int bank, int lateness) {
    long millis = startMillis + (++sent - random.nextInt(lateness + 1)) / TRANSACTIONS_PER_MILLI;
    return bank % 2 == 0
        ? Bytes.utf8(new UUID(random.nextLong() & ~0xB000L, random.nextLong()).toString())
        : RequestId.uuid7(millis, random.nextLong(), random.nextLong());
  }

  /** What a follower's executor does. */
  private void ship(List<Request> requests, ByteWriter flat) {
    flat.truncate(0);
    try (Snapshot snapshot = store.snapshot()) {
      for (Request request : requests) {
        var _ = preparer.propose(snapshot, request, preparer.newReadTimer(), flat);
      }
    }
  }

  /** What a follower's core thread does. */
  private void apply() {
    for (TxBatch batch : unapplied) {
      follower.write(batch);
      follower.advance(batch);
    }
    unapplied.clear();
    follower.commit(store.committed());
    follower.release(store.drained().seqno(), LIMITS.sparedBytes());
  }

  /** Nanoseconds under each stage's name, and bytes of garbage under the name and {@code " B"}. */
  private Map<String, Long> costs() throws IOException {
    Map<String, Long> costs = new LinkedHashMap<>();
    for (Stage stage : List.of(running, sequencing, applying, draining, indexing, hashing)) {
      costs.put(stage.name, stage.nanos);
      costs.put(stage.name + " B", stage.bytes);
    }
    BACKGROUND.keySet().forEach(name -> costs.put(name, 0L));
    for (Path thread : MoreFiles.listFiles(Path.of("/proc/self/task"))) {
      try {
        String name = Files.readString(thread.resolve("comm")).strip();
        String times = Files.readString(thread.resolve("schedstat"));
        long nanos = Long.parseLong(times.substring(0, times.indexOf(' ')));
        BACKGROUND.forEach(
            (kind, names) -> costs.merge(kind, name.matches(names) ? nanos : 0, Long::sum));
      } catch (NoSuchFileException _) {
        // The thread has just ended.
      }
    }
    return costs;
  }

  private static void report(Map<String, Long> before, Map<String, Long> after, int transactions) {
    double total = 0;
    for (var cost : after.entrySet()) {
      double each =
          (double) (cost.getValue() - before.getOrDefault(cost.getKey(), 0L)) / transactions;
      if (cost.getKey().endsWith(" B")) {
        System.out.printf("(%.0f B) ", each);
      } else {
        System.out.printf("%s %.2f ", cost.getKey(), each / 1e3);
        total += each / 1e3;
      }
    }
    System.out.printf("total %.2f us%n", total);
  }

  private static Operation operation(Call call) {
    return new Operation.Call(call.procedure(), Json.write(call.arguments()));
  }

  private void finishTurn() {
    sequencer.submitAll(own);
    own.clear();
    sequencer.flush(0);
    while (!reruns.isEmpty()) {
      Rerun<Optional<Order>> rerun = reruns.removeFirst();
      rerun.run();
      sequencer.resume(rerun);
      sequencer.flush(0);
    }
    while (pending.getFirst().seqno() < store.head().seqno() - WATERMARK_LAG) {
      store.commit(pending.removeFirst());
    }
  }

  private void index() {
    while (indexes.step()) {}
  }

  private void hash() {
    unhashed.after(tree.hashedSeqno()).forEach(tree::add);
    tree.stored(Long.MAX_VALUE);
  }

  private void drain() {
    while (store.drain()) {}
    engine.maintain();
  }

  @Override
  public void append(TxBatch batch) {
    pending.add(batch.last());
    unapplied.add(batch);
  }

  @Override
  public void outcome(Optional<Order> order, Outcome outcome) {
    if (outcome instanceof Outcome.Refused refused && !outcome.equals(Preparer.RUN_IT_HERE)) {
      throw new IllegalStateException(order + " was " + refused);
    }
    if (outcome instanceof Outcome.Applied) {
      applied.add(order);
    }
  }

  @Override
  public void rerun(Rerun<Optional<Order>> rerun) {
    reruns.add(rerun);
  }
}
