package io.tidemark.store.embedded;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.txn.TransactionOptions;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Threads that lose races, in an order that the test sets. */
class ContendedUpdatesTest {
  private static final Table ROWS = Table.of("rows", Table.Layout.LARGE);
  private static final Bytes HOT = Bytes.utf8("hot");

  private final AtomicLong nanos = new AtomicLong();
  private final BlockingQueue<Thread> clockReaders = new LinkedBlockingQueue<>();
  private final List<Loser> losers = new ArrayList<>();
  private final EmbeddedStore store =
      EmbeddedStore.start(
          new MemoryEngine(),
          OwnCode.of(List.of()),
          TransactionOptions.DEFAULT.withClocks(InstantSource.system(), this::readClock));

  private long readClock() {
    clockReaders.add(Thread.currentThread());
    return nanos.get();
  }

  @AfterEach
  void close() {
    losers.forEach(loser -> loser.mayEndRerun.countDown());
    store.close();
  }

  @Test
  void aCallReturnsWhileTheOneBehindItRunsAgain() throws Exception {
    List<Loser> line = line(HOT, 2);

    assertThat(line.getFirst().finish().value().asLong()).isEqualTo(1);
    assertThat(line.getLast().finish().value().asLong()).isEqualTo(2);
  }

  @Test
  void rowsThatLeaveACallHaveTheirVersions() throws Exception {
    List<Loser> line = line(HOT, 4);
    line.forEach(loser -> loser.mayEndRerun.countDown());

    List<TxId> versions = new ArrayList<>();
    for (Loser loser : line) {
      versions.add(loser.finish().version());
    }
    assertThat(versions).doesNotHaveDuplicates();
    assertThat(store.get(ROWS, HOT)).isEqualTo(Bytes.ofLong(5));
  }

  @Test
  void slowRerunsOnOtherKeysRefuseNoCall() throws Exception {
    for (int key = 0; key < 5; key++) {
      var _ = line(Bytes.ofLong(key), 1);
      nanos.addAndGet(Duration.ofMillis(300).toNanos());
    }

    for (Loser loser : losers) {
      assertThat(loser.finish().value().asLong()).isEqualTo(1);
    }
  }

  @Test
  void onlyOneOfManyWaitersKeepsWaking() throws Exception {
    List<Loser> line = line(HOT, 40);

    // Each look at a rerun that is away reads the clock.
    clockReaders.clear();
    Thread last = null;
    for (int reads = 0, inARow = 0; inARow < 60; reads++) {
      assertThat(reads).as("reads by several threads").isLessThan(2_000);
      Thread reader = clockReaders.poll(2, MINUTES);
      assertThat(reader).isNotNull();
      inARow = reader.equals(last) ? inARow + 1 : 1;
      last = reader;
    }

    line.forEach(loser -> loser.mayEndRerun.countDown());
    for (Loser loser : line) {
      var _ = loser.finish();
    }
    assertThat(store.get(ROWS, HOT)).isEqualTo(Bytes.ofLong(41));
  }

  @Test
  void aPlatformThreadsCallNeedsNoCarrier() throws Exception {
    List<Loser> line =
        line(HOT, List.of(Thread.ofVirtual(), Thread.ofVirtual(), Thread.ofPlatform().daemon()));
    line.forEach(loser -> loser.mayEndRerun.countDown());
    var _ = line.getLast().finish();

    assertThat(line.getLast().runners).containsExactly(line.getLast().thread);
  }

  private List<Loser> line(Bytes key, int calls) {
    return line(key, Collections.nCopies(calls, Thread.ofPlatform().daemon()));
  }

  /** Calls that have all lost on the key. The first is in its rerun, and the others wait for it. */
  private List<Loser> line(Bytes key, List<? extends Thread.Builder> callers) {
    store.put(ROWS, key, Bytes.ofLong(0));
    List<Loser> line = new ArrayList<>();
    for (Thread.Builder caller : callers) {
      line.add(new Loser(key, caller));
      await(line.getLast().hasRead);
    }
    losers.addAll(line);
    store.put(ROWS, key, Bytes.ofLong(1));
    line.getFirst().mayEndFirstRun.countDown();
    await(line.getFirst().isInRerunOrDone);
    for (Loser next : line.subList(1, line.size())) {
      next.mayEndFirstRun.countDown();
      await(next.hasEndedFirstRun);
      while (next.thread.isAlive() && next.thread.getState() != Thread.State.TIMED_WAITING) {
        Thread.onSpinWait();
      }
    }
    return line;
  }

  private static void await(CountDownLatch latch) {
    assertThat(Uninterruptibles.awaitUninterruptibly(latch, 2, MINUTES)).isTrue();
  }

  /** Adds one to a key, and returns the row that it replaced. */
  private final class Loser implements Function<Transaction, Row> {
    final CountDownLatch hasRead = new CountDownLatch(1);
    final CountDownLatch mayEndFirstRun = new CountDownLatch(1);
    final CountDownLatch hasEndedFirstRun = new CountDownLatch(1);
    final CountDownLatch isInRerunOrDone = new CountDownLatch(1);
    final CountDownLatch mayEndRerun = new CountDownLatch(1);
    final Set<Thread> runners = ConcurrentHashMap.newKeySet();
    final Thread thread;
    private final Bytes key;
    private final CompletableFuture<Row> result = new CompletableFuture<>();

    Loser(Bytes key, Thread.Builder caller) {
      this.key = key;
      thread = caller.start(this::call);
    }

    private void call() {
      try {
        result.complete(store.compute(this));
      } catch (RuntimeException e) {
        result.completeExceptionally(e);
      }
      isInRerunOrDone.countDown();
    }

    @Override
    public Row apply(Transaction tx) {
      runners.add(Thread.currentThread());
      Row row = tx.scan(ROWS, new KeyRange(key, key.successor()), 1).getFirst();
      tx.put(ROWS, key, Bytes.ofLong(row.value().asLong() + 1));
      if (hasRead.getCount() > 0) {
        hasRead.countDown();
        await(mayEndFirstRun);
        hasEndedFirstRun.countDown();
      } else {
        isInRerunOrDone.countDown();
        await(mayEndRerun);
      }
      return row;
    }

    Row finish() throws Exception {
      mayEndRerun.countDown();
      return result.get(1, MINUTES);
    }
  }
}
