package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import com.google.common.reflect.Reflection;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Tuple;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.engine.View;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.WindowLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A follower's store against a list of whole maps, one for each version. */
class StoreModelTest {
  private static final Table TABLE = Table.of("t", Table.Layout.SMALL);
  private static final Table NEIGHBOUR = Table.of("t2", Table.Layout.SMALL);

  private record State(TxId id, boolean endsBatch, NavigableMap<Bytes, Row> rows) {}

  private record Open(Snapshot snapshot, State state) {}

  @Property(tries = 300)
  void everySnapshotShowsExactlyItsVersionOrFailsOnceUndone(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 40) int generationWrites) {
    new Run(new Random(seed), generationWrites, 20).play();
  }

  /** With this many keys, scans pass over enough deletes for their heads to be kept. */
  @Property(tries = 150)
  void aKeptHeadShowsExactlyItsReadersVersion(
      @ForAll long seed, @ForAll @IntRange(min = 50, max = 2000) int generationWrites) {
    new Run(new Random(seed), generationWrites, 600).play();
  }

  @ParameterizedTest
  @EnumSource(Order.class)
  void aQueueIsScannedOnlyNowAndThenBetweenTwoDrains(Order order) {
    var scans = new AtomicInteger();
    Store store = new Store(countingScans(scans), WindowLimits.defaults());
    var random = new Random(1);
    NavigableSet<Bytes> waiting = new TreeSet<>();
    for (long item = 1; item <= 6000; item++) {
      BatchWriter writer = new BatchWriter();
      writer.begin(1, item, 0);
      if (item > 1000) {
        Bytes first = order == Order.FORWARD ? waiting.removeFirst() : waiting.removeLast();
        try (Snapshot now = store.snapshot()) {
          assertThat(now.scan(TABLE, KeyRange.ALL, order, 1).getFirst().key()).isEqualTo(first);
        }
        writer.write(Space.of(TABLE).key(first), null);
      }
      long arrival = order == Order.FORWARD ? item : -item;
      Bytes key = Tuple.EMPTY.number(random.nextInt(4)).number(arrival).key();
      waiting.add(key);
      writer.write(Space.of(TABLE).key(key), new byte[0]);
      writer.endTransaction();
      store.apply(writer.seal());
      if (item % 1000 == 0) {
        store.commit(store.head());
        store.drain();
      }
    }

    assertThat(scans.get()).isBetween(5, 250);
  }

  private static Engine countingScans(AtomicInteger scans) {
    var engine = new MemoryEngine();
    return Reflection.newProxy(
        Engine.class,
        (_, method, arguments) ->
            switch (method.invoke(engine, arguments)) {
              case View view ->
                  Reflection.newProxy(
                      View.class,
                      (_, read, range) -> {
                        scans.addAndGet(read.getName().equals("scan") ? 1 : 0);
                        return read.invoke(view, range);
                      });
              case null -> null;
              case Object other -> other;
            });
  }

  /** Counts the keys that a read of the head has to pass over, whatever has been served before. */
  @Test
  void aQueuesHeadIsNotBehindTheDeletesThatAreDrained() {
    Store store = new Store(new MemoryEngine(), WindowLimits.defaults());
    Span queue = Span.of(Space.of(TABLE));
    List<Snapshot> earlier = new ArrayList<>();
    for (long item = 1; item <= 20_000; item++) {
      BatchWriter writer = new BatchWriter();
      writer.begin(1, item, 0);
      writer.write(Space.of(TABLE).key(Bytes.ofLong(item)), new byte[0]);
      writer.write(Space.of(TABLE).key(Bytes.ofLong(item - 1)), null);
      writer.endTransaction();
      store.apply(writer.seal());
      if (item % 100 == 0) {
        long drained = store.drained().seqno();
        assertThat(Iterators.size(store.window().view().keys(queue, Order.FORWARD, drained, item)))
            .isBetween(101, 300);
        earlier.add(store.snapshot());
        store.commit(store.head());
        store.drain();
      }
    }
    for (Snapshot then : earlier.reversed()) {
      assertThat(then.scan(TABLE, KeyRange.ALL, 9))
          .map(Row::key)
          .containsExactly(Bytes.ofLong(then.version().seqno()));
    }
  }

  private static final class Run {
    private final Random random;
    private final Store store;
    private final List<State> states = new ArrayList<>();
    private final List<Open> open = new ArrayList<>();
    private final int keys;
    private long term = 1;

    Run(Random random, int generationWrites, int keys) {
      this.keys = keys;
      this.random = random;
      this.store = new Store(new MemoryEngine(), new WindowLimits(1000, 1 << 30, generationWrites));
      states.add(new State(TxId.ZERO, true, new TreeMap<>()));
    }

    void play() {
      for (int step = 0; step < 150; step++) {
        switch (random.nextInt(10)) {
          case 0 -> store.commit(uncommittedBatchEnd());
          case 1 -> store.drain();
          case 2 -> rollBack();
          case 3, 4 -> openSnapshot();
          default -> applyBatch();
        }
        assertThat(store.head()).isEqualTo(states.getLast().id);
        if (!open.isEmpty()) {
          check(open.get(random.nextInt(open.size())));
        }
      }
      open.forEach(this::check);
    }

    private void applyBatch() {
      BatchWriter writer = new BatchWriter();
      writer.begin(term, states.size(), 0);
      for (int left = 1 + random.nextInt(3); left > 0; left--) {
        TxId id = new TxId(term, states.size());
        NavigableMap<Bytes, Row> rows = new TreeMap<>(states.getLast().rows);
        for (Bytes key :
            random.ints(random.nextInt(keys / 5), 0, keys).distinct().mapToObj(Run::key).toList()) {
          if (random.nextInt(3) == 0) {
            rows.remove(key);
            writer.write(Space.of(TABLE).key(key), null);
          } else {
            byte[] value =
                new byte[random.nextInt(200) == 0 ? 12_000_000 / keys : random.nextInt(9)];
            random.nextBytes(value);
            rows.put(key, new Row(key, Bytes.wrap(value), id));
            writer.write(Space.of(TABLE).key(key), value);
          }
        }
        writer.write(Space.of(NEIGHBOUR).key(key(random.nextInt(20))), new byte[1]);
        writer.endTransaction();
        states.add(new State(id, left == 1, rows));
      }
      store.apply(writer.seal());
    }

    private void rollBack() {
      TxId position = uncommittedBatchEnd();
      store.rollbackTo(position);
      states.subList((int) position.seqno() + 1, states.size()).clear();
      term++;
    }

    private void openSnapshot() {
      Snapshot snapshot =
          switch (random.nextInt(3)) {
            case 0 -> store.snapshot();
            case 1 -> store.committedSnapshot();
            default -> store.snapshotAt(states.get(random.nextInt(states.size())).id);
          };
      open.add(new Open(snapshot, states.get((int) snapshot.version().seqno())));
    }

    private TxId uncommittedBatchEnd() {
      List<State> ends =
          states.stream().skip(store.committed().seqno()).filter(State::endsBatch).toList();
      return ends.get(random.nextInt(ends.size())).id;
    }

    private void check(Open reader) {
      Snapshot snapshot = reader.snapshot;
      int seqno = (int) reader.state.id.seqno();
      Bytes key = key(random.nextInt(20));
      if (seqno >= states.size() || !states.get(seqno).id.equals(reader.state.id)) {
        assertThat(snapshot.isCommitted()).isFalse();
        assertRolledBack(() -> snapshot.row(TABLE, key));
        assertRolledBack(() -> snapshot.scan(TABLE, KeyRange.ALL, 1));
        assertRolledBack(() -> snapshot.scan(TABLE, KeyRange.ALL, Order.REVERSE, 1));
        return;
      }
      NavigableMap<Bytes, Row> rows = reader.state.rows;
      assertThat(snapshot.version()).isEqualTo(reader.state.id);
      assertThat(snapshot.isCommitted()).isEqualTo(seqno <= store.committed().seqno());
      assertThat(snapshot.row(TABLE, key)).isEqualTo(rows.get(key));
      assertThat(snapshot.scan(TABLE, KeyRange.ALL, keys)).isEqualTo(List.copyOf(rows.values()));
      assertThat(snapshot.scan(TABLE, KeyRange.ALL, Order.REVERSE, keys))
          .isEqualTo(List.copyOf(rows.descendingMap().values()));
      KeyRange range = new KeyRange(key, key(random.nextInt(20)));
      int limit = random.nextInt(6);
      assertThat(snapshot.scan(TABLE, range, limit))
          .isEqualTo(
              rows.values().stream().filter(r -> range.contains(r.key())).limit(limit).toList());
      assertThat(snapshot.scan(TABLE, range, Order.REVERSE, limit))
          .isEqualTo(
              rows.descendingMap().values().stream()
                  .filter(r -> range.contains(r.key()))
                  .limit(limit)
                  .toList());
    }

    private static void assertRolledBack(Runnable read) {
      assertThatThrownBy(read::run)
          .isInstanceOfSatisfying(
              TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.ROLLED_BACK));
    }

    /** Includes the empty key, and keys that are prefixes of others. */
    private static Bytes key(int number) {
      return number == 0 ? Bytes.EMPTY : Bytes.utf8(Integer.toString(number));
    }
  }
}
