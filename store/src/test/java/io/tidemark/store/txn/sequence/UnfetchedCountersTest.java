package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.data.batch.CounterVersion;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.execute.WriteCodec;
import io.tidemark.store.txn.flat.FlatKey;
import io.tidemark.store.txn.flat.FlatRun;
import io.tidemark.store.txn.flat.RunBytes;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.Window;
import io.tidemark.store.window.WindowLimits;
import io.tidemark.store.window.counter.PlacedKey;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run does not fetch a counter that the leader is likely to have, and ends just as if it did. */
class UnfetchedCountersTest {
  private static final Table CASH = Table.of("cash", Table.Layout.SMALL);
  private static final Space SPACE = Space.of(CASH);
  private static final Bound COVERED = Bound.atLeast(0, new Decline("short"));
  private static final Bytes TEXT = Bytes.utf8("no counter");

  record Pay(String from, String to, long amount) {}

  /** An amount of zero deletes the key, and one below zero stores text. */
  record Put(String key, long amount) {}

  private static final Application BANK =
      new Leader.App(
          "bank",
          List.of(CASH),
          List.of(
              new Procedure<>("pay", Pay.class, UnfetchedCountersTest::pay),
              new Procedure<>("put", Put.class, UnfetchedCountersTest::put)));

  @Test
  void aFollowerFetchesOnlyWhatTheLeaderHasNotWrittenInItsTerm() {
    var pair = new Pair(new MemoryEngine(), 4, 4);
    pair.run(new Put("a", 100));
    assertThat(unfetched(pair.ship(new Pay("a", "never", 1)))).containsExactly("a");

    pair.newTerm(pair.leader.store.head());
    assertThat(unfetched(pair.ship(new Pay("a", "never", 1)))).isEmpty();
  }

  @Test
  void aCounterThatLostItsSlotOnTheWayIsReadFromTheEnginesMemory(@TempDir Path folder) {
    try (Engine engine = RocksEngine.open(folder, EngineOptions.DEFAULT)) {
      var pair = new Pair(engine, 1, 1);
      Request late = pair.shipAndLoseSlot();

      assertThat(pair.leader.execute(late).applied().result()).isEqualTo(Result.NONE);
      assertThat(pair.leader.get(CASH, Bytes.utf8("a"))).isEqualTo(Bytes.ofLong(70));
    }
  }

  @Test
  void aRunIsReturnedIfItsCounterIsNowhereInMemory() {
    var pair = new Pair(new MemoryEngine(), 1, 1);
    Request late = pair.shipAndLoseSlot();

    assertThat(pair.leader.execute(late).outcome).isEqualTo(Preparer.RUN_IT_HERE);
    assertThat(pair.leader.get(CASH, Bytes.utf8("a"))).isEqualTo(Bytes.ofLong(100));
  }

  @Test
  void aSlotDoesNotOutliveAWriteThatIsUndoneOrThatComesFromALog() {
    var pair = new Pair(new MemoryEngine(), 1, 1);
    Store store = pair.leader.store;
    pair.run(new Put("a", 5));
    Request run = pair.ship(new Pay("a", "a", 0));
    TxId kept = store.head();
    pair.leader.execute(call(new Put("a", 500)));
    TxBatch undone = pair.leader.log.getLast();

    store.rollbackTo(kept);
    pair.leader.execute(run).applied();
    assertThat(pair.leader.get(CASH, Bytes.utf8("a"))).isEqualTo(Bytes.ofLong(5));

    store.apply(undone.term(), store.head().seqno() + 1, 1, undone.payload());
    pair.leader.execute(run).applied();
    assertThat(pair.leader.get(CASH, Bytes.utf8("a"))).isEqualTo(Bytes.ofLong(500));
  }

  @Test
  void aSlotOutlivesNeitherItsTermNorAReplacedState() {
    var window = new Window(TxId.ZERO, Pair.limits(1));
    var key = new StoredKey(SPACE.key(Bytes.utf8("a")));
    BooleanSupplier isKept =
        () -> window.findCounter(PlacedKey.of(key.bytes()), new CounterVersion());

    window.write(1, 1, key, new byte[8]);
    assertThat(isKept.getAsBoolean()).isTrue();
    window.write(2, 2, new StoredKey(SPACE.key(Bytes.utf8("b"))), TEXT.array());
    assertThat(isKept.getAsBoolean()).isFalse();

    window.write(2, 3, key, new byte[8]);
    window.reset(new TxId(2, 9));
    assertThat(isKept.getAsBoolean()).isFalse();
  }

