package io.tidemark.store.engine.rocks;

import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.rocks.buffer.KeyChange;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.EngineThreads;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the states that writes replaced, where the leader did not send them. It holds only a few
 * megabytes of them at a time, however many there are and however large.
 */
final class Priors implements AutoCloseable {
  /** Large values are seldom cached, and one thread would wait for the disk read by read. */
  static final int READERS = 8;

  private static final int LEAST_READS_EACH = 16;
  private static final long HELD_BYTES = 4 << 20;

  private final ExecutorService readers = EngineThreads.named("drain-reader-", READERS);

  /** Shows each change of one table to an action, in order, with its prior, and then drops that. */
  void forEach(
      List<KeyChange> group,
      Function<byte[], @Nullable Versioned> before,
      Consumer<KeyChange> action) {
    boolean large = Column.ofKey(group.getFirst().key) == Column.LARGE;
    int readUpTo = 0;
    for (int i = 0; i < group.size(); i++) {
      KeyChange change = group.get(i);
      if (large && i == readUpTo) {
        readUpTo += readSome(group.subList(i, group.size()), before);
      } else if (!large) {
        read(change, before);
      }
      action.accept(change);
      change.first = change.last;
    }
  }

  @Override
  public void close() {
    readers.close();
  }

  /** Reads the priors of the first changes side by side, and returns of how many. */
  private int readSome(List<KeyChange> changes, Function<byte[], @Nullable Versioned> before) {
    AtomicInteger next = new AtomicInteger();
    AtomicLong bytes = new AtomicLong();
    Runnable reading =
        () -> {
          int index;
          while (bytes.get() < HELD_BYTES && (index = next.getAndIncrement()) < changes.size()) {
            bytes.addAndGet(read(changes.get(index), before));
          }
        };
    long unknown = changes.stream().filter(change -> change.priorUnknown).count();
    long threads = Math.min(READERS, unknown / LEAST_READS_EACH);
    if (threads < 2) {
      reading.run();
    } else {
      Stream.generate(() -> readers.submit(reading))
          .limit(threads)
          .toList()
          .forEach(EngineThreads::await);
    }
    return Math.min(next.get(), changes.size());
  }

  private static int read(KeyChange change, Function<byte[], @Nullable Versioned> before) {
    Versioned prior = change.priorUnknown ? before.apply(change.key) : null;
    change.prepend(prior);
    return prior == null ? 0 : prior.value().length;
  }
}
