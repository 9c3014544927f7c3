package io.tidemark.store.engine.rocks.cache;

import io.tidemark.store.data.Family;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.EngineThreads;
import io.tidemark.store.engine.rocks.db.RecordReader;
import io.tidemark.store.engine.rocks.db.RecordSource;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Shows a new cache or filter the stored rows of one family, a slice at a time and in any order.
 * Slices may see different versions, because it learns of every write in between by itself.
 */
public final class KeySurvey implements AutoCloseable {
  private static final int SLICE_KEYS = 50_000;

  /**
   * The other cores are for a node that has just started to catch up on. The threads keep the usual
   * priority, since readers wait for the cache's locks.
   */
  private static final int CACHE_THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 8, 1, 8);

  /** Takes the first {@code count} rows of the arrays, on any thread. */
  private interface Taker {
    void take(byte[][] keys, byte[][] values, int count);
  }

  private final ExecutorService threads;
  private final int threadCount;
  private final RecordReader stored;
  private final Column column;
  private final long mostKeys;
  private final Runnable onStart;
  private final Taker taker;
  private final Runnable onEnd;
  private final Queue<ScanRange> unread;
  private final AtomicInteger unfinishedRanges;
  private final AtomicInteger runningThreads = new AtomicInteger();
  private final AtomicLong keysSeen = new AtomicLong();

  /** Fills the hot cache with the small keys and their values. */
  public KeySurvey(RecordReader stored, HotCache hot) {
    this(
        stored,
        Family.SMALL,
        CACHE_THREADS,
        hot.filterCapacity(),
        () -> hot.growFor(stored.estimatedKeys(Column.SMALL)),
        hot::noteStored,
        hot::endSurvey);
  }

  /** Gives each key, on one thread, and then runs {@code onEnd}. */
  public KeySurvey(RecordReader stored, Family family, Consumer<byte[]> keys, Runnable onEnd) {
    this(
        stored,
        family,
        1,
        Long.MAX_VALUE,
        () -> {},
        (found, _, count) -> {
          for (int i = 0; i < count; i++) {
            keys.accept(found[i]);
          }
        },
        onEnd);
  }

  private KeySurvey(
      RecordReader stored,
      Family family,
      int mostThreads,
      long mostKeys,
      Runnable onStart,
      Taker taker,
      Runnable onEnd) {
    this.stored = stored;
    this.mostKeys = mostKeys;
    this.onStart = onStart;
    this.taker = taker;
    this.onEnd = onEnd;
    byte[] from = {family.code()};
    column = Column.ofKey(from);
    unread =
        new ConcurrentLinkedQueue<>(
            stored.cutAtFiles(
                column, ScanRange.forward(from, new byte[] {(byte) (family.code() + 1)})));
    unfinishedRanges = new AtomicInteger(unread.size());
    threadCount = Math.min(mostThreads, unread.size());
    threads = EngineThreads.named("survey-", threadCount);
  }

  /** Goes on by itself until it has seen every key, or too many for the filter to tell apart. */
  public void start() {
    runningThreads.set(threadCount);
    for (int i = 0; i < threadCount; i++) {
      threads.execute(this::run);
    }
    threads.shutdown();
  }

  /** Whether it has been started, and has neither ended nor given up. */
  public boolean isRunning() {
    return runningThreads.get() > 0;
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  /** Reads the next slice, and says whether more are waiting. */
  boolean step() {
    ScanRange range = unread.poll();
    if (range == null) {
      return false;
    }
    var slice = new Slice();
    stored.scan(column, range, false, slice);
    slice.handOver();
    keysSeen.addAndGet(slice.seen);
    if (slice.firstUnread != null) {
      unread.add(ScanRange.forward(slice.firstUnread, range.to()));
    } else if (unfinishedRanges.decrementAndGet() == 0) {
      onEnd.run();
    }
    return !unread.isEmpty();
  }

  private void run() {
    try {
      onStart.run();
      while (keysSeen.get() <= mostKeys && !Thread.currentThread().isInterrupted() && step()) {
        // The step has done the work.
      }
    } catch (EngineException _) {
      // The filter proves nothing absent, then. The database has noted any damage.
    } finally {
      runningThreads.decrementAndGet();
    }
  }

  /** Hands rows over in groups, so that the waits for their places in memory overlap. */
  private final class Slice implements RecordSource.Visitor {
    private final byte[][] keys = new byte[HotCache.MOST_PUTS][];
    private final byte[][] values = new byte[HotCache.MOST_PUTS][];
    private int count;
    private int seen;
    private byte @Nullable [] firstUnread;

    @Override
    public boolean visit(byte[] key, byte[] value) {
      if (seen == SLICE_KEYS) {
        firstUnread = key;
        return false;
      }
      seen++;
      keys[count] = key;
      values[count] = value;
      if (++count == keys.length || value.length > Buckets.BYTES) {
        handOver();
      }
      return true;
    }

    void handOver() {
      taker.take(keys, values, count);
      Arrays.fill(values, 0, count, null);
      count = 0;
    }
  }
}