  @Test
  void lateRunsAgreeWithAPlainMapThroughEvictionsDeletesAndRollbacks(@TempDir Path folder) {
    int unfetched = 0;
    int returned = 0;
    for (int seed = 0; seed < 40; seed++) {
      try (Engine engine =
          seed % 20 == 0
              ? RocksEngine.open(folder.resolve("" + seed), EngineOptions.DEFAULT)
              : new MemoryEngine()) {
        var history = new RandomHistory(new Random(seed), engine);
        for (int step = 0; step < 1000; step++) {
          history.step();
        }
        unfetched += history.unfetched;
        returned += history.returned;
      } catch (AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(unfetched).isGreaterThan(10_000);
    assertThat(returned).isPositive();
  }

  private static Object pay(Transaction tx, Pay pay) {
    tx.add(CASH, Bytes.utf8(pay.from()), -pay.amount(), COVERED);
    tx.add(CASH, Bytes.utf8(pay.to()), pay.amount(), Bound.NONE);
    return null;
  }

  private static Object put(Transaction tx, Put put) {
    if (put.amount() == 0) {
      tx.delete(CASH, Bytes.utf8(put.key()));
    } else {
      tx.put(CASH, Bytes.utf8(put.key()), valueOf(put));
    }
    return null;
  }

  private static Bytes valueOf(Put put) {
    return put.amount() < 0 ? TEXT : Bytes.ofLong(put.amount());
  }

  private static Request call(Object order) {
    return Request.of(Leader.ADMIN, Leader.call(order instanceof Pay ? "pay" : "put", order));
  }

  private static List<String> unfetched(Request write) {
    return write.operation() instanceof Operation.Shipped(Bytes run)
        ? new FlatRun()
            .open(new RunBytes(run.array()))
            .keys()
            .filter(FlatKey::isUnfetchedCounter)
            .map(key -> Space.userKey(key.toArray()).asUtf8())
            .toList()
        : List.of();
  }

  /** A leader, and a follower that applies its log when told. */
  private static final class Pair {
    final Leader leader;
    final Store follower;

    Pair(Engine engine, int leaderSlots, int followerSlots) {
      leader = new Leader(engine, limits(leaderSlots), _ -> Catalog.of(List.of(BANK)));
      follower = new Store(new MemoryEngine(), limits(followerSlots));
    }

    private static WindowLimits limits(int slots) {
      return new WindowLimits(1 << 30, 1 << 30, 16, slots);
    }

    void run(Object order) {
      leader.execute(call(order)).applied();
      catchUp();
    }

    void catchUp() {
      leader.log.stream()
          .filter(batch -> batch.firstSeqno() > follower.head().seqno())
          .forEach(follower::apply);
    }

    Request ship(Object order) {
      try (Snapshot snapshot = follower.snapshot()) {
        var out = new ByteWriter(16);
        Preparer preparer = leader.preparer;
        var _ = preparer.propose(snapshot, call(order), preparer.newReadTimer(), out);
        return WriteCodec.get(new ByteReader(out.toArray()));
      }
    }

    /** Returns a run that pays 30 of 100, whose counter is by now only in the leader's engine. */
    Request shipAndLoseSlot() {
      run(new Put("a", 100));
      for (int i = 0; i < 200; i++) {
        run(new Put("other", -1));
      }
      Request late = ship(new Pay("a", "b", 30));
      assertThat(unfetched(late)).containsExactly("a");
      run(new Put("c", 1));
      drain();
      return late;
    }

    void drain() {
      leader.store.commit(leader.store.head());
      while (leader.store.drain()) {}
      var _ = leader.store.isFull(); // Releases generations.
    }

    void skip(int transactions) {
      TxId head = leader.store.head();
      var empty = new TxBatch(head.term(), head.seqno() + 1, transactions, new byte[0]);
      leader.store.apply(empty);
      leader.log.add(empty);
    }

    void newTerm(TxId position) {
      leader.newTerm(position);
      if (follower.head().seqno() > position.seqno()) {
        follower.rollbackTo(position);
      }
      leader.beginTerm();
      leader.log.add(TxBatch.empty(leader.store.head()));
      catchUp();
    }
  }

  /** Keeps runs under way while the state changes, and checks each outcome and log entry. */
  private static final class RandomHistory {
    private record Sent(Object order, Request write) {}

    private final Random random;
    private final Pair pair;
    private final Deque<Sent> underWay = new ArrayDeque<>();
    private final NavigableMap<TxId, Map<String, Versioned>> states = new TreeMap<>();
    private Map<String, Versioned> model = new HashMap<>();
    int unfetched;
    int returned;

    RandomHistory(Random random, Engine engine) {
      this.random = random;
      int slots = 1 << random.nextInt(7);
      this.pair = new Pair(engine, slots, random.nextBoolean() ? slots : 32);
      pair.newTerm(TxId.ZERO);
    }

    void step() {
      Store store = pair.leader.store;
      states.put(store.head(), new HashMap<>(model));
      int choice = random.nextInt(200);
      if (choice == 0) {
        var undoable = new ArrayList<>(states.tailMap(store.committed()).keySet());
        TxId position = undoable.get(random.nextInt(undoable.size()));
        pair.newTerm(position);
        states.tailMap(position, false).clear();
        model = new HashMap<>(states.get(position));
      } else if (choice < 6) {
        pair.skip(5000); // So that the log tells the priors.
      } else if (choice < 12) {
        pair.drain();
      } else if (choice < 40) {
        pair.catchUp();
      } else if (choice < 170) {
        Object order = order();
        underWay.add(new Sent(order, pair.ship(order)));
      } else {
        deliver();
      }
    }

    private Object order() {
      return random.nextInt(5) == 0
          ? new Put(key(), random.nextInt(4) == 0 ? -random.nextInt(2) : random.nextInt(1, 50))
          : new Pay(key(), key(), random.nextInt(20));
    }

    /** Some share a beginning, and some are just short enough for a slot, or just too long. */
    private String key() {
      int number = random.nextInt(1 + random.nextInt(24));
      return number % 4 == 0 ? "k".repeat(38 + number / 4) : "k" + number;
    }

    private void deliver() {
      List<Sent> runs = new ArrayList<>();
      for (int left = random.nextInt(12); left > 0 && !underWay.isEmpty(); left--) {
        runs.add(underWay.remove());
      }
      runs.removeIf(sent -> !(sent.write.operation() instanceof Operation.Shipped));
      int logged = pair.leader.log.size();
      Map<String, Versioned> before = new HashMap<>(model);
      var replies = pair.leader.receive(runs.stream().map(Sent::write).toList());
      pair.leader.finishReruns();
      for (int i = 0; i < runs.size(); i++) {
        unfetched += unfetched(runs.get(i).write).size();
        check(runs.get(i).order, replies.get(i).outcome);
      }
      pair.leader.log.stream().skip(logged).forEach(batch -> replay(batch, before));
      assertThat(before).isEqualTo(model);
    }

    private void check(Object order, Outcome outcome) {
      if (outcome.equals(Preparer.RUN_IT_HERE)) {
        returned++;
      } else if (order instanceof Put put) {
        model.remove(put.key());
        if (put.amount() != 0) {
          set(put.key(), valueOf(put), outcome);
        }
      } else if (order instanceof Pay pay && (isText(pay.from()) || isText(pay.to()))) {
        assertThat(((Outcome.Refused) outcome).error().code()).isEqualTo(ErrorCode.BAD_REQUEST);
      } else if (order instanceof Pay pay) {
        long moved = pay.from().equals(pay.to()) ? 0 : pay.amount();
        boolean isCovered = balance(pay.from()) >= moved;
        assertThat(((Outcome.Applied) outcome).result() instanceof Result.Declined)
            .isNotEqualTo(isCovered);
        if (isCovered) {
          set(pay.from(), Bytes.ofLong(balance(pay.from()) - moved), outcome);
          set(pay.to(), Bytes.ofLong(balance(pay.to()) + moved), outcome);
        }
      }
    }

    /** Applies a batch to a state, which must be what the batch says that it replaces. */
    private static void replay(TxBatch batch, Map<String, Versioned> state) {
      for (BatchReader write = new BatchReader().open(batch); write.next(); ) {
        if (SPACE.contains(write.copyKey())) {
          String key = Space.userKey(write.copyKey()).asUtf8();
          Versioned prior = state.remove(key);
          if (write.prior() == BatchReader.Prior.ABSENT) {
            assertThat(prior).isNull();
          } else if (write.prior() == BatchReader.Prior.PRESENT) {
            byte[] told = new byte[write.priorLength()];
            write.copyPriorValue(told, 0);
            assertThat(new Versioned(write.priorTerm(), write.priorSeqno(), told)).isEqualTo(prior);
          }
          if (!write.isDelete()) {
            state.put(key, new Versioned(batch.term(), write.seqno(), write.copyValue()));
          }
        }
      }
    }

    private void set(String key, Bytes value, Outcome outcome) {
      TxId id = ((Outcome.Applied) outcome).id();
      model.put(key, new Versioned(id.term(), id.seqno(), value.array()));
    }

    private boolean isText(String key) {
      return model.containsKey(key) && model.get(key).bytes().equals(TEXT);
    }

    private long balance(String key) {
      return model.containsKey(key) ? model.get(key).bytes().asLong() : 0;
    }
  }
}
