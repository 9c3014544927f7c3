package io.tidemark.store.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Order;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Appends;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.Revision;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The window against the {@link PlainWindow}, as it leads, follows, drains and rolls back. */
class WindowOracleTest {
  private static final int READERS = 3;

  private record Write(Bytes key, long seqno) {}

  /** Both windows at one moment, and how far the engine had come by then. */
  private record Moment(WindowView view, PlainVersions plain, long drained) {}

  @Property(tries = 100)
  void everyViewAndTheOpenBatchAgreeWithThePlainWindow(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 200) int generationWrites) {
    var writer = new Writer(new Random(seed), generationWrites);
    var reader = new Reader(new Random(seed + 1));
    for (int step = 0; step < 120; step++) {
      writer.step();
      reader.read(writer.now);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 50, 2000})
  void readersOnOtherThreadsAgreeWithThePlainWindow(int generationWrites)
      throws InterruptedException, ExecutionException {
    var writer = new Writer(new Random(generationWrites), generationWrites);
    var isOver = new AtomicBoolean();
    try (var threads = Executors.newFixedThreadPool(READERS)) {
      List<Future<?>> readers = new ArrayList<>();
      for (int seed = 0; seed < READERS; seed++) {
        var reader = new Reader(new Random(seed));
        readers.add(
            threads.submit(
                () -> {
                  do {
                    reader.read(writer.now);
                  } while (!isOver.get());
                }));
      }
      try {
        for (int step = 0; step < 4000; step++) {
          writer.step();
        }
      } finally {
        isOver.set(true);
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
    }
  }

  private static long between(Random random, long low, long high) {
    return random.nextLong(low, high + 1);
  }

  private static void compareWrites(
      Random random, Consumer<Window.Visitor> walk, Consumer<Window.Visitor> plainWalk) {
    List<Write> expected = writesOf(plainWalk, Integer.MAX_VALUE);
    List<Write> all = writesOf(walk, Integer.MAX_VALUE);
    assertThat(all).isSortedAccordingTo(Comparator.comparingLong(Write::seqno).reversed());
    Comparator<Write> order = Comparator.comparingLong(Write::seqno).thenComparing(Write::key);
    assertThat(all.stream().sorted(order).toList())
        .isEqualTo(expected.stream().sorted(order).toList());
    int wanted = 1 + random.nextInt(5);
    assertThat(writesOf(walk, wanted)).isEqualTo(all.subList(0, Math.min(wanted, all.size())));
  }

  private static List<Write> writesOf(Consumer<Window.Visitor> walk, int most) {
    List<Write> writes = new ArrayList<>();
    walk.accept(
        (key, seqno) -> writes.add(new Write(Bytes.wrap(key), seqno)) && writes.size() < most);
    return writes;
  }

  private static final class Writer {
    private final Random random;
    private final RandomBatches batches;
    private final Window window;
    private final PlainWindow plain;
    private final BatchWriter encoder = new BatchWriter();

    /** The ends of the batches from the watermark on. */
    private final List<TxId> ends = new ArrayList<>(List.of(new TxId(1, 0)));

    private long term = 1;
    private long drained;
    volatile Moment now;

    Writer(Random random, int generationWrites) {
      this.random = random;
      this.batches = new RandomBatches(random);
      this.window = new Window(ends.getFirst(), new WindowLimits(1, 1, generationWrites));
      this.plain = new PlainWindow(0, generationWrites);
      this.now = new Moment(window.view(), plain.versions(), 0);
    }

    void step() {
      switch (random.nextInt(20)) {
        case 0 -> rollBack(random.nextInt(ends.size()));
        case 1 -> commit();
        case 2, 3 -> drain();
        case 4 -> window.holdFloorAt(random.nextBoolean() ? Long.MAX_VALUE : window.view().floor());
        case 5, 6, 7, 8, 9, 10, 11 -> lead();
        default -> follow();
      }
      compareAbove(window.view().head().seqno());
      now = new Moment(window.view(), plain.versions(), drained);
    }

    private void rollBack(int kept) {
      ends.subList(kept + 1, ends.size()).clear();
      window.rollbackTo(ends.getLast());
      plain.rollbackTo(ends.getLast().seqno());
      term++;
    }

    private void commit() {
      ends.subList(0, random.nextInt(ends.size())).clear();
      window.commit(ends.getFirst());
    }

    private void drain() {
      drained = between(random, drained, ends.getFirst().seqno());
      window.release(drained, random.nextInt(20_000));
      assertThat(window.view().floor()).isLessThanOrEqualTo(drained);
    }

    private void follow() {
      TxBatch sealed = encode(random.nextLong(), 1 + random.nextInt(6), encoder).seal();
      var received = new TxBatch(term, sealed.firstSeqno(), sealed.count(), sealed.payload());
      window.write(received);
      plain.write(received);
      show(received);
    }

    /** Encodes the batch twice, to have its writes at hand while it is still open. */
    private void lead() {
      long seed = random.nextLong();
      int count = 1 + random.nextInt(6);
      TxBatch twin = encode(seed, count, encoder).seal();
      window.open(encode(seed, count, encoder)::appends);
      for (BatchReader write = new BatchReader().open(twin); write.next(); ) {
        if (!write.listsIn(new Appends.Builder())) {
          window.write(term, write.seqno(), new StoredKey(write.copyKey()), write.copyValue());
        }
      }
      plain.write(twin);
      compareAbove(twin.lastSeqno());
      if (random.nextInt(6) == 0) {
        rollBack(ends.size() - 1);
      } else {
        show(encoder.seal());
      }
    }

    private BatchWriter encode(long seed, int count, BatchWriter writer) {
      var transactions = new RandomBatches(new Random(seed));
      long first = ends.getLast().seqno() + 1;
      writer.begin(term, first, 0);
      for (int i = 0; i < count; i++) {
        transactions.writeTransaction(first + i, writer);
      }
      return writer;
    }

    private void show(TxBatch batch) {
      window.advance(batch);
      ends.add(batch.last());
    }

    /** What the sequencer asks. */
    private void compareAbove(long last) {
      long after = between(random, Math.max(window.view().floor(), last - 40), last);
      for (int i = 0; i < 30; i++) {
        StoredKey key = batches.keyOf(Math.max(1, between(random, after - 1, last + 3)));
        Versioned expected = plain.versions().find(key, 0, after, Long.MAX_VALUE);
        assertThat(window.findAbove(key, after)).isEqualTo(expected);
      }
      Spans spans = batches.spans();
      compareWrites(
          random,
          visitor -> window.forEachWritten(spans, after, visitor),
          visitor -> plain.versions().forEachWritten(spans, after, Long.MAX_VALUE, visitor));
      assertThat(window.anyWritten(spans, after) == null)
          .isEqualTo(plain.versions().anyWritten(spans, after, Long.MAX_VALUE) == null);
    }
  }

  /** Reads the newest view, and one that it has kept through later drains and rollbacks. */
  private static final class Reader {
    private final Random random;
    private final RandomBatches batches;
    private @Nullable Moment kept;

    Reader(Random random) {
      this.random = random;
      this.batches = new RandomBatches(random);
    }

    void read(Moment now) {
      if (kept == null || random.nextInt(20) == 0) {
        kept = now;
      }
      compare(now);
      compare(kept);
    }

    private void compare(Moment moment) {
      WindowView view = moment.view;
      PlainVersions plain = moment.plain;
      long head = view.head().seqno();
      long after = between(random, view.floor(), random.nextBoolean() ? moment.drained : head);
      long upTo = random.nextBoolean() ? head : between(random, after, head);
      Function<StoredKey, @Nullable Versioned> found =
          key -> above(view.find(key, after, upTo), plain.find(key, 0, 0, after));
      Function<StoredKey, @Nullable Versioned> expected = key -> plain.find(key, 0, 0, upTo);
      for (int i = 0; i < 30; i++) {
        StoredKey key = batches.keyOf(Math.max(1, between(random, after - 1, upTo + 3)));
        assertThat(found.apply(key)).isEqualTo(expected.apply(key));
        List<Revision> revisions = new ArrayList<>();
        List<Revision> plainRevisions = new ArrayList<>();
        view.forEachRevision(key, after, upTo, revisions::add);
        plain.forEachRevision(key, after, upTo, plainRevisions::add);
        assertThat(revisions).isEqualTo(plainRevisions);
      }
      Spans spans = batches.spans();
      compareWrites(
          random,
          visitor -> view.forEachWritten(spans, after, upTo, visitor),
          visitor -> plain.forEachWritten(spans, after, upTo, visitor));
      Span span = batches.span();
      Order order = random.nextBoolean() ? Order.FORWARD : Order.REVERSE;
      assertThat(written(view.keys(span, order, after, upTo), plain, after, upTo))
          .isEqualTo(written(plain.keys(span, order, after, upTo), plain, after, upTo));
    }

    /** As a snapshot reads. */
    private static @Nullable Versioned above(
        @Nullable Versioned inWindow, @Nullable Versioned inEngine) {
      return inWindow != null ? inWindow : inEngine;
    }

    /** A scan may repeat keys, and name others. */
    private static List<Bytes> written(
        Iterator<byte[]> keys, PlainVersions plain, long after, long upTo) {
      List<Bytes> all = new ArrayList<>();
      keys.forEachRemaining(key -> all.add(Bytes.wrap(key)));
      return all.stream()
          .filter(key -> plain.find(new StoredKey(key.array()), after, after, upTo) != null)
          .distinct()
          .toList();
    }
  }
}
