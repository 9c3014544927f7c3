package io.tidemark.store.engine.rocks;

import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.EngineThreads;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks up the values that writes replaced, where the leader did not send them. */
final class Priors implements AutoCloseable {
  /** Large values are seldom cached, and one thread would wait for the disk read by read. */
  static final int READERS = 8;

  private static final int LEAST_READS_EACH = 16;
  private static final int MOST_READS = 4096;
  private static final long MOST_BYTES = 4 << 20;

  private final ExecutorService readers = EngineThreads.named("drain-reader-", READERS);

  /**
   * The values of the first of one table's keys, in order, with null for an absent one. They are at
   * least one, and take only a few megabytes, however many keys there are and however large.
   */
  List<@Nullable Versioned> readSome(
      List<byte[]> keys, Function<byte[], @Nullable Versioned> before) {
    List<byte[]> first = List.copyOf(keys.subList(0, Math.min(keys.size(), MOST_READS)));
    @Nullable Versioned[] values = new Versioned[first.size()];
    AtomicInteger next = new AtomicInteger();
    AtomicLong bytes = new AtomicLong();
    Runnable reading =
        () -> {
          int index;
          while (bytes.get() < MOST_BYTES && (index = next.getAndIncrement()) < values.length) {
            Versioned value = before.apply(first.get(index));
            values[index] = value;
            bytes.addAndGet(value == null ? 0 : value.value().length);
          }
        };
    int threads = Math.min(READERS, values.length / LEAST_READS_EACH);
    if (threads < 2 || Column.ofKey(first.getFirst()) != Column.LARGE) {
      reading.run();
    } else {
      Stream.generate(() -> readers.submit(reading))
          .limit(threads)
          .toList()
          .forEach(EngineThreads::await);
    }
    return Arrays.<@Nullable Versioned>asList(values)
        .subList(0, Math.min(next.get(), values.length));
  }

  @Override
  public void close() {
    readers.close();
  }
}
